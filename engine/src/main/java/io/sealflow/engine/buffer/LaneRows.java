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

  /** The index in its lane of each row of the last {@link #appendRows}. */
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

  /**
   * Appends {@code count} rows, each to {@code lanes[row]}; {@code columns} has an array for each
   * word.
   */
  void appendRows(long[] lanes, int count, long[][] columns) {
    if (appendedRows.length < count) {
      appendedRows = new int[count + count / 4];
    }
    int[] oldRowCounts = rowCounts.clone();
    for (int row = 0; row < count; row++) {
      appendedRows[row] = rowCounts[(int) lanes[row] & (Lanes.COUNT - 1)]++;
    }
    rowCount += count;
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      reserveWords(lane, rowCounts[lane] * stride);
    }
    prefetchRows(oldRowCounts);
    for (int word = 0; word < stride; word += 2) {
      int next = Math.min(word + 1, stride - 1);
      setWords(lanes, count, word, columns[word], next, columns[next]);
    }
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

  /** Sets two words, which may be the same, of the rows just appended. */
  private void setWords(
      long[] lanes,
      int count,
      int firstWord,
      long[] firstValues,
      int secondWord,
      long[] secondValues) {
    int[] laneRows = appendedRows;
    int wordCount = stride;
    for (int row = 0; row < count; row++) {
      long[] laneWords = words[(int) lanes[row]];
      int offset = laneRows[row] * wordCount;
      laneWords[offset + firstWord] = firstValues[row];
      laneWords[offset + secondWord] = secondValues[row];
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

  int getStride() {
    return stride;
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
      // Outgrown arrays are mostly garbage of the old generation, so smaller steps take more
      // memory.
      resizeLane(lane, Math.max(wordCount + MIN_CAPACITY, 2 * words[lane].length));
    }
  }

  private void resizeLane(int lane, int wordCount) {
    capacity += wordCount - words[lane].length;
    words[lane] = Arrays.copyOf(words[lane], wordCount);
  }
}
