package io.sealflow.storage.feed;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.feed.FeedChunk;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one view has in a span.
 *
 * @param batch the encoded rows; empty if there is none
 * @param rowCounts by entry index, the consecutive rows that stem from that entry. Null if there is
 *     no row, if the counts were not requested, or if a row combines several entries.
 */
record ViewRows(byte[] batch, int @Nullable [] rowCounts) {
  static final ViewRows EMPTY = new ViewRows(new byte[0], null);

  boolean isEmpty() {
    return batch.length == 0;
  }

  /** Returns whether {@link #selectEntries} can tell the rows of each entry. */
  boolean isSliceable() {
    return rowCounts != null || isEmpty();
  }

  /** Returns the chunk for {@code span}; an ordered stage gets one range for each entry. */
  FeedChunk createChunk(Span span, boolean isOrdered) {
    if (isOrdered && rowCounts == null && !isEmpty()) {
      throw new IllegalStateException("the rows of an ordered feed have no rowCounts");
    }
    return new FeedChunk(
        isOrdered ? span.getEntryRanges(rowCounts) : span.getLogRanges(), batch, List.of());
  }

  /** Returns the rows of {@code entryIndexes}, or null if they cannot be told from the others. */
  @Nullable ViewRows selectEntries(int[] entryIndexes) {
    int[] counts = rowCounts;
    if (counts == null) {
      return isEmpty() ? this : null;
    }
    int[] selectedCounts = Arrays.stream(entryIndexes).map(index -> counts[index]).toArray();
    int[] rows = new int[Arrays.stream(selectedCounts).sum()];
    if (rows.length == 0) {
      return EMPTY;
    }
    int selectedRowCount = 0;
    int entryIndex = 0;
    int firstRow = 0;
    for (int selectedIndex : entryIndexes) {
      while (entryIndex < selectedIndex) {
        firstRow += counts[entryIndex++];
      }
      for (int row = firstRow; row < firstRow + counts[selectedIndex]; row++) {
        rows[selectedRowCount++] = row;
      }
    }
    Batch selected = BatchCodec.decode(batch).gather(rows, 0, rows.length);
    return new ViewRows(BatchCodec.encode(selected), selectedCounts);
  }
}
