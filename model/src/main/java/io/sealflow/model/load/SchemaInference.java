package io.sealflow.model.load;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One pass that reads each component once the schemas of its inputs are known.
 *
 * <p>A cycle has no such order. The pass then assumes that custom components emit the precisions
 * that they declare, and that a union or join on the cycle has the schema of an input, and the
 * caller repeats the pass until every assumption is confirmed.
 */
final class SchemaInference {
  private final Map<String, Schema> schemas;
  private final Map<String, Schema> assumptions;
  private final ValueReader values;
  private final TableReader tables;
  private final ComponentCache cache;
  private final Map<String, List<ComponentDefinition>> consumers = new HashMap<>();
  private final Map<String, ComponentDefinition> pending = new LinkedHashMap<>();
  private final Deque<ComponentDefinition> candidates = new ArrayDeque<>();
  private final Map<String, Component> components = new HashMap<>();
  private boolean confirmed = true;

  /**
   * Prepares a pass.
   *
   * @param assumptions the schemas assumed for streams on cycles; the pass updates them
   */
  SchemaInference(
      Map<String, Schema> sourceSchemas,
      Map<String, Schema> assumptions,
      ValueReader values,
      TableReader tables,
      ComponentCache cache) {
    this.cache = cache;
    this.schemas = new HashMap<>(sourceSchemas);
    this.schemas.putAll(assumptions);
    this.assumptions = assumptions;
    this.values = values;
    this.tables = tables;
  }

  /** Returns the components by name. One that has an error, or follows one that has, is missing. */
  Map<String, Component> readComponents(List<ComponentDefinition> definitions) {
    for (ComponentDefinition definition : definitions) {
      pending.put(definition.name(), definition);
      definition
          .inputs()
          .values()
          .forEach(
              stream ->
                  consumers.computeIfAbsent(stream.text(), _ -> new ArrayList<>()).add(definition));
    }
    candidates.addAll(definitions);
    do {
      while (!candidates.isEmpty()) {
        readIfReady(candidates.poll());
      }
    } while (assumeCustomOutputs() || assumeSchema());
    if (!pending.isEmpty() && !values.errors().hasErrors()) {
      ComponentDefinition first = pending.values().iterator().next();
      values.errors().setComponent(first.name());
      values
          .errors()
          .add(
              ErrorCode.INVALID_VALUE,
              first.position(),
              "the fields of '"
                  + first.name()
                  + "' cannot be inferred, because they come from a cycle that no source enters; feed the cycle through a union");
    }
    return components;
  }

  /** Returns whether every assumed schema equals the schema that the pass derived. */
  boolean isConfirmed() {
    return confirmed;
  }

  private void readIfReady(ComponentDefinition definition) {
    if (!pending.containsKey(definition.name())) {
      return;
    }
    List<Signature.Input> inputs = new ArrayList<>();
    for (Map.Entry<String, Node.Scalar> input : definition.inputs().entrySet()) {
      Schema schema = schemas.get(input.getValue().text());
      if (schema == null) {
        return;
      }
      inputs.add(new Signature.Input(input.getKey(), input.getValue().text(), schema));
    }
    pending.remove(definition.name());
    values.errors().setComponent(definition.name());
    boolean custom = definition.type() == ComponentType.CUSTOM;
    Component cached = cache.findComponent(definition, inputs);
    Component component =
        cached != null
            ? cached
            : values
                .errors()
                .tryGet(
                    () ->
                        custom
                            ? new CustomReader(definition, inputs, values).readComponent()
                            : new BuiltInReader(
                                    definition,
                                    List.copyOf(inputs),
                                    values.withOwner(definition.name()),
                                    tables)
                                .readComponent());
    if (component == null) {
      assumeDeclaredOutputs(definition);
      return;
    }
    components.put(definition.name(), component);
    for (Signature.Output output : component.getOutputs()) {
      if (assumptions.containsKey(output.stream())) {
        confirmed &= output.schema().equals(assumptions.put(output.stream(), output.schema()));
      } else {
        publishSchema(output.stream(), output.schema());
      }
    }
  }

  private boolean assumeCustomOutputs() {
    pending.values().forEach(this::assumeDeclaredOutputs);
    return !candidates.isEmpty();
  }

  private void assumeDeclaredOutputs(ComponentDefinition definition) {
    for (Signature.Output output : definition.declaredOutputs()) {
      if (assumptions.putIfAbsent(output.stream(), output.schema()) == null) {
        publishSchema(output.stream(), output.schema());
      }
    }
  }

  private boolean assumeSchema() {
    for (ComponentDefinition definition : pending.values()) {
      int usableInputs =
          switch (definition.type()) {
            case UNION -> definition.inputs().size();
            case JOIN -> 1;
            default -> 0;
          };
      if (usableInputs == 0
          || schemas.containsKey(definition.name())
          || !isOnPendingCycle(definition)) {
        continue;
      }
      for (Node.Scalar stream :
          List.copyOf(definition.inputs().values()).subList(0, usableInputs)) {
        Schema schema = schemas.get(stream.text());
        if (schema != null) {
          assumptions.put(definition.name(), schema);
          publishSchema(definition.name(), schema);
          return true;
        }
      }
    }
    return false;
  }

  private boolean isOnPendingCycle(ComponentDefinition start) {
    Set<String> visited = new HashSet<>();
    Deque<ComponentDefinition> remaining = new ArrayDeque<>(List.of(start));
    while (!remaining.isEmpty()) {
      for (Node.Scalar stream : remaining.poll().inputs().values()) {
        ComponentDefinition producer = pending.get(stream.text());
        if (producer != null && visited.add(producer.name())) {
          remaining.add(producer);
        }
      }
    }
    return visited.contains(start.name());
  }

  private void publishSchema(String stream, Schema schema) {
    schemas.put(stream, schema);
    candidates.addAll(consumers.getOrDefault(stream, List.of()));
  }
}
