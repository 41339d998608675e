package io.sealflow.gateway.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.gateway.format.ValueTarget;
import io.sealflow.protocol.batch.TimestampFormat.Unit;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Reads Avro values. A union is its branch, an enum its name, and bytes are Base64. */
final class AvroTranscoder implements Transcoder {
  private static final int MIN_DECODER_BUFFER_BYTES = 32;
  private static final DecoderFactory DECODERS =
      new DecoderFactory().configureDecoderBufferSize(MIN_DECODER_BUFFER_BYTES);
  private static final List<String> TYPE_PROPERTIES = List.of("connect.name", "logicalType");
  private static final Pattern TEMPORAL_TYPE =
      Pattern.compile(
          "date|time-m(illi|icro)s|io\\.debezium\\.time\\..*"
              + "|org\\.apache\\.kafka\\.connect\\.data\\.(Date|Time|Timestamp)");
  private static final Map<String, Unit> EPOCH_TIME_UNITS =
      Map.of(
          "org.apache.kafka.connect.data.Timestamp", Unit.MS,
          "io.debezium.time.Timestamp", Unit.MS,
          "io.debezium.time.MicroTimestamp", Unit.US,
          "io.debezium.time.NanoTimestamp", Unit.NS);

  private final Schema root;

  AvroTranscoder(SchemaRegistry.StoredSchema stored) {
    root = parseSchema(stored);
  }

  /** Names and defaults do not affect the encoding, and earlier libraries did not check them. */
  static Schema parseSchema(SchemaRegistry.StoredSchema stored) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    stored.references().values().forEach(parser::parse);
    return parser.parse(stored.text());
  }

  @Override
  public void writeJson(byte[] value, int offset, ValueTarget target, JsonGenerator json)
      throws IOException {
    BinaryDecoder decoder = DECODERS.binaryDecoder(value, offset, value.length - offset, null);
    new ValueReader(value, decoder, json).writeValue(root, target);
    if (!decoder.isEnd()) {
      throw new IOException("bytes follow the record");
    }
  }

  /** Copies from {@code decoder}, which reads up to the end of {@code bytes}, to {@code json}. */
  private record ValueReader(byte[] bytes, BinaryDecoder decoder, JsonGenerator json) {
    void writeValue(Schema schema, ValueTarget target) throws IOException {
      switch (schema.getType()) {
        case RECORD -> writeRecord(schema, target);
        case UNION -> writeValue(schema.getTypes().get(decoder.readIndex()), target);
        case ARRAY -> writeArray(schema);
        case MAP -> writeMap(schema, target);
        case ENUM -> json.writeString(schema.getEnumSymbols().get(decoder.readEnum()));
        case STRING -> json.writeString(readString(decoder));
        case BYTES -> writeBytes(schema, readBytes(decoder, decoder.readLong()), target, json);
        case FIXED -> writeBytes(schema, readBytes(decoder, schema.getFixedSize()), target, json);
        case INT, LONG -> writeInteger(schema, decoder.readLong(), target, json);
        case FLOAT -> Transcoder.writeFloat(decoder.readFloat(), target, json);
        case DOUBLE -> Transcoder.writeFloat(decoder.readDouble(), target, json);
        case BOOLEAN -> json.writeBoolean(decoder.readBoolean());
        case NULL -> json.writeNull();
      }
    }

    private void writeRecord(Schema schema, ValueTarget target) throws IOException {
      json.writeStartObject();
      for (Schema.Field field : schema.getFields()) {
        String name = field.name();
        if (!field.aliases().isEmpty()) {
          List<String> names = selectNames(schema, field, target);
          name = names.getFirst();
          for (String alias : names.subList(1, names.size())) {
            createCopy().writeMember(alias, field.schema(), target);
          }
        }
        writeMember(name, field.schema(), target);
      }
      json.writeEndObject();
    }

    private void writeMember(String name, Schema schema, ValueTarget parent) throws IOException {
      json.writeFieldName(name);
      writeValue(schema, parent.getMember(name));
    }

    private ValueReader createCopy() throws IOException {
      int length = decoder.inputStream().available();
      return new ValueReader(
          bytes, DECODERS.binaryDecoder(bytes, bytes.length - length, length, null), json);
    }

    private void writeArray(Schema schema) throws IOException {
      json.writeStartArray();
      for (long count = decoder.readArrayStart(); count > 0; count = decoder.arrayNext()) {
        for (long index = 0; index < count; index++) {
          writeValue(schema.getElementType(), ValueTarget.NONE);
        }
      }
      json.writeEndArray();
    }

    private void writeMap(Schema schema, ValueTarget target) throws IOException {
      json.writeStartObject();
      for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
        for (long index = 0; index < count; index++) {
          writeMember(readString(decoder), schema.getValueType(), target);
        }
      }
      json.writeEndObject();
    }
  }

  /**
   * Returns the name and the aliases under which the source reads {@code field}, or else its name.
   * The name of any field of {@code record} outranks an alias.
   */
  private static List<String> selectNames(Schema record, Schema.Field field, ValueTarget target) {
    Map<ValueTarget, String> names = new LinkedHashMap<>();
    names.put(target.getMember(field.name()), field.name());
    for (String alias : field.aliases()) {
      ValueTarget member = target.getMember(alias);
      if (member.isRead()
          && record.getFields().stream()
              .noneMatch(other -> target.getMember(other.name()).equals(member))) {
        names.putIfAbsent(member, alias);
      }
    }
    names.remove(ValueTarget.NONE);
    return names.isEmpty() ? List.of(field.name()) : List.copyOf(names.values());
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

  private static void writeBytes(
      Schema schema, byte[] bytes, ValueTarget target, JsonGenerator json) throws IOException {
    switch (schema.getLogicalType()) {
      case LogicalTypes.Decimal decimal ->
          Transcoder.writeDecimal(
              new BigDecimal(new BigInteger(bytes), decimal.getScale()), target, json);
      case LogicalTypes.Uuid _ -> {
        ByteBuffer halves = ByteBuffer.wrap(bytes);
        json.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
      }
      case null, default -> Transcoder.writeBytes(bytes, target, json);
    }
  }

  private static void writeInteger(
      Schema schema, long value, ValueTarget target, JsonGenerator json) throws IOException {
    LogicalType type = schema.getLogicalType();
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
      if (target.isTimestamp()) {
        checkEpochTime(schema, target);
      }
      json.writeNumber(value);
    }
  }

  /** Throws if {@code schema} says that its number is not an epoch time in the target's unit. */
  private static void checkEpochTime(Schema schema, ValueTarget target)
      throws UnsupportedValueException {
    for (String property : TYPE_PROPERTIES) {
      String typeName = schema.getProp(property);
      if (typeName == null || !TEMPORAL_TYPE.matcher(typeName).matches()) {
        continue;
      }
      Unit unit = EPOCH_TIME_UNITS.get(typeName);
      if (unit == null) {
        throw new UnsupportedValueException(
            target,
            "a value of the type %s is not an epoch time; read it as int64".formatted(typeName));
      }
      if (unit != target.getTimeUnit()) {
        throw new UnsupportedValueException(
            target,
            "a value of the type %s needs 'unit: %s'"
                .formatted(typeName, unit.name().toLowerCase(Locale.ROOT)));
      }
    }
  }
}
