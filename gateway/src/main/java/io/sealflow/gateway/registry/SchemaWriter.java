package io.sealflow.gateway.registry;

import io.sealflow.protocol.batch.Batch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Writes rows under a schema that has yet to be registered. */
interface SchemaWriter {
  String getSchemaText();

  void writeRow(Batch rows, int row, OutputStream output) throws IOException;

  default RowEncoder withSchemaId(int schemaId) {
    byte[] header = ByteBuffer.allocate(ValueFormat.HEADER_BYTES).putInt(1, schemaId).array();
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    return (rows, row) -> {
      value.reset();
      value.writeBytes(header);
      writeRow(rows, row, value);
      return value.toByteArray();
    };
  }
}
