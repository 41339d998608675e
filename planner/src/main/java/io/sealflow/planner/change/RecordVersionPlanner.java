package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.operators.EarlierTable;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.operators.factory.Operators;
import io.sealflow.plan.Task;
import io.sealflow.planner.change.ComponentChange.Risk;
import io.sealflow.protocol.metadata.ComponentStart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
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

  /** The streams that may still get rows of records from before the switch. */
  private final Set<String> delayedStreams = new HashSet<>();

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
    Set<String> names = after.analysis().components().keySet();
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown =
          delayedStreams.addAll(
              names.stream()
                  .flatMap(
                      name ->
                          findDelayedInputs(name).flatMap(input -> findCausedStreams(name, input)))
                  .toList());
    }
    names.forEach(this::addPredecessor);
    predecessors.forEach(this::addDefinitions);
    before.analysis().components().keySet().stream()
        .filter(this::dropsNeededDefinition)
        .forEach(name -> addRisk(name, "it is removed or renamed"));
    // With an equal file, only corrected rules can change a constant, and those apply to all
    // records.
    if (!before.bundle().pipelineText().equals(after.bundle().pipelineText())) {
      verifyDelayedValues();
    }
    definitions
        .keySet()
        .forEach(name -> visitDelayedInputs(name, versionedStreams, this::addVersionedInput));
  }

  private void addPredecessor(String name) {
    if (appliesToEarlierRecords(name)) {
      predecessors.put(name, name);
    } else if (findDelayedInputs(name).findAny().isPresent()) {
      new MapPredecessors(before, after)
          .findPredecessor(name)
          .ifPresent(previous -> predecessors.put(name, previous));
    }
  }

  /**
   * Refuses the change at each reader whose values are not proven equal. The stateless built-ins
   * before it lose their earlier definitions, so an acceptance applies only the new pipeline's.
   * That can affect other readers, so the comparison repeats until no definition is removed.
   */
  private void verifyDelayedValues() {
    Set<String> refusedNames = Set.copyOf(risks.keySet());
    Map<String, String> refusedValues = new TreeMap<>();
    for (boolean hasRemoved = true; hasRemoved; ) {
      Set<String> removedNames = new HashSet<>();
      findDifferences()
          .forEach(
              (reader, value) -> {
                Set<String> path = findBuiltIns(after, reader.newStream());
                removedNames.addAll(path);
                path.addAll(findBuiltIns(before, reader.oldStream()));
                if (!isRefusedByComponents(path, refusedNames)) {
                  refusedValues.putIfAbsent(reader.component(), value);
                }
              });
      hasRemoved = definitions.keySet().removeAll(removedNames);
    }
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

  /** Returns whether the refusals of {@code refusedNames} cover each change in {@code path}. */
  private boolean isRefusedByComponents(Set<String> path, Set<String> refusedNames) {
    Set<String> otherNames = new HashSet<>(path);
    refusedNames.stream()
        .filter(name -> path.contains(name) && !after.hasComponent(name))
        .forEach(name -> findSuccessors(name).forEach(otherNames::remove));
    return otherNames.removeAll(refusedNames)
        && otherNames.stream()
            .allMatch(
                name ->
                    isInBothVersions(name)
                        && isUnchanged(name, name)
                        && running.getEarlierDefinitions(name).isEmpty());
  }

  private Map<DelayedValueComparison.Reader, String> findDifferences() {
    var comparison = new DelayedValueComparison(before, after, createVersions());
    Map<DelayedValueComparison.Reader, String> differences = new LinkedHashMap<>();
    delayedStreams.stream()
        .filter(stream -> !isBuiltIn(after, stream))
        .sorted()
        .forEach(origin -> differences.putAll(comparison.findDifferences(origin)));
    return differences;
  }

  /** Returns the stateless built-ins between {@code stream} and the nearest other producers. */
  private static Set<String> findBuiltIns(PlannedVersion version, String stream) {
    Set<String> names = new HashSet<>();
    if (isBuiltIn(version, stream)) {
      names.add(stream);
      names.addAll(version.findUpstream(stream, name -> isBuiltIn(version, name)));
      names.removeIf(name -> !isBuiltIn(version, name));
    }
    return names;
  }

  private static boolean isBuiltIn(PlannedVersion version, String name) {
    return version.hasComponent(name) && Operators.isStateless(version.getComponent(name));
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
            .toList());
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
    for (String name : after.analysis().components().keySet()) {
      if (appliesToEarlierRecords(name)
          && !Objects.requireNonNull(changes.get(name)).isAccepted()
          && (before.hasOtherCode(after, name) || hasOtherExpiry(name))) {
        visitDelayedInputs(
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
    return before.getComponent(name) instanceof Component.Custom previous
        && after.getComponent(name) instanceof Component.Custom next
        && !previous.parameters().equals(next.parameters())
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
        && findDelayedInputs(name).findAny().isPresent();
  }

  /** Returns the inputs at which the operator may still get records from before the switch. */
  private Stream<Integer> findDelayedInputs(String name) {
    List<Signature.Input> inputs = after.getComponent(name).getInputs();
    return IntStream.range(0, inputs.size())
        .filter(
            index ->
                delayedStreams.contains(inputs.get(index).stream())
                    || inheritsWaitingRows(name, index))
        .boxed();
  }

  private static boolean isBuffered(PlannedVersion version, String name, int index) {
    return version.getTask(name).inputs().stream()
        .anyMatch(input -> input.index() == index && input.handling().isBuffered());
  }

  /** Returns whether the replicas of {@code name} update their state in different orders. */
  private static boolean isUnordered(PlannedVersion version, String name) {
    return version.hasState(name)
        && !version.getStage(name).mode().isOrdered()
        && !version.getTask(name).inputs().stream()
            .map(Task.Input::handling)
            .allMatch(Task.Handling::isBuffered);
  }

  /** Returns the streams with rows that the same record of {@code input} causes on all replicas. */
  private Stream<String> findCausedStreams(String name, int input) {
    if (isUnordered(after, name) && !isBuffered(after, name, input)) {
      return Stream.empty();
    }
    Signature signature = after.getComponent(name).signature();
    List<String> outputNames =
        signature.paths().stream()
            .filter(
                path ->
                    path.emits()
                        && !path.isFinal()
                        && path.from().equals(signature.inputs().get(input).name()))
            .map(ComponentPath::to)
            .toList();
    return signature.outputs().stream()
        .filter(output -> outputNames.contains(output.name()))
        .map(Signature.Output::stream);
  }

  private void addVersionedInput(String name, int input) {
    versionedInputs.computeIfAbsent(name, _ -> new TreeSet<>()).add(input);
  }

  /** Visits each component input through which a waiting record can reach {@code name}. */
  private void visitDelayedInputs(
      String name, Set<String> visitedStreams, ObjIntConsumer<String> visitor) {
    findDelayedInputs(name).forEach(input -> visitInput(name, input, visitedStreams, visitor));
  }

  private void visitInput(
      String name, int input, Set<String> visitedStreams, ObjIntConsumer<String> visitor) {
    visitor.accept(name, input);
    String stream = after.getComponent(name).getInputs().get(input).stream();
    if (delayedStreams.contains(stream) && visitedStreams.add(stream)) {
      String producer = Objects.requireNonNull(after.analysis().getStream(stream).component());
      findDelayedInputs(producer)
          .filter(index -> findCausedStreams(producer, index).anyMatch(stream::equals))
          .forEach(index -> visitInput(producer, index, visitedStreams, visitor));
    }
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
      definitions.put(name, earlier);
      currentVersion = Math.max(currentVersion, earlier.getLast().endVersion());
    } else {
      addRisk(name, "with the previous one a result would depend on the order of arrival");
    }
  }

  private void addTables(Component.Lookup previous, Component.Lookup next) {
    String name = next.getName();
    List<EarlierDefinition> earlier = new ArrayList<>(running.getEarlierDefinitions(name));
    boolean isChanged = before.hasOtherTable(after, name);
    if (!isChanged && earlier.isEmpty()) {
      return;
    }
    long heapBytes = isChanged ? previous.table().getHeapBytes() : 0;
    for (EarlierDefinition definition : earlier) {
      heapBytes += Objects.requireNonNull(definition.table()).getTable(previous).getHeapBytes();
    }
    if (!previous.on().equals(next.on())
        || !previous.table().schema().equals(next.table().schema())) {
      addRisk(name, "the previous table has other fields or another key");
    } else if (heapBytes > MAX_EARLIER_TABLE_MEBIBYTES << 20) {
      addRisk(
          name, "its previous tables would need more than " + MAX_EARLIER_TABLE_MEBIBYTES + " MiB");
    } else {
      if (isChanged) {
        currentVersion = running.current() + 1;
        earlier.add(
            new EarlierDefinition(
                currentVersion, null, List.of(), Map.of(), new EarlierTable(previous.table())));
      }
      definitions.put(name, earlier);
    }
  }

  /** Returns whether no new component continues the definitions of a renamed stateless one. */
  private boolean dropsNeededDefinition(String name) {
    if (before.hasState(name) || isInBothVersions(name) || predecessors.containsValue(name)) {
      return false;
    }
    boolean getsWaitingRecords =
        before.findUpstream(name, upstream -> !isInBothVersions(upstream)).stream()
            .filter(this::isInBothVersions)
            .flatMap(upstream -> after.getComponent(upstream).getOutputs().stream())
            .anyMatch(output -> delayedStreams.contains(output.stream()));
    if (!getsWaitingRecords) {
      return false;
    }
    List<String> successors = findSuccessors(name);
    boolean hasEarlierDefinitions = !running.getEarlierDefinitions(name).isEmpty();
    return successors.isEmpty()
        ? hasEarlierDefinitions && hasRemainingReader(name)
        : hasEarlierDefinitions
            || successors.stream().noneMatch(successor -> isUnchanged(name, successor));
  }

  private List<String> findSuccessors(String droppedName) {
    Object shape = describeShape(before.getComponent(droppedName));
    return after.analysis().components().keySet().stream()
        .filter(
            name ->
                !isInBothVersions(name) && describeShape(after.getComponent(name)).equals(shape))
        .toList();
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

  private boolean hasRemainingReader(String name) {
    return after.analysis().components().keySet().stream()
        .filter(before::hasComponent)
        .anyMatch(reader -> before.findUpstream(reader, _ -> true).contains(name));
  }

  /** Returns the type and the expressions of {@code component}, without their constants. */
  private static Object describeShape(Component component) {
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
        Definitions.describeSyntax(definition, Set.of("parameters")), definition.parameters());
  }

  /** Only a confluent {@code when} can differ between the records of an unordered component. */
  private boolean staysConfluent(String name, List<EarlierDefinition> earlier) {
    return !isUnordered(after, name)
        || findDelayedInputs(name).allMatch(input -> isBuffered(after, name, input))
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
                    && !Expressions.getFieldNames(threshold.when()).isEmpty()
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
