package io.sealflow.gateway.format;

import io.sealflow.api.Schema;
import io.sealflow.model.text.CsvHeader;
import io.sealflow.model.text.InputSchema;
import io.sealflow.model.text.TextInput;
import io.sealflow.protocol.topology.Source;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads UTF-8 text as JSON Lines if its first record starts with a brace, and else as CSV. */
public final class RecordInput {
  /** The approximate limit on the characters of one record. */
  public static final int MAX_RECORD_LENGTH = 1 << 20;

  private static final int BUFFER_LENGTH = 1 << 16;

  /** JSON Lines, or CSV under a particular header. */
  interface Syntax {
    /** Parses the records of {@code reader}, which follow {@code lineCount} lines of the text. */
    void parseLines(BufferedReader reader, RowAssembler assembler, long lineCount)
        throws IOException;
  }

  /** {@code violation} tells why only an earlier schema accepts {@code header}, or is null. */
  private record ParsedHeader(CsvHeader header, @Nullable String violation) {}

  private RecordInput() {}

  /**
   * Passes all records to {@code consumer}, in batches. A batch ends early when {@code input} has
   * no more data ready, so a slow stream is not delayed. Closes {@code input}.
   *
   * @throws InputFormatException if the rest cannot be read; earlier records have been passed
   */
  public static void readRecords(
      InputStream input, InputSchema schema, Consumer<ParsedRows> consumer) throws IOException {
    try (var stream = new PushbackInputStream(input, 1)) {
      int firstByte = stream.read();
      String compression = TextInput.describeCompression(firstByte);
      if (compression != null) {
        throw new InputFormatException(compression);
      }
      if (firstByte >= 0) {
        stream.unread(firstByte);
        new BlockReader(stream, schema, consumer).readRecords();
      }
    }
  }

  /** Returns the fields that producers of {@code source} send. */
  public static InputSchema getInputSchema(Source source) {
    return getInputSchema(source, false, false);
  }

  /** As {@link #getInputSchema(Source)}, for a text that may have been sent before. */
  public static InputSchema getInputSchema(
      Source declared, boolean allowsEmptySurplusCells, boolean allowsEarlierHeader) {
    Source source = declared.omitAssignedField();
    return new InputSchema(
        source.schema(),
        source.timestampFormats(),
        allowsEmptySurplusCells,
        allowsEarlierHeader
            ? source.earlierInputs().stream().map(Source.InputDefinition::schema).toList()
            : List.of(),
        source.zones(),
        source.fieldPaths());
  }

  /**
   * Parses {@code input} on this thread.
   *
   * @param syntax null if {@code input} is the start of the text
   * @param lineCount the number of lines before {@code input}
   * @return the syntax of the text, or null if it has no header and no record
   */
  static @Nullable Syntax readPart(
      InputStream input, RowAssembler assembler, @Nullable Syntax syntax, long lineCount)
      throws IOException {
    Reader decoder = new InputStreamReader(input, StandardCharsets.UTF_8.newDecoder());
    Syntax result = syntax;
    try (var reader = new BufferedReader(new MonitoredReader(decoder, assembler), BUFFER_LENGTH)) {
      if (syntax == null) {
        result = readText(reader, assembler);
      } else {
        syntax.parseLines(reader, assembler, lineCount);
      }
    } catch (CharacterCodingException exception) {
      assembler.flush();
      throw new InputFormatException(TextInput.NOT_UTF_8, exception);
    } catch (InputFormatException exception) {
      assembler.flush();
      throw exception;
    }
    assembler.flush();
    return result;
  }

  private static @Nullable Syntax readText(BufferedReader reader, RowAssembler assembler)
      throws IOException {
    TextInput.skipByteOrderMark(reader);
    long line = 1;
    String text = reader.readLine();
    for (; text != null && CsvHeader.isPreamble(text); text = reader.readLine()) {
      line++;
    }
    if (text == null) {
      return null;
    }
    if (text.stripLeading().startsWith("[")) {
      throw new InputFormatException(
          "line " + line + ": the text is a JSON array; expected JSON Lines, one object a line");
    }
    if (!text.stripLeading().startsWith("{")) {
      return readCsv(text, line, reader, assembler);
    }
    new JsonRecordParser(assembler).parseRecord(text, line);
    parseJsonLines(reader, assembler, line);
    return RecordInput::parseJsonLines;
  }

  private static Syntax readCsv(
      String text, long line, BufferedReader reader, RowAssembler assembler) throws IOException {
    ParsedHeader parsed = parseHeader(text, line, reader, assembler);
    Syntax syntax =
        (lines, rows, lineCount) ->
            new CsvParser(parsed.header, parsed.violation, lineCount, rows).parse(lines);
    syntax.parseLines(reader, assembler, parsed.header.lastLine());
    return syntax;
  }

  private static ParsedHeader parseHeader(
      String text, long line, BufferedReader reader, RowAssembler assembler) throws IOException {
    List<Schema> schemas = new ArrayList<>(assembler.earlierSchemas);
    schemas.add(assembler.getSchema());
    String violation = null;
    reader.mark(2 * MAX_RECORD_LENGTH);
    for (Schema schema : schemas.reversed()) {
      try {
        CsvHeader header = CsvHeader.parse(text, line, reader, schema, assembler.fieldPaths, true);
        // The earlier mark would enlarge the reader's buffer.
        reader.mark(0);
        return new ParsedHeader(header, violation);
      } catch (IllegalArgumentException exception) {
        violation = violation != null ? violation : exception.getMessage();
        reader.reset();
      }
    }
    throw new InputFormatException(String.valueOf(violation));
  }

  private static void parseJsonLines(BufferedReader reader, RowAssembler assembler, long lineCount)
      throws IOException {
    JsonRecordParser parser = new JsonRecordParser(assembler);
    long line = lineCount + 1;
    for (String text = reader.readLine(); text != null; text = reader.readLine(), line++) {
      if (text.isBlank()) {
        assembler.discardRecord();
      } else {
        parser.parseRecord(text, line);
      }
    }
  }

  /** Flushes before a read that would block, and enforces {@link #MAX_RECORD_LENGTH}. */
  private static final class MonitoredReader extends FilterReader {
    private final RowAssembler assembler;
    private long lastRecordCount;
    private long lengthSinceRecord;

    MonitoredReader(Reader input, RowAssembler assembler) {
      super(input);
      this.assembler = assembler;
    }

    @Override
    public int read(char[] target, int offset, int length) throws IOException {
      if (assembler.getRecordCount() != lastRecordCount) {
        lastRecordCount = assembler.getRecordCount();
        lengthSinceRecord = 0;
      }
      if (lengthSinceRecord > MAX_RECORD_LENGTH + BUFFER_LENGTH) {
        throw new InputFormatException(
            "record %d is longer than the limit of %d characters, or has an unclosed quote"
                .formatted(lastRecordCount + 1, MAX_RECORD_LENGTH));
      }
      if (!ready()) {
        assembler.flush();
      }
      int count = super.read(target, offset, Math.min(length, BUFFER_LENGTH));
      lengthSinceRecord += count;
      return count;
    }
  }
}
