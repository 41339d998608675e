package io.sealflow.model.load;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expressions.Lineage;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.text.InputSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one entry of {@code sources}. */
final class SourceReader {
  private static final List<String> KEYS =
      List.of(
          "fields",
          "derived",
          "seal",
          "producers",
          "session_timeout",
          "seal_period",
          "max_seal_lead",
          "retention");

  /** Excludes the root and the array indexes of JSONPath, which would be read as keys. */
  private static final Pattern PATH =
      Pattern.compile("(?!\\$\\.)[^.\\[\\]]+(\\.[^.\\[\\]]+){0,15}");

  private final ValueReader values;
  private final ErrorCollector errors;
  private final Node.Scalar name;
  private final Node.Mapping section;
  private final String description;

  SourceReader(Node.Entry entry, ValueReader values) {
    this.values = values;
    this.errors = values.errors();
    this.name = entry.key();
    this.section = entry.value().asMapping(name.text());
    this.description = "the source '" + name.text() + "'";
  }

  Source readSource() {
    section.checkKeys(KEYS, errors);
    Node fieldsNode = section.require("fields");
    if (fieldsNode.asMapping("fields").entries().isEmpty()) {
      throw ErrorCode.INVALID_VALUE.createException(
          fieldsNode.position(), "'fields' is empty; a source needs at least one field");
    }
    InputSchema input = values.readInputSchema(fieldsNode, "fields", "unique", "path", "assigned");
    Schema sentSchema = input.schema();
    Schema schema = sentSchema;
    List<NamedExpression> derived = new ArrayList<>();
    Node derivedNode = section.find("derived");
    for (Node.Entry entry :
        derivedNode == null
            ? List.<Node.Entry>of()
            : derivedNode.asMapping("derived").entries().values()) {
      Optional<NamedExpression> named =
          values.readExpression(entry, ExpressionResolver.Scope.createScalar(schema, description));
      if (named.isPresent()) {
        derived.add(named.get());
        List<Field> fields = new ArrayList<>(schema.fields());
        fields.add(ValueReader.createField(named.get()));
        schema = values.createSchema(fields, entry.key().position());
      }
    }
    String assignedField = readAssignedField(fieldsNode.asMapping("fields"), sentSchema);
    Source.Seal seal = readSeal(schema, derived, assignedField);
    return new Source(
        name.text(),
        name.position(),
        sentSchema,
        input.timestampFormats(),
        readPaths(fieldsNode.asMapping("fields"), sentSchema),
        assignedField,
        List.copyOf(derived),
        schema,
        sentSchema.fields().stream()
            .filter(field -> isUnique(fieldsNode.asMapping("fields"), field))
            .map(Field::name)
            .toList(),
        seal,
        new ProducersReader(errors, seal != null && seal.time() == null).readProducers(section),
        readMaxSealLead(),
        readRetention());
  }

  private @Nullable Duration readRetention() {
    Node node = section.find("retention");
    return node == null ? null : errors.tryGet(() -> ValueReader.readDuration(node, "retention"));
  }

  /** No field's value can be that of another field, or lie within it. */
  private Map<String, String> readPaths(Node.Mapping fields, Schema schema) {
    Map<String, String> paths = new TreeMap<>();
    for (String field : schema.getNames()) {
      if (fields.find(field) instanceof Node.Mapping details && details.find("path") != null) {
        errors.tryRun(() -> paths.put(field, readPath(details.require("path"))));
      }
    }
    paths.forEach(
        (field, path) ->
            schema.getNames().stream()
                .filter(
                    other ->
                        !other.equals(field) && overlap(path, paths.getOrDefault(other, other)))
                .findFirst()
                .ifPresent(
                    other ->
                        errors.add(
                            ErrorCode.INVALID_VALUE,
                            fields.require(field).position(),
                            "the path '%s' of '%s' overlaps the value of '%s'; to copy a field, use 'derived'"
                                .formatted(path, field, other))));
    return paths;
  }

  private @Nullable String readAssignedField(Node.Mapping fields, Schema schema) {
    List<String> names = new ArrayList<>();
    for (Field field : schema.fields()) {
      if (fields.find(field.name()) instanceof Node.Mapping details
          && details.find("assigned") != null) {
        errors.tryRun(() -> checkAssignedField(field, details, names, fields.entries().size()));
        names.add(field.name());
      }
    }
    return names.stream()
        .findFirst()
        .filter(first -> schema.getField(schema.indexOf(first)).type().isTimestamp())
        .orElse(null);
  }

  /** A field that was deployed in milliseconds cannot change its precision, so it stays valid. */
  private boolean losesMicroseconds(Field field) {
    return values.timestamps().rules().isAtLeast(RuleVersion.V5)
        && field.type() == FieldType.TIMESTAMP
        && values.timestamps().getType(name.text(), field.name()) != FieldType.TIMESTAMP;
  }

  private void checkAssignedField(
      Field field, Node.Mapping details, List<String> earlierNames, int fieldCount) {
    Node node = details.require("assigned");
    if (!node.asScalar("assigned").text().equals("ingest")) {
      throw node.createMismatch("assigned", "ingest");
    }
    String violation = null;
    if (!field.type().isTimestamp()) {
      violation = "'assigned' applies only to timestamp, but the type is " + field.type();
    } else if (!earlierNames.isEmpty()) {
      violation =
          "'%s' is assigned already, and a source may have only one such field; to copy it, use 'derived'"
              .formatted(earlierNames.getFirst());
    } else if (fieldCount == 1) {
      violation = "the only field is assigned, but producers must send at least one";
    } else if (field.optional() || details.getBoolean("unique", false)) {
      violation =
          "the assigned field '%s' is never null, and events may share its value; remove '%s'"
              .formatted(field.name(), field.optional() ? "optional" : "unique");
    } else if (losesMicroseconds(field)) {
      violation =
          "the assigned field '%s' needs microseconds to keep the order of sending; remove 'precision'"
              .formatted(field.name());
    }
    for (String key : List.of("unit", "time_zone", "path")) {
      if (violation == null && details.find(key) != null) {
        violation =
            "the assigned field '%s' is not read from the input; remove '%s'"
                .formatted(field.name(), key);
      }
    }
    if (violation != null) {
      throw ErrorCode.INVALID_VALUE.createException(node.position(), violation);
    }
  }

  private static String readPath(Node node) {
    String path = node.asScalar("path").text();
    if (!PATH.matcher(path).matches()) {
      throw node.createMismatch(
          "path", "up to 16 keys of objects with dots between them, such as card.id");
    }
    return path;
  }

  private static boolean overlap(String first, String second) {
    return (first + ".").startsWith(second + ".") || (second + ".").startsWith(first + ".");
  }

  private boolean isUnique(Node.Mapping fields, Field field) {
    if (!(fields.find(field.name()) instanceof Node.Mapping details
        && errors.getOrDefault(() -> details.getBoolean("unique", false), false))) {
      return false;
    }
    if (field.optional()) {
      errors.add(
          ErrorCode.INVALID_VALUE,
          details.position(),
          "the unique field '" + field.name() + "' may be null; remove 'optional' or 'unique'");
    }
    return true;
  }

  private Source.@Nullable Seal readSeal(
      Schema schema, List<NamedExpression> derived, @Nullable String assignedField) {
    Node node = section.find("seal");
    if (node == null) {
      return assignedField == null
          ? null
          : new Source.Seal(List.of(), createSealTime(assignedField, derived));
    }
    List<String> keyFields = new ArrayList<>();
    Source.SealTime time = null;
    for (String fieldName : values.readFieldList(node, "seal", schema, description)) {
      Field field = schema.getField(schema.indexOf(fieldName));
      if (field.optional()) {
        errors.add(
            ErrorCode.INVALID_VALUE,
            node.position(),
            "the seal field '"
                + fieldName
                + "' may be null; remove 'optional', or seal on another field");
      }
      if (!field.type().isTimestamp()) {
        keyFields.add(fieldName);
      } else if (time == null) {
        time = createSealTime(fieldName, derived);
      } else {
        errors.add(
            ErrorCode.INVALID_VALUE,
            node.position(),
            "'seal' has the time fields '"
                + time.field()
                + "' and '"
                + fieldName
                + "', but may have only one; keep the finer one");
      }
    }
    return new Source.Seal(List.copyOf(keyFields), time);
  }

  private static Source.SealTime createSealTime(String field, List<NamedExpression> derived) {
    Lineage origin = Source.traceField(field, derived);
    return new Source.SealTime(field, origin.field(), origin.mapping());
  }

  private @Nullable Duration readMaxSealLead() {
    Node node = section.find("max_seal_lead");
    if (node instanceof Node.Scalar scalar && scalar.text().equals("unlimited")) {
      return Duration.ofMillis(Long.MAX_VALUE);
    }
    return node == null
        ? null
        : errors.tryGet(() -> ValueReader.readDuration(node, "max_seal_lead"));
  }
}
