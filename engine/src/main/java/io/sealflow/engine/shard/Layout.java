package io.sealflow.engine.shard;

import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns of shuffled rows: {@code fields}, then a mask if there are {@code subsets}. */
record Layout(List<String> fields, List<String> subsets) {
  /** Returns the indexes of the columns of {@code narrower}, a part of this layout. */
  int[] getColumns(Layout narrower) {
    IntStream mask = narrower.subsets.isEmpty() ? IntStream.empty() : IntStream.of(fields.size());
    return IntStream.concat(narrower.fields.stream().mapToInt(this::requireColumn), mask).toArray();
  }

  int getColumnCount() {
    return fields.size() + (subsets.isEmpty() ? 0 : 1);
  }

  int requireColumn(String field) {
    int column = fields.indexOf(field);
    if (column < 0) {
      throw new IllegalStateException("the field '" + field + "' is not in " + fields);
    }
    return column;
  }

  /** Returns the mask bits of {@code streams}, or 0 if one of them has all rows. */
  long getMaskBits(Collection<String> streams) {
    long bits = 0;
    for (String stream : streams) {
      if (!subsets.contains(stream)) {
        return 0;
      }
      bits |= 1L << subsets.indexOf(stream);
    }
    return bits;
  }

  /**
   * Returns the bitmap of the rows that have one of {@code maskBits}, or null if that is 0 or all
   * have.
   */
  long @Nullable [] findRows(Batch batch, long maskBits) {
    if (includesAllRows(batch, maskBits)) {
      return null;
    }
    return Bitmaps.findRowsWithBits(
        batch.getColumn(fields.size()).values(), maskBits, batch.rowCount());
  }

  /**
   * Returns the rows of {@code source}, a batch in this layout or its projection, that have one of
   * {@code maskBits} in {@code batch}.
   */
  Batch selectRows(Batch source, Batch batch, long maskBits) {
    long[] rows = findRows(batch, maskBits);
    return rows == null
        ? source
        : Batches.select(source, Bitmaps.toIndexes(rows, batch.rowCount()));
  }

  /**
   * Copies to {@code retained} those of {@code rows[from]} to {@code rows[to - 1]} that have one of
   * {@code maskBits}, or all if that is 0. Returns their number.
   */
  int retainRows(Batch batch, int[] rows, int from, int to, long maskBits, int[] retained) {
    if (includesAllRows(batch, maskBits)) {
      System.arraycopy(rows, from, retained, 0, to - from);
      return to - from;
    }
    long[] masks = batch.getColumn(fields.size()).values();
    int count = 0;
    for (int index = from; index < to; index++) {
      int row = rows[index];
      retained[count] = row;
      long bits = masks[row] & maskBits;
      count += (int) ((bits | -bits) >>> (Long.SIZE - 1));
    }
    return count;
  }

  private boolean includesAllRows(Batch batch, long maskBits) {
    if (maskBits == 0) {
      return true;
    }
    Column masks = batch.getColumn(fields.size());
    return masks.isConstant() && (masks.values()[0] & maskBits) != 0;
  }

  /**
   * Returns a mask in which bit {@code targetBits[i]} is set for the rows that {@link #findRows}
   * finds for {@code maskBits[i]}.
   */
  Column convertMask(Batch batch, int[] targetBits, long[] maskBits, ArrayArena arena) {
    int rowCount = batch.rowCount();
    long[] converted = arena.allocateLongs(rowCount);
    long commonBits = 0;
    for (int index = 0; index < maskBits.length; index++) {
      commonBits |= maskBits[index] == 0 ? 1L << targetBits[index] : 0;
    }
    Arrays.fill(converted, 0, rowCount, commonBits);
    for (int index = 0; index < maskBits.length; index++) {
      if (maskBits[index] != 0) {
        copyBit(
            batch.getColumn(fields.size()).values(),
            maskBits[index],
            converted,
            targetBits[index],
            rowCount);
      }
    }
    return Column.of(FieldType.INT64, converted);
  }

  private static void copyBit(
      long[] masks, long maskBits, long[] target, int targetBit, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long bits = masks[row] & maskBits;
      target[row] |= ((bits | -bits) >>> (Long.SIZE - 1)) << targetBit;
    }
  }
}
