package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Finds whether some fields identify the records of a sealed stream. */
record UniqueKeys(DependencyGraph graph, Function<String, List<SealTerm>> streamTerms) {
  /**
   * Returns true only if the records of the sealed {@code input} that agree in {@code fields} are
   * equal.
   */
  boolean determinesRecord(Signature.Input input, Collection<String> fields) {
    Signature.Input current = input;
    Set<String> key = addWindows(current, fields);
    while (!key.containsAll(current.schema().getNames())) {
      DependencyGraph.Origin origin = graph.findOrigin(current.stream());
      if (origin == null) {
        return false;
      }
      Component producer = origin.component();
      if (!emitsOncePerRecord(producer)) {
        return emitsOncePerKey(producer, key);
      }
      current = producer.getInputs().getFirst();
      key = addWindows(current, getOriginalFields(producer, key));
    }
    return true;
  }

  /** Returns the fields of the first input of which {@code fields} are copies or shifts. */
  private static Set<String> getOriginalFields(Component component, Set<String> fields) {
    Set<String> originals = new HashSet<>();
    SealTerms.getLineage(component, component.signature().paths().getFirst(), RuleVersion.CURRENT)
        .forEach(
            (name, lineage) -> {
              if (fields.contains(name) && lineage.mapping().getGranularityMillis() == 1) {
                originals.add(lineage.field());
              }
            });
    return originals;
  }

  /** Returns {@code fields} and the sealed times that one of them determines. */
  private Set<String> addWindows(Signature.Input input, Collection<String> fields) {
    Set<String> result = new HashSet<>(fields);
    List<SealTerm> terms = streamTerms.apply(input.stream());
    terms.stream()
        .flatMap(term -> term.timeFields().stream())
        .map(SealTerm.TimeField::name)
        .filter(name -> CanonicalOrderRule.isWindowOfGate(name, terms, List.copyOf(fields)))
        .forEach(result::add);
    return result;
  }

  /** Returns whether each record of the first input determines its output. */
  private boolean emitsOncePerRecord(Component component) {
    return switch (component) {
      case Component.Filter _, Component.Mapping _, Component.Lookup _ -> true;
      case Component.Join join ->
          join.kind() == Component.JoinKind.ANTI
              || (!join.signature().forceOrder()
                  && (join.kind() == Component.JoinKind.LATEST
                      || determinesRecord(join.getInputs().getLast(), join.on())));
      default -> false;
    };
  }

  private static boolean emitsOncePerKey(Component component, Set<String> key) {
    return key.containsAll(component.signature().getEffectiveGate())
        && switch (component) {
          case Component.Aggregate aggregate ->
              !aggregate.running()
                  && (aggregate.sliding() == null || key.contains(SlidingWindow.START_FIELD));
          case Component.Top top -> top.limit() == 1;
          case Component.Threshold _, Component.Deduplicate _ -> true;
          default -> false;
        };
  }
}
