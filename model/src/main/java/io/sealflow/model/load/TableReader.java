package io.sealflow.model.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.LookupTable;
import io.sealflow.model.ValueText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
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
          try (CsvReader<CsvRecord> reader =
              CsvReader.builder()
                  .detectBomHeader(true)
                  .ofCsvRecord(new ByteArrayInputStream(source.readBytes(request.file())))) {
            return new LookupTable(request.file(), schema, readRows(reader.iterator(), request));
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

  private static List<List<@Nullable Object>> readRows(
      Iterator<CsvRecord> records, Request request) {
    List<String> header = records.hasNext() ? records.next().getFields() : List.of();
    List<Field> fields = request.schema().fields();
    for (Field field : fields) {
      if (Collections.frequency(header, field.name()) != 1) {
        throw new IllegalArgumentException(
            "the first row must name the column '" + field.name() + "' once, but is " + header);
      }
    }
    int[] columns = fields.stream().mapToInt(field -> header.indexOf(field.name())).toArray();
    int[] keyIndexes = request.keyFields().stream().mapToInt(request.schema()::indexOf).toArray();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    Map<List<Object>, Long> keyLines = new HashMap<>();
    while (records.hasNext()) {
      CsvRecord record = records.next();
      long line = record.getStartingLineNumber();
      List<@Nullable Object> row = new ArrayList<>();
      for (int index = 0; index < columns.length; index++) {
        row.add(parseCell(record.getField(columns[index]), fields.get(index), line));
      }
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
