package io.sealflow.gateway.registry;

import io.sealflow.api.Schema;
import io.sealflow.gateway.format.JsonLinesWriter;
import io.sealflow.protocol.batch.Batch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Writes a row as the line that {@code consume} prints, without its end. */
final class JsonRowEncoder implements RowEncoder {
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private final JsonLinesWriter writer;

  JsonRowEncoder(Schema schema) {
    try {
      writer = new JsonLinesWriter(line, schema);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public byte[] encodeRow(Batch rows, int row) throws IOException {
    line.reset();
    writer.writeRow(rows, row);
    writer.flush();
    return Arrays.copyOf(line.toByteArray(), line.size() - 1);
  }
}
