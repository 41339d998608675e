package io.sealflow.gateway.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.ConsumerException;
import io.sealflow.client.Cursor;
import io.sealflow.client.LookupAnswer;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.batch.Batch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text forms of the keys and answers of lookups, for commands and HTTP. */
public final class LookupText {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern INTEGER = Pattern.compile("\\s*[+-]?[0-9]+\\s*");

  private LookupText() {}

  /** Parses one text for each field of {@code keySchema}; a null text is a null value. */
  public static List<@Nullable Object> parseKey(Schema keySchema, List<@Nullable String> texts) {
    if (texts.size() != keySchema.size()) {
      throw new ConsumerException(
          ConsumerException.Code.INVALID_KEY,
          "a key needs one value for each of the fields %s, but has %d"
              .formatted(keySchema.getNames(), texts.size()));
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (String text : texts) {
      Field field = keySchema.getField(values.size());
      try {
        values.add(text == null ? null : parseKeyValue(field.type(), text));
      } catch (IllegalArgumentException exception) {
        throw new ConsumerException(
            ConsumerException.Code.INVALID_KEY,
            "the key field '" + field.name() + "': " + exception.getMessage());
      }
    }
    return values;
  }

  /** A timestamp stays a number only if {@code text} is one, since the table checks its unit. */
  private static Object parseKeyValue(FieldType type, String text) {
    Object value = ValueText.parseValue(type, text);
    return type.isTimestamp() && value instanceof Long millis && !INTEGER.matcher(text).matches()
        ? Instant.ofEpochMilli(millis)
        : value;
  }

  /** Parses the time that an answer must be complete before, or returns null for null. */
  public static @Nullable Instant parseTime(@Nullable String text) {
    if (text == null) {
      return null;
    }
    Object time = ValueText.parseValue(FieldType.TIMESTAMP_MICROS, text);
    return time instanceof Instant instant ? instant : Instant.ofEpochMilli((Long) time);
  }

  /** Returns one line with the JSON object of {@code answer}. */
  public static byte[] formatAnswer(LookupAnswer answer) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    writeAnswer(answer, DecimalNotation.NUMBER, output);
    return output.toByteArray();
  }

  /** Writes one line with the JSON object of {@code answer}. */
  public static void writeAnswer(LookupAnswer answer, DecimalNotation decimals, OutputStream output)
      throws IOException {
    try (JsonGenerator generator = JSON.createGenerator(output)) {
      writeObject(answer, decimals, generator);
      generator.writeRaw('\n');
    }
  }

  /** Writes one line with {@code answers}, and with a {@code cursor} that follows them all. */
  public static void writeAnswers(
      List<LookupAnswer> answers,
      @Nullable Cursor cursor,
      DecimalNotation decimals,
      OutputStream output)
      throws IOException {
    try (JsonGenerator generator = JSON.createGenerator(output)) {
      generator.writeStartObject();
      generator.writeArrayFieldStart("answers");
      for (LookupAnswer answer : answers) {
        writeObject(answer, decimals, generator);
      }
      generator.writeEndArray();
      generator.writeStringField("cursor", Objects.toString(cursor, null));
      generator.writeEndObject();
      generator.writeRaw('\n');
    }
  }

  private static void writeObject(
      LookupAnswer answer, DecimalNotation decimals, JsonGenerator generator) throws IOException {
    generator.writeStartObject();
    generator.writeFieldName("record");
    Batch row = answer.getExactRow();
    if (row == null) {
      generator.writeNull();
    } else {
      new JsonLinesWriter(generator, answer.getSchema(), decimals).writeObject(row, 0);
    }
    generator.writeStringField(
        "complete_before", Objects.toString(answer.getCompleteBefore(), null));
    generator.writeStringField("cursor", answer.getCursor().toString());
    generator.writeEndObject();
  }
}
