package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Signature;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the upstream order that a component placed ORDER can use: its only input comes from the
 * ordered component through single-input CR components, and its gate preserves every upstream gate
 * field.
 *
 * <p>Counterexample: an order per card does not order two cards' records at one merchant.
 */
record OrderReuseRule(DependencyGraph graph, SealPropagation seals) {
  @Nullable String findReusedOrder(Component component) {
    Set<String> visited = new HashSet<>(Set.of(component.getName()));
    Set<String> gateFields = Set.copyOf(component.signature().getEffectiveGate());
    Component current = component;
    while (current.getInputs().size() == 1) {
      DependencyGraph.Origin origin = graph.findOrigin(current.getInputs().getFirst().stream());
      if (origin == null || !visited.add(origin.component().getName())) {
        return null;
      }
      current = origin.component();
      gateFields = traceFields(gateFields, origin);
      if (seals.getPlacement(current).coordination() == Coordination.ORDER) {
        return gateFields.containsAll(current.signature().getEffectiveGate())
            ? current.getName()
            : null;
      }
      if (current.signature().paths().stream().anyMatch(path -> path.label() != PathLabel.CR)) {
        return null;
      }
    }
    return null;
  }

  /**
   * Returns the input fields that every emitting path preserves in one and the same of {@code
   * outputFields}.
   */
  static Set<String> traceFields(Set<String> outputFields, DependencyGraph.Origin origin) {
    Signature signature = origin.component().signature();
    return outputFields.stream()
        .map(field -> signature.findPreservedField(origin.output(), field))
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }
}
