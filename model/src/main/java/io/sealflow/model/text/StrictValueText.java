package io.sealflow.model.text;

import io.sealflow.api.FieldType;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;

/**
 * The one spelling of each type that the settings in a pipeline file have. Under {@code
 * RuleVersion.V1}, tables and {@code CAST} have it too.
 */
public final class StrictValueText {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern FLOAT =
      Pattern.compile("[+-]?(([0-9]+(\\.[0-9]*)?|\\.[0-9]+)([eE][+-]?[0-9]+)?|Infinity)|NaN");

  private StrictValueText() {}

  /**
   * Parses {@code text}. A timestamp is epoch milliseconds or ISO 8601 with an offset.
   *
   * @throws IllegalArgumentException if {@code text} is not a value of {@code type}
   */
  public static Object parseValue(FieldType type, String text) {
    try {
      Object value =
          switch (type) {
            case STRING -> text;
            case INT64 -> INTEGER.matcher(text).matches() ? Long.valueOf(text) : null;
            case FLOAT64 -> FLOAT.matcher(text).matches() ? Double.valueOf(text) : null;
            case BOOL ->
                (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))
                    ? Boolean.valueOf(text)
                    : null;
            case TIMESTAMP_MICROS ->
                throw new IllegalStateException("no setting has the precision us");
            case TIMESTAMP ->
                INTEGER.matcher(text).matches()
                    ? Long.parseLong(text)
                    : OffsetDateTime.parse(text).toInstant().toEpochMilli();
            default -> ValueText.parseValue(type, text);
          };
      if (value != null) {
        return value;
      }
    } catch (NumberFormatException | DateTimeParseException | ArithmeticException exception) {
      throw new IllegalArgumentException("'" + text + "' is not a valid " + type, exception);
    }
    throw new IllegalArgumentException("'" + text + "' is not a valid " + type);
  }
}
