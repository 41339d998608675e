package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.UnknownFieldSet;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.gateway.registry.RowEncoder;
import io.sealflow.gateway.registry.SchemaRegistry;
import io.sealflow.gateway.registry.ValueFormat;
import io.sealflow.gateway.registry.ValueFormat.Encoding;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.Conversions;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A reader with the subject's latest schema gets the values of every exported record. */
class RegistryExportTest {
  private static final List<FieldType> TYPES =
      List.of(
          FieldType.INT64,
          FieldType.FLOAT64,
          FieldType.BOOL,
          FieldType.STRING,
          FieldType.TIMESTAMP,
          FieldType.TIMESTAMP_MICROS,
          FieldType.getDecimalType(2),
          FieldType.getDecimalType(3));
  private static final Pattern PROTOBUF_FIELD =
      Pattern.compile("(optional )?([\\w.]+) (\\w+) = (\\d+);");

  /** {@code values} has the text of each value that is not null. */
  private record ExportedRecord(byte[] bytes, Map<String, String> values) {}

  private final MockSchemaRegistry registry = new MockSchemaRegistry();
  private final SchemaRegistry client = new SchemaRegistry(URI.create(registry.getUrl()), null);

  RegistryExportTest() throws IOException {}

  @AfterEach
  void stopRegistry() {
    registry.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"AVRO", "PROTOBUF"})
  void randomSchemaSequencesKeepEarlierValues(Encoding encoding) throws IOException {
    int refusalCount = 0;
    for (int seed = 0; seed < 12; seed++) {
      refusalCount += exportRandomSchemas(encoding, seed);
    }
    assertThat(refusalCount).isPositive();
  }

  /** Returns the number of refused schemas. */
  private int exportRandomSchemas(Encoding encoding, int seed) throws IOException {
    Random random = new Random(seed);
    String topic = "topic-" + seed;
    Map<String, FieldType> types = new HashMap<>();
    List<Schema> schemas = new ArrayList<>();
    Map<Schema, RowEncoder> encoders = new HashMap<>();
    List<ExportedRecord> records = new ArrayList<>();
    int refusalCount = 0;
    for (int step = 0; step < 10; step++) {
      boolean isRollback = !schemas.isEmpty() && random.nextInt(3) == 0;
      Schema schema =
          isRollback ? schemas.get(random.nextInt(schemas.size())) : drawSchema(random, types);
      if (random.nextBoolean()) {
        // A restart of the export.
        encoders.clear();
      }
      try {
        encoders.computeIfAbsent(schema, _ -> createEncoder(encoding, "sink", schema, topic));
      } catch (IllegalArgumentException refusal) {
        assertThat(refusal).as("seed %d", seed).hasMessageContaining("changes from");
        assertThat(isRollback).as("seed %d refuses an exported schema", seed).isFalse();
        assertThat(schemas.stream().flatMap(earlier -> earlier.fields().stream()))
            .as("seed %d refuses a schema without a changed type", seed)
            .anyMatch(
                earlier ->
                    schema.fields().stream()
                        .anyMatch(
                            field ->
                                field.name().equals(earlier.name())
                                    && field.type() != earlier.type()));
        refusalCount++;
        continue;
      }
      schemas.add(schema);
      records.add(exportRow(encoders.get(schema), schema, random));
      String latest = registry.getLatestSchemaText(topic + "-value");
      for (ExportedRecord record : records) {
        Map<String, Object> values =
            encoding == Encoding.AVRO
                ? readAvro(record.bytes, latest)
                : readProtobuf(record.bytes, latest);
        values.forEach(
            (name, value) ->
                assertThat(formatValue(value))
                    .as("seed %d, field %s of %s", seed, name, latest)
                    .isEqualTo(record.values.get(name)));
      }
    }
    return refusalCount;
  }

  @ParameterizedTest
  @EnumSource(names = {"AVRO", "PROTOBUF"})
  void operatorCanRegisterARefusedSchema(Encoding encoding) throws IOException {
    Schema first = new Schema(List.of(Field.of("fee", FieldType.INT64)));
    Schema second = new Schema(List.of(Field.of("fee", FieldType.getDecimalType(2))));
    createEncoder(encoding, "sink", first, "fees");
    String message =
        catchThrowable(() -> createEncoder(encoding, "sink", second, "fees")).getMessage();
    int acceptedId =
        registry.addSchema("fees-value", encoding.name(), message.split("restart the export: ")[1]);

    for (Schema schema : List.of(second, first)) {
      byte[] bytes =
          exportRow(createEncoder(encoding, "sink", schema, "fees"), schema, new Random(0)).bytes;
      String text = registry.getSchemaText(ByteBuffer.wrap(bytes).getInt(1));
      assertThat(text.contains("long") || text.contains("int64")).isEqualTo(schema.equals(first));
    }
    assertThat(acceptedId).isEqualTo(2);
  }

  @Test
  void changedScaleIsRefusedAlsoAfterAVersionWithoutTheField() {
    Field id = Field.of("id", FieldType.INT64);
    createEncoder(
        Encoding.AVRO,
        "sink",
        new Schema(List.of(id, Field.of("fee", FieldType.getDecimalType(4)))),
        "fees");
    createEncoder(Encoding.AVRO, "sink", new Schema(List.of(id)), "fees");
    Schema changed = new Schema(List.of(id, Field.of("fee", FieldType.getDecimalType(5))));
    assertThatThrownBy(() -> createEncoder(Encoding.AVRO, "sink", changed, "fees"))
        .hasMessageContaining("'fee' changes from decimal with scale 4 to decimal with scale 5");
  }

  @ParameterizedTest
  @EnumSource(names = {"AVRO", "PROTOBUF"})
  void sinkNameBecomesAnIdentifier(Encoding encoding) {
    createEncoder(
        encoding, "3ds-results", new Schema(List.of(Field.of("id", FieldType.INT64))), "results");
    assertThat(registry.getLatestSchemaText("results-value")).contains("_3ds_results");
  }

  private RowEncoder createEncoder(Encoding encoding, String sink, Schema schema, String topic) {
    return new ValueFormat(encoding, client).createEncoder(sink, schema, topic);
  }

  private static Schema drawSchema(Random random, Map<String, FieldType> types) {
    List<String> names = new ArrayList<>(List.of("a", "b", "c", "d"));
    Collections.shuffle(names, random);
    List<Field> fields = new ArrayList<>();
    for (String name : names.subList(0, 1 + random.nextInt(names.size()))) {
      FieldType drawnType = TYPES.get(random.nextInt(TYPES.size()));
      FieldType type = types.computeIfAbsent(name, _ -> drawnType);
      fields.add(
          Field.of(name, random.nextInt(6) == 0 ? drawnType : type)
              .withOptional(random.nextInt(4) == 0));
    }
    return new Schema(fields);
  }

  private static ExportedRecord exportRow(RowEncoder encoder, Schema schema, Random random)
      throws IOException {
    BatchBuilder builder = new BatchBuilder(schema);
    Map<String, String> values = new HashMap<>();
    for (int index = 0; index < schema.size(); index++) {
      Field field = schema.getField(index);
      var column = builder.getColumn(index);
      if (field.optional() && random.nextBoolean()) {
        column.addNull();
        continue;
      }
      long number = field.type() == FieldType.BOOL ? 1 : 2 + random.nextInt(1_000_000);
      switch (field.type()) {
        case STRING -> column.addString("text" + number);
        case FLOAT64 -> column.addLong(Double.doubleToLongBits((double) number));
        default -> column.addLong(number);
      }
      Object value =
          switch (field.type()) {
            case STRING -> "text" + number;
            case INT64, FLOAT64 -> number;
            case BOOL -> true;
            case TIMESTAMP -> Instant.ofEpochMilli(number);
            case TIMESTAMP_MICROS -> Instant.EPOCH.plus(number, ChronoUnit.MICROS);
            default -> BigDecimal.valueOf(number, field.type().getScale());
          };
      values.put(field.name(), formatValue(value));
    }
    builder.endRow();
    Batch rows = builder.build();
    return new ExportedRecord(encoder.encodeRow(rows, 0), values);
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> null;
      case Double number -> String.valueOf(number.longValue());
      default -> value.toString();
    };
  }

  private Map<String, Object> readAvro(byte[] bytes, String readerText) throws IOException {
    GenericData data = new GenericData();
    data.addLogicalTypeConversion(new Conversions.DecimalConversion());
    data.addLogicalTypeConversion(new TimeConversions.TimestampMillisConversion());
    data.addLogicalTypeConversion(new TimeConversions.TimestampMicrosConversion());
    String writerText = registry.getSchemaText(ByteBuffer.wrap(bytes).getInt(1));
    GenericData.Record record =
        new GenericDatumReader<GenericData.Record>(
                new org.apache.avro.Schema.Parser().parse(writerText),
                new org.apache.avro.Schema.Parser().parse(readerText),
                data)
            .read(null, DecoderFactory.get().binaryDecoder(bytes, 5, bytes.length - 5, null));
    Map<String, Object> values = new HashMap<>();
    record
        .getSchema()
        .getFields()
        .forEach(field -> values.put(field.name(), record.get(field.pos())));
    return values;
  }

  /** Decodes by the reader's numbers and types alone, as generated classes do. */
  private static Map<String, Object> readProtobuf(byte[] bytes, String readerText)
      throws IOException {
    UnknownFieldSet message =
        UnknownFieldSet.parseFrom(ByteString.copyFrom(bytes, 6, bytes.length - 6));
    Map<String, Object> values = new HashMap<>();
    for (Matcher matcher = PROTOBUF_FIELD.matcher(readerText); matcher.find(); ) {
      UnknownFieldSet.Field field = message.getField(Integer.parseInt(matcher.group(4)));
      List<?> occurrences =
          switch (matcher.group(2)) {
            case "int64" -> field.getVarintList();
            case "bool" -> field.getVarintList().stream().map(number -> number != 0).toList();
            case "double" -> field.getFixed64List().stream().map(Double::longBitsToDouble).toList();
            case "string" ->
                field.getLengthDelimitedList().stream().map(ByteString::toStringUtf8).toList();
            default -> field.getLengthDelimitedList();
          };
      Object absentValue = matcher.group(1) == null ? "the type's default" : null;
      Object value = occurrences.isEmpty() ? absentValue : occurrences.getFirst();
      if (value instanceof ByteString encoded) {
        Timestamp time = Timestamp.parseFrom(encoded);
        value = Instant.ofEpochSecond(time.getSeconds(), time.getNanos());
      }
      values.put(matcher.group(3), value);
    }
    return values;
  }
}
