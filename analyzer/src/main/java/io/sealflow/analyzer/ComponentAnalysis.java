package io.sealflow.analyzer;

import io.sealflow.analyzer.range.ExpressionRanges;
import io.sealflow.analyzer.range.Range;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Release;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.model.TimerRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordination that the runtime must give a component.
 *
 * @param paths the component's paths, with a monotone threshold's relabelled CW
 * @param thresholdViolation for a threshold that is not monotone, the cause
 * @param release null unless {@code coordination} is SEAL
 * @param gate the effective gate, in declaration order
 * @param writers the names of the inputs that are writers; the others are readers
 * @param partitionTerms the writers' terms restricted to the gate: a partition is closed when all
 *     are closed for it. Empty if the gate does not cover every writer. For a sliding aggregate,
 *     they close its panes. Set under every placement, and under release PREFIX held back until the
 *     partition's writes have been applied, so it also tells when final paths emit and when the
 *     writers have finished with a partition's state
 * @param prefixTerms under release PREFIX, all inputs' terms restricted to the first {@code
 *     orderBy} field: a record is released when all are closed for it. For an interval join, those
 *     that close a left record's matches. Otherwise empty
 * @param readerTerms under release PARTITION, if the gate covers every input, the terms of each
 *     reader by its name. A read also waits for them, so that the same step releases it on every
 *     replica. Otherwise empty
 * @param progressTerms for each input, terms that tell the operator the least time that it can
 *     still get there; each has at most one time field. Empty unless that completes results or
 *     frees state
 * @param orderBy the leading keys of the canonical order: the explicit {@code order_by}, else the
 *     finest time field that all writers have, else empty. The input follows, then all other fields
 *     that the component reads or copies, in schema order
 * @param tieOrder the names of the inputs, in the order in which records with equal {@code orderBy}
 *     keys are applied
 * @param foldsOnArrival whether the sort is skipped under release PARTITION, because the single
 *     writing path is commutative and is final or non-emitting
 * @param timerRules what applies if the component uses timers
 * @param reusedOrder the upstream component placed ORDER whose output order this component, also
 *     placed ORDER, can use instead of an order of its own
 * @param onCycle whether an output of the component is on a cycle
 */
public record ComponentAnalysis(
    Component component,
    List<ComponentPath> paths,
    @Nullable String thresholdViolation,
    Coordination coordination,
    @Nullable Release release,
    List<String> gate,
    List<String> writers,
    List<SealTerm> partitionTerms,
    List<SealTerm> prefixTerms,
    Map<String, List<SealTerm>> readerTerms,
    List<List<SealTerm>> progressTerms,
    List<SortKey> orderBy,
    List<String> tieOrder,
    boolean foldsOnArrival,
    TimerRules timerRules,
    @Nullable String reusedOrder,
    boolean onCycle) {

  public String getName() {
    return component.getName();
  }

  /**
   * Returns the terms that must be closed before {@code path} emits; none if it emits on arrival.
   */
  public List<SealTerm> getAwaitedTerms(ComponentPath path) {
    List<SealTerm> terms =
        (path.isFinal() || release == Release.PARTITION) ? partitionTerms : prefixTerms;
    return Stream.concat(terms.stream(), readerTerms.getOrDefault(path.from(), List.of()).stream())
        .toList();
  }

  /** Returns the terms that any path waits for, those of readers restricted to the gate. */
  public List<SealTerm> getAwaitedTerms() {
    return paths.stream()
        .flatMap(path -> getAwaitedTerms(path).stream())
        .map(term -> readerTerms.isEmpty() ? term : Objects.requireNonNull(term.restrictTo(gate)))
        .distinct()
        .toList();
  }

  /** Returns whether a reader that no seal releases makes the order of the output vary. */
  public boolean hasUnsealedReader() {
    if (release == Release.PARTITION) {
      return component.getInputs().stream()
          .map(Signature.Input::name)
          .anyMatch(name -> !writers.contains(name) && !readerTerms.containsKey(name));
    }
    return release == Release.PREFIX
        && component.interval() != null
        && progressTerms.getFirst().isEmpty();
  }

  /**
   * Returns gate fields that determine the shard of a record, also if that is the shard of a reused
   * order. {@code components} are all of the pipeline, by name.
   */
  List<String> findShardFields(Map<String, ComponentAnalysis> components) {
    ComponentAnalysis owner = this;
    // Components on a cycle can reuse each other's order.
    for (int count = 0; owner.reusedOrder != null && count < components.size(); count++) {
      owner = Objects.requireNonNull(components.get(owner.reusedOrder));
    }
    if (owner.gate.isEmpty()) {
      return List.of();
    }
    return owner.findUntimedGate().isEmpty() ? gate : findUntimedGate();
  }

  private List<String> findUntimedGate() {
    Schema schema = component.getInputs().getFirst().schema();
    return gate.stream()
        .filter(name -> !schema.getField(schema.requireIndex(name)).type().isTimestamp())
        .toList();
  }

  /** Returns whether all paths are CR. */
  public boolean isStateless() {
    return paths.stream().allMatch(path -> path.label() == PathLabel.CR);
  }

  /**
   * Returns whether this is a threshold that is not monotone for all values of its input fields.
   */
  public boolean dependsOnInputRanges() {
    Map<String, Range> ranges = new HashMap<>();
    component
        .getInputs()
        .getFirst()
        .schema()
        .getNames()
        .forEach(name -> ranges.put(name, Range.INT64));
    return component instanceof Component.Threshold threshold
        && new MonotoneThresholdRule(threshold, new ExpressionRanges(ranges))
            .findViolation()
            .isPresent();
  }
}
