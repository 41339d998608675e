package io.sealflow.analyzer;

import io.sealflow.api.Field;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.Sink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The part of {@link PlanChecker} for the tables of sinks. It follows each shard key forward to the
 * sink, where the rule follows the table's key backward.
 */
record TableChecker(Analysis analysis) {
  List<String> findViolations() {
    List<String> violations = new ArrayList<>();
    for (Sink sink : analysis.pipeline().sinks()) {
      TableAnalysis table = analysis.findTable(sink.stream());
      if (table == null ? !sink.key().isEmpty() : !isValid(table, sink)) {
        violations.add(
            "the table of '" + sink.stream() + "' has too little or too much coordination");
      }
    }
    return violations;
  }

  private boolean isValid(TableAnalysis table, Sink sink) {
    List<String> times = findSealedTimes(analysis.getStream(sink.stream()));
    boolean hasOneLog =
        analysis.components().values().stream().anyMatch(component -> holdsKey(component, sink));
    String timeField = table.timeField();
    return (timeField == null ? times.isEmpty() : times.contains(timeField))
        && switch (table.lastRecord()) {
          case LOG_ORDER -> hasOneLog;
          case SEALED_TIME -> !hasOneLog && !times.isEmpty();
          case ORDER -> !hasOneLog && times.isEmpty();
        };
  }

  private static List<String> findSealedTimes(StreamAnalysis stream) {
    List<SealTerm> timed = stream.terms().stream().filter(SealTerm::isTimed).toList();
    return stream.schema().fields().stream()
        .filter(field -> !field.optional() && !timed.isEmpty())
        .map(Field::name)
        .filter(name -> timed.stream().allMatch(term -> term.findTimeField(name) != null))
        .toList();
  }

  private boolean holdsKey(ComponentAnalysis component, Sink sink) {
    if (component.coordination() == Coordination.NONE
        || component.hasUnsealedReader()
        || component.component().broadcastsRight()) {
      return false;
    }
    RuleVersion rules = analysis.pipeline().rules();
    WindowOrderRule windows = new WindowOrderRule(component, analysis.streams(), rules);
    for (Signature.Output output : component.component().getOutputs()) {
      List<Set<String>> copies = new ArrayList<>();
      component.findShardFields(analysis.components()).forEach(field -> copies.add(Set.of(field)));
      List<String> ordering = windows.findOrderingFields(output);
      boolean isExempt =
          analysis.pipeline().sequencerExemptSinks().contains(sink.stream())
              && findSealedTimes(analysis.getStream(sink.stream())).isEmpty();
      if (rules.isAtLeast(RuleVersion.V5) && ordering != null && !isExempt) {
        copies.add(Set.copyOf(ordering));
      }
      if (reachesKey(component.component(), output, copies, sink)) {
        return true;
      }
    }
    return false;
  }

  /**
   * {@code inputCopies} has, for each shard field, the input fields of {@code writer} that hold it.
   */
  private boolean reachesKey(
      Component writer, Signature.Output output, List<Set<String>> inputCopies, Sink sink) {
    List<Set<String>> copies =
        inputCopies.stream().map(names -> findCopies(writer, output, names)).toList();
    if (output.stream().equals(sink.stream())) {
      return copies.stream().noneMatch(names -> Collections.disjoint(names, sink.key()));
    }
    return analysis.components().values().stream()
        .filter(reader -> reader.coordination() == Coordination.NONE && reader.isStateless())
        .map(ComponentAnalysis::component)
        .filter(reader -> !(reader instanceof Component.Custom) && reader.getInputs().size() == 1)
        .filter(reader -> reader.getInputs().getFirst().stream().equals(output.stream()))
        .anyMatch(reader -> reachesKey(reader, reader.getOutputs().getFirst(), copies, sink));
  }

  private static Set<String> findCopies(
      Component writer, Signature.Output output, Set<String> names) {
    return output.schema().getNames().stream()
        .filter(
            field ->
                names.contains(
                    Objects.requireNonNullElse(
                        writer.signature().findPreservedField(output, field), "")))
        .collect(Collectors.toSet());
  }
}
