package io.sealflow.gateway.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.Timestamps;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;

/** Writes rows as one JSON object a line, with timestamps in ISO 8601 UTC. */
public final class JsonLinesWriter implements Closeable {
  private static final JsonFactory JSON = new JsonFactoryBuilder().rootValueSeparator("").build();

  private final JsonGenerator generator;
  private final SerializedString[] names;
  private final DecimalNotation decimals;
  // Consecutive rows usually share their window, so each column keeps its last timestamp's text.
  private final long[] lastTimestamps;
  private final String[] lastTimestampTexts;

  public JsonLinesWriter(OutputStream output, Schema schema) throws IOException {
    this(output, schema, DecimalNotation.NUMBER);
  }

  public JsonLinesWriter(OutputStream output, Schema schema, DecimalNotation decimals)
      throws IOException {
    this(JSON.createGenerator(output), schema, decimals);
  }

  public JsonLinesWriter(Writer output, Schema schema) throws IOException {
    this(JSON.createGenerator(output), schema, DecimalNotation.NUMBER);
  }

  JsonLinesWriter(JsonGenerator generator, Schema schema, DecimalNotation decimals) {
    this.decimals = decimals;
    this.generator = generator;
    names = schema.getNames().stream().map(SerializedString::new).toArray(SerializedString[]::new);
    lastTimestamps = new long[names.length];
    lastTimestampTexts = new String[names.length];
  }

  public void writeBatch(Batch batch) throws IOException {
    for (int row = 0; row < batch.rowCount(); row++) {
      writeRow(batch, row);
    }
  }

  public void writeRow(Batch batch, int row) throws IOException {
    writeObject(batch, row);
    generator.writeRaw('\n');
  }

  /** Writes {@code {"cursor": ..., "record": {...}}}. */
  public void writeRowWithCursor(Batch batch, int row, String cursor) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("cursor", cursor);
    generator.writeFieldName("record");
    writeObject(batch, row);
    generator.writeEndObject();
    generator.writeRaw('\n');
  }

  public void flush() throws IOException {
    generator.flush();
  }

  @Override
  public void close() throws IOException {
    generator.close();
  }

  void writeObject(Batch batch, int row) throws IOException {
    generator.writeStartObject();
    for (int field = 0; field < names.length; field++) {
      generator.writeFieldName(names[field]);
      Column column = batch.getColumn(field);
      long value = column.values()[row];
      if (column.isNull(row)) {
        generator.writeNull();
        continue;
      }
      switch (column.type()) {
        case INT64 -> generator.writeNumber(value);
        case FLOAT64 -> generator.writeNumber(Double.longBitsToDouble(value));
        case BOOL -> generator.writeBoolean(value != 0);
        case STRING -> generator.writeString(column.getString(row));
        case TIMESTAMP, TIMESTAMP_MICROS ->
            generator.writeString(formatTimestamp(field, column.type(), value));
        default -> decimals.writeValue(Decimals.toObject(column.type(), value), generator);
      }
    }
    generator.writeEndObject();
  }

  private String formatTimestamp(int field, FieldType type, long value) {
    if (lastTimestampTexts[field] == null || lastTimestamps[field] != value) {
      lastTimestamps[field] = value;
      lastTimestampTexts[field] = ValueText.formatValue(type, Timestamps.toObject(type, value));
    }
    return lastTimestampTexts[field];
  }
}
