package io.sealflow.planner.change;

import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.SealTerms;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.Source;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.plan.StreamGraph;
import io.sealflow.plan.WindowStart;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ComponentChange.Kind;
import io.sealflow.planner.change.ComponentChange.Risk;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.topology.Bundle;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides with what state each component starts when a pipeline is replaced. A change that loses
 * state, or lets a partial result look complete, is refused unless the operator names the
 * component. Components of the same name are the same component.
 */
public final class ChangeAnalyzer {
  /**
   * The active version of the pipeline.
   *
   * @param bundle has a plan
   * @param lastEventTimes those of the barrier at which it started; see {@link
   *     StreamGraph#startAfter}
   * @param futureEventTimes the last event time of each source that has an event far in the future
   * @param earlierSources those of earlier versions, which a source of the same name continues
   * @param unboundedSources those with events whose times were not recorded
   * @param sourcesSealedAhead those whose seals may have fired timers beyond their last event time
   * @param isReplacement whether it has replaced another version
   * @param emptySources those that are known to have no event before the barrier
   */
  public record Running(
      Bundle bundle,
      Map<String, Long> lastEventTimes,
      Map<String, Long> futureEventTimes,
      List<String> earlierSources,
      List<String> unboundedSources,
      List<String> sourcesSealedAhead,
      boolean isReplacement,
      Set<String> emptySources) {
    /**
     * Creates a version that has all sources of its cluster, and knows their event times and its
     * stored ranges.
     */
    public Running(
        Bundle bundle, Map<String, Long> lastEventTimes, Map<String, Long> futureEventTimes) {
      this(
          bundle,
          lastEventTimes,
          futureEventTimes,
          List.of(),
          List.of(),
          List.of(),
          false,
          Set.of());
    }
  }

  private final PlannedVersion before;
  private final PlannedVersion after;
  private final StreamGraph runningGraph;
  private final StoredRanges runningRanges;
  private final Map<String, Long> futureEventTimes;
  private final List<String> earlierSources;
  private final List<String> unboundedSources;
  private final List<String> sourcesSealedAhead;
  private final Set<String> acceptedNames;
  private final Set<String> resetNames;
  private final ChangeDetails details;
  private final Running running;
  private final Map<String, StateComparison> comparisons = new HashMap<>();

  private ChangeAnalyzer(
      Running running, Bundle bundle, Set<String> acceptedNames, Set<String> resetNames) {
    this.running = running;
    futureEventTimes = running.futureEventTimes();
    earlierSources = running.earlierSources();
    unboundedSources = running.unboundedSources();
    sourcesSealedAhead = running.sourcesSealedAhead();
    this.acceptedNames = acceptedNames;
    this.resetNames = resetNames;
    Map<Object, Integer> definitionIds = new HashMap<>();
    before = PlannedVersion.read(running.bundle(), definitionIds);
    after =
        PlannedVersion.read(
            DeployedPrecisions.inheritPrecisions(
                running.bundle(), before.plan().topology().sources(), bundle),
            definitionIds);
    runningGraph = before.plan().graph().startAfter(running.lastEventTimes());
    runningRanges = StoredRanges.readRanges(before, running.isReplacement());
    details = new ChangeDetails(before, after);
    for (String name : after.analysis().components().keySet()) {
      if (before.hasState(name)) {
        comparisons.put(name, new StateComparison(before, after, name));
      }
    }
  }

  /**
   * Compares the planned {@code bundle} with the running one. Configures their custom classes.
   *
   * @param acceptedNames the components whose risks the operator accepts; they keep their state if
   *     they can use it
   * @param resetNames the components that discard their state
   * @throws IllegalArgumentException if a name is in both sets, or in neither pipeline
   */
  public static ChangeReport analyze(
      Running running, Bundle bundle, Set<String> acceptedNames, Set<String> resetNames) {
    return new ChangeAnalyzer(running, bundle, acceptedNames, resetNames).createReport();
  }

  private ChangeReport createReport() {
    Stream.concat(acceptedNames.stream(), resetNames.stream()).forEach(this::checkName);
    Map<String, ComponentChange> changes = new LinkedHashMap<>();
    for (String name : after.analysis().components().keySet()) {
      changes.put(name, before.hasComponent(name) ? analyzeExisting(name) : analyzeNew(name));
    }
    changes.replaceAll(
        (_, change) -> addFiredTimerRisk(addUnknownTimeRisk(addFutureEventRisk(change))));
    List<String> restoredNames =
        comparisons.keySet().stream().filter(name -> !losesState(name)).sorted().toList();
    var undecidable = new UndecidableState(before, after, running.emptySources());
    restoredNames.forEach(
        name -> changes.computeIfPresent(name, (_, change) -> undecidable.addRisks(change)));
    for (String name : before.analysis().components().keySet()) {
      changes.computeIfAbsent(name, this::analyzeDropped);
    }

    var versionPlanner = new RecordVersionPlanner(before, after, changes);
    RecordVersions recordVersions = versionPlanner.createVersions();
    var variants =
        new ComponentVariants(
            after,
            recordVersions,
            name -> findWindowStart(Objects.requireNonNull(changes.get(name))) != null);
    StoredRanges storedRanges = runningRanges.inheritRanges(after, variants, restoredNames);
    List<String> orderedNames =
        restoredNames.stream().filter(name -> needsOrder(name, storedRanges)).toList();
    if (!after.plan().catalog().getHistory().orderedThresholds().containsAll(orderedNames)) {
      return analyze(
          running,
          Bundles.orderThresholds(after.bundle(), orderedNames),
          acceptedNames,
          resetNames);
    }
    changes.replaceAll((_, change) -> addMonotonicityRisk(change, storedRanges));
    versionPlanner
        .getRisks()
        .forEach(
            (name, risk) -> changes.computeIfPresent(name, (_, change) -> change.addRisk(risk)));
    Plan plan =
        createPlan(
            changes,
            StateHistories.extendHistory(
                before, after, restoredNames, recordVersions, storedRanges));
    return new ChangeReport(
        List.copyOf(changes.values()),
        StoredPlans.attach(after.bundle(), plan),
        plan.graph(),
        restoredNames.stream().filter(name -> !details.hasEqualLogic(name)).toList(),
        versionPlanner.findDrainedComponents(),
        after.analysis().tables().stream()
            .map(TableAnalysis::sink)
            .filter(this::keepsSeals)
            .collect(Collectors.toSet()));
  }

  private boolean keepsSeals(String stream) {
    StreamAnalysis previous = before.analysis().streams().get(stream);
    return previous != null && previous.terms().equals(after.analysis().getStream(stream).terms());
  }

  private Plan createPlan(Map<String, ComponentChange> changes, StateHistory history) {
    return Planner.createPlan(
            after.analysis(),
            after.plan().catalog().withHistory(history),
            PlannerOptions.parse(after.bundle().options()),
            findWindowStarts(changes))
        .withKeptShardings(
            changes.values().stream()
                .filter(this::keepsSharding)
                .map(ComponentChange::name)
                .toList());
  }

  private List<WindowStart> findWindowStarts(Map<String, ComponentChange> changes) {
    return after.analysis().streams().values().stream()
        .flatMap(stream -> Stream.ofNullable(stream.component()))
        .distinct()
        .map(name -> findWindowStart(Objects.requireNonNull(changes.get(name))))
        .flatMap(Stream::ofNullable)
        .toList();
  }

  /** Returns the sources whose future events would delay the first window of {@code change}. */
  private Stream<String> findFutureDatedSources(ComponentChange change) {
    return findWindowSources(change).filter(futureEventTimes::containsKey);
  }

  private Stream<String> findWindowSources(ComponentChange change) {
    return change.start() == ComponentStart.COMPLETE_WINDOWS
        ? findWindowTerms(change.name()).stream().map(SealTerm::source).distinct()
        : Stream.empty();
  }

  private ComponentChange addFutureEventRisk(ComponentChange change) {
    List<String> events =
        findFutureDatedSources(change)
            .map(
                source ->
                    "'%s' has an event dated about %s"
                        .formatted(
                            source,
                            Instant.ofEpochMilli(
                                Objects.requireNonNull(futureEventTimes.get(source)))))
            .toList();
    return events.isEmpty()
        ? change
        : change.addRisk(
            new Risk(
                "a later window would lack its events from before the switch, because the source "
                    + String.join(" and ", events),
                "--accept " + change.name() + " emits such windows without those events"));
  }

  private ComponentChange addUnknownTimeRisk(ComponentChange change) {
    List<String> sources = findWindowSources(change).filter(unboundedSources::contains).toList();
    return sources.isEmpty()
        ? change
        : change.addRisk(
            new Risk(
                "a later window would lack any event of "
                    + sources
                    + " that release 0.1.0 saved with a time after the present, because that release recorded no event times",
                "--accept "
                    + change.name()
                    + " emits the windows after the present, without such events"));
  }

  private ComponentChange addFiredTimerRisk(ComponentChange change) {
    List<String> sources = findWindowSources(change).filter(sourcesSealedAhead::contains).toList();
    List<String> components =
        after.findUpstream(change.name(), _ -> true).stream()
            .filter(name -> !sources.isEmpty() && hasRunningTimers(name))
            .filter(
                name -> before.findUpstream(name, _ -> true).stream().anyMatch(sources::contains))
            .toList();
    return components.isEmpty()
        ? change
        : change.addRisk(
            new Risk(
                "a later window would lack the output of the timers of %s that the seals of %s have fired"
                    .formatted(components, sources),
                "--accept " + change.name() + " emits such windows without that output"));
  }

  /**
   * Returns whether the restored threshold {@code name} is placed ORDER instead of being refused,
   * because an upgrade, and not an edit, has left its monotonicity unproven.
   */
  private boolean needsOrder(String name, StoredRanges storedRanges) {
    if (acceptedNames.contains(name)
        || !(after.getComponent(name) instanceof Component.Threshold)) {
      return false;
    }
    boolean losesOrderByRules =
        before.getStage(name).mode().isOrdered()
            && before.analysis().pipeline().rules() != after.analysis().pipeline().rules()
            && before.hasEqualTextAndJars(after);
    return (losesOrderByRules
            || before.plan().catalog().getHistory().orderedThresholds().contains(name)
            || runningRanges.wasNeverProven(name))
        && (StateHistories.hasUnprovenMonotonicity(before, after, name)
            || storedRanges.breaksMonotonicity(name, false));
  }

  private ComponentChange addMonotonicityRisk(ComponentChange change, StoredRanges storedRanges) {
    return change.start() == ComponentStart.RESTORED
            && StateHistories.hasUnprovenMonotonicity(before, after, change.name())
        ? change.addRisk(
            new Risk(
                "it loses its order, but its 'when' may not be monotone for the rows that components upstream have stored under other definitions",
                "'force_order: true' keeps the order; pass --accept "
                    + change.name()
                    + " once no such row remains"))
        : addStoredRangeRisk(change, storedRanges);
  }

  /** A reset of the threshold leaves the rows upstream, so it does not accept this risk. */
  private ComponentChange addStoredRangeRisk(ComponentChange change, StoredRanges storedRanges) {
    String name = change.name();
    boolean hasWaitingRows =
        change.start() == ComponentStart.RESTORED
            && WaitingRecordStreams.isBuffered(before, name, 0);
    if (!storedRanges.breaksMonotonicity(name, hasWaitingRows) || wasStoredRangeAccepted(name)) {
      return change;
    }
    return change
        .addRisk(
            new Risk(
                "it is placed none, but its 'when' may not be monotone for the stored rows, waiting records or aggregates of earlier pipeline versions",
                "'force_order: true' orders its input; pass --accept "
                    + name
                    + " once no such row remains"))
        .withAccepted(acceptedNames.contains(name));
  }

  private boolean wasStoredRangeAccepted(String name) {
    return runningRanges.breaksMonotonicity(name, false)
        && ThresholdInputs.hasEqualOperands(before, after, name);
  }

  private boolean hasRunningTimers(String name) {
    return before.hasComponent(name)
        && before.getComponent(name) instanceof Component.Custom custom
        && before.plan().catalog().createFactory(custom) instanceof CustomFactory factory
        && factory.describeState().hasTimers();
  }

  private boolean hasRoundedTimers(String name) {
    return hasRunningTimers(name)
        && before.analysis().getComponent(name).timerRules().outputTimes().values().stream()
            .flatMap(times -> times.values().stream())
            .anyMatch(TimeMapping::hasUpwardRounding);
  }

  private boolean keepsSharding(ComponentChange change) {
    Set<List<String>> fields = before.findShardFields(change.name());
    return change.start() == ComponentStart.RESTORED
        && fields != null
        && fields.equals(after.findShardFields(change.name()));
  }

  private void checkName(String name) {
    boolean isTable =
        acceptedNames.contains(name)
            && (before.analysis().findTable(name) != null
                || after.analysis().findTable(name) != null);
    if (!before.hasComponent(name) && !after.hasComponent(name) && !isTable) {
      throw new IllegalArgumentException(
          "neither the running nor the new pipeline has a component '" + name + "'");
    }
    if (acceptedNames.contains(name) && resetNames.contains(name)) {
      throw new IllegalArgumentException("'" + name + "' has both --accept and --reset");
    }
  }

  private ComponentChange analyzeDropped(String name) {
    Risk risk =
        before.hasState(name)
            ? new Risk(
                "it is removed or renamed, so its state and its pending output are lost",
                "--accept " + name + " discards them")
            : null;
    return new ComponentChange(name, Kind.DROPPED, null, List.of(), risk, isNamed(name));
  }

  private ComponentChange analyzeNew(String name) {
    return new ComponentChange(
        name,
        Kind.NEW,
        chooseFirstStart(name),
        details.describePlacement(name),
        findStartRisk(name),
        isNamed(name));
  }

  private ComponentChange analyzeExisting(String name) {
    List<String> differences = new ArrayList<>(details.compareDefinitions(name));
    StateComparison comparison = comparisons.get(name);
    Risk risk = comparison == null ? findStartRisk(name) : findStateRisk(name, comparison);
    Kind kind = differences.isEmpty() && risk == null ? Kind.KEPT : Kind.CHANGED;
    differences.addAll(details.compareExecution(name));
    ComponentStart start =
        comparison == null || losesState(name) ? chooseFirstStart(name) : ComponentStart.RESTORED;
    return new ComponentChange(name, kind, start, differences, risk, isNamed(name));
  }

  private @Nullable Risk findStateRisk(String name, StateComparison comparison) {
    String restart =
        chooseFirstStart(name) == ComponentStart.COMPLETE_WINDOWS
            ? " discards the open windows, and resumes with the first complete one"
            : " discards the state";
    if (!comparison.getConflicts().isEmpty()) {
      return new Risk(
          "its state is lost, because " + String.join("; ", comparison.getConflicts()),
          "--accept " + name + restart);
    }
    if (resetNames.contains(name)) {
      return new Risk("its state is reset", "--reset " + name + restart);
    }
    List<String> reasons = new ArrayList<>(comparison.getMeaningChanges());
    after.findUpstream(name, upstream -> !after.hasState(upstream)).stream()
        .filter(this::losesState)
        .forEach(upstream -> reasons.add("'" + upstream + "' loses its state and pending output"));
    after.findUpstream(name, _ -> true).stream()
        .filter(upstream -> before.hasOtherCustomInput(after, upstream))
        .forEach(upstream -> reasons.add("'" + upstream + "' reads other rows or fields"));
    if (reasons.isEmpty()) {
      after.findUpstream(name, _ -> true).stream()
          .filter(upstream -> !upstream.equals(name) && hasPartialResults(upstream))
          .forEach(
              upstream -> reasons.add("they depend on the partial results of '" + upstream + "'"));
    }
    return reasons.isEmpty()
        ? null
        : new Risk(
            "its results would cover only part of their input, because "
                + String.join("; ", reasons),
            "--accept " + name + " keeps the state as it is; --reset " + name + restart);
  }

  private @Nullable Risk findStartRisk(String name) {
    return needsEarlierInput(name) && findWindowField(name) == null
        ? new Risk(
            "it would miss the input before the switch, and its key has no sealed window in which"
                + " that input ends",
            "--accept " + name + " starts it with empty state")
        : null;
  }

  private boolean hasPartialResults(String name) {
    StateComparison comparison = comparisons.get(name);
    return comparison != null && (losesState(name) || comparison.hasOtherInput());
  }

  private boolean losesState(String name) {
    StateComparison comparison = comparisons.get(name);
    return comparison != null
        && (resetNames.contains(name) || !comparison.getConflicts().isEmpty());
  }

  private ComponentStart chooseFirstStart(String name) {
    return needsEarlierInput(name) && findWindowField(name) != null
        ? ComponentStart.COMPLETE_WINDOWS
        : ComponentStart.EMPTY;
  }

  private boolean needsEarlierInput(String name) {
    return after.hasState(name)
        && after.findUpstream(name, _ -> true).stream()
            .anyMatch(upstream -> before.hasSource(upstream) || earlierSources.contains(upstream));
  }

  /** Returns the finest field of the gate that every awaited term closes, or null. */
  private @Nullable String findWindowField(String name) {
    ComponentAnalysis component = after.analysis().getComponent(name);
    List<SealTerm> terms = findWindowTerms(name);
    if (!terms.stream().allMatch(this::hasEventTime)) {
      return null;
    }
    return SealTerms.getCommonTimeFields(terms).stream()
        .filter(
            field ->
                component.component().getInputs().stream()
                    .allMatch(input -> input.schema().indexOf(field) >= 0))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the terms of the writers, and those of the readers that close the same windows. An
   * unsealed reader has no complete window.
   */
  private List<SealTerm> findWindowTerms(String name) {
    ComponentAnalysis component = after.analysis().getComponent(name);
    List<SealTerm> terms = new ArrayList<>(component.partitionTerms());
    for (Signature.Input input : component.component().getInputs()) {
      if (terms.isEmpty() || component.writers().contains(input.name())) {
        continue;
      }
      for (SealTerm term : after.analysis().getStream(input.stream()).terms()) {
        SealTerm restricted = term.restrictTo(component.gate());
        if (restricted != null && hasEventTime(restricted) && !terms.contains(restricted)) {
          terms.add(restricted);
          if (SealTerms.getCommonTimeFields(terms).isEmpty()) {
            terms.removeLast();
          }
        }
      }
    }
    return terms;
  }

  /** A sliding window can end with an untimed seal, but the barrier has no time of that source. */
  private boolean hasEventTime(SealTerm term) {
    Source.Seal seal = after.analysis().pipeline().getSource(term.source()).seal();
    return seal != null && seal.time() != null;
  }

  /** A restored component goes on ignoring the windows that it missed at an earlier barrier. */
  private @Nullable WindowStart findWindowStart(ComponentChange change) {
    String name = change.name();
    if (change.start() == ComponentStart.COMPLETE_WINDOWS) {
      List<SealTerm> terms = findWindowTerms(name);
      return new WindowStart(
          name,
          Objects.requireNonNull(findWindowField(name)),
          terms,
          null,
          after.findUpstream(name, _ -> true).stream().anyMatch(this::hasRoundedTimers));
    }
    return change.start() == ComponentStart.RESTORED ? runningGraph.findWindowStart(name) : null;
  }

  private boolean isNamed(String name) {
    return acceptedNames.contains(name) || resetNames.contains(name);
  }
}
