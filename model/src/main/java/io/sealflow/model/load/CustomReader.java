package io.sealflow.model.load;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one custom component, and checks its paths against its inputs and outputs. */
final class CustomReader {
  private static final List<String> PATH_KEYS =
      List.of(
          "from",
          "to",
          "label",
          "order",
          "state",
          "gate",
          "preserves",
          "emits",
          "final",
          "commutative");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?");
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");

  private final ComponentDefinition definition;
  private final Map<String, Signature.Input> inputs = new LinkedHashMap<>();
  private final Map<String, Signature.Output> outputs = new LinkedHashMap<>();
  private final ErrorCollector errors;
  private final RuleVersion rules;

  CustomReader(ComponentDefinition definition, List<Signature.Input> inputs, ValueReader values) {
    this.definition = definition;
    errors = values.errors();
    rules = values.parser().getRules();
    inputs.forEach(input -> this.inputs.put(input.name(), input));
    definition.declaredOutputs().forEach(output -> outputs.put(output.name(), output));
  }

  Component readComponent() {
    Node.Mapping section = definition.section();
    Node pathsNode = section.find("paths");
    List<Node> pathNodes =
        pathsNode == null
            ? definition.annotatedPaths().stream()
                .map(path -> NodeFactory.createNode(path, definition.position()))
                .toList()
            : pathsNode.asList("paths");
    if (pathNodes.isEmpty()) {
      throw ComponentDefinition.createMissingEntries(section, "paths");
    }
    List<ComponentPath> paths = new ArrayList<>();
    pathNodes.forEach(node -> errors.tryRun(() -> paths.add(readPath(node.asMapping("paths")))));
    Signature signature =
        new SignatureReader(definition, List.copyOf(inputs.values()), errors)
            .readSignature(
                outputs.values().stream().map(output -> inheritPrecisions(output, paths)).toList(),
                List.copyOf(paths));
    Node className = section.find("class");
    Node parameters = section.find("parameters");
    return new Component.Custom(
        signature,
        className == null ? null : className.asScalar("class").text(),
        parameters == null ? Map.of() : readParameters(parameters.asMapping("parameters")),
        rules);
  }

  /** Returns {@code output} with microseconds in each field that preserves microseconds. */
  private Signature.Output inheritPrecisions(Signature.Output output, List<ComponentPath> paths) {
    List<Field> fields = new ArrayList<>();
    for (Field field : output.schema().fields()) {
      boolean hasMicros =
          paths.stream()
              .anyMatch(
                  path -> path.to().equals(output.name()) && preservesMicros(path, field.name()));
      if (hasMicros && field.type() == FieldType.TIMESTAMP) {
        rejectDeclaredPrecision(output.name(), field.name());
      }
      fields.add(hasMicros ? field.withType(FieldType.TIMESTAMP_MICROS) : field);
    }
    return new Signature.Output(output.name(), output.stream(), new Schema(fields));
  }

  private boolean preservesMicros(ComponentPath path, String field) {
    String original = path.preserves().get(field);
    Schema input = Objects.requireNonNull(inputs.get(path.from())).schema();
    return original != null
        && input.getField(input.requireIndex(original)).type() == FieldType.TIMESTAMP_MICROS;
  }

  private void rejectDeclaredPrecision(String output, String field) {
    if (definition.section().find("outputs") instanceof Node.Mapping all
        && all.find(output) instanceof Node.Mapping fields
        && fields.find(field) instanceof Node.Mapping details
        && details.find("precision") != null) {
      errors.add(
          ErrorCode.TYPE_MISMATCH,
          details.position(),
          "the output field '%s' has 'precision: ms', so it cannot preserve a time in microseconds; remove 'precision'"
              .formatted(field));
    }
  }

  private ComponentPath readPath(Node.Mapping path) {
    path.checkKeys(PATH_KEYS, errors);
    Signature.Input from =
        Objects.requireNonNull(
            inputs.get(path.require("from").asChoice("input", List.copyOf(inputs.keySet()))));
    Signature.Output to =
        Objects.requireNonNull(
            outputs.get(path.require("to").asChoice("output", List.copyOf(outputs.keySet()))));
    List<String> gate = readGate(path, from);
    Map<String, String> preserves = readPreserves(path, from, to);
    PathLabel label = readLabel(path);
    boolean isFinal = path.getBoolean("final", false);
    if (isFinal && !label.isOrderSensitive()) {
      throw ErrorCode.INVALID_VALUE.createException(
          path.require("final").position(),
          "a "
              + label
              + " path cannot be final, because a confluent path emits on arrival; label it OW, or remove 'final'");
    }
    return new ComponentPath(
        from.name(),
        to.name(),
        label,
        gate,
        preserves,
        path.getBoolean("emits", true),
        isFinal,
        path.getBoolean("commutative", false));
  }

  private static PathLabel readLabel(Node.Mapping path) {
    if (path.find("order") == null && path.find("state") == null) {
      return PathLabel.valueOf(
          path.require("label").asChoice("label", List.of("CR", "CW", "OR", "OW")));
    }
    if (path.find("label") != null) {
      throw ErrorCode.INVALID_VALUE.createException(
          path.position(), "the path has both 'label' and 'order' or 'state'; keep one form");
    }
    boolean sensitive =
        path.require("order")
            .asChoice("order", List.of("confluent", "sensitive"))
            .equals("sensitive");
    boolean stateful =
        path.require("state")
            .asChoice("state", List.of("stateless", "stateful"))
            .equals("stateful");
    return PathLabel.valueOf((sensitive ? "O" : "C") + (stateful ? "W" : "R"));
  }

  /** A gate may name a field that only another input has; the effective gate then lacks it. */
  private @Nullable List<String> readGate(Node.Mapping path, Signature.Input from) {
    Node node = path.find("gate");
    if (node == null) {
      return null;
    }
    Set<String> gate = new LinkedHashSet<>();
    for (Node item : node.asList("gate")) {
      errors.tryRun(
          () -> {
            String name = item.asScalar("gate").text();
            if (inputs.values().stream().allMatch(input -> input.schema().indexOf(name) < 0)) {
              throw LoadException.createUnknownField(
                  item.position(), name, SignatureReader.describeStream(from), from.schema());
            }
            gate.add(name);
          });
    }
    return List.copyOf(gate);
  }

  private Map<String, String> readPreserves(
      Node.Mapping path, Signature.Input from, Signature.Output to) {
    Node node = path.find("preserves");
    if (node == null) {
      return Map.of();
    }
    Collection<Node.Entry> entries =
        node instanceof Node.Mapping mapping
            ? mapping.entries().values()
            : node.asList("preserves").stream()
                .map(item -> new Node.Entry(item.asScalar("preserves"), item))
                .toList();
    Map<String, String> preserves = new LinkedHashMap<>();
    for (Node.Entry entry : entries) {
      errors.tryRun(
          () -> {
            Node.Scalar inputName = entry.value().asScalar("preserves");
            Field original =
                ValueReader.requireField(
                    inputName.text(),
                    inputName.position(),
                    from.schema(),
                    SignatureReader.describeStream(from));
            Field copy =
                ValueReader.requireField(
                    entry.key().text(),
                    entry.key().position(),
                    to.schema(),
                    "the output '" + to.name() + "'");
            if (copy.type().getBaseType() != original.type().getBaseType()) {
              throw ErrorCode.TYPE_MISMATCH.createException(
                  entry.key().position(),
                  "the output field '"
                      + copy.name()
                      + "' is "
                      + copy.type()
                      + ", so it cannot preserve '"
                      + original.name()
                      + "'; declare it as "
                      + original.type());
            }
            preserves.put(copy.name(), original.name());
          });
    }
    return preserves;
  }

  private static Map<String, Object> readParameters(Node.Mapping mapping) {
    Map<String, Object> parameters = new LinkedHashMap<>();
    mapping
        .entries()
        .forEach((name, entry) -> parameters.put(name, readConstant(entry.value(), name)));
    return Collections.unmodifiableMap(parameters);
  }

  private static Object readConstant(Node node, String name) {
    return switch (node) {
      case Node.Mapping mapping -> readParameters(mapping);
      case Node.Sequence list ->
          list.items().stream().map(item -> readConstant(item, name)).toList();
      case Node.Scalar scalar when !scalar.plain() -> scalar.text();
      case Node.Scalar scalar -> node.asValue(name, inferType(scalar.text()));
    };
  }

  private static FieldType inferType(String text) {
    if (NUMBER.matcher(text).matches()) {
      return INTEGER.matcher(text).matches() ? FieldType.INT64 : FieldType.FLOAT64;
    }
    return (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))
        ? FieldType.BOOL
        : FieldType.STRING;
  }
}
