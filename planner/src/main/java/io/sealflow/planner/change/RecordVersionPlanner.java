package io.sealflow.planner.change;

import static io.sealflow.planner.change.WaitingRecordStreams.isBuffered;
import static io.sealflow.planner.change.WaitingRecordStreams.isUnordered;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.operators.EarlierTable;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.planner.change.ComponentChange.Risk;
import io.sealflow.protocol.metadata.ComponentStart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the components that a record can reach after it has waited during a replacement. They keep
 * their earlier definitions, and the streams that lead to them carry each record's version.
 */
final class RecordVersionPlanner {
  /** Bounds the heap for the earlier tables of one lookup, which only an acceptance removes. */
  private static final int MAX_EARLIER_TABLE_MEBIBYTES = 8;

  private final PlannedVersion before;
  private final PlannedVersion after;
  private final Map<String, ComponentChange> changes;
  private final RecordVersions running;

  private final WaitingRecordStreams waitingRecordStreams;
  private final Map<String, Map<String, Long>> minVersions = new TreeMap<>();
  private final Map<String, List<EarlierDefinition>> definitions = new TreeMap<>();
  private final Map<String, Set<Integer>> versionedInputs = new TreeMap<>();
  private final Set<String> versionedStreams = new TreeSet<>();
  private final Map<String, Risk> risks = new TreeMap<>();

  /** By component of the new pipeline, the running one whose definitions it continues. */
  private final Map<String, String> predecessors = new TreeMap<>();

  private long currentVersion;

  RecordVersionPlanner(
      PlannedVersion before, PlannedVersion after, Map<String, ComponentChange> changes) {
    this.before = before;
    this.after = after;
    this.changes = changes;
    running = before.plan().graph().getRecordVersions();
    currentVersion = running.current();
    waitingRecordStreams = new WaitingRecordStreams(after, this::inheritsWaitingRows);
    for (String name : after.analysis().components().keySet()) {
      addPredecessor(name);
      Map<String, Long> versions = running.minVersions().get(predecessors.getOrDefault(name, name));
      if (versions != null) {
        minVersions.put(name, new TreeMap<>(versions));
      }
    }
    predecessors.forEach(this::addDefinitions);
    // With an equal file, only corrected rules can change a constant, and those apply to all
    // records.
    if (!before.bundle().pipelineText().equals(after.bundle().pipelineText())) {
      var comparison =
          new WaitingRecordComparison(
              before,
              after,
              new WaitingRecordStreams(before, this::inheritsWaitingRows),
              waitingRecordStreams,
              predecessors,
              name -> hasStart(name, ComponentStart.RESTORED));
      synthesizeDefinitions(comparison);
      verifyWaitingRecordPaths(comparison);
    }
    // The output of a component that starts anew has no earlier definitions.
    after.analysis().components().keySet().stream()
        .filter(name -> after.hasState(name) && !hasStart(name, ComponentStart.RESTORED))
        .forEach(name -> raiseMinVersions(name, _ -> true));
    definitions
        .keySet()
        .forEach(
            name ->
                waitingRecordStreams.visitInputs(name, versionedStreams, this::addVersionedInput));
  }

  private void addPredecessor(String name) {
    if (appliesToEarlierRecords(name)) {
      predecessors.put(name, name);
    } else if (waitingRecordStreams.reachesComponent(name) && !after.hasState(name)) {
      (after.getComponent(name) instanceof Component.Mapping
              ? new MapPredecessors(before, after).findPredecessor(name)
              : findRenamedComponent(name))
          .ifPresent(previous -> predecessors.put(name, previous));
    }
  }

  /** Returns a dropped stateless component of the same shape, preferably an unchanged one. */
  private Optional<String> findRenamedComponent(String name) {
    Object shape = describeShape(after.getComponent(name));
    return before.analysis().components().keySet().stream()
        .filter(each -> !before.hasState(each) && !isInBothVersions(each))
        .filter(each -> !predecessors.containsValue(each))
        .filter(each -> describeShape(before.getComponent(each)).equals(shape))
        .min(Comparator.comparing(each -> !isUnchanged(each, name)));
  }

  private void synthesizeDefinitions(WaitingRecordComparison comparison) {
    for (long version : comparison.findVersions()) {
      var synthesized =
          new DefinitionSynthesizer(
                  after, comparison, name -> !hasNewlyConfluentReader(name), definitions, version)
              .synthesizeDefinitions();
      definitions.clear();
      synthesized.forEach(this::putDefinitions);
    }
  }

  private void putDefinitions(String name, List<EarlierDefinition> earlier) {
    definitions.put(name, earlier);
    currentVersion = Math.max(currentVersion, earlier.getLast().endVersion());
  }

  /**
   * Refuses the change at each reader whose values are not proven equal. The stateless built-ins
   * before it lose their earlier definitions, and the records that arrive there get the current
   * version, so an acceptance applies only the new pipeline's definitions to them. That can affect
   * other readers, so the comparison repeats until no definition is removed.
   */
  private void verifyWaitingRecordPaths(WaitingRecordComparison comparison) {
    Set<String> refusedNames = Set.copyOf(risks.keySet());
    Set<String> unprovenNames = new HashSet<>();
    Map<String, String> refusedValues = new TreeMap<>();
    for (boolean hasRemoved = true; hasRemoved; ) {
      Set<String> removedNames = comparison.findUnverifiedBuiltIns(definitions);
      comparison
          .findDifferences(definitions)
          .forEach(
              (reader, value) -> {
                removedNames.addAll(after.findBuiltIns(reader.newStream()));
                raiseMinVersions(reader.component(), input -> input.equals(reader.input()));
                Set<String> builtIns = comparison.findBuiltIns(reader);
                unprovenNames.addAll(builtIns);
                if (!isRefusedByComponents(builtIns, refusedNames)) {
                  refusedValues.putIfAbsent(reader.component(), value);
                }
              });
      hasRemoved = definitions.keySet().removeAll(removedNames);
    }
    risks.keySet().removeIf(name -> after.isBuiltIn(name) && !unprovenNames.contains(name));
    refusedValues.forEach(
        (name, value) ->
            risks.merge(
                name,
                new Risk(
                    "records that wait for a seal would get another definition of " + value,
                    "--accept " + name + " applies the new definition to them"),
                (first, second) ->
                    new Risk(first.reason() + "; and " + second.reason(), first.remedy())));
  }

  /**
   * Gives the current version to the waiting records that arrive at the selected inputs of {@code
   * name}.
   */
  private void raiseMinVersions(String name, Predicate<String> isSelected) {
    if (currentVersion > 0) {
      after.getComponent(name).getInputs().stream()
          .filter(
              input ->
                  isSelected.test(input.name()) && waitingRecordStreams.contains(input.stream()))
          .forEach(
              input ->
                  minVersions
                      .computeIfAbsent(name, _ -> new TreeMap<>())
                      .put(input.name(), currentVersion));
    }
  }

  /** Returns whether the refusals of {@code refusedNames} cover each change in {@code path}. */
  private boolean isRefusedByComponents(Set<String> path, Set<String> refusedNames) {
    Set<String> otherNames = new HashSet<>(path);
    return otherNames.removeAll(refusedNames)
        && otherNames.stream()
            .allMatch(
                name ->
                    isInBothVersions(name)
                        && isUnchanged(name, name)
                        && running.getEarlierDefinitions(name).isEmpty());
  }

  RecordVersions createVersions() {
    Map<String, List<Integer>> inputs = new TreeMap<>();
    versionedInputs.forEach((name, indexes) -> inputs.put(name, List.copyOf(indexes)));
    // Unless a section gains the column, an identical replacement must yield an equal plan.
    boolean hasEqualColumns =
        inputs.equals(running.inputs()) && versionedStreams.equals(Set.copyOf(running.streams()));
    return new RecordVersions(
        currentVersion,
        hasEqualColumns ? running.inherited() : running.current(),
        definitions,
        inputs,
        List.copyOf(versionedStreams),
        definitions.keySet().stream()
            .filter(
                name ->
                    after.getComponent(name) instanceof Component.Threshold
                        && isUnordered(after, name))
            .toList(),
        minVersions);
  }

  /** Returns, by component, the changes that records from before the switch would get. */
  Map<String, Risk> getRisks() {
    return risks;
  }

  /**
   * See {@link ChangeReport#drainedComponents}. The earlier code cannot be kept: a later record may
   * sort before a waiting one, and leave state that only the new code can read.
   */
  Map<String, Set<String>> findDrainedComponents() {
    Map<String, Set<String>> drained = new TreeMap<>();
    for (var entry : predecessors.entrySet()) {
      String name = entry.getKey();
      if (!Objects.requireNonNull(changes.get(name)).isAccepted()
          && (before.hasOtherCode(entry.getValue(), after, name) || hasOtherExpiry(name))) {
        waitingRecordStreams.visitInputs(
            name,
            new HashSet<>(),
            (upstream, input) -> {
              if (inheritsWaitingRows(upstream, input)) {
                drained.computeIfAbsent(upstream, _ -> new TreeSet<>()).add(name);
              }
            });
      }
    }
    return drained;
  }

  /** The records of all versions share the state, so they cannot have different times to live. */
  private boolean hasOtherExpiry(String name) {
    return before.hasState(name)
        && before.getComponent(name) instanceof Component.Custom previous
        && after.getComponent(name) instanceof Component.Custom next
        && !previous.hasParameters(next.parameters())
        && getTimeToLiveMillis(before, previous) != getTimeToLiveMillis(after, next);
  }

  private static long getTimeToLiveMillis(PlannedVersion version, Component.Custom component) {
    return ((CustomFactory) version.plan().catalog().createFactory(component))
        .describeState()
        .timeToLiveMillis();
  }

  private boolean inheritsWaitingRows(String name, int input) {
    return hasStart(name, ComponentStart.RESTORED) && isBuffered(before, name, input);
  }

  private boolean hasStart(String name, ComponentStart start) {
    return Objects.requireNonNull(changes.get(name)).start() == start;
  }

  private boolean appliesToEarlierRecords(String name) {
    Component component = after.getComponent(name);
    return isInBothVersions(name)
        && (!after.hasState(name) || hasStart(name, ComponentStart.RESTORED))
        && !(component instanceof Component.Aggregate aggregate && !aggregate.running())
        && waitingRecordStreams.reachesComponent(name);
  }

  private void addVersionedInput(String name, int input) {
    versionedInputs.computeIfAbsent(name, _ -> new TreeSet<>()).add(input);
  }

  private void addDefinitions(String name, String previousName) {
    if (after.getComponent(name) instanceof Component.Lookup lookup) {
      addTables((Component.Lookup) before.getComponent(previousName), lookup);
      return;
    }
    var adapter = new DefinitionAdapter(before, after, previousName, name);
    List<EarlierDefinition> earlier = new ArrayList<>();
    boolean isExact = true;
    for (EarlierDefinition definition : running.getEarlierDefinitions(previousName)) {
      DefinitionAdapter.Result adapted = adapter.adaptDefinition(definition);
      earlier.add(adapted.definition());
      isExact &= adapted.isExact();
    }
    DefinitionAdapter.Result latest = adapter.adaptRunningDefinition(running.current() + 1);
    if (!isExact || !latest.isExact()) {
      addRisk(name, "the previous one cannot be evaluated in the new pipeline");
    }
    if (!adapter.isCurrent(latest.definition())) {
      earlier.add(latest.definition());
    }
    if (earlier.stream().allMatch(adapter::isCurrent)) {
      return;
    }
    if (staysConfluent(name, earlier) && !hasNewlyConfluentReader(name)) {
      putDefinitions(name, earlier);
    } else {
      addRisk(name, "with the previous one a result would depend on the order of arrival");
    }
  }

  private void addTables(Component.Lookup previous, Component.Lookup next) {
    String name = next.getName();
    boolean isChanged =
        before.hasOtherTable(previous.getName(), after, name)
            || !previous.table().schema().equals(next.table().schema());
    var adapter = new DefinitionAdapter(before, after, previous.getName(), name);
    List<EarlierDefinition> earlier = new ArrayList<>();
    for (EarlierDefinition definition : running.getEarlierDefinitions(previous.getName())) {
      earlier.add(definition.withInputConditions(adapter.adaptInputConditions(definition)));
    }
    if (isChanged) {
      earlier.add(EarlierDefinition.of(running.current() + 1, previous));
    }
    if (earlier.isEmpty()) {
      return;
    }
    // Each earlier table gets a copy of the added fields.
    long addedBytes =
        previous.table().schema().fields().containsAll(next.table().schema().fields())
            ? 0
            : next.table().getHeapBytes();
    long heapBytes =
        earlier.stream()
            .filter(definition -> isChanged || definition.table() != null)
            .mapToLong(
                each ->
                    ((Component.Lookup) each.applyTo(previous)).table().getHeapBytes() + addedBytes)
            .sum();
    if (!describeShape(previous).equals(describeShape(next))) {
      addRisk(name, "the previous table has another key");
    } else if (heapBytes > MAX_EARLIER_TABLE_MEBIBYTES << 20) {
      addRisk(
          name, "its previous tables would need more than " + MAX_EARLIER_TABLE_MEBIBYTES + " MiB");
    } else {
      earlier.replaceAll(
          each ->
              isChanged
                  ? each.withTable(
                      new EarlierTable(((Component.Lookup) each.applyTo(previous)).table(), next))
                  : each);
      putDefinitions(name, earlier);
    }
  }

  private boolean isUnchanged(String name, String successor) {
    return describeSyntax(before.getComponent(name))
            .equals(describeSyntax(after.getComponent(successor)))
        && !before.hasOtherCode(name, after, successor)
        && !before.hasOtherTable(name, after, successor);
  }

  private boolean isInBothVersions(String name) {
    return before.hasComponent(name)
        && after.hasComponent(name)
        && before.getComponent(name).getClass() == after.getComponent(name).getClass();
  }

  /** Returns the type and the expressions of {@code component}, without their constants. */
  private static Object describeShape(Component component) {
    if (component instanceof Component.Lookup lookup) {
      Schema schema = lookup.table().schema();
      return lookup.on().stream()
          .map(key -> List.of(key, schema.getField(schema.requireIndex(key)).type()))
          .toList();
    }
    EarlierDefinition definition = EarlierDefinition.of(0, component);
    return List.of(
        component instanceof Component.Custom custom
            ? String.valueOf(custom.className())
            : component.getTypeName(),
        Stream.concat(
                Stream.ofNullable(definition.condition()),
                definition.results().stream().map(NamedExpression::expression))
            .map(Definitions::describeShape)
            .toList());
  }

  private static Object describeSyntax(Component component) {
    EarlierDefinition definition = EarlierDefinition.of(0, component);
    return List.of(
        Definitions.describeSyntax(definition, Set.of("parameters")),
        Component.Custom.describeParameters(definition.parameters()));
  }

  /** Only a confluent {@code when} can differ between the records of an unordered component. */
  private boolean staysConfluent(String name, List<EarlierDefinition> earlier) {
    return !isUnordered(after, name)
        || waitingRecordStreams.findInputs(name).allMatch(input -> isBuffered(after, name, input))
        || (after.getComponent(name) instanceof Component.Threshold threshold
            && before.analysis().getComponent(name).thresholdViolation() == null
            && (isUnordered(before, name) || running.getEarlierDefinitions(name).isEmpty())
            && earlier.stream()
                .map(each -> Definitions.describeSyntax(each.results()))
                .allMatch(Definitions.describeSyntax(threshold.select())::equals));
  }

  /** A new proof of monotonicity covers only the value ranges of the new definitions upstream. */
  private boolean hasNewlyConfluentReader(String name) {
    return after.analysis().components().keySet().stream()
        .filter(
            reader ->
                isUnordered(after, reader) && !hasStart(reader, ComponentStart.COMPLETE_WINDOWS))
        .anyMatch(
            reader ->
                after.getComponent(reader) instanceof Component.Threshold threshold
                    && after.analysis().getComponent(reader).dependsOnInputRanges()
                    && !wasConfluent(threshold)
                    && after.findUpstream(reader, _ -> true).contains(name));
  }

  private boolean wasConfluent(Component.Threshold threshold) {
    return isUnordered(before, threshold.getName())
        && before.getComponent(threshold.getName()) instanceof Component.Threshold previous
        && Definitions.describeShape(previous.when())
            .equals(Definitions.describeShape(threshold.when()));
  }

  private void addRisk(String name, String cause) {
    risks.put(
        name,
        new Risk(
            "records that wait for a seal would get its new definition, because " + cause,
            "--accept " + name + " applies the new definition to them"));
  }
}
