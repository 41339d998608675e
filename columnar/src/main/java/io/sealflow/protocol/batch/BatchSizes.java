package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import java.util.Arrays;

/**
 * Bounds batches in bytes. The size of a row is 8 bytes for each column and 1 for each character of
 * its strings. It depends only on the row's values, so all replicas split at the same rows. The
 * encoding of a batch takes at most about 3 times its size.
 */
public final class BatchSizes {
  /** The size at which a batch ends. Its last row may exceed it. */
  public static final long MAX_BYTES = 2 << 20;

  /** The limit on the characters of an event, and of one string from a custom component. */
  public static final int MAX_EVENT_CHARACTERS = 1 << 20;

  /** The limit on the characters of a row in an output log, so that its entry fits one message. */
  public static final int MAX_ROW_CHARACTERS = 8 << 20;

  /** {@link #findEnd} advances by this many rows, and then by ever fewer, down to 1. */
  private static final int MAX_STEP_ROW_COUNT = 4096;

  private static final int STEP_DIVISOR = 16;

  private BatchSizes() {}

  /** Returns the size of the rows {@code from} to {@code to - 1}. */
  public static long getBytes(Batch batch, int from, int to) {
    return getFixedRowBytes(batch) * (to - from) + getCharacterCount(batch, from, to);
  }

  /** Returns the characters in the strings of the rows {@code from} to {@code to - 1}. */
  public static long getCharacterCount(Batch batch, int from, int to) {
    long characterCount = 0;
    for (Column column : batch.columns()) {
      if (column.type() == FieldType.STRING) {
        characterCount += countCharacters(column, from, to);
      }
    }
    return characterCount;
  }

  /**
   * Returns the end of the shortest range from {@code from} whose size reaches {@code maxBytes}, or
   * {@code to} if that comes first. {@code maxBytes} must be positive.
   */
  public static int findEnd(Batch batch, int from, int to, long maxBytes) {

    int end = from;
    long byteCount = 0;
    for (int step = MAX_STEP_ROW_COUNT; step > 0; step /= STEP_DIVISOR) {
      while (end < to) {
        int next = end + Math.min(step, to - end);
        long stepBytes = getBytes(batch, end, next);
        if (byteCount + stepBytes >= maxBytes) {
          break;
        }
        byteCount += stepBytes;
        end = next;
      }
    }
    return Math.min(to, end + 1);
  }

  /**
   * Returns the same rows with at most one dictionary entry for each row, so that a few rows do not
   * keep the strings of a large batch in memory.
   */
  public static Batch trimDictionaries(Batch batch) {
    int rowCount = batch.rowCount();
    for (Column column : batch.columns()) {
      if (hasSpareEntries(column, rowCount)) {
        return new Batch(
            rowCount,
            batch.columns().stream().map(each -> trimDictionary(each, rowCount)).toList());
      }
    }
    return batch;
  }

  /** Returns the size of the values and dictionaries, used or not, that {@code batch} holds. */
  public static long getRetainedBytes(Batch batch) {
    long byteCount = getFixedRowBytes(batch) * batch.rowCount();
    for (Column column : batch.columns()) {
      for (String text : column.dictionary()) {
        byteCount += text.length();
      }
    }
    return byteCount;
  }

  private static Column trimDictionary(Column column, int rowCount) {
    if (!hasSpareEntries(column, rowCount)) {
      return column;
    }
    long[] indexes = new long[rowCount];
    String[] dictionary = new String[Math.max(1, rowCount)];
    Arrays.fill(dictionary, "");
    for (int row = 0; row < rowCount; row++) {
      if (!column.isNull(row)) {
        indexes[row] = row;
        dictionary[row] = column.getString(row);
      }
    }
    return new Column(FieldType.STRING, indexes, column.nulls(), dictionary);
  }

  private static boolean hasSpareEntries(Column column, int rowCount) {
    return column.dictionary().length > Math.max(1, rowCount);
  }

  private static long getFixedRowBytes(Batch batch) {
    return (long) Long.BYTES * batch.columns().size();
  }

  private static long countCharacters(Column column, int from, int to) {
    long count = 0;
    if (column.nulls() != null || column.dictionary().length > (to - from) / 2) {
      for (int row = from; row < to; row++) {
        count += getLength(column, row);
      }
      return count;
    }
    int[] lengths = Arrays.stream(column.dictionary()).mapToInt(String::length).toArray();
    long[] indexes = column.values();
    for (int row = from; row < to; row++) {
      count += lengths[(int) indexes[row]];
    }
    return count;
  }

  private static int getLength(Column column, int row) {
    return column.isNull(row) ? 0 : column.getString(row).length();
  }
}
