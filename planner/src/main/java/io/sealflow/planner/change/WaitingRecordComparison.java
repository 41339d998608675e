package io.sealflow.planner.change;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.Sink;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.operators.RecordVersions;
import io.sealflow.planner.change.WaitingRecordPaths.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the earlier definitions of a new plan: at each reader that both pipelines have, a
 * waiting record must arrive on the same multiset of {@linkplain WaitingRecordPaths paths} as in
 * the running plan.
 */
final class WaitingRecordComparison {
  /** A stream with more paths becomes a cut, so that the number of paths is not exponential. */
  private static final int MAX_PATH_COUNT = 256;

  /**
   * A sink, or an input of a component that is no stateless built-in.
   *
   * @param input the name of the input; null for a sink
   * @param oldStream null if only the new pipeline has the input
   * @param newStream null if only the running pipeline has the input
   */
  record Reader(
      String component,
      @Nullable String input,
      @Nullable String oldStream,
      @Nullable String newStream,
      List<String> fields) {}

  private final PlannedVersion before;
  private final PlannedVersion after;
  private final RecordVersions running;
  private final WaitingRecordPaths.Scope oldScope;
  private final WaitingRecordPaths.Scope newScope;
  private final Map<Object, Integer> ids = new HashMap<>();
  private final Map<Long, WaitingRecordPaths> runningValues = new HashMap<>();
  private final Set<String> cuts = new TreeSet<>();
  private final List<Reader> keptReaders = new ArrayList<>();
  private final List<Reader> addedReaders = new ArrayList<>();

  /**
   * Prepares the comparison.
   *
   * @param predecessors by component of the new pipeline, the running one that it continues
   * @param isRestored whether a component of the new pipeline keeps its state. The output of any
   *     other stateful component is not compared, because its start or removal is checked by itself
   */
  WaitingRecordComparison(
      PlannedVersion before,
      PlannedVersion after,
      WaitingRecordStreams oldStreams,
      WaitingRecordStreams newStreams,
      Map<String, String> predecessors,
      Predicate<String> isRestored) {
    this.before = before;
    this.after = after;
    running = before.plan().graph().getRecordVersions();
    addCuts(before);
    addCuts(after);
    Map<String, String> oldNames = new HashMap<>();
    Set<String> checkedOrigins = new HashSet<>();
    before.analysis().pipeline().components().stream()
        .filter(previous -> before.hasState(previous.getName()))
        .flatMap(previous -> previous.getOutputs().stream())
        .forEach(output -> checkedOrigins.add(output.stream()));
    for (Component next : after.analysis().pipeline().components()) {
      String name = next.getName();
      String oldName = after.isBuiltIn(name) ? name : predecessors.getOrDefault(name, name);
      for (Signature.Output output : next.getOutputs()) {
        String oldStream = oldName + output.stream().substring(name.length());
        if (!after.isBuiltIn(name) || cuts.contains(name)) {
          checkedOrigins.add(oldStream);
          boolean isCompared =
              newStreams.contains(output.stream())
                  && (!after.hasState(name) || isRestored.test(name));
          oldNames.put(output.stream(), isCompared ? oldStream : null);
        }
      }
      addReaders(next, oldName);
    }
    newScope = new WaitingRecordPaths.Scope(after, cuts, oldNames::get);
    // An origin that waiting records no longer reach is itself a reader with other input.
    oldScope =
        new WaitingRecordPaths.Scope(
            before,
            cuts,
            stream ->
                oldNames.containsValue(stream)
                        || (oldStreams.contains(stream) && !checkedOrigins.contains(stream))
                    ? stream
                    : null);
  }

  /** Cuts each cycle of built-ins, and each stream with too many paths. */
  private void addCuts(PlannedVersion version) {
    Map<String, Integer> pathCounts = new HashMap<>();
    new TreeSet<>(version.analysis().components().keySet())
        .forEach(name -> countPaths(version, name, pathCounts));
  }

  private int countPaths(PlannedVersion version, String stream, Map<String, Integer> pathCounts) {
    if (!version.isBuiltIn(stream)) {
      return 1;
    }
    Integer count = pathCounts.putIfAbsent(stream, 0);
    if (count == null) {
      count =
          version.getComponent(stream).getInputs().stream()
              .mapToInt(input -> countPaths(version, input.stream(), pathCounts))
              .sum();
      pathCounts.put(stream, count);
    }
    if (count == 0 || count > MAX_PATH_COUNT) {
      cuts.add(stream);
    }
    return cuts.contains(stream) ? 1 : count;
  }

  private void addReaders(Component next, String oldName) {
    String name = next.getName();
    for (Signature.Output output : next.getOutputs()) {
      String stream = output.stream();
      if (isSink(after, stream)) {
        (isSink(before, stream) ? keptReaders : addedReaders)
            .add(new Reader(name, null, stream, stream, output.schema().getNames()));
      }
    }
    if (after.isBuiltIn(name)) {
      return;
    }
    boolean isKept = before.hasComponent(oldName) && !before.isBuiltIn(oldName);
    Map<String, Signature.Input> oldInputs = new LinkedHashMap<>();
    if (isKept) {
      before.getComponent(oldName).getInputs().forEach(input -> oldInputs.put(input.name(), input));
    }
    for (Signature.Input input : next.getInputs()) {
      Signature.Input previous = oldInputs.remove(input.name());
      Set<String> fields = new TreeSet<>(after.getReadFields(name, input));
      fields.addAll(after.getTask(name).inputs().get(next.getInputs().indexOf(input)).fields());
      if (previous != null) {
        fields.addAll(before.getReadFields(oldName, previous));
      }
      String oldStream = previous == null ? null : previous.stream();
      (isKept ? keptReaders : addedReaders)
          .add(new Reader(name, input.name(), oldStream, input.stream(), List.copyOf(fields)));
    }
    oldInputs.values().stream()
        .map(input -> new Reader(name, input.name(), input.stream(), null, List.of()))
        .forEach(keptReaders::add);
  }

  private static boolean isSink(PlannedVersion version, String stream) {
    return version.analysis().pipeline().sinks().stream()
        .map(Sink::stream)
        .anyMatch(stream::equals);
  }

  /** Returns the readers of both pipelines, and one of all fields for each cut. */
  List<Reader> getComparedReaders() {
    return Stream.concat(cuts.stream().map(this::createCutReader), keptReaders.stream()).toList();
  }

  private Reader createCutReader(String cut) {
    return new Reader(
        cut,
        null,
        before.isBuiltIn(cut) ? cut : null,
        after.isBuiltIn(cut) ? cut : null,
        after.isBuiltIn(cut) ? after.plan().graph().getSchema(cut).getNames() : List.of());
  }

  List<Reader> getAddedReaders() {
    return addedReaders;
  }

  /** Returns the last record version of each range in which the running definitions are equal. */
  List<Long> findVersions() {
    return Stream.concat(
            running.definitions().values().stream()
                .flatMap(List::stream)
                .map(definition -> definition.endVersion() - 1),
            Stream.of(running.current()))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns what the new pipeline computes with the earlier definitions {@code planned}. */
  WaitingRecordPaths describeValues(Map<String, List<EarlierDefinition>> planned, long version) {
    return createValues(newScope, planned, version);
  }

  private WaitingRecordPaths createValues(
      WaitingRecordPaths.Scope scope,
      Map<String, List<EarlierDefinition>> definitions,
      long version) {
    return new WaitingRecordPaths(
        scope,
        component ->
            EarlierDefinition.appendCurrent(
                    definitions.getOrDefault(component.getName(), List.of()), component)
                .getValue(version),
        ids);
  }

  /** Compares {@code values} at {@code reader} with those of the running plan. */
  PathDifference comparePaths(Reader reader, WaitingRecordPaths values, long version) {
    WaitingRecordPaths expected =
        runningValues.computeIfAbsent(
            version, _ -> createValues(oldScope, running.definitions(), version));
    return PathDifference.of(
        findPaths(expected, reader.oldStream),
        findPaths(values, reader.newStream),
        findKeptFields(reader));
  }

  private static List<Path> findPaths(WaitingRecordPaths values, @Nullable String stream) {
    return stream == null ? List.of() : values.findPaths(stream);
  }

  /** An added or retyped field has no earlier value. */
  private List<String> findKeptFields(Reader reader) {
    if (reader.oldStream == null || reader.newStream == null) {
      return List.of();
    }
    Schema previous = before.plan().graph().getSchema(reader.oldStream);
    Schema next = after.plan().graph().getSchema(reader.newStream);
    return reader.fields.stream()
        .filter(field -> previous.indexOf(field) >= 0 && next.indexOf(field) >= 0)
        .filter(
            field ->
                previous.getField(previous.indexOf(field)).type()
                    == next.getField(next.indexOf(field)).type())
        .toList();
  }

  /** Returns, by kept reader, a value that is not proven equal for the waiting records. */
  Map<Reader, String> findDifferences(Map<String, List<EarlierDefinition>> planned) {
    Map<Reader, String> differences = new LinkedHashMap<>();
    for (long version : findVersions()) {
      WaitingRecordPaths values = describeValues(planned, version);
      for (Reader reader : keptReaders) {
        Set<String> builtIns = findBuiltIns(reader);
        Stream.concat(
                Stream.of(reader),
                cuts.stream().filter(builtIns::contains).map(this::createCutReader))
            .flatMap(each -> describeDifference(each, values, version).stream())
            .findFirst()
            .ifPresent(difference -> differences.put(reader, difference));
      }
    }
    return differences;
  }

  private Optional<String> describeDifference(
      Reader reader, WaitingRecordPaths values, long version) {
    PathDifference difference = comparePaths(reader, values, version);
    if (difference.getDistance() > 0) {
      return Optional.of(difference.describeFirst());
    }
    return difference.unguardedValues().isEmpty()
        ? Optional.empty()
        : Optional.of("the filters before an expression that can fail");
  }

  /** Returns the built-ins of both pipelines before {@code reader}. */
  Set<String> findBuiltIns(Reader reader) {
    Set<String> names = after.findBuiltIns(reader.newStream);
    names.addAll(before.findBuiltIns(reader.oldStream));
    return names;
  }

  /**
   * Returns the built-ins that lead to no kept reader, and whose earlier definitions give an added
   * reader values that no reader of the running pipeline would have got.
   */
  Set<String> findUnverifiedBuiltIns(Map<String, List<EarlierDefinition>> planned) {
    Set<String> names = new HashSet<>();
    addedReaders.stream()
        .filter(reader -> findOldReadStreams().noneMatch(old -> isEqual(reader, old, planned)))
        .forEach(reader -> names.addAll(after.findBuiltIns(reader.newStream)));
    keptReaders.forEach(reader -> names.removeAll(after.findBuiltIns(reader.newStream)));
    return names;
  }

  private Stream<String> findOldReadStreams() {
    return Stream.concat(
            before.analysis().pipeline().sinks().stream().map(Sink::stream),
            before.analysis().pipeline().components().stream()
                .filter(component -> !before.isBuiltIn(component.getName()))
                .flatMap(component -> component.getInputs().stream())
                .map(Signature.Input::stream))
        .filter(before::isBuiltIn);
  }

  private boolean isEqual(
      Reader added, String oldStream, Map<String, List<EarlierDefinition>> planned) {
    Reader reader =
        new Reader(
            added.component,
            null,
            oldStream,
            Objects.requireNonNull(added.newStream),
            added.fields);
    return findVersions().stream()
        .allMatch(
            version ->
                comparePaths(reader, describeValues(planned, version), version).getDistance() == 0);
  }
}
