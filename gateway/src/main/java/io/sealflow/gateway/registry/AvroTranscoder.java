package io.sealflow.gateway.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads Avro values. A union is its branch, an enum its name, and bytes are Base64. */
final class AvroTranscoder implements Transcoder {
  private static final int MIN_DECODER_BUFFER_BYTES = 32;
  private static final DecoderFactory DECODERS =
      new DecoderFactory().configureDecoderBufferSize(MIN_DECODER_BUFFER_BYTES);

  private final Schema root;
  private final Set<String> knownNames;

  /** A field that is not among {@code knownNames} takes the name of an alias that is. */
  AvroTranscoder(SchemaRegistry.StoredSchema stored, Set<String> knownNames) {
    root = parseSchema(stored);
    this.knownNames = knownNames;
  }

  static Schema parseSchema(SchemaRegistry.StoredSchema stored) {
    Schema.Parser parser = new Schema.Parser().setValidateDefaults(false);
    stored.references().values().forEach(parser::parse);
    return parser.parse(stored.text());
  }

  @Override
  public void writeJson(byte[] value, int offset, JsonGenerator json) throws IOException {
    BinaryDecoder decoder = DECODERS.binaryDecoder(value, offset, value.length - offset, null);
    writeValue(root, decoder, json);
    if (!decoder.isEnd()) {
      throw new IOException("bytes follow the record");
    }
  }

  private void writeValue(Schema schema, BinaryDecoder decoder, JsonGenerator json)
      throws IOException {
    switch (schema.getType()) {
      case RECORD -> writeRecord(schema, decoder, json);
      case UNION -> writeValue(schema.getTypes().get(decoder.readIndex()), decoder, json);
      case ARRAY -> writeArray(schema, decoder, json);
      case MAP -> writeMap(schema, decoder, json);
      case ENUM -> json.writeString(schema.getEnumSymbols().get(decoder.readEnum()));
      case STRING -> json.writeString(readString(decoder));
      case BYTES -> writeBytes(schema, readBytes(decoder, decoder.readLong()), json);
      case FIXED -> writeBytes(schema, readBytes(decoder, schema.getFixedSize()), json);
      case INT, LONG -> writeInteger(schema.getLogicalType(), decoder.readLong(), json);
      case FLOAT -> json.writeNumber(decoder.readFloat());
      case DOUBLE -> json.writeNumber(decoder.readDouble());
      case BOOLEAN -> json.writeBoolean(decoder.readBoolean());
      case NULL -> json.writeNull();
    }
  }

  private void writeRecord(Schema schema, BinaryDecoder decoder, JsonGenerator json)
      throws IOException {
    json.writeStartObject();
    for (Schema.Field field : schema.getFields()) {
      json.writeFieldName(selectName(schema, field));
      writeValue(field.schema(), decoder, json);
    }
    json.writeEndObject();
  }

  private String selectName(Schema record, Schema.Field field) {
    return knownNames.contains(field.name())
        ? field.name()
        : field.aliases().stream()
            .filter(alias -> knownNames.contains(alias) && record.getField(alias) == null)
            .findFirst()
            .orElse(field.name());
  }

  private void writeArray(Schema schema, BinaryDecoder decoder, JsonGenerator json)
      throws IOException {
    json.writeStartArray();
    for (long count = decoder.readArrayStart(); count > 0; count = decoder.arrayNext()) {
      for (long index = 0; index < count; index++) {
        writeValue(schema.getElementType(), decoder, json);
      }
    }
    json.writeEndArray();
  }

  private void writeMap(Schema schema, BinaryDecoder decoder, JsonGenerator json)
      throws IOException {
    json.writeStartObject();
    for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
      for (long index = 0; index < count; index++) {
        json.writeFieldName(readString(decoder));
        writeValue(schema.getValueType(), decoder, json);
      }
    }
    json.writeEndObject();
  }

  private static String readString(BinaryDecoder decoder) throws IOException {
    return UTF_8
        .newDecoder()
        .decode(ByteBuffer.wrap(readBytes(decoder, decoder.readLong())))
        .toString();
  }

  /** The library would allocate any length that the value claims. */
  private static byte[] readBytes(BinaryDecoder decoder, long length) throws IOException {
    if (length < 0 || length > decoder.inputStream().available()) {
      throw new EOFException("a length of " + length + " exceeds the value");
    }
    byte[] bytes = new byte[(int) length];
    decoder.readFixed(bytes);
    return bytes;
  }

  private static void writeBytes(Schema schema, byte[] bytes, JsonGenerator json)
      throws IOException {
    switch (schema.getLogicalType()) {
      case LogicalTypes.Decimal decimal ->
          Transcoder.writeDecimal(new BigDecimal(new BigInteger(bytes), decimal.getScale()), json);
      case LogicalTypes.Uuid _ -> {
        ByteBuffer halves = ByteBuffer.wrap(bytes);
        json.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
      }
      case null, default -> json.writeBinary(bytes);
    }
  }

  private static void writeInteger(@Nullable LogicalType type, long value, JsonGenerator json)
      throws IOException {
    String name = type == null ? "" : type.getName();
    if (name.contains("timestamp-")) {
      ChronoUnit unit =
          name.endsWith("millis")
              ? ChronoUnit.MILLIS
              : name.endsWith("micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS;
      Instant time = Instant.EPOCH.plus(value, unit);
      json.writeString(
          name.startsWith("local-")
              ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
                  LocalDateTime.ofInstant(time, ZoneOffset.UTC))
              : time.toString());
    } else if (name.equals("date")) {
      json.writeString(LocalDate.ofEpochDay(value).toString());
    } else {
      json.writeNumber(value);
    }
  }
}
