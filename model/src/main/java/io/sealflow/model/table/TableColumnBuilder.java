package io.sealflow.model.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.ColumnBuilder;
import java.io.ByteArrayOutputStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the values of one field of a lookup table. */
public final class TableColumnBuilder {
  /** Up to this many rows, every batch shares the strings of the table. */
  private static final int MAX_PLAIN_STRING_COUNT = 1 << 16;

  private final ColumnBuilder numbers;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final IntStream.Builder starts = IntStream.builder().add(0);
  private boolean hasNull;

  public TableColumnBuilder(FieldType type) {
    numbers = new ColumnBuilder(type);
  }

  /** Appends a Long, Double, Boolean, String that is not empty, or null. */
  public void addValue(@Nullable Object value) {
    hasNull |= value == null;
    if (numbers.getType() == FieldType.STRING) {
      if (value != null) {
        bytes.writeBytes(((String) value).getBytes(UTF_8));
      }
      starts.add(bytes.size());
    } else if (value instanceof Double number) {
      numbers.addLong(Double.doubleToLongBits(number));
    } else {
      numbers.addObject(value);
    }
  }

  public TableColumn build() {
    if (numbers.getType() != FieldType.STRING) {
      return PlainColumn.build(numbers, hasNull);
    }
    PackedStrings packed =
        new PackedStrings(bytes.toByteArray(), starts.add(bytes.size()).build().toArray());
    int rowCount = packed.starts().length - 2;
    if (rowCount > MAX_PLAIN_STRING_COUNT) {
      return packed;
    }
    ColumnBuilder strings = new ColumnBuilder(FieldType.STRING);
    IntStream.range(0, rowCount).mapToObj(packed::getObject).forEach(strings::addObject);
    return PlainColumn.build(strings, hasNull);
  }
}
