package io.sealflow.engine.buffer;

import io.sealflow.operators.state.Lanes;
import java.util.Arrays;

/**
 * Rows of {@code long} words, in one array for each lane. The words of a row are adjacent, so a
 * batch appends to one memory page for each lane, however many columns it has (journal/lanes.md).
 */
final class LaneRows {
  /** The rows that are transposed at a time, which fit the first-level cache. */
  private static final int BLOCK_ROW_COUNT = 128;

  private static final int MIN_CAPACITY = 64;
  private static final int CACHE_LINE_WORD_COUNT = 8;

  private final long[][] words = new long[Lanes.COUNT][0];
  private final int[] rowCounts = new int[Lanes.COUNT];

  /** For each lane, a number of words that it has recently needed. */
  private final int[] peakWordCounts = new int[Lanes.COUNT];

  private int stride;
  private int rowCount;
  private long capacity;

  /** The lane and the first word of each row of the last {@link #appendRows}. */
  private int[] appendedLanes = {};

  private int[] appendedOffsets = {};

  /** Consumes the loads that only fetch rows into the cache, so that the compiler keeps them. */
  long prefetchSink;

  int getRowCount() {
    return rowCount;
  }

  int getRowCount(int lane) {
    return rowCounts[lane];
  }

  long getMemoryBytes() {
    return Long.BYTES * capacity;
  }

  /** Appends a row to {@code lanes[row]} for each of {@code rows}; its words are undefined. */
  void appendRows(long[] lanes, int[] rows) {
    if (appendedLanes.length < rows.length) {
      appendedLanes = new int[rows.length + rows.length / 4];
      appendedOffsets = new int[appendedLanes.length];
    }
    int[] oldRowCounts = rowCounts.clone();
    for (int index = 0; index < rows.length; index++) {
      int lane = (int) lanes[rows[index]];
      appendedLanes[index] = lane;
      appendedOffsets[index] = rowCounts[lane]++ * stride;
    }
    rowCount += rows.length;
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      reserveWords(lane);
    }
    prefetchRows(oldRowCounts);
  }

  /** The processor overlaps the cache misses of loads, but hardly those of stores. */
  private void prefetchRows(int[] firstRows) {
    long sum = 0;
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      long[] laneWords = words[lane];
      int first = firstRows[lane] * stride;
      for (int word = rowCounts[lane] * stride - 1; word >= first; word -= CACHE_LINE_WORD_COUNT) {
        sum += laneWords[word];
      }
    }
    prefetchSink = sum;
  }

  /** Sets {@code word} of the rows just appended to {@code values} at the same {@code rows}. */
  void setWords(int word, long[] values, int[] rows) {
    int[] lanes = appendedLanes;
    int[] offsets = appendedOffsets;
    for (int index = 0; index < rows.length; index++) {
      words[lanes[index]][offsets[index] + word] = values[rows[index]];
    }
  }

  /** Copies each word of the rows of {@code lane} to the array of {@code columns} at its index. */
  void readColumns(int lane, long[][] columns) {
    for (int from = 0; from < rowCounts[lane]; from += BLOCK_ROW_COUNT) {
      int to = Math.min(rowCounts[lane], from + BLOCK_ROW_COUNT);
      for (int word = 0; word < stride; word++) {
        readColumn(words[lane], word, from, to, columns[word]);
      }
    }
  }

  private void readColumn(long[] laneWords, int word, int from, int to, long[] column) {
    for (int row = from; row < to; row++) {
      column[row] = laneWords[row * stride + word];
    }
  }

  /** Removes all rows of {@code lane} except {@code keptRows}, which ascend. */
  void retainRows(int lane, int[] keptRows) {
    // The last kept rows fill the gaps before the new end, so the others do not move.
    int last = keptRows.length - 1;
    for (int row = 0, next = 0; row < keptRows.length; row++) {
      if (keptRows[next] == row) {
        next++;
      } else {
        System.arraycopy(words[lane], keptRows[last--] * stride, words[lane], row * stride, stride);
      }
    }
    rowCount -= rowCounts[lane] - keptRows.length;
    rowCounts[lane] = keptRows.length;
  }

  /** Returns {@code word} of any row. There must be one. */
  long getAnyWord(int word) {
    int lane = 0;
    while (rowCounts[lane] == 0) {
      lane++;
    }
    return words[lane][word];
  }

  boolean isWordConstant(int word, long value) {
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      for (int row = 0; row < rowCounts[lane]; row++) {
        if (words[lane][row * stride + word] != value) {
          return false;
        }
      }
    }
    return true;
  }

  /** Adds a last word with {@code value} to every row, and returns its index. */
  int addWord(long value) {
    int word = stride++;
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      reserveWords(lane);
      for (int row = rowCounts[lane] - 1; row >= 0; row--) {
        System.arraycopy(words[lane], row * word, words[lane], row * stride, word);
        words[lane][row * stride + word] = value;
      }
    }
    return word;
  }

  /** Removes {@code word} from every row, which lowers the indexes of the later words. */
  void removeWord(int word) {
    int oldStride = stride--;
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      long[] laneWords = words[lane];
      for (int row = 0; row < rowCounts[lane]; row++) {
        int source = row * oldStride;
        System.arraycopy(laneWords, source, laneWords, row * stride, word);
        System.arraycopy(
            laneWords, source + word + 1, laneWords, row * stride + word, stride - word);
      }
    }
  }

  /** Frees what recent calls have not needed, or all of each empty lane if {@code isUrgent}. */
  void trimMemory(boolean isUrgent) {
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      int peak = Math.max(peakWordCounts[lane], rowCounts[lane] * stride);
      if (peak == 0 || (isUrgent && rowCounts[lane] == 0)) {
        resizeLane(lane, 0);
      } else if (words[lane].length > 4 * (peak + MIN_CAPACITY)) {
        resizeLane(lane, 2 * peak);
      }
      peakWordCounts[lane] = peak - Math.ceilDiv(peak, 8);
    }
  }

  private void reserveWords(int lane) {
    int wordCount = rowCounts[lane] * stride;
    peakWordCounts[lane] = Math.max(peakWordCounts[lane], wordCount);
    if (wordCount > words[lane].length) {
      resizeLane(lane, wordCount + wordCount / 2 + MIN_CAPACITY);
    }
  }

  private void resizeLane(int lane, int wordCount) {
    capacity += wordCount - words[lane].length;
    words[lane] = Arrays.copyOf(words[lane], wordCount);
  }
}
