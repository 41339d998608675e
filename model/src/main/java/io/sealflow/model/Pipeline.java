package io.sealflow.model;

import io.sealflow.api.Schema;
import io.sealflow.columnar.time.StoredZone;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A valid, fully resolved pipeline. All lists have the order of the file.
 *
 * @param zones the time zones of its windows and fields, by id
 * @param transitionExemptComponents see {@link TimestampDefaults#formatTransitionExemption}
 * @param sequencerExemptSinks see {@link TimestampDefaults#formatSequencerExemption}
 */
public record Pipeline(
    String name,
    List<Source> sources,
    List<Component> components,
    List<Sink> sinks,
    List<StoredZone> zones,
    RuleVersion rules,
    List<String> transitionExemptComponents,
    List<String> sequencerExemptSinks) {
  /** The name of the implicit sink of records that make a component fail. */
  public static final String ERRORS_SINK = "errors";

  /** Returns the source {@code sourceName}, or throws if there is none. */
  public Source getSource(String sourceName) {
    return sources.stream()
        .filter(source -> source.name().equals(sourceName))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no source '" + sourceName + "'"));
  }

  /** Returns the component {@code componentName}, or throws if there is none. */
  public Component getComponent(String componentName) {
    return components.stream()
        .filter(component -> component.getName().equals(componentName))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no component '" + componentName + "'"));
  }

  /** Returns the entries of {@link TimestampDefaults#millisecondNames} for both exemptions. */
  public List<String> formatExemptions() {
    return Stream.concat(
            transitionExemptComponents.stream().map(TimestampDefaults::formatTransitionExemption),
            sequencerExemptSinks.stream().map(TimestampDefaults::formatSequencerExemption))
        .toList();
  }

  /** Builds a map from the name of every stream, sources included, to its schema. */
  public Map<String, Schema> getStreamSchemas() {
    Map<String, Schema> schemas = new LinkedHashMap<>();
    sources.forEach(source -> schemas.put(source.name(), source.schema()));
    for (Component component : components) {
      component.getOutputs().forEach(output -> schemas.put(output.stream(), output.schema()));
    }
    return schemas;
  }
}
