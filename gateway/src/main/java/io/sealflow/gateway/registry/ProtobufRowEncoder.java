package io.sealflow.gateway.registry;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import kotlin.ranges.IntRange;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as Protobuf messages. A field keeps its number in the subject's latest schema, and
 * the number of a removed one is reserved.
 */
final class ProtobufRowEncoder implements SchemaWriter {
  private static final int BUFFER_BYTES = 256;

  private final String name;
  private final Schema schema;
  private final int[] fieldNumbers;
  private int maxFieldNumber;

  ProtobufRowEncoder(String name, Schema schema, SchemaRegistry.@Nullable StoredSchema latest) {
    this.name = name;
    this.schema = schema;
    Map<String, Integer> numbers = new HashMap<>();
    if (latest != null) {
      ProtoFiles.parseFile("latest.proto", latest.text()).getTypes().stream()
          .filter(MessageElement.class::isInstance)
          .findFirst()
          .ifPresent(message -> readNumbers((MessageElement) message, numbers));
    }
    fieldNumbers =
        schema.getNames().stream()
            .mapToInt(field -> numbers.computeIfAbsent(field, _ -> ++maxFieldNumber))
            .toArray();
  }

  private void readNumbers(MessageElement message, Map<String, Integer> numbers) {
    for (FieldElement field : message.getFields()) {
      numbers.put(field.getName(), field.getTag());
      maxFieldNumber = Math.max(maxFieldNumber, field.getTag());
    }
    message.getReserveds().stream()
        .flatMap(reserved -> reserved.getValues().stream())
        .mapToInt(
            value ->
                value instanceof IntRange range
                    ? range.getLast()
                    : value instanceof Integer number ? number : 0)
        .forEach(number -> maxFieldNumber = Math.max(maxFieldNumber, number));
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
        text.append("  reserved %d to %d;\n".formatted(previous + 1, number - 1));
      }
      previous = number;
    }
    for (int index = 0; index < fieldNumbers.length; index++) {
      Field field = schema.getField(index);
      text.append(
          "  %s%s %s = %d;\n"
              .formatted(
                  field.optional() ? "optional " : "",
                  formatType(field.type()),
                  field.name(),
                  fieldNumbers[index]));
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
