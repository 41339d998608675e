package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Key columns as arrays of words: one per field, and one more for the null flag of an optional
 * field. A string's word is its hash code, so tables also store and compare the string itself.
 */
record EncodedKeys(long[][] words, Utf8Column[] strings, long[] hashes) {
  static int countWords(List<Field> fields) {
    return Math.max(1, fields.size() + (int) fields.stream().filter(Field::optional).count());
  }

  static int countStrings(List<Field> fields) {
    return (int) fields.stream().filter(field -> field.type() == FieldType.STRING).count();
  }

  /** Encodes {@code keys}; {@link #computeHashes} writes to {@code hashes}. */
  static EncodedKeys encode(List<Field> fields, Batch keys, long[] hashes) {
    List<long[]> words = new ArrayList<>();
    List<Utf8Column> strings = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      Column column = keys.getColumn(index);
      if (column.type() == FieldType.STRING) {
        long[] hashCodes = new long[keys.rowCount()];
        for (int row = 0; row < hashCodes.length; row++) {
          hashCodes[row] = getStringKey(column, row).hashCode();
        }
        words.add(hashCodes);
        strings.add(new Utf8Column(column, keys.rowCount()));
      } else {
        words.add(column.values());
      }
      if (fields.get(index).optional()) {
        long[] nullFlags = new long[keys.rowCount()];
        if (column.nulls() != null) {
          Arrays.setAll(nullFlags, row -> column.isNull(row) ? 1 : 0);
        }
        words.add(nullFlags);
      }
    }
    if (words.isEmpty()) {
      words.add(new long[keys.rowCount()]);
    }
    return new EncodedKeys(
        words.toArray(long[][]::new), strings.toArray(Utf8Column[]::new), hashes);
  }

  /** Returns the empty string for a null, whose dictionary index is arbitrary. */
  static String getStringKey(Column column, int row) {
    return column.isNull(row) ? "" : column.getString(row);
  }

  /**
   * Adds a word to a hash. The order of output depends on this and on {@link #scrambleHash},
   * through {@link Lanes}.
   */
  static long mixHash(long hash, long word) {
    return (hash + word) * 0x6A09E667F3BCC909L;
  }

  /** Returns a hash whose high half looks random for every set of keys. */
  static long scrambleHash(long hash) {
    return (hash ^ (hash >>> Integer.SIZE)) * 0xD6E8FEB86659FD93L;
  }

  void computeHashes(int rowCount) {
    long[] firstWords = words[0];
    if (words.length == 1) {
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = scrambleHash(mixHash(0, firstWords[row]));
      }
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = mixHash(0, firstWords[row]);
    }
    for (int index = 1; index < words.length; index++) {
      long[] nextWords = words[index];
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = mixHash(hashes[row], nextWords[row]);
      }
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = scrambleHash(hashes[row]);
    }
  }

  /** Returns what {@link #computeHashes} computes for {@code row}. */
  long computeHash(int row) {
    long hash = 0;
    for (long[] column : words) {
      hash = mixHash(hash, column[row]);
    }
    return scrambleHash(hash);
  }

  /** Returns whether two rows have the same words. */
  boolean haveEqualWords(int leftRow, int rightRow) {
    for (long[] column : words) {
      if (column[leftRow] != column[rightRow]) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether all rows have the same words. */
  boolean isConstant(int rowCount) {
    long difference = 0;
    for (long[] column : words) {
      long first = column[0];
      for (int row = 0; row < rowCount; row++) {
        difference |= column[row] ^ first;
      }
    }
    return difference == 0;
  }
}
