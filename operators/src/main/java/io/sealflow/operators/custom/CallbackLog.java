package io.sealflow.operators.custom;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;

/** The arguments of consecutive callbacks of one partition. It exists only in memory. */
final class CallbackLog {
  private static final int PRUNED = 0;
  private static final int NULL = 1;
  private static final int PRESENT = 2;

  private final WireWriter entries = new WireWriter(16);

  int getByteCount() {
    return entries.size();
  }

  void appendCallback(Invocation invocation) {
    entries.writeByte(invocation.callback.ordinal());
    entries.writeSigned(invocation.timeMillis);
    if (invocation.callback != Invocation.Callback.RECORD) {
      return;
    }
    entries.writeUnsigned(invocation.input);
    Rows rows = invocation.record.getRows();
    entries.writeUnsigned(rows.getColumnCount());
    for (int index = 0; index < rows.getColumnCount(); index++) {
      if (rows.hasColumn(index)) {
        writeValue(invocation.record.getColumn(index), invocation.row);
      } else {
        entries.writeByte(PRUNED);
      }
    }
  }

  /**
   * Binds {@code invocation}, which is at the log's partition, to each entry and runs {@code
   * action}. Afterwards it is bound as before.
   */
  void replayCallbacks(Invocation invocation, Runnable action) {
    Invocation.Callback callback = invocation.callback;
    Rows records = invocation.record.getRows();
    Rows keys = invocation.key.getRows();
    int input = invocation.input;
    int row = invocation.row;
    long timeMillis = invocation.timeMillis;
    invocation.key.bindRows(ComponentBinding.KEY_INPUT, keys.slice(row, row + 1));
    invocation.row = 0;
    WireReader reader = new WireReader(entries.getBuffer(), 0, entries.size());
    while (reader.hasRemaining()) {
      invocation.callback = Invocation.Callback.values()[reader.readByte()];
      invocation.timeMillis = reader.readSigned();
      if (invocation.callback == Invocation.Callback.RECORD) {
        invocation.input = (int) reader.readUnsigned();
        invocation.record.bindRows(invocation.input, readRecord(reader));
      }
      action.run();
    }
    invocation.callback = callback;
    invocation.record.bindRows(input, records);
    invocation.key.bindRows(ComponentBinding.KEY_INPUT, keys);
    invocation.input = input;
    invocation.row = row;
    invocation.timeMillis = timeMillis;
  }

  private void writeValue(Column column, int row) {
    entries.writeByte(column.isNull(row) ? NULL : PRESENT);
    entries.writeByte(column.type().ordinal());
    if (column.isNull(row)) {
      return;
    }
    if (column.type() == FieldType.STRING) {
      String text = column.getString(row);
      entries.writeUnsigned(text.length());
      text.chars().forEach(entries::writeUnsigned);
    } else {
      entries.writeSigned(column.values()[row]);
    }
  }

  private static Rows readRecord(WireReader reader) {
    Rows record = Rows.of(Batch.of(1));
    for (long remaining = reader.readUnsigned(); remaining > 0; remaining--) {
      int status = reader.readByte();
      Column column = status == PRUNED ? null : readValue(reader, status == NULL);
      record = record.appendColumn(column == null ? null : () -> column);
    }
    return record;
  }

  private static Column readValue(WireReader reader, boolean isNull) {
    ColumnBuilder column = new ColumnBuilder(FieldType.values()[reader.readByte()]);
    if (isNull) {
      column.addNull();
    } else if (column.getType() == FieldType.STRING) {
      char[] characters = new char[reader.readCount()];
      for (int index = 0; index < characters.length; index++) {
        characters[index] = (char) reader.readUnsigned();
      }
      column.addString(new String(characters));
    } else {
      column.addLong(reader.readSigned());
    }
    return column.build();
  }
}
