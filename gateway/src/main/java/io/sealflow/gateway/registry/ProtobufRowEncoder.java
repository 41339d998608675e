package io.sealflow.gateway.registry;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.Timestamp;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as Protobuf messages. A field keeps its number in the last version of the subject
 * that has it, and the number of a removed one is reserved. A field that the latest version lacks
 * is optional, and stays so, because it would read as 0 in the earlier records.
 */
final class ProtobufRowEncoder implements SchemaWriter {
  private static final int BUFFER_BYTES = 256;

  private record MessageField(String name, String type, int number, boolean isOptional) {}

  private final String name;
  private final Schema schema;
  private final Map<String, MessageField> earlierFields = new HashMap<>();
  private final List<MessageField> fields = new ArrayList<>();
  private final int[] fieldNumbers;
  private List<MessageField> lastFields = List.of();
  private int maxFieldNumber;

  ProtobufRowEncoder(String name, Schema schema, List<SchemaRegistry.StoredSchema> versions) {
    this.name = name;
    this.schema = schema;
    for (SchemaRegistry.StoredSchema version : versions) {
      ProtoText.parseFile("registered-schema.proto", version.text()).getMessageTypeList().stream()
          .findFirst()
          .ifPresent(this::addVersion);
    }
    for (Field field : schema.fields()) {
      MessageField earlier = earlierFields.get(field.name());
      boolean isAlwaysPresent =
          versions.isEmpty()
              || (earlier != null && lastFields.contains(earlier) && !earlier.isOptional);
      fields.add(
          new MessageField(
              field.name(),
              formatType(field.type()),
              earlier == null ? ++maxFieldNumber : earlier.number,
              field.optional() || !isAlwaysPresent));
    }
    fieldNumbers = fields.stream().mapToInt(MessageField::number).toArray();
  }

  private void addVersion(DescriptorProto message) {
    lastFields = message.getFieldList().stream().map(ProtobufRowEncoder::readField).toList();
    for (MessageField field : lastFields) {
      earlierFields.values().removeIf(earlier -> earlier.number == field.number);
      earlierFields.put(field.name, field);
      maxFieldNumber = Math.max(maxFieldNumber, field.number);
    }
    message
        .getReservedRangeList()
        .forEach(range -> maxFieldNumber = Math.max(maxFieldNumber, range.getEnd() - 1));
  }

  private static MessageField readField(FieldDescriptorProto field) {
    String type =
        field.hasTypeName()
            ? field.getTypeName().replaceFirst("^\\.", "")
            : field.getType().name().substring("TYPE_".length()).toLowerCase(Locale.ROOT);
    return new MessageField(
        field.getName(),
        field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED ? "repeated " + type : type,
        field.getNumber(),
        field.getProto3Optional() || field.hasOneofIndex());
  }

  @Override
  public @Nullable String findTypeConflict() {
    for (MessageField field : fields) {
      String earlier = earlierFields.getOrDefault(field.name, field).type;
      if (!earlier.equals(field.type) && !(earlier.equals("int32") && field.type.equals("int64"))) {
        return SchemaWriter.describeConflict(field.name, earlier, field.type);
      }
    }
    return null;
  }

  @Override
  public boolean matchesLastVersion() {
    return Set.copyOf(fields).equals(Set.copyOf(lastFields));
  }

  @Override
  public String getSchemaText() {
    StringBuilder text = new StringBuilder("syntax = \"proto3\";\npackage sealflow;\n\n");
    if (schema.fields().stream().anyMatch(field -> field.type().isTimestamp())) {
      text.append("import \"google/protobuf/timestamp.proto\";\n\n");
    }
    text.append("message %s {\n".formatted(name));
    int previous = 0;
    for (int number :
        IntStream.concat(Arrays.stream(fieldNumbers).sorted(), IntStream.of(maxFieldNumber + 1))
            .toArray()) {
      if (number > previous + 1) {
        text.append("  reserved %s to %s;\n".formatted(previous + 1, number - 1));
      }
      previous = number;
    }
    for (MessageField field : fields) {
      text.append(
          "  %s%s %s = %s;\n"
              .formatted(
                  field.isOptional ? "optional " : "", field.type, field.name, field.number));
    }
    return text.append("}\n").toString();
  }

  @Override
  public void writeRow(Batch rows, int row, OutputStream output) throws IOException {
    // The registry's framing names the file's first message by an empty list of indexes.
    output.write(0);
    CodedOutputStream writer = CodedOutputStream.newInstance(output, BUFFER_BYTES);
    for (int field = 0; field < fieldNumbers.length; field++) {
      Column column = rows.getColumn(field);
      if (!column.isNull(row)) {
        writeValue(writer, fieldNumbers[field], column, row);
      }
    }
    writer.flush();
  }

  private static void writeValue(CodedOutputStream writer, int number, Column column, int row)
      throws IOException {
    long value = column.values()[row];
    switch (column.type()) {
      case INT64 -> writer.writeInt64(number, value);
      case FLOAT64 -> writer.writeDouble(number, Double.longBitsToDouble(value));
      case BOOL -> writer.writeBool(number, value != 0);
      case STRING -> writer.writeString(number, column.getString(row));
      case TIMESTAMP -> writer.writeMessage(number, convertTime(Instant.ofEpochMilli(value)));
      case TIMESTAMP_MICROS ->
          writer.writeMessage(number, convertTime(Instant.EPOCH.plus(value, ChronoUnit.MICROS)));
      default ->
          writer.writeString(
              number, BigDecimal.valueOf(value, column.type().getScale()).toPlainString());
    }
  }

  private static Timestamp convertTime(Instant time) {
    return Timestamp.newBuilder()
        .setSeconds(time.getEpochSecond())
        .setNanos(time.getNano())
        .build();
  }

  private static String formatType(FieldType type) {
    return switch (type) {
      case INT64 -> "int64";
      case FLOAT64 -> "double";
      case BOOL -> "bool";
      case TIMESTAMP, TIMESTAMP_MICROS -> "google.protobuf.Timestamp";
      default -> "string";
    };
  }
}
