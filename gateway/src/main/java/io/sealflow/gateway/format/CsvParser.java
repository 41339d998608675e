package io.sealflow.gateway.format;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.RecordType;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.text.CsvHeader;
import io.sealflow.model.text.FieldNames;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records after a CSV header. An empty cell is null, except in a string field that is
 * required or whose cell is quoted under an unquoted header.
 */
final class CsvParser extends CsvCallbackHandler<@Nullable Void> {
  private final CsvHeader header;
  private final @Nullable String headerViolation;
  private final long previousLineCount;
  private final RowAssembler assembler;
  private long line;
  private int cellCount;
  private int lastFilledCell;

  /** With a {@code headerViolation}, each record is rejected for that reason. */
  CsvParser(
      CsvHeader header,
      @Nullable String headerViolation,
      long previousLineCount,
      RowAssembler assembler) {
    this.headerViolation = headerViolation;
    this.header = header;
    this.previousLineCount = previousLineCount;
    this.assembler = assembler;
    assembler.headerViolation = headerViolation;
  }

  void parse(Reader input) throws IOException {
    try (var reader = header.configureReader().build(this, input)) {
      reader.forEach(_ -> {});
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    } catch (CsvParseException exception) {
      // The library also wraps the exceptions of the assembler's consumer.
      if (exception.getCause() instanceof RuntimeException cause
          && !(cause instanceof CsvParseException)) {
        throw cause;
      }
      throw new InputFormatException(
          "line " + line + ": a quoted cell is not closed, or text follows its closing quote",
          exception);
    }
  }

  @Override
  protected void beginRecord(long startingLine) {
    line = previousLineCount + startingLine;
    cellCount = 0;
    lastFilledCell = -1;
  }

  @Override
  protected void addField(char[] text, int offset, int length, boolean quoted) {
    int cell = cellCount++;
    int start = offset;
    int end = offset + length;
    while (!quoted && start < end && Character.isWhitespace(text[start])) {
      start++;
    }
    boolean isExplicit = quoted && !header.isQuoted();
    if (start < end || isExplicit) {
      lastFilledCell = cell;
    }
    if (cell >= header.fields().length || header.fields()[cell] == FieldNames.UNKNOWN) {
      return;
    }
    while (header.isPadded() && !quoted && start < end && Character.isWhitespace(text[end - 1])) {
      end--;
    }
    int from = header.isPadded() ? start : offset;
    setCell(header.fields()[cell], text, from, end - from, isExplicit);
  }

  private void setCell(int index, char[] text, int offset, int length, boolean isExplicit) {
    Field field = assembler.getField(index);
    if (length == 0 && (field.type() != FieldType.STRING || (field.optional() && !isExplicit))) {
      assembler.setNull(index);
    } else {
      assembler.setText(index, text, offset, length);
    }
  }

  @Override
  protected @Nullable Void buildRecord() {
    if (lastFilledCell < 0) {
      assembler.discardRecord();
      return null;
    }
    String violation =
        headerViolation != null
            ? headerViolation
            : header.findCellCountViolation(
                cellCount,
                assembler.allowsEmptySurplusCells && lastFilledCell < header.fields().length);
    if (violation != null) {
      assembler.failRecord(violation);
    }
    assembler.endRecord(line, header.findCellCountViolation(cellCount, false));
    return null;
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return cellCount;
  }

  @Override
  protected void setComment(char[] text, int offset, int length) {}

  @Override
  protected void setEmpty() {}
}
