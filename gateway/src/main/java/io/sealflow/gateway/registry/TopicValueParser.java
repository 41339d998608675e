package io.sealflow.gateway.registry;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.gateway.format.JsonRecordParser;
import io.sealflow.gateway.format.ParsedRows;
import io.sealflow.gateway.format.ValueTarget;
import io.sealflow.model.text.InputSchema;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the values of one Kafka partition into rows and rejections. */
public final class TopicValueParser {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicValueParser.class);
  private static final JsonFactory JSON = new JsonFactory();

  /** A few bytes of Avro can stand for billions of nulls. */
  private static final int MAX_JSON_CHARACTERS = 1 << 25;

  private static final int MAX_CACHED_SCHEMA_COUNT = 1000;

  private final ValueFormat format;
  private final JsonRecordParser parser;
  private final ValueTarget rootTarget;
  private final Map<Integer, Transcoder> transcoders = new HashMap<>();

  /** The ids that the registry has lacked since the last flush. */
  private final Set<Integer> unknownIds = new HashSet<>();

  public TopicValueParser(ValueFormat format, InputSchema schema, Consumer<ParsedRows> consumer) {
    this.format = format;
    parser = new JsonRecordParser(schema, consumer);
    rootTarget = ValueTarget.createRoot(schema);
  }

  /** Adds the record or its rejection. Waits for the registry. */
  public void parseValue(byte @Nullable [] value, long offset) {
    boolean hasHeader = value != null && value.length >= ValueFormat.HEADER_BYTES && value[0] == 0;
    if (format.encoding() == ValueFormat.Encoding.JSON) {
      // No JSON text starts with a zero byte.
      ByteBuffer text = ByteBuffer.wrap(Objects.requireNonNullElse(value, new byte[0]));
      parser.parseRecord(text.position(hasHeader ? ValueFormat.HEADER_BYTES : 0), offset);
    } else if (hasHeader) {
      transcodeValue(Objects.requireNonNull(value), offset);
    } else {
      parser.rejectRecord("the value does not start with a zero byte and a schema id", offset);
    }
  }

  /** Returns how many values so far were well-formed. */
  public long getTotalRowCount() {
    return parser.getTotalRowCount();
  }

  public void flush() {
    parser.flush();
    unknownIds.clear();
  }

  private void transcodeValue(byte[] value, long offset) {
    int schemaId = ByteBuffer.wrap(value).getInt(1);
    Transcoder transcoder = findTranscoder(schemaId);
    if (transcoder == null) {
      parser.rejectRecord(format.registry() + " has no schema with the id " + schemaId, offset);
      return;
    }
    LimitedText text = new LimitedText();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      transcoder.writeJson(value, ValueFormat.HEADER_BYTES, rootTarget, json);
    } catch (UnsupportedValueException failure) {
      parser.rejectRecord(failure.getReason(), offset);
      return;
    } catch (IOException | RuntimeException failure) {
      parser.rejectRecord(
          "the value is not %s of the schema %d: %s"
              .formatted(format.encoding(), schemaId, failure),
          offset);
      return;
    }
    parser.parseRecord(text.characters.toString(), offset);
  }

  private @Nullable Transcoder findTranscoder(int schemaId) {
    if (transcoders.size() > MAX_CACHED_SCHEMA_COUNT) {
      transcoders.clear();
    }
    Transcoder transcoder =
        unknownIds.contains(schemaId)
            ? null
            : transcoders.computeIfAbsent(schemaId, this::loadTranscoder);
    if (transcoder == null) {
      unknownIds.add(schemaId);
    }
    return transcoder;
  }

  private @Nullable Transcoder loadTranscoder(int schemaId) {
    SchemaRegistry.StoredSchema stored =
        Objects.requireNonNull(format.registry()).findSchema(schemaId);
    if (stored == null) {
      return null;
    }
    if (!stored.type().equals(format.encoding().name())) {
      return (_, _, _, _) -> {
        throw new IOException("the schema has the type " + stored.type());
      };
    }
    try {
      return format.encoding() == ValueFormat.Encoding.AVRO
          ? new AvroTranscoder(stored)
          : new ProtobufTranscoder(stored);
    } catch (RuntimeException | StackOverflowError failure) {
      String reason =
          "cannot read the schema %d of %s: %s"
              .formatted(
                  schemaId,
                  format.registry(),
                  failure instanceof StackOverflowError
                      ? "it is nested too deeply"
                      : failure.getMessage());
      LOGGER.warn("Records become dead letters: {}", reason);
      return (_, _, _, _) -> {
        throw new UnsupportedValueException(reason);
      };
    }
  }

  private static final class LimitedText extends Writer {
    private final StringBuilder characters = new StringBuilder();

    @Override
    public void write(char[] buffer, int offset, int length) throws IOException {
      if (characters.length() + length > MAX_JSON_CHARACTERS) {
        throw new IOException("it has more than " + MAX_JSON_CHARACTERS + " characters as JSON");
      }
      characters.append(buffer, offset, length);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
