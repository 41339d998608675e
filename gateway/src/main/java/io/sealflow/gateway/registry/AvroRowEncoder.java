package io.sealflow.gateway.registry;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.List;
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
  private final Schema schema;
  private final boolean[] isNullable;
  private @Nullable BinaryEncoder encoder;

  AvroRowEncoder(
      String name, io.sealflow.api.Schema rowSchema, SchemaRegistry.@Nullable StoredSchema latest) {
    Schema previous = latest == null ? null : AvroTranscoder.parseSchema(latest);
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
