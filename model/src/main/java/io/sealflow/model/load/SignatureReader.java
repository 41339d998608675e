package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Position;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the keys that every component takes, and checks the gate against all inputs. */
record SignatureReader(
    ComponentDefinition definition, List<Signature.Input> inputs, ErrorCollector errors) {
  private static final Pattern SORT_KEY =
      Pattern.compile("(\\S+)(?:\\s+(asc|desc))?", Pattern.CASE_INSENSITIVE);
  private static final int DEFAULT_REPLICAS = 3;
  private static final int MAX_REPLICAS = 99;

  static String describeStream(Signature.Input input) {
    return "the stream '" + input.stream() + "'";
  }

  Signature readSignature(List<Signature.Output> outputs, List<ComponentPath> paths) {
    Node.Mapping section = definition.section();
    Node release = section.find("release");
    Node replicas = section.find("replicas");
    Signature signature =
        new Signature(
            definition.name(),
            definition.position(),
            inputs,
            outputs,
            paths,
            readOrderBy(),
            release == null ? null : errors.tryGet(() -> release.asEnum("release", Release.class)),
            errors.getOrDefault(() -> section.getBoolean("force_order", false), false),
            replicas == null
                ? DEFAULT_REPLICAS
                : errors.getOrDefault(
                    () -> (int) replicas.asInteger("replicas", 1, MAX_REPLICAS), DEFAULT_REPLICAS));
    if (inputs.size() > 1) {
      Node on = section.find("on");
      for (String field : signature.getEffectiveGate()) {
        errors.tryRun(
            () -> checkCommonField(field, on == null ? definition.position() : on.position()));
      }
    }
    return signature;
  }

  private List<SortKey> readOrderBy() {
    Node node = definition.section().find("order_by");
    if (node == null) {
      return List.of();
    }
    List<SortKey> keys = new ArrayList<>();
    for (Node item : errors.getOrDefault(() -> node.asList("order_by"), List.<Node>of())) {
      errors.tryRun(
          () -> {
            Matcher matcher = SORT_KEY.matcher(item.asScalar("order_by").text());
            if (!matcher.matches()) {
              throw item.createMismatch("order_by", "a list of 'field' or 'field desc'");
            }
            checkCommonField(matcher.group(1), item.position());
            keys.add(new SortKey(matcher.group(1), "desc".equalsIgnoreCase(matcher.group(2))));
          });
    }
    return List.copyOf(keys);
  }

  /** Checks that every input has the field {@code name}, with one type of any precision. */
  void checkCommonField(String name, Position position) {
    Signature.Input first = inputs.getFirst();
    FieldType type =
        ValueReader.requireField(name, position, first.schema(), describeStream(first)).type();
    for (Signature.Input input : inputs) {
      FieldType other =
          ValueReader.requireField(name, position, input.schema(), describeStream(input)).type();
      if (other.getBaseType() != type.getBaseType()) {
        throw ErrorCode.TYPE_MISMATCH.createException(
            position,
            "the field '"
                + name
                + "' is "
                + type
                + " in '"
                + first.stream()
                + "' but "
                + other
                + " in '"
                + input.stream()
                + "'; convert one with a map");
      }
    }
  }
}
