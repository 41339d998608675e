package io.sealflow.operators.custom;

import io.sealflow.api.FieldType;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.Hashes;

/** Identifies callbacks. The metadata stores these hashes, so they are part of that format. */
public final class CallbackHashes {
  private static final int PREFIX_BITS = 16;

  private CallbackHashes() {}

  /** Returns the hash of a record; {@code rows} has only the columns that the component reads. */
  public static long hashRecord(int input, Rows rows, int row) {
    return addRow(Hashes.combine(1, input), rows, row);
  }

  static long hashArguments(Invocation invocation) {
    return switch (invocation.callback) {
      case RECORD -> hashRecord(invocation.input, invocation.record.getRows(), invocation.row);
      case TIMER ->
          addRow(
              Hashes.combine(2, invocation.timeMillis), invocation.key.getRows(), invocation.row);
      case CLOSE, NONE -> addRow(3, invocation.key.getRows(), invocation.row);
    };
  }

  /** Keeps the {@link #getPrefix prefix}, so that most callbacks need no hash of their state. */
  static long addState(long argumentHash, long stateHash) {
    return argumentHash ^ (stateHash >>> PREFIX_BITS);
  }

  static long getPrefix(long hash) {
    return hash >> (Long.SIZE - PREFIX_BITS);
  }

  private static long addRow(long seed, Rows rows, int row) {
    long hash = seed;
    for (int index = 0; index < rows.getColumnCount(); index++) {
      if (rows.hasColumn(index)) {
        hash = addValue(hash, rows.getColumn(index), row);
      }
    }
    return hash;
  }

  private static long addValue(long previous, Column column, int row) {
    if (column.isNull(row)) {
      return Hashes.combine(previous, 0);
    }
    long hash = Hashes.combine(previous, 1);
    if (column.type() != FieldType.STRING) {
      return Hashes.combine(hash, column.values()[row]);
    }
    String text = column.getString(row);
    for (int index = 0; index < text.length(); index++) {
      hash = Hashes.combine(hash, text.charAt(index));
    }
    return Hashes.combine(hash, -1L - text.length());
  }
}
