package io.sealflow.model.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.LookupTable;
import io.sealflow.model.ValueText;
import io.sealflow.model.text.CsvHeader;
import io.sealflow.model.text.FieldNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the CSV files of lookups. The first row names the columns, and an empty value is null. */
final class TableReader {
  /** Returns the contents of the file that a lookup names. */
  interface TableSource {
    byte[] readBytes(String file) throws IOException;
  }

  private record Request(String file, Schema schema, List<String> keyFields) {}

  private final TableSource source;
  private final Map<Request, LookupTable> tables = new ConcurrentHashMap<>();

  TableReader(TableSource source) {
    this.source = source;
  }

  LookupTable readTable(Node.Scalar file, Schema schema, List<String> keyFields) {
    return tables.computeIfAbsent(
        new Request(file.text(), schema, keyFields),
        request -> {
          try {
            return new LookupTable(
                request.file(),
                schema,
                readRows(decodeText(source.readBytes(request.file())), request));
          } catch (IOException | IllegalArgumentException | CsvParseException exception) {
            Throwable cause =
                exception instanceof CsvParseException && exception.getCause() != null
                    ? exception.getCause()
                    : exception;
            throw ErrorCode.INVALID_TABLE.createException(
                file.position(),
                "the table '" + file.text() + "' cannot be used: " + cause.getMessage());
          }
        });
  }

  private static String decodeText(byte[] bytes) {

    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(
          "the text is not UTF-8; save it in that encoding", exception);
    }
  }

  private static List<List<@Nullable Object>> readRows(String text, Request request) {
    long headerLine = 1 + text.lines().takeWhile(CsvHeader::isPreamble).count();
    Schema requiredSchema =
        new Schema(
            request.schema().fields().stream().map(field -> field.withOptional(false)).toList());
    CsvHeader header =
        CsvHeader.parse(
            text.lines().skip(headerLine - 1).findFirst().orElse(""), headerLine, requiredSchema);
    Iterator<CsvRecord> records =
        header.configureReader().ofCsvRecord(text).stream()
            .filter(record -> record.getStartingLineNumber() > headerLine)
            .filter(record -> !record.getFields().stream().allMatch(String::isBlank))
            .iterator();
    int[] keyIndexes = request.keyFields().stream().mapToInt(request.schema()::indexOf).toArray();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    Map<List<Object>, Long> keyLines = new HashMap<>();
    while (records.hasNext()) {
      CsvRecord record = records.next();
      long line = record.getStartingLineNumber();
      List<Field> fields = request.schema().fields();
      List<@Nullable Object> row = parseRow(record, header, fields);
      List<Object> key = new ArrayList<>();
      for (int index : keyIndexes) {
        Object value = row.get(index);
        if (value == null) {
          throw new IllegalArgumentException(
              "line " + line + ": the key '" + fields.get(index).name() + "' is empty");
        }
        key.add(value);
      }
      Long firstLine = keyLines.putIfAbsent(key, line);
      if (firstLine != null) {
        throw new IllegalArgumentException(
            "line "
                + line
                + ": the key "
                + key
                + " is also on line "
                + firstLine
                + "; keys must be unique");
      }
      rows.add(Collections.unmodifiableList(row));
    }
    return Collections.unmodifiableList(rows);
  }

  private static List<@Nullable Object> parseRow(
      CsvRecord record, CsvHeader header, List<Field> fields) {
    long line = record.getStartingLineNumber();
    List<String> cells = record.getFields();
    if (cells.size() < header.namedCount()
        || !cells.stream().skip(header.fields().length).allMatch(String::isBlank)) {
      throw new IllegalArgumentException(
          "line %d: the row has %d cells, but the header has %d"
              .formatted(line, cells.size(), header.namedCount()));
    }
    List<@Nullable Object> row = new ArrayList<>();
    fields.forEach(_ -> row.add(null));
    for (int column = 0; column < header.namedCount(); column++) {
      int field = header.fields()[column];
      if (field != FieldNames.UNKNOWN) {
        String cell = cells.get(column);
        row.set(field, parseCell(header.isPadded() ? cell.strip() : cell, fields.get(field), line));
      }
    }
    return row;
  }

  private static @Nullable Object parseCell(String text, Field field, long line) {
    if (text.isEmpty()) {
      return null;
    }
    try {
      Object value = ValueText.parseValue(field.type(), text);
      Number min = field.min();
      Number max = field.max();
      if ((min != null && ValueReader.compareNumbers((Number) value, min) < 0)
          || (max != null && ValueReader.compareNumbers((Number) value, max) > 0)) {
        throw new IllegalArgumentException(text + " is outside the field's min and max");
      }
      return value;
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "line " + line + ", column '" + field.name() + "': " + exception.getMessage(), exception);
    }
  }
}
