package io.sealflow.analyzer;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a component emits its records in one order, however the seals fall into steps. A
 * step applies the writes of all windows that it closes, then finishes those, and then applies
 * their reads.
 *
 * <p>Counterexample: if one step closes two hours, a sort by {@code amount desc} alone can emit the
 * largest payment of 11:00 before that of 10:00.
 */
public record WindowOrderRule(
    ComponentAnalysis component, Map<String, StreamAnalysis> streams, RuleVersion rules) {
  /** Returns the fields that the sort of a step must compare before {@code order_by}. */
  public List<String> findLeadingFields() {
    return sortsByWindows() && mixesWindows() ? getWindowFields() : List.of();
  }

  private boolean sortsByWindows() {
    return rules.isAtLeast(RuleVersion.V5) && component.release() == Release.PARTITION;
  }

  /**
   * Returns null if the order of {@code output} is independent of the steps. Otherwise that holds
   * only among records that agree in one of the returned fields.
   */
  @Nullable List<String> findOrderingFields(Signature.Output output) {
    List<ComponentPath> paths = findEmittingPaths(output);
    if (paths.stream().anyMatch(this::splitsPartition)) {
      return List.of();
    }
    long phaseCount =
        paths.stream()
            .map(path -> List.of(path.isFinal(), component.readerTerms().containsKey(path.from())))
            .distinct()
            .count();
    boolean isOrdered =
        paths.stream().allMatch(ComponentPath::isFinal)
            ? !hasLeadingUnsealedTime()
            : phaseCount == 1 && (!mixesWindows() || (sortsByWindows() && !hasConflictingTimes()));
    List<String> windows = getWindowFields();
    return isOrdered || windows.isEmpty() ? null : List.of(windows.getFirst());
  }

  private List<ComponentPath> findEmittingPaths(Signature.Output output) {
    return component.paths().stream()
        .filter(path -> path.emits() && path.to().equals(output.name()))
        .toList();
  }

  /**
   * Returns whether the reads of one partition keep their order when several steps release them.
   */
  boolean hasOrderedReads(Signature.Output output) {
    return findEmittingPaths(output).stream()
        .flatMap(path -> component.readerTerms().getOrDefault(path.from(), List.of()).stream())
        .allMatch(term -> releasesWholePartitions(term) || releasesInOrder(term));
  }

  /**
   * Returns whether one step releases all reads of a partition that wait for {@code term}. A finer
   * term does so if the writers close the partition only once that term is closed for all of it.
   */
  private boolean releasesWholePartitions(SealTerm term) {
    SealTerm restricted = term.restrictTo(component.gate());
    return term.equals(restricted)
        || (restricted != null && component.partitionTerms().contains(restricted));
  }

  private boolean releasesInOrder(SealTerm term) {
    SealTerm.TimeField time =
        component.orderBy().isEmpty() || component.orderBy().getFirst().descending()
            ? null
            : term.findTimeField(component.orderBy().getFirst().field());
    return term.keyCopies().stream()
            .noneMatch(copies -> Collections.disjoint(copies, component.gate()))
        && (!term.isTimed()
            || (time != null
                && term.timeFields().stream()
                    .allMatch(
                        field ->
                            TimeMappingOrder.determinesWindow(time.window(), field.window()))));
  }

  /** A read waits for its own seal too, so several steps can release those of one partition. */
  private boolean splitsPartition(ComponentPath path) {
    return (component.coordination() == Coordination.SEAL
            && component.component().interval() != null)
        || component.readerTerms().getOrDefault(path.from(), List.of()).stream()
            .anyMatch(term -> !releasesWholePartitions(term));
  }

  /** Partitions close in the order of the gate's timestamps. */
  private boolean hasLeadingUnsealedTime() {
    Schema schema = component.component().getInputs().getFirst().schema();
    List<String> windows = getWindowFields();
    return component.gate().stream()
        .takeWhile(name -> !windows.isEmpty() && !name.equals(windows.getFirst()))
        .filter(name -> !windows.contains(name))
        .anyMatch(name -> schema.getField(schema.requireIndex(name)).type().isTimestamp());
  }

  /** Returns the sealed times of the gate, the finest first. */
  private List<String> getWindowFields() {
    return component.partitionTerms().stream()
        .flatMap(term -> term.timeFields().stream())
        .map(SealTerm.TimeField::name)
        .filter(component.gate()::contains)
        .distinct()
        .toList();
  }

  /** Returns whether {@code order_by} alone can sort a record before one of an earlier window. */
  private boolean mixesWindows() {
    if (component.coordination() != Coordination.SEAL || getWindowFields().isEmpty()) {
      return false;
    }
    String first = findLeadingTime();
    return first == null
        || hasConflictingTimes()
        || !getInputTerms().allMatch(term -> determinesWindows(term, first));
  }

  /**
   * Returns the first field of {@code order_by} if it ascends and every term closes it, or null.
   */
  private @Nullable String findLeadingTime() {
    return component.orderBy().stream()
        .limit(1)
        .filter(key -> !key.descending())
        .map(SortKey::field)
        .filter(name -> getInputTerms().allMatch(term -> term.findTimeField(name) != null))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the sources put one leading time into different windows. Records are applied as
   * that time advances, so no sort within a step orders those windows.
   */
  private boolean hasConflictingTimes() {
    String first = findLeadingTime();
    List<String> windows = getWindowFields();
    return first != null
        && !first.equals(windows.getFirst())
        && getInputTerms()
                .map(
                    term ->
                        Stream.concat(Stream.of(first), windows.stream())
                            .map(
                                name ->
                                    Optional.ofNullable(term.findTimeField(name))
                                        .map(SealTerm.TimeField::window))
                            .toList())
                .distinct()
                .count()
            > 1;
  }

  private Stream<SealTerm> getInputTerms() {
    return component.component().getInputs().stream()
        .flatMap(input -> requireNonNull(streams.get(input.stream())).terms().stream());
  }

  private boolean determinesWindows(SealTerm term, String name) {
    TimeMapping time = term.getTimeField(name).window();
    return term.timeFields().stream()
        .filter(field -> component.gate().contains(field.name()))
        .allMatch(field -> TimeMappingOrder.determinesWindow(time, field.window()));
  }
}
