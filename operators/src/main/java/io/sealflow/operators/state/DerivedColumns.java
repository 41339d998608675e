package io.sealflow.operators.state;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Column;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The word columns of a block that repeat an earlier one, such as an event time that a component
 * stores beside the last access of its expiry. Such a column is {@code (source >> shift) + offset},
 * and the block stores only the constant offset in it (journal/disk-writes.md).
 *
 * <pre>prefix: -2(4) count(4) (column(4) source(4) shift(4))...</pre>
 */
final class DerivedColumns {
  /** The first feature level whose blocks may have the prefix. */
  static final int FEATURE_LEVEL = 5;

  /** Starts the prefix, where a block without one has its window's partition count. */
  private static final int MARKER = -2;

  /** In fewer rows, a column is hardly larger than its part of the prefix. */
  private static final int MIN_ROW_COUNT = 64;

  /** Bounds the search in a wide slot, whose columns are in the order of their components. */
  private static final int MAX_SOURCE_DISTANCE = 8;

  private record Derivation(int column, int source, int shift) {}

  /** By ascending column, so a source that is derived itself is restored first. */
  private final List<Derivation> derivations = new ArrayList<>();

  private DerivedColumns() {}

  /**
   * Fills each derived one of {@code columns} with its offset. Returns the prefix of the block,
   * which is empty if there is none.
   */
  static byte[] removeColumns(long[][] columns, int rowCount) {
    List<Derivation> found = new ArrayList<>();
    for (int column = columns.length - 1; column > 0 && rowCount >= MIN_ROW_COUNT; column--) {
      Derivation derivation = findDerivation(columns, column, rowCount);
      if (derivation != null) {
        long offset = columns[column][0] - (columns[derivation.source][0] >> derivation.shift);
        Arrays.fill(columns[column], 0, rowCount, offset);
        found.addFirst(derivation);
      }
    }
    if (found.isEmpty()) {
      return new byte[0];
    }
    ByteBuffer prefix = ByteBuffer.allocate((2 + 3 * found.size()) * Integer.BYTES);
    prefix.putInt(MARKER).putInt(found.size());
    found.forEach(each -> prefix.putInt(each.column).putInt(each.source).putInt(each.shift));
    return prefix.array();
  }

  /** Consumes the prefix of {@code block}, if it has one. */
  static DerivedColumns readPrefix(ByteBuffer block) {
    DerivedColumns derived = new DerivedColumns();
    if (block.getInt(block.position()) == MARKER) {
      block.getInt();
      for (int count = block.getInt(); count > 0; count--) {
        derived.derivations.add(new Derivation(block.getInt(), block.getInt(), block.getInt()));
      }
    }
    return derived;
  }

  /** Returns {@code stored} with the values of the derived columns, in arrays of {@code arena}. */
  List<Column> restoreColumns(List<Column> stored, int rowCount, ArrayArena arena) {
    List<Column> columns = new ArrayList<>(stored);
    for (Derivation derivation : derivations) {
      long offset = columns.get(derivation.column).values()[0];
      long[] source = columns.get(derivation.source).values();
      long[] values = arena.allocateLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        values[row] = (source[row] >> derivation.shift) + offset;
      }
      columns.set(derivation.column, Column.of(FieldType.INT64, values));
    }
    return columns;
  }

  /** Returns null also for a constant column, which takes no space anyway. */
  private static @Nullable Derivation findDerivation(long[][] columns, int column, int rowCount) {
    long[] values = columns[column];
    int row = 1;
    while (row < rowCount && values[row] == values[0]) {
      row++;
    }
    int minSource = Math.max(0, column - MAX_SOURCE_DISTANCE);
    for (int source = column - 1; source >= minSource && row < rowCount; source--) {
      // The bits that the shift drops may change the width of a difference by one, or more.
      int estimate = countDifferenceBits(columns[source], row) - countDifferenceBits(values, row);
      for (int shift = Math.max(0, estimate - 1); shift <= estimate + 1; shift++) {
        if (hasConstantOffset(values, columns[source], shift, rowCount)) {
          return new Derivation(column, source, shift);
        }
      }
    }
    return null;
  }

  private static int countDifferenceBits(long[] values, int row) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.abs(values[row] - values[0]));
  }

  private static boolean hasConstantOffset(long[] values, long[] source, int shift, int rowCount) {
    long offset = values[0] - (source[0] >> shift);
    for (int row = 1; row < rowCount; row++) {
      if (values[row] - (source[row] >> shift) != offset) {
        return false;
      }
    }
    return true;
  }
}
