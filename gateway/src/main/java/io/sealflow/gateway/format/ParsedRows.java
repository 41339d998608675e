package io.sealflow.gateway.format;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of a text input.
 *
 * @param lines for each row of {@code batch}, the line on which it starts, from 1
 * @param rejections the records that are malformed, and therefore not in {@code batch}
 * @param surplusRows the rejections that rows of {@code batch} would have if empty surplus cells
 *     were not allowed
 * @param headerViolation why only an earlier schema accepts the CSV header, or null
 * @param formerMisspellings those of the rows of {@code batch}, if the text may have been sent
 *     before
 */
public record ParsedRows(
    Batch batch,
    long[] lines,
    List<Rejection> rejections,
    List<Rejection> surplusRows,
    @Nullable String headerViolation,
    List<FormerMisspelling> formerMisspellings) {
  /** A record that is not saved. */
  public record Rejection(long line, String code, String reason) {}

  /**
   * A row that has the key of {@code addedField} and lacks that of {@code absentField}. A
   * definition with only the latter field has rejected that key as its misspelling.
   */
  public record FormerMisspelling(long line, int absentField, int addedField) {}

  private static final int STRING_OVERHEAD_BYTES = 48;

  /** Returns about how much memory the batch takes. */
  public long getRetainedBytes() {
    long stringCount =
        batch.columns().stream().mapToLong(column -> column.dictionary().length).sum();
    return BatchSizes.getRetainedBytes(batch) + stringCount * STRING_OVERHEAD_BYTES;
  }

  /**
   * Returns the same records, of which the {@code surplusRows} after {@code line} are malformed.
   */
  public ParsedRows rejectSurplusRowsAfter(long line) {
    return rejectRows(surplusRows.stream().filter(row -> row.line > line).toList());
  }

  /** Returns the same records, of which all after {@code line} are malformed. */
  public ParsedRows rejectRowsAfter(long line, String reason) {
    if (lines.length == 0 || lines[lines.length - 1] <= line) {
      return this;
    }
    return rejectRows(
        Arrays.stream(lines)
            .filter(each -> each > line)
            .mapToObj(each -> new Rejection(each, RowAssembler.MALFORMED, reason))
            .toList());
  }

  /** Returns the same records, of which those in {@code added} are rejected too. */
  public ParsedRows rejectRows(List<Rejection> added) {
    if (added.isEmpty()) {
      return this;
    }
    Set<Long> rejectedLines = added.stream().map(Rejection::line).collect(Collectors.toSet());
    int[] keptRows =
        IntStream.range(0, lines.length)
            .filter(row -> !rejectedLines.contains(lines[row]))
            .toArray();
    return new ParsedRows(
        batch.gather(keptRows, 0, keptRows.length),
        Arrays.stream(keptRows).mapToLong(row -> lines[row]).toArray(),
        Stream.concat(rejections.stream(), added.stream())
            .sorted(Comparator.comparingLong(Rejection::line))
            .toList(),
        surplusRows.stream().filter(row -> !rejectedLines.contains(row.line)).toList(),
        headerViolation,
        formerMisspellings.stream().filter(row -> !rejectedLines.contains(row.line)).toList());
  }

  /** Returns the records after the first {@code lineCount} lines, whose lines count from 1. */
  public ParsedRows skipLines(long lineCount) {
    if (lineCount == 0) {
      return this;
    }
    int firstRow = (int) Arrays.stream(lines).filter(line -> line <= lineCount).count();
    return new ParsedRows(
            batch.slice(firstRow, lines.length),
            Arrays.copyOfRange(lines, firstRow, lines.length),
            rejections.stream().filter(row -> row.line > lineCount).toList(),
            surplusRows.stream().filter(row -> row.line > lineCount).toList(),
            headerViolation,
            formerMisspellings.stream().filter(row -> row.line > lineCount).toList())
        .shiftLines(-lineCount);
  }

  /** Returns the same records with {@code lineCount} added to every line number. */
  ParsedRows shiftLines(long lineCount) {
    return new ParsedRows(
        batch,
        Arrays.stream(lines).map(line -> line + lineCount).toArray(),
        shiftLines(rejections, lineCount),
        shiftLines(surplusRows, lineCount),
        headerViolation,
        formerMisspellings.stream()
            .map(
                row -> new FormerMisspelling(row.line + lineCount, row.absentField, row.addedField))
            .toList());
  }

  private static List<Rejection> shiftLines(List<Rejection> entries, long lineCount) {
    return entries.stream()
        .map(entry -> new Rejection(entry.line + lineCount, entry.code, entry.reason))
        .toList();
  }
}
