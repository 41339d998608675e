package io.sealflow.model.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.LookupTable;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.table.TableColumn;
import io.sealflow.model.table.TableColumnBuilder;
import io.sealflow.model.table.TableIndex;
import io.sealflow.model.text.CsvHeader;
import io.sealflow.model.text.FieldNames;
import io.sealflow.model.text.InputSchema;
import io.sealflow.model.text.StrictValueText;
import io.sealflow.model.text.TextInput;
import io.sealflow.model.text.ValueText;
import io.sealflow.model.text.ZoneRulesSource;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.TimestampFormat;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the CSV files of lookups. The first row names the columns, and an empty value is null. */
final class TableReader {
  /** Returns the contents of the file that a lookup names. */
  interface TableSource {
    byte[] readBytes(String file) throws IOException;
  }

  private record Request(String file, InputSchema fields, List<String> keyFields) {}

  private final TableSource source;
  private final ZoneRulesSource zones;
  private final RuleVersion rules;
  private final Map<Request, LookupTable> tables = new ConcurrentHashMap<>();

  TableReader(TableSource source, ZoneRulesSource zones, RuleVersion rules) {
    this.zones = zones;
    this.rules = rules;
    this.source = source;
  }

  LookupTable readTable(Node.Scalar file, InputSchema fields, List<String> keyFields) {
    return tables.computeIfAbsent(
        new Request(file.text(), fields, keyFields),
        request -> {
          try {
            return parseTable(source.readBytes(request.file()), request);
          } catch (IOException
              | UncheckedIOException
              | IllegalArgumentException
              | CsvParseException exception) {
            throw ErrorCode.INVALID_TABLE.createException(
                file.position(),
                "the table '" + file.text() + "' cannot be used: " + describeFailure(exception));
          }
        });
  }

  private static String describeFailure(Throwable failure) {
    if ((failure instanceof CsvParseException || failure instanceof UncheckedIOException)
        && failure.getCause() != null) {
      return describeFailure(failure.getCause());
    }
    return failure instanceof CharacterCodingException
        ? TextInput.NOT_UTF_8
        : String.valueOf(failure.getMessage());
  }

  private LookupTable parseTable(byte[] bytes, Request request) throws IOException {
    String compression = bytes.length == 0 ? null : TextInput.describeCompression(bytes[0]);
    if (compression != null) {
      throw new IOException(compression);
    }
    var reader =
        new BufferedReader(
            new InputStreamReader(new ByteArrayInputStream(bytes), UTF_8.newDecoder()));
    TextInput.skipByteOrderMark(reader);
    long headerLine = 1;
    String text = reader.readLine();
    for (; text != null && CsvHeader.isPreamble(text); text = reader.readLine()) {
      headerLine++;
    }
    Schema schema = request.fields().schema();
    CsvHeader header =
        CsvHeader.parse(
            Objects.requireNonNullElse(text, ""),
            headerLine,
            reader,
            new Schema(schema.fields().stream().map(field -> field.withOptional(false)).toList()),
            Map.of(),
            rules.isAtLeast(RuleVersion.V3));
    List<TableColumnBuilder> builders =
        schema.fields().stream().map(field -> new TableColumnBuilder(field.type())).toList();
    int[] keyIndexes = request.keyFields().stream().mapToInt(schema::indexOf).toArray();
    IntStream.Builder lines = IntStream.builder();
    for (CsvRecord record : header.configureReader().ofCsvRecord(reader)) {
      if (!record.getFields().stream().allMatch(String::isBlank)) {
        int line = (int) (header.lastLine() + record.getStartingLineNumber());
        List<@Nullable Object> row = parseRow(record, line, header, request.fields());
        for (int index : keyIndexes) {
          if (row.get(index) == null) {
            throw new IllegalArgumentException(
                "line " + line + ": the key '" + schema.getField(index).name() + "' is empty");
          }
        }
        for (int index = 0; index < row.size(); index++) {
          builders.get(index).addValue(row.get(index));
        }
        lines.add(line);
      }
    }
    List<TableColumn> columns = builders.stream().map(TableColumnBuilder::build).toList();
    int[] rowLines = lines.build().toArray();
    return new LookupTable(
        request.file(),
        schema,
        rowLines.length,
        columns,
        createIndex(Arrays.stream(keyIndexes).mapToObj(columns::get).toList(), rowLines));
  }

  private static TableIndex createIndex(List<TableColumn> keys, int[] lines) {
    try {
      return new TableIndex(keys, lines.length);
    } catch (TableIndex.DuplicateKeyException duplicate) {
      throw new IllegalArgumentException(
          "line %d: the key %s is also on line %d; keys must be unique"
              .formatted(
                  lines[duplicate.secondRow],
                  keys.stream().map(column -> column.getObject(duplicate.firstRow)).toList(),
                  lines[duplicate.firstRow]),
          duplicate);
    }
  }

  private List<@Nullable Object> parseRow(
      CsvRecord record, long line, CsvHeader header, InputSchema input) {
    List<Field> fields = input.schema().fields();
    List<String> cells = record.getFields();
    int columnCount = header.fields().length;
    boolean ignoresSurplus =
        !rules.isAtLeast(RuleVersion.V3)
            && cells.stream().skip(columnCount).allMatch(String::isBlank);
    String violation = header.findCellCountViolation(cells.size(), ignoresSurplus);
    if (violation != null) {
      throw new IllegalArgumentException("line " + line + ": " + violation);
    }
    List<@Nullable Object> row = new ArrayList<>();
    fields.forEach(_ -> row.add(null));
    for (int column = 0; column < header.namedCount(); column++) {
      int field = header.fields()[column];
      if (field != FieldNames.UNKNOWN) {
        String cell = cells.get(column);
        row.set(
            field,
            parseCell(header.isPadded() ? cell.strip() : cell, input, fields.get(field), line));
      }
    }
    return row;
  }

  private @Nullable Object parseCell(String text, InputSchema input, Field field, long line) {
    if (text.isEmpty()) {
      return null;
    }
    try {
      Object value = parseValue(text, field.type(), input.getTimestampFormat(field));
      Number min = field.min();
      Number max = field.max();
      Object stored = field.type().isDecimal() ? Decimals.fromObject(field.type(), value) : value;
      if ((min != null && ValueReader.compareNumbers((Number) stored, min) < 0)
          || (max != null && ValueReader.compareNumbers((Number) stored, max) > 0)) {
        throw new IllegalArgumentException(text + " is outside the field's min and max");
      }
      return value;
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "line " + line + ", column '" + field.name() + "': " + exception.getMessage(), exception);
    }
  }

  private Object parseValue(String text, FieldType type, TimestampFormat format) {
    if (rules == RuleVersion.V1) {
      return StrictValueText.parseValue(type, text);
    }
    Object value = ValueText.parseValue(type, text, format, zones);
    // Adding 0.0 turns -0.0 into 0.0.
    return value instanceof Double number ? (Object) (number + 0.0) : value;
  }
}
