package io.sealflow.analyzer;

import io.sealflow.model.Diagnostic;
import io.sealflow.model.Pipeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The coordination plan of a pipeline.
 *
 * @param components by name, in the order of the file
 * @param streams by name, sources included, in topological order (the streams of a cycle are
 *     adjacent)
 * @param cycles the streams of each strongly connected part of the stream graph that has a cycle
 * @param tables one for each sink with a key, in the order of the file
 */
public record Analysis(
    Pipeline pipeline,
    Map<String, ComponentAnalysis> components,
    Map<String, StreamAnalysis> streams,
    List<List<String>> cycles,
    List<TableAnalysis> tables,
    List<Diagnostic> diagnostics) {

  /** Returns the result for the component {@code name}, or throws if there is none. */
  public ComponentAnalysis getComponent(String name) {
    return Objects.requireNonNull(components.get(name), () -> "no component '" + name + "'");
  }

  /** Returns the result for the stream {@code name}, or throws if there is none. */
  public StreamAnalysis getStream(String name) {
    return Objects.requireNonNull(streams.get(name), () -> "no stream '" + name + "'");
  }

  /** Returns the table of {@code sink}, or null if that has no key. */
  public @Nullable TableAnalysis findTable(String sink) {
    return tables.stream().filter(table -> table.sink().equals(sink)).findAny().orElse(null);
  }

  /** Returns the number of components that are placed {@code coordination}. */
  public long countComponents(Coordination coordination) {
    return components.values().stream()
        .filter(component -> component.coordination() == coordination)
        .count();
  }

  /** Returns whether a diagnostic blocks deployment. */
  public boolean hasErrors() {
    return diagnostics.stream().anyMatch(Diagnostic::isError);
  }
}
