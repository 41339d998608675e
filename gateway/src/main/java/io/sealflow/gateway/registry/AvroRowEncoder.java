package io.sealflow.gateway.registry;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as Avro records. A field that the subject's latest schema lacks is nullable, and
 * stays so, because readers of the new schema must be able to read the earlier records.
 */
final class AvroRowEncoder implements SchemaWriter {
  private static final Map<String, Set<String>> PROMOTIONS =
      Map.of("long", Set.of("int"), "double", Set.of("int", "long", "float"));

  private final Schema schema;
  private final @Nullable Schema previous;

  /** By name, the type of each field in the last version that has it. */
  private final Map<String, Schema> earlierTypes = new HashMap<>();

  private final boolean[] isNullable;
  private @Nullable BinaryEncoder encoder;

  AvroRowEncoder(
      String name, io.sealflow.api.Schema rowSchema, List<SchemaRegistry.StoredSchema> versions) {
    List<Schema> records = versions.stream().map(AvroTranscoder::parseSchema).toList();
    for (Schema record : records) {
      record.getFields().forEach(field -> earlierTypes.put(field.name(), field.schema()));
    }
    previous = records.isEmpty() ? null : records.getLast();
    List<Schema.Field> fields =
        rowSchema.fields().stream().map(field -> createField(field, previous)).toList();
    schema =
        previous == null
            ? Schema.createRecord(name, null, "sealflow", false, fields)
            : Schema.createRecord(previous.getName(), null, previous.getNamespace(), false, fields);
    isNullable = new boolean[fields.size()];
    fields.forEach(field -> isNullable[field.pos()] = field.schema().isUnion());
  }

  @Override
  public String getSchemaText() {
    return schema.toString();
  }

  @Override
  public @Nullable String findTypeConflict() {
    for (Schema.Field field : schema.getFields()) {
      String type = describeBranches(field.schema()).getFirst();
      for (String earlier :
          describeBranches(earlierTypes.getOrDefault(field.name(), field.schema()))) {
        if (!earlier.equals(type) && !PROMOTIONS.getOrDefault(type, Set.of()).contains(earlier)) {
          return SchemaWriter.describeConflict(field.name(), earlier, type);
        }
      }
    }
    return null;
  }

  @Override
  public boolean matchesLastVersion() {
    return schema.equals(previous);
  }

  /** Includes the logical type, which Avro's own check of compatibility ignores. */
  private static List<String> describeBranches(Schema type) {
    return (type.isUnion() ? type.getTypes() : List.of(type))
        .stream()
            .filter(branch -> branch.getType() != Schema.Type.NULL)
            .map(
                branch ->
                    switch (branch.getLogicalType()) {
                      case LogicalTypes.Decimal decimal ->
                          "decimal with scale " + decimal.getScale();
                      case null -> branch.getType().getName();
                      case LogicalTypes.Uuid _ -> branch.getType().getName();
                      case LogicalType logicalType -> logicalType.getName();
                    })
            .toList();
  }

  @Override
  public void writeRow(Batch rows, int row, OutputStream output) throws IOException {
    BinaryEncoder writer = EncoderFactory.get().binaryEncoder(output, encoder);
    encoder = writer;
    for (int field = 0; field < isNullable.length; field++) {
      Column column = rows.getColumn(field);
      if (isNullable[field]) {
        writer.writeIndex(column.isNull(row) ? 0 : 1);
      }
      if (column.isNull(row)) {
        continue;
      }
      long value = column.values()[row];
      switch (column.type()) {
        case INT64, TIMESTAMP, TIMESTAMP_MICROS -> writer.writeLong(value);
        case FLOAT64 -> writer.writeDouble(Double.longBitsToDouble(value));
        case BOOL -> writer.writeBoolean(value != 0);
        case STRING -> writer.writeString(column.getString(row));
        default -> writer.writeBytes(BigInteger.valueOf(value).toByteArray());
      }
    }
    writer.flush();
  }

  private static Schema.Field createField(Field field, @Nullable Schema previous) {
    Schema.Field earlier = previous == null ? null : previous.getField(field.name());
    Schema type = createType(field.type());
    if (field.optional()
        || (previous != null && (earlier == null || earlier.schema().isNullable()))) {
      Schema union = Schema.createUnion(Schema.create(Schema.Type.NULL), type);
      return new Schema.Field(field.name(), union, null, Schema.Field.NULL_DEFAULT_VALUE);
    }
    return new Schema.Field(field.name(), type);
  }

  private static Schema createType(FieldType type) {
    return switch (type) {
      case INT64 -> Schema.create(Schema.Type.LONG);
      case FLOAT64 -> Schema.create(Schema.Type.DOUBLE);
      case BOOL -> Schema.create(Schema.Type.BOOLEAN);
      case STRING -> Schema.create(Schema.Type.STRING);
      case TIMESTAMP -> LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG));
      case TIMESTAMP_MICROS ->
          LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      default ->
          LogicalTypes.decimal(FieldType.DECIMAL_DIGITS, type.getScale())
              .addToSchema(Schema.create(Schema.Type.BYTES));
    };
  }
}
