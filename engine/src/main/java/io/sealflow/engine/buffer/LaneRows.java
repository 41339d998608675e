package io.sealflow.engine.buffer;

import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.ArrayArena;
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

  /** The lane, and the index in it, of each row of the last {@link #appendRows}. */
  private int[] appendedLanes = {};

  private int[] appendedRows = {};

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
      appendedRows = new int[appendedLanes.length];
    }
    int[] oldRowCounts = rowCounts.clone();
    for (int index = 0; index < rows.length; index++) {
      int lane = (int) lanes[rows[index]];
      appendedLanes[index] = lane;
      appendedRows[index] = rowCounts[lane]++;
    }
    rowCount += rows.length;
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      reserveWords(lane, rowCounts[lane] * stride);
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
    int[] laneRows = appendedRows;
    int wordCount = stride;
    for (int index = 0; index < rows.length; index++) {
      words[lanes[index]][laneRows[index] * wordCount + word] = values[rows[index]];
    }
  }

  /** Returns an array of {@code arena} for each word of the rows of {@code lane}. */
  long[][] readColumns(int lane, ArrayArena arena) {
    long[][] columns = new long[stride][];
    Arrays.setAll(columns, _ -> arena.allocateLongs(rowCounts[lane]));
    for (int from = 0; from < rowCounts[lane]; from += BLOCK_ROW_COUNT) {
      int to = Math.min(rowCounts[lane], from + BLOCK_ROW_COUNT);
      for (int word = 0; word < stride; word++) {
        readColumn(words[lane], word, from, to, columns[word]);
      }
    }
    return columns;
  }

  /**
   * Replaces the words of {@code lane}. If their number changes, all lanes must be replaced before
   * {@link #setStride}.
   */
  void writeColumns(int lane, long[][] columns) {
    reserveWords(lane, rowCounts[lane] * columns.length);
    long[] laneWords = words[lane];
    for (int word = 0; word < columns.length; word++) {
      long[] column = columns[word];
      for (int row = 0; row < rowCounts[lane]; row++) {
        laneWords[row * columns.length + word] = column[row];
      }
    }
  }

  void setStride(int wordCount) {
    stride = wordCount;
  }

  /** Returns for each row of the last {@link #appendRows} its index in its lane. */
  int[] getAppendedRows() {
    return appendedRows;
  }

  private void readColumn(long[] laneWords, int word, int from, int to, long[] column) {
    for (int row = from; row < to; row++) {
      column[row] = laneWords[row * stride + word];
    }
  }

  /**
   * Keeps the first {@code keptCount} rows of {@code lane}, after row {@code sources[i]} has
   * replaced row {@code targets[i]}.
   */
  void retainRows(int lane, int keptCount, int[] sources, int[] targets) {
    long[] laneWords = words[lane];
    for (int word = 0; word < stride; word++) {
      for (int index = 0; index < targets.length; index++) {
        laneWords[targets[index] * stride + word] = laneWords[sources[index] * stride + word];
      }
    }
    rowCount -= rowCounts[lane] - keptCount;
    rowCounts[lane] = keptCount;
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

  private void reserveWords(int lane, int wordCount) {
    peakWordCounts[lane] = Math.max(peakWordCounts[lane], wordCount);
    if (wordCount > words[lane].length) {
      resizeLane(lane, wordCount + wordCount / 4 + MIN_CAPACITY);
    }
  }

  private void resizeLane(int lane, int wordCount) {
    capacity += wordCount - words[lane].length;
    words[lane] = Arrays.copyOf(words[lane], wordCount);
  }
}
