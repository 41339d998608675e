package io.sealflow.model.load;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Durations;
import io.sealflow.model.Position;
import io.sealflow.model.TimestampDefaults;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.load.ExpressionResolver.Scope;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.TimestampFormat;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values that sources and components have in common: names, fields and expressions.
 *
 * @param owner the name of the source or component that is read
 */
record ValueReader(
    ErrorCollector errors, ExpressionParser parser, TimestampDefaults timestamps, String owner) {
  private static final List<String> FIELD_KEYS =
      List.of("type", "optional", "min", "max", "precision", "scale");
  private static final List<String> INPUT_FIELD_KEYS =
      List.of("type", "optional", "min", "max", "precision", "scale", "unit", "time_zone");
  private static final Pattern FIELD_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");
  private static final Pattern STREAM_NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_-]*");

  ValueReader withErrors(ErrorCollector newErrors) {
    return new ValueReader(newErrors, parser, timestamps, owner);
  }

  ValueReader withOwner(String newOwner) {
    return new ValueReader(errors, parser, timestamps, newOwner);
  }

  static String readFieldName(Node.Scalar name) {
    return checkName(name, FIELD_NAME, "letters, digits and '_', and must not start with a digit");
  }

  /** Reads the name of a source, component, input or output. */
  static String readName(Node.Scalar name) {
    return checkName(name, STREAM_NAME, "letters, digits, '_' and '-'");
  }

  private static String checkName(Node.Scalar name, Pattern pattern, String rule) {
    if (name.text().length() > Limits.MAX_NAME_LENGTH || !pattern.matcher(name.text()).matches()) {
      throw ErrorCode.INVALID_VALUE.createException(
          name.position(),
          "the name '"
              + name.text()
              + "' must consist of at most "
              + Limits.MAX_NAME_LENGTH
              + " "
              + rule);
    }
    return name.text();
  }

  static Duration readDuration(Node node, String key) {
    return Duration.ofMillis(
        Durations.parseMillis(node.asScalar(key).text())
            .orElseThrow(
                () ->
                    node.createMismatch(
                        key, "a positive number with a unit (ms, s, m, h or d) such as 10s")));
  }

  /** Reads a map from field names to types. A field with an error is left out. */
  Schema readSchema(Node node, String key) {
    return readSchema(node, key, FIELD_KEYS, _ -> FieldType.TIMESTAMP);
  }

  /**
   * As {@link #readSchema(Node, String)}, for fields whose values are parsed from text. The caller
   * reads {@code furtherKeys}.
   */
  InputSchema readInputSchema(Node node, String key, String... furtherKeys) {
    List<String> keys = Stream.concat(INPUT_FIELD_KEYS.stream(), Stream.of(furtherKeys)).toList();
    Schema schema = readSchema(node, key, keys, field -> timestamps.getType(owner, field));
    Map<String, TimestampFormat> formats = new LinkedHashMap<>();
    for (Field field : schema.fields()) {
      if (node.asMapping(key).find(field.name()) instanceof Node.Mapping details
          && (details.find("unit") != null || details.find("time_zone") != null)) {
        errors.tryRun(() -> formats.put(field.name(), readTimestampFormat(details, field)));
      }
    }
    return new InputSchema(schema, formats);
  }

  private TimestampFormat readTimestampFormat(Node.Mapping details, Field field) {
    if (!field.type().isTimestamp()) {
      throw ErrorCode.INVALID_VALUE.createException(
          details.position(),
          "'unit' and 'time_zone' apply only to timestamp, but the type is " + field.type());
    }
    Node unit = details.find("unit");
    Node zone = details.find("time_zone");
    return new TimestampFormat(
        unit == null ? null : unit.asEnum("unit", TimestampFormat.Unit.class),
        zone == null
            ? null
            : parser.getZoneReader().readZone(readZoneId(zone), zone.position()).id());
  }

  private static String readZoneId(Node node) {
    try {
      return ZoneId.of(node.asScalar("time_zone").text()).getId();
    } catch (DateTimeException _) {
      throw node.createMismatch(
          "time_zone", "UTC, an offset such as '-05:00' or a name such as America/New_York");
    }
  }

  private Schema readSchema(
      Node node, String key, List<String> fieldKeys, Function<String, FieldType> defaultTimeTypes) {
    List<Field> fields = new ArrayList<>();
    for (Node.Entry entry : node.asMapping(key).entries().values()) {
      Field field =
          errors.tryGet(
              () ->
                  readField(
                      readFieldName(entry.key()),
                      entry.value(),
                      fieldKeys,
                      defaultTimeTypes.apply(entry.key().text())));
      if (field == null) {
        errors.markFieldInvalid(entry.key().text());
      } else {
        fields.add(field);
      }
    }
    return createSchema(fields, node.position());
  }

  /** Returns the schema of {@code fields}, and reports duplicate names at {@code position}. */
  Schema createSchema(List<Field> fields, Position position) {
    if (fields.size() > Limits.MAX_FIELDS) {
      throw ErrorCode.LIMIT_EXCEEDED.createException(
          position,
          "the stream has " + fields.size() + " fields, but the limit is " + Limits.MAX_FIELDS);
    }
    Map<String, Field> unique = LinkedHashMap.newLinkedHashMap(fields.size());
    for (Field field : fields) {
      if (unique.putIfAbsent(field.name(), field) != null) {
        errors.add(
            ErrorCode.DUPLICATE_NAME,
            position,
            "the output would have two fields named '" + field.name() + "'; rename one of them");
      }
    }
    return new Schema(List.copyOf(unique.values()));
  }

  private Field readField(String name, Node node, List<String> keys, FieldType defaultTimeType) {
    if (!(node instanceof Node.Mapping details)) {
      return Field.of(name, readType(node, null, defaultTimeType));
    }
    details.checkKeys(keys, errors);
    FieldType type =
        details.find("scale") == null
            ? readType(details.require("type"), details.find("precision"), defaultTimeType)
            : readDecimalType(details);
    Number min = readBound(details, "min", type);
    Number max = readBound(details, "max", type);
    if (min != null && max != null && compareNumbers(min, max) > 0) {
      throw ErrorCode.INVALID_VALUE.createException(
          node.position(),
          "min %s of '%s' is greater than max %s"
              .formatted(Decimals.formatBound(type, min), name, Decimals.formatBound(type, max)));
    }
    return new Field(name, type, details.getBoolean("optional", false), min, max);
  }

  private static FieldType readDecimalType(Node.Mapping details) {
    Node scale = details.require("scale");
    String name = details.require("type").asScalar("type").text();
    if (!name.equals("decimal") || details.find("precision") != null) {
      throw ErrorCode.INVALID_VALUE.createException(
          scale.position(),
          name.equals("decimal")
              ? "a decimal always has " + FieldType.DECIMAL_DIGITS + " digits; remove 'precision'"
              : "'scale' applies only to 'type: decimal', but the type is " + name);
    }
    return FieldType.getDecimalType((int) scale.asInteger("scale", 0, FieldType.DECIMAL_DIGITS));
  }

  private static FieldType readType(
      Node name, @Nullable Node precision, FieldType defaultTimeType) {
    FieldType type = name.asType();
    if (precision == null) {
      return type.isTimestamp() ? defaultTimeType : type;
    }
    if (!type.isTimestamp()) {
      throw ErrorCode.INVALID_VALUE.createException(
          precision.position(), "'precision' applies only to timestamp, but the type is " + type);
    }
    return precision.asChoice("precision", List.of("ms", "us")).equals("us")
        ? FieldType.TIMESTAMP_MICROS
        : FieldType.TIMESTAMP;
  }

  /** Compares two Long or two Double values. */
  static int compareNumbers(Number left, Number right) {
    return left instanceof Long value
        ? Long.compare(value, right.longValue())
        : Double.compare(left.doubleValue() + 0.0, right.doubleValue() + 0.0);
  }

  private static @Nullable Number readBound(Node.Mapping details, String key, FieldType type) {
    Node bound = details.find(key);
    if (bound == null) {
      return null;
    }
    if (!TypeRules.isNumeric(type)) {
      throw ErrorCode.INVALID_VALUE.createException(
          bound.position(),
          "'" + key + "' applies only to int64, decimal and float64, but the type is " + type);
    }
    Object value = bound.asValue(key, type);
    return type.isDecimal() ? (Number) Decimals.fromObject(type, value) : (Number) value;
  }

  /** Reads a list of distinct fields of {@code schema}. An entry with an error is left out. */
  List<String> readFieldList(Node node, String key, Schema schema, String description) {
    List<String> names = new ArrayList<>();
    for (Node item : errors.getOrDefault(() -> node.asList(key), List.<Node>of())) {
      errors.tryRun(
          () -> {
            String name =
                requireField(item.asScalar(key).text(), item.position(), schema, description)
                    .name();
            if (names.contains(name)) {
              throw ErrorCode.DUPLICATE_NAME.createException(
                  item.position(), "'" + key + "' lists '" + name + "' twice; remove one");
            }
            names.add(name);
          });
    }
    return List.copyOf(names);
  }

  static Field requireField(String name, Position position, Schema schema, String description) {
    int index = schema.indexOf(name);
    if (index < 0) {
      throw LoadException.createUnknownField(position, name, description, schema);
    }
    return schema.getField(index);
  }

  /** Reads the required condition {@code key}; after an error, returns a placeholder. */
  Expression readCondition(Node.Mapping section, String key, Scope scope) {
    return errors.getOrDefault(
        () -> {
          Node.Scalar text = section.require(key).asScalar(key);
          return TypeRules.coerce(
              ExpressionResolver.resolveText(text, scope, parser, timestamps, owner),
              FieldType.BOOL,
              "'" + key + "'",
              text.position());
        },
        new Expression.Literal(FieldType.BOOL, false));
  }

  /** Reads a map from field names to expressions. An entry with an error is left out. */
  List<NamedExpression> readExpressions(Node node, String key, Scope scope) {
    List<NamedExpression> expressions = new ArrayList<>();
    for (Node.Entry entry : node.asMapping(key).entries().values()) {
      readExpression(entry, scope).ifPresent(expressions::add);
    }
    return List.copyOf(expressions);
  }

  Optional<NamedExpression> readExpression(Node.Entry entry, Scope scope) {
    String name = entry.key().text();
    NamedExpression expression =
        errors.tryGet(
            () ->
                new NamedExpression(
                    readFieldName(entry.key()),
                    ExpressionResolver.resolveText(
                        entry.value().asScalar(name), scope, parser, timestamps, owner)));
    if (expression == null) {
      errors.markFieldInvalid(name);
    }
    return Optional.ofNullable(expression);
  }

  /** Returns the field that holds the value of {@code named}. A copy keeps its bounds. */
  static Field createField(NamedExpression named) {
    Expression expression = named.expression();
    return expression instanceof Expression.FieldReference reference
        ? reference.field().withName(named.name())
        : Field.of(named.name(), expression.type())
            .withOptional(Expressions.isNullable(expression));
  }
}
