package io.sealflow.model.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.sealflow.api.Schema;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first row of a CSV input.
 *
 * @param lastLine the number of the header's last line
 * @param names the text of each column
 * @param fields for each column, the index of its field or {@link FieldNames#UNKNOWN}
 * @param namedCount the columns up to the last one that has a name
 * @param isPadded whether spaces surround the names, and are therefore not part of any cell
 * @param isQuoted whether the writer quotes text without need, so that it may also quote a null
 */
public record CsvHeader(
    char separator,
    long lastLine,
    List<String> names,
    int[] fields,
    int namedCount,
    boolean isPadded,
    boolean isQuoted) {
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final int MAX_LINE_COUNT = 1000;
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*\"");

  /** The header under one separator, and whether its text ends within a quoted cell. */
  private record Candidate(CsvHeader header, boolean hasUnclosedQuote) {}

  /** An empty row, or the separator hint that spreadsheets write above the header. */
  private static final Pattern PREAMBLE_ROW = Pattern.compile("[\\s,;|]*|sep=[,;\\t|]");

  /** Returns whether {@code text} is a row that may precede the header. */
  public static boolean isPreamble(String text) {
    return PREAMBLE_ROW.matcher(text).matches();
  }

  /**
   * Parses the header that starts with {@code firstLine}, with the separator under which it names
   * the most fields. Takes further lines from {@code reader} while a quoted cell continues.
   *
   * @param line the number of {@code firstLine}
   * @param respectsQuotes false for a table that an earlier release deployed, whose header is one
   *     line
   * @throws IllegalArgumentException if a column is repeated, or that of a required field is absent
   */
  public static CsvHeader parse(
      String firstLine,
      long line,
      BufferedReader reader,
      Schema schema,
      Map<String, String> fieldPaths,
      boolean respectsQuotes)
      throws IOException {
    ColumnNames names = new ColumnNames(schema, fieldPaths);
    String text = firstLine;
    Candidate candidate = selectCandidate(text, line, names, respectsQuotes);
    while (candidate.hasUnclosedQuote) {
      String nextLine = reader.readLine();
      long lastLine = candidate.header.lastLine + 1;
      if (nextLine == null || lastLine - line == MAX_LINE_COUNT) {
        throw new IllegalArgumentException(
            "line %d: a quoted cell of the header is not closed within %d lines"
                .formatted(line, lastLine - line));
      }
      text = text + "\n" + nextLine;
      candidate = selectCandidate(text, lastLine, names, respectsQuotes);
    }
    CsvHeader header = candidate.header;
    List<String> missingNames = new ArrayList<>();
    for (int index = 0; index < schema.size(); index++) {
      int field = index;
      long count = Arrays.stream(header.fields).filter(column -> column == field).count();
      String name = schema.getField(field).name();
      if (count > 1) {
        throw new IllegalArgumentException(
            "line " + line + ": the header has " + count + " columns for the field '" + name + "'");
      }
      if (count == 0 && (!schema.getField(field).optional() || header.countKnownColumns() == 0)) {
        missingNames.add(name);
      } else if (count == 0) {
        header.checkSpelling(name, fieldPaths.getOrDefault(name, name), line);
      }
    }
    if (!missingNames.isEmpty()) {
      throw new IllegalArgumentException(
          "line %d: the first row must be a header, but it lacks the columns %s; it is '%s'"
              .formatted(
                  line,
                  String.join(", ", missingNames),
                  text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH))));
    }
    return header;
  }

  /**
   * Returns why a row cannot have {@code cellCount} cells, or null. A surplus cell is an error even
   * if it is empty: an unquoted separator in a value shifts an empty last cell there.
   */
  public @Nullable String findCellCountViolation(int cellCount, boolean ignoresSurplus) {
    if (cellCount >= namedCount && (ignoresSurplus || cellCount <= fields.length)) {
      return null;
    }
    return "the row has %d cells, but the header has %s"
        .formatted(
            cellCount,
            cellCount < namedCount
                ? namedCount
                : fields.length
                    + "; quote a value that contains the separator, or end the header with a separator if every row ends with one");
  }

  /** Returns the settings for the rows. The caller checks their cell counts. */
  public CsvReader.CsvReaderBuilder configureReader() {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(isPadded);
  }

  private static Candidate selectCandidate(
      String text, long lastLine, ColumnNames names, boolean respectsQuotes) {
    return Stream.of(',', ';', '\t', '|')
        .map(separator -> split(text, lastLine, separator, names, respectsQuotes))
        .max(
            Comparator.<Candidate>comparingLong(each -> each.header.countKnownColumns())
                .thenComparing(Candidate::hasUnclosedQuote))
        .orElseThrow();
  }

  /** Returns an empty list if {@code text} is malformed under {@code separator}. */
  private static List<String> splitCells(String text, char separator, boolean allowsUnclosedQuote) {
    try {
      return CsvReader.builder()
          .fieldSeparator(separator)
          .trimWhitespacesAroundQuotes(true)
          .allowUnclosedQuote(allowsUnclosedQuote)
          .ofSingleCsvRecord(text)
          .getFields();
    } catch (CsvParseException wrongSeparator) {
      return List.of();
    }
  }

  private static Candidate split(
      String text, long lastLine, char separator, ColumnNames names, boolean respectsQuotes) {
    List<String> cells = splitCells(text, separator, true);
    String unquoted = respectsQuotes ? QUOTED_TEXT.matcher(text).replaceAll("\"\"") : text;
    int namedCount = cells.size();
    while (namedCount > 0 && cells.get(namedCount - 1).isBlank()) {
      namedCount--;
    }
    CsvHeader header =
        new CsvHeader(
            separator,
            lastLine,
            cells,
            names.matchColumns(cells),
            namedCount,
            unquoted.contains(separator + " ") || unquoted.contains(" " + separator),
            text.strip().startsWith("\"") && text.strip().endsWith("\""));
    return new Candidate(
        header, respectsQuotes && !cells.isEmpty() && splitCells(text, separator, false).isEmpty());
  }

  /** An ignored column that was meant for an optional field would make all its values null. */
  private void checkSpelling(String absentField, String path, long line) {
    for (int column = 0; column < fields.length; column++) {
      if (fields[column] == FieldNames.UNKNOWN
          && (FieldNames.isMisspelling(names.get(column), absentField)
              || FieldNames.isMisspelling(names.get(column), path))) {
        throw new IllegalArgumentException(
            "line %d: the column '%s' is no field, and the optional field '%s' has no column. Correct the name, or add an empty column '%3$s'"
                .formatted(line, names.get(column), absentField));
      }
    }
  }

  private long countKnownColumns() {
    return Arrays.stream(fields).filter(field -> field != FieldNames.UNKNOWN).count();
  }
}
