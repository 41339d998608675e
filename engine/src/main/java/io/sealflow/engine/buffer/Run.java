package io.sealflow.engine.buffer;

import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cursor over sorted rows, which are in one range of a batch or in a sequence of batches. */
final class Run {
  /** The rows {@code from} to {@code to - 1} of {@code batch}. */
  record Range(Batch batch, int from, int to) {
    int getRowCount() {
      return to - from;
    }
  }

  private @Nullable Supplier<@Nullable Batch> laterBlocks;
  private Batch block;
  private int position;
  private int end;

  Run(Range rows) {
    block = rows.batch();
    position = rows.from();
    end = rows.to();
  }

  /** Creates a run of the batches that {@code blocks} supplies until it returns null. */
  Run(Supplier<@Nullable Batch> blocks) {
    this(new Range(Batch.of(0), 0, 0));
    laterBlocks = blocks;
  }

  /** Returns whether a row is left, and if so makes sure that it is in the current block. */
  boolean loadRows() {
    while (position == end && laterBlocks != null) {
      Batch next = laterBlocks.get();
      if (next == null) {
        laterBlocks = null;
      } else {
        block = next;
        position = 0;
        end = next.rowCount();
      }
    }
    return position < end;
  }

  Batch getBlock() {
    return block;
  }

  /**
   * Returns the row of the current block that is at most {@code stride} rows ahead, or -1 if the
   * run ends before that.
   */
  int findRowAhead(int stride) {
    return laterBlocks == null && end - position <= stride
        ? -1
        : Math.min(end, position + stride) - 1;
  }

  /** Returns the rest of the current block. */
  Range getBlockRest() {
    return new Range(block, position, end);
  }

  /**
   * Returns the rows of the current block that are not above {@code boundRow} of {@code bound}. It
   * returns at most {@code stride} rows; any others equal the bound.
   */
  Range findRowsUpTo(RowOrder order, Batch bound, int boundRow, int stride) {
    int low = position;
    int high = Math.min(end, position + stride);
    // Most runs have either nothing or less than a stride below the bound. Probing there first
    // keeps the search within the rows that are about to be read.
    for (int probe = low; low < high; ) {
      if (order.compare(block, probe, bound, boundRow) <= 0) {
        low = probe + 1;
      } else {
        high = probe;
      }
      probe = Math.min((low + high) >>> 1, low + stride);
    }
    return new Range(block, position, low);
  }

  int getPosition() {
    return position;
  }

  /** Moves past {@code taken}, which must start at the position. */
  void skipRange(Range taken) {
    position = taken.to();
  }
}
