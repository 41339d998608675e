package io.sealflow.model.table;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Column;
import org.jspecify.annotations.Nullable;

/**
 * One field of a lookup table. It has one more row than the table: a null, for keys without a
 * match.
 */
public sealed interface TableColumn permits PlainColumn, PackedStrings {
  /** Returns a Long, Double, Boolean, String or null. */
  @Nullable Object getObject(int row);

  /**
   * Returns the values of the first {@code count} of {@code rows}.
   *
   * @param hasMissingRow false if none of them is the row after the table
   */
  Column gather(int[] rows, int count, boolean hasMissingRow, ArrayArena arena);

  /** Returns whether {@code row} holds the value of {@code keyRow}; neither is null. */
  boolean hasValue(int row, Column key, int keyRow);

  long getHeapBytes();
}
