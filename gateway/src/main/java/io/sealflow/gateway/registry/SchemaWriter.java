package io.sealflow.gateway.registry;

import io.sealflow.protocol.batch.Batch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes rows under a schema that is derived from the earlier versions of a subject. */
interface SchemaWriter {
  String getSchemaText();

  /** Names a field whose type would change the values of earlier records, or returns null. */
  @Nullable String findTypeConflict();

  /** Returns whether the last of the earlier versions already describes the written values. */
  boolean matchesLastVersion();

  void writeRow(Batch rows, int row, OutputStream output) throws IOException;

  static String describeConflict(String field, String earlierType, String type) {
    return "the field '%s' changes from %s to %s".formatted(field, earlierType, type);
  }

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
