package io.sealflow.migration;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.engine.snapshot.OlderSnapshots;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.operators.factory.Operators;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.Task;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives how the engine of release c5113af grouped the inputs of a stage into buffers, and the
 * columns of those.
 */
final class LegacyInputs {
  /** What held rows in front of a sorted buffer. */
  enum Front {
    NONE,
    LANES,
    SPECULATION
  }

  /** Inputs that shared their rows. */
  record Group(List<Section.Reader> readers, List<String> fields, Front front) {
    Section.WaitingRows describe(boolean isApplied, Section.Spill spill) {
      return new Section.WaitingRows(readers, fields, isApplied, spill);
    }
  }

  private final OlderSnapshots.Target target;
  private final List<Group> buffers = new ArrayList<>();
  private final List<Group> folds = new ArrayList<>();

  LegacyInputs(OlderSnapshots.Target target) {
    this.target = target;
    for (Shuffle shuffle : target.getPlan().shuffles()) {
      if (shuffle instanceof Shuffle.Records records) {
        addGroups(records);
      } else if (shuffle instanceof Shuffle.Partials partials) {
        addGroups(partials.records());
      }
    }
  }

  List<Group> getBuffers() {
    return buffers;
  }

  List<Group> getFolds() {
    return folds;
  }

  private void addGroups(Shuffle.Records records) {
    Map<Object, List<Shuffle.Port>> sorted = new LinkedHashMap<>();
    Map<List<String>, List<Shuffle.Port>> folded = new LinkedHashMap<>();
    for (Shuffle.Port port : records.ports()) {
      Task.Input input = getInput(port);
      List<String> laneFields = findLaneFields(List.of(port));
      if (input.handling().isBuffered()) {
        sorted
            .computeIfAbsent(getTask(port).getSortIdentity(input), _ -> new ArrayList<>())
            .add(port);
      } else if (input.handling() == Task.Handling.FOLD
          && !laneFields.isEmpty()
          && LegacyTables.findSharingTask(target, port.task()) < 0) {
        folded.computeIfAbsent(laneFields, _ -> new ArrayList<>()).add(port);
      }
    }
    sorted.values().forEach(ports -> buffers.add(createGroup(records, ports, getFront(ports))));
    folded.values().forEach(ports -> folds.add(createGroup(records, ports, Front.NONE)));
  }

  private Group createGroup(Shuffle.Records records, List<Shuffle.Port> ports, Front front) {
    boolean hasMask = ports.stream().map(port -> getInput(port).stream()).distinct().count() > 1;
    List<Section.Reader> readers = new ArrayList<>();
    for (Shuffle.Port port : ports) {
      int subset = hasMask ? records.subsets().indexOf(getInput(port).stream()) : -1;
      readers.add(
          new Section.Reader(
              Section.Owner.of(getTask(port)),
              getDeclaredInput(port).name(),
              subset < 0 ? 0 : 1L << subset));
    }
    List<String> fields =
        records.fields().stream()
            .filter(
                field -> ports.stream().anyMatch(port -> getInput(port).fields().contains(field)))
            .toList();
    return new Group(readers, fields, front);
  }

  private Front getFront(List<Shuffle.Port> ports) {
    Shuffle.Port first = ports.getFirst();
    if (target.isSpeculative(first.task())) {
      return Front.SPECULATION;
    }
    List<SortKey> orderBy = getTask(first).orderBy();
    boolean hasLanes =
        getInput(first).handling() == Task.Handling.SORT
            && !orderBy.isEmpty()
            && getInput(first).waitTerms().stream()
                .map(term -> term.findTimeField(orderBy.getFirst().field()))
                .allMatch(
                    field -> field != null && field.window().getWindowSizes().findAny().isEmpty())
            && !findLaneFields(ports).isEmpty();
    return hasLanes ? Front.LANES : Front.NONE;
  }

  private List<String> findLaneFields(List<Shuffle.Port> ports) {
    Schema schema = getDeclaredInput(ports.getFirst()).schema();
    return getGate(ports.getFirst()).stream()
        .filter(
            name ->
                ports.stream()
                    .allMatch(
                        port -> getTask(port).inputs().size() == 1 && getGate(port).contains(name)))
        .filter(name -> schema.getField(schema.requireIndex(name)).type() != FieldType.TIMESTAMP)
        .toList();
  }

  private List<String> getGate(Shuffle.Port port) {
    Component component = getTask(port).component();
    return Operators.isStateless(component) ? List.of() : component.signature().getEffectiveGate();
  }

  private Task getTask(Shuffle.Port port) {
    return target.getPlan().tasks().get(port.task());
  }

  private Task.Input getInput(Shuffle.Port port) {
    return getTask(port).inputs().get(port.input());
  }

  private Signature.Input getDeclaredInput(Shuffle.Port port) {
    return getTask(port).component().getInputs().get(port.input());
  }
}
