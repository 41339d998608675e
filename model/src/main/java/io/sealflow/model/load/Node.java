package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.Position;
import io.sealflow.model.text.StrictValueText;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable YAML node. The conversions throw {@link LoadException} for a node of another kind.
 */
sealed interface Node {
  Position position();

  /**
   * A scalar.
   *
   * @param plain whether it is written without quotes
   * @param textOffset the distance from {@code position} to the text, or -1 if it spans several
   *     lines
   */
  record Scalar(Position position, String text, boolean plain, int textOffset) implements Node {
    /** Returns the position of the character at {@code index} of the text. */
    Position getPosition(int index) {
      return textOffset < 0
          ? position
          : new Position(position.line(), position.column() + textOffset + index);
    }
  }

  /** A list. */
  record Sequence(Position position, List<Node> items) implements Node {}

  /** One key and its value. */
  record Entry(Scalar key, Node value) {}

  /** A map, in the order of the file. */
  record Mapping(Position position, Map<String, Entry> entries) implements Node {
    @Nullable Node find(String key) {
      Entry entry = entries.get(key);
      return entry == null ? null : entry.value();
    }

    Node require(String key) {
      Node value = find(key);
      if (value == null) {
        throw ErrorCode.MISSING_KEY.createException(
            position, "the key '" + key + "' is required here");
      }
      return value;
    }

    boolean getBoolean(String key, boolean defaultValue) {
      Node value = find(key);
      return value == null
          ? defaultValue
          : value
              .asChoice(key, List.of("true", "false", "True", "False", "TRUE", "FALSE"))
              .equalsIgnoreCase("true");
    }

    /** Reports each key that is not one of {@code allowedKeys}. */
    void checkKeys(List<String> allowedKeys, ErrorCollector errors) {
      for (Entry entry : entries.values()) {
        String key = entry.key().text();
        if (!allowedKeys.contains(key)) {
          errors.add(
              ErrorCode.UNKNOWN_KEY,
              entry.key().position(),
              "unknown key '" + key + "'" + Suggestions.suggest(key, allowedKeys));
        }
      }
    }
  }

  default Scalar asScalar(String key) {
    if (this instanceof Scalar scalar && !scalar.text().isEmpty()) {
      return scalar;
    }
    throw createMismatch(key, "a single value");
  }

  default List<Node> asList(String key) {
    if (this instanceof Sequence sequence) {
      return sequence.items();
    }
    throw createMismatch(key, "a list such as [a, b]");
  }

  default Mapping asMapping(String key) {
    if (this instanceof Mapping mapping) {
      return mapping;
    }
    throw createMismatch(key, "a map such as {name: value}");
  }

  default String asChoice(String key, List<String> choices) {
    String text = asScalar(key).text();
    if (!choices.contains(text)) {
      throw ErrorCode.INVALID_VALUE.createException(
          position(), "invalid " + key + " '" + text + "'" + Suggestions.suggest(text, choices));
    }
    return text;
  }

  /** Returns the constant of {@code type} whose name, in lower case, is the text. */
  default <E extends Enum<E>> E asEnum(String key, Class<E> type) {
    List<String> names =
        Arrays.stream(type.getEnumConstants())
            .map(constant -> constant.name().toLowerCase(Locale.ROOT))
            .toList();
    return Enum.valueOf(type, asChoice(key, names).toUpperCase(Locale.ROOT));
  }

  /** Returns the base type that the text names. */
  default FieldType asType() {
    String text = asScalar("type").text();
    if (DecimalRules.isTypeName(text)) {
      return DecimalRules.parseType(text, position());
    }
    List<String> names =
        Arrays.stream(FieldType.values())
            .map(type -> type.isDecimal() ? "decimal" : type.toString())
            .distinct()
            .toList();
    return FieldType.valueOf(asChoice("type", names).toUpperCase(Locale.ROOT));
  }

  default Object asValue(String key, FieldType type) {
    try {
      return StrictValueText.parseValue(type, asScalar(key).text());
    } catch (IllegalArgumentException _) {
      throw createMismatch(key, "of type " + type);
    }
  }

  default long asInteger(String key, long min, long max) {
    long value = (Long) asValue(key, FieldType.INT64);
    if (value < min || value > max) {
      throw createMismatch(key, "between " + min + " and " + max);
    }
    return value;
  }

  default LoadException createMismatch(String key, String expected) {
    String actual =
        switch (this) {
          case Scalar scalar -> scalar.text().isEmpty() ? "empty" : "'" + scalar.text() + "'";
          case Sequence _ -> "a list";
          case Mapping _ -> "a map";
        };
    return ErrorCode.INVALID_VALUE.createException(
        position(), "'" + key + "' must be " + expected + ", but is " + actual);
  }
}
