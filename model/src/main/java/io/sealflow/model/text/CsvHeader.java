package io.sealflow.model.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.sealflow.api.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The first row of a CSV input.
 *
 * @param names the text of each column
 * @param fields for each column, the index of its field or {@link FieldNames#UNKNOWN}
 * @param namedCount the columns up to the last one that has a name
 * @param isPadded whether spaces surround the names, and are therefore not part of any cell
 * @param isQuoted whether the writer quotes text without need, so that it may also quote a null
 */
public record CsvHeader(
    char separator,
    List<String> names,
    int[] fields,
    int namedCount,
    boolean isPadded,
    boolean isQuoted) {
  private static final int MAX_QUOTED_LENGTH = 200;

  /** An empty row, or the separator hint that spreadsheets write above the header. */
  private static final Pattern PREAMBLE_ROW = Pattern.compile("[\\s,;|]*|sep=[,;\\t|]");

  /** Returns whether {@code text} is a row that may precede the header. */
  public static boolean isPreamble(String text) {
    return PREAMBLE_ROW.matcher(text).matches();
  }

  /**
   * Parses {@code text} with the separator under which it names the most fields.
   *
   * @throws IllegalArgumentException if a column is repeated, or that of a required field is absent
   */
  public static CsvHeader parse(String text, long line, Schema schema) {
    FieldNames names = new FieldNames(schema);
    CsvHeader header =
        Stream.of(',', ';', '\t', '|')
            .map(separator -> split(text, separator, names))
            .max(Comparator.comparingLong(CsvHeader::countKnownColumns))
            .orElseThrow();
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
        header.checkSpelling(name, line);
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

  /** Returns the settings for the rows. The caller checks their cell counts. */
  public CsvReader.CsvReaderBuilder configureReader() {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(isPadded);
  }

  private static CsvHeader split(String text, char separator, FieldNames names) {
    List<String> cells;
    try {
      cells =
          CsvReader.builder()
              .fieldSeparator(separator)
              .trimWhitespacesAroundQuotes(true)
              .ofSingleCsvRecord(text)
              .getFields();
    } catch (CsvParseException wrongSeparator) {
      cells = List.of();
    }
    int namedCount = cells.size();
    while (namedCount > 0 && cells.get(namedCount - 1).isBlank()) {
      namedCount--;
    }
    return new CsvHeader(
        separator,
        cells,
        matchColumns(cells, names),
        namedCount,
        text.contains(separator + " ") || text.contains(" " + separator),
        text.strip().startsWith("\"") && text.strip().endsWith("\""));
  }

  private static int[] matchColumns(List<String> cells, FieldNames names) {
    List<FieldNames.Match> matches =
        cells.stream().map(String::strip).map(names::matchName).toList();
    BitSet exactFields = new BitSet();
    matches.stream()
        .filter(FieldNames.Match::isExact)
        .forEach(match -> exactFields.set(match.field()));
    return matches.stream()
        .mapToInt(
            match ->
                match.isExact()
                        || match.field() == FieldNames.UNKNOWN
                        || !exactFields.get(match.field())
                    ? match.field()
                    : FieldNames.UNKNOWN)
        .toArray();
  }

  /** An ignored column that was meant for an optional field would make all its values null. */
  private void checkSpelling(String absentField, long line) {
    for (int column = 0; column < fields.length; column++) {
      if (fields[column] == FieldNames.UNKNOWN
          && FieldNames.isMisspelling(names.get(column), absentField)) {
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
