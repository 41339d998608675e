package io.sealflow.planner.plan;

import io.sealflow.operators.RecordVersions;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.Shuffle.Port;
import io.sealflow.plan.Task;
import io.sealflow.protocol.topology.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Decides which inputs of a stage share a shuffle. An input joins the shuffle of a stream that
 * contains all its rows, so sharing adds columns but never rows.
 */
final class ShufflePlanner {
  /** The bits of a mask column. */
  private static final int MAX_PORT_COUNT = Long.SIZE;

  private final AnalyzedGraph graph;
  private final OperatorCatalog catalog;
  private final StageGrouper.Group group;
  private final boolean mayCombine;

  ShufflePlanner(
      AnalyzedGraph graph, OperatorCatalog catalog, StageGrouper.Group group, boolean combines) {
    this.graph = graph;
    this.catalog = catalog;
    this.group = group;
    mayCombine = combines && group.mode() == Stage.Mode.SEAL;
  }

  List<Shuffle> planShuffles() {
    List<Port> ports = new ArrayList<>();
    for (int task = 0; task < group.tasks().size(); task++) {
      for (Task.Input input : group.tasks().get(task).inputs()) {
        ports.add(new Port(task, input.index()));
      }
    }
    ports.sort(Comparator.comparingInt(port -> getAncestors(port).size()));
    List<List<Port>> shared = new ArrayList<>();
    for (Port port : ports) {
      shared.stream()
          .filter(others -> canJoin(port, others))
          .findFirst()
          .ifPresentOrElse(
              others -> others.add(port), () -> shared.add(new ArrayList<>(List.of(port))));
    }
    List<Shuffle> shuffles = new ArrayList<>();
    for (List<Port> sharing : shared) {
      // If another input needs the records anyway, partial results would only be additional rows.
      if (sharing.stream().allMatch(this::canCombine)) {
        sharing.forEach(port -> shuffles.add(new Shuffle.Partials(createRecords(List.of(port)))));
      } else {
        shuffles.add(createRecords(sharing));
      }
    }
    return shuffles;
  }

  /** The inputs of one task stay apart, so that an agreed order interleaves them by feed. */
  private boolean canJoin(Port port, List<Port> others) {
    return others.size() < MAX_PORT_COUNT
        && getAncestors(port).contains(getInput(others.getFirst()).stream())
        && getMinVersion(port) == getMinVersion(others.getFirst())
        && !broadcastsRight(port)
        && !broadcastsRight(others.getFirst())
        && others.stream().noneMatch(other -> other.task() == port.task());
  }

  private long getMinVersion(Port port) {
    return graph
        .getStreams()
        .getRecordVersions()
        .getMinVersion(group.tasks().get(port.task()).component(), port.input());
  }

  private boolean canCombine(Port port) {
    return mayCombine
        && getInput(port).handling() == Task.Handling.FOLD
        && catalog.canCombine(group.tasks().get(port.task()).component());
  }

  private Shuffle.Records createRecords(List<Port> ports) {
    String stream = getInput(ports.getFirst()).stream();
    Set<String> fields = new HashSet<>();
    ports.forEach(port -> fields.addAll(getInput(port).getShippedFields()));
    return new Shuffle.Records(
        stream,
        RecordVersions.appendFieldName(graph.getStreams().getSchema(stream).getNames()).stream()
            .filter(fields::contains)
            .toList(),
        ports.stream()
            .map(port -> getInput(port).stream())
            .filter(subset -> !subset.equals(stream))
            .distinct()
            .toList(),
        getShardFields(ports.getFirst()),
        List.copyOf(ports),
        isBroadcast(ports.getFirst()));
  }

  private boolean broadcastsRight(Port port) {
    return group.tasks().get(port.task()).component().broadcastsRight();
  }

  private boolean isBroadcast(Port port) {
    return broadcastsRight(port) && port.input() == 1;
  }

  private List<String> getShardFields(Port port) {
    if (broadcastsRight(port)) {
      // Any shard can answer any record, so the records of a frequent key are spread too.
      return isBroadcast(port)
          ? List.of()
          : group.tasks().get(port.task()).component().getInputs().getFirst().schema().getNames();
    }
    return Objects.requireNonNullElseGet(
        group.inheritedShardFields(),
        () -> StageGrouper.getShardFields(graph, group.tasks().get(port.task()), getInput(port)));
  }

  private List<String> getAncestors(Port port) {
    return graph.getStreams().getFilterAncestors(getInput(port).stream());
  }

  private Task.Input getInput(Port port) {
    return group.tasks().get(port.task()).inputs().get(port.input());
  }
}
