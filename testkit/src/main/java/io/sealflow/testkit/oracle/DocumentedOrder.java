package io.sealflow.testkit.oracle;

import io.sealflow.analyzer.TimeMappingOrder;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.SortKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sort keys of a component placed {@code seal}, by the rules of docs/analysis.md. */
record DocumentedOrder(Component component, SealedTimes times) {
  List<SortKey> getSortKeys(@Nullable Release release) {
    Signature signature = component.signature();
    SlidingWindow sliding = component.sliding();
    if (sliding != null) {
      return List.of(new SortKey(sliding.timeField(), false));
    }
    if (!signature.orderBy().isEmpty()) {
      return signature.orderBy();
    }
    List<Signature.Input> sortedInputs =
        release == Release.PREFIX ? signature.inputs() : signature.getWriters();
    List<Map<String, TimeMapping>> derivations =
        signature.getWriters().stream()
            .flatMap(input -> times.getDerivations(input.stream()).stream())
            .toList();
    return signature.getWriters().getFirst().schema().getNames().stream()
        .filter(
            name ->
                sortedInputs.stream()
                    .allMatch(
                        input ->
                            getWindowSizes(name, times.getDerivations(input.stream()))
                                .findAny()
                                .isPresent()))
        .sorted(
            Comparator.<String, Boolean>comparing(
                    name ->
                        derivations.stream().noneMatch(each -> variesWithinPartition(name, each)))
                .thenComparingLong(name -> getWindowSizes(name, derivations).max().orElseThrow())
                .thenComparing(name -> Times.isComparedInMillis(signature.getInputSchemas(), name)))
        .limit(1)
        .map(name -> new SortKey(name, false))
        .toList();
  }

  /** Returns the names of the inputs in the order that breaks ties. */
  List<String> getTieOrder() {
    return component instanceof Component.Join join && join.kind() == Component.JoinKind.LATEST
        ? List.of("right", "left")
        : component.getInputs().stream().map(Signature.Input::name).toList();
  }

  private boolean variesWithinPartition(String name, Map<String, TimeMapping> derivation) {
    TimeMapping mapping = derivation.get(name);
    return mapping != null
        && component.signature().getEffectiveGate().stream()
            .flatMap(field -> Stream.ofNullable(derivation.get(field)))
            .noneMatch(window -> TimeMappingOrder.determinesWindow(window, mapping));
  }

  private static LongStream getWindowSizes(
      String name, Collection<Map<String, TimeMapping>> derivations) {
    return derivations.stream()
        .flatMap(derivation -> Stream.ofNullable(derivation.get(name)))
        .mapToLong(TimeMapping::getGranularityMillis);
  }
}
