package io.sealflow.planner.plan;

import io.sealflow.analyzer.Coordination;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Task;
import io.sealflow.protocol.topology.Stage.Mode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fuses tasks into stages. Tasks fuse if they have one input, the same placement and shard key, and
 * inputs that are filters of the same stream. They then have the same origins and seal terms, so
 * none waits for anything that it would not wait for alone. A stage applies one step at a time, so
 * tasks that are released by prefix stay apart from those that close whole windows, unless they
 * share a sort. From the rules V3 on, a custom component does not fuse, because its poison record
 * stops the whole shard. From V4 on, those that share their slots do, since a worker can run them
 * apart (journal/fused-components.md).
 */
final class StageGrouper {
  /**
   * The tasks of one stage.
   *
   * @param inheritedShardFields if the stage has state and keeps the shards of an upstream order,
   *     its copies of that order's shard fields
   */
  record Group(
      Mode mode, int shardCount, List<Task> tasks, @Nullable List<String> inheritedShardFields) {}

  private record FusionKey(Coordination coordination, String stream, Set<String> shardFields) {}

  /** The key of a stage whose output must not wait for the close of a window. */
  private record PrefixKey(FusionKey key) {}

  /** The key of custom components with one sort and one gate, whose partitions never close. */
  private record SlotKey(FusionKey key, Object sort, List<String> gate) {}

  /** The key of the tasks with one requested shard count, or with none if that is 0. */
  private record ShardCountKey(Object key, int shardCount) {}

  private final AnalyzedGraph graph;
  private final OperatorCatalog catalog;
  private final PlannerOptions options;
  private final StepDemand demand;
  private final Map<String, Task> producers = new HashMap<>();
  private final IdentityHashMap<Task, Task> orderSources = new IdentityHashMap<>();
  private final Map<Task, Integer> levels = new HashMap<>();

  /** The tasks that are released by prefix, by their fusion key. */
  private final Map<Object, List<Task>> prefixTasks = new HashMap<>();

  StageGrouper(
      AnalyzedGraph graph, OperatorCatalog catalog, PlannerOptions options, StepDemand demand) {
    this.catalog = catalog;
    this.graph = graph;
    this.options = options;
    this.demand = demand;
  }

  /** Returns the fields whose hash selects the shard of a row of {@code task}. */
  static List<String> getShardFields(AnalyzedGraph graph, Task task, Task.Input input) {
    if (graph.getAnalysis(task).isStateless()) {
      return input.fields();
    }
    // Without windows, the hourly and the minutely state of one key are in the same shard.
    Schema schema = task.component().getInputs().getFirst().schema();
    List<String> gate = task.gate().stream().sorted().toList();
    List<String> keys =
        gate.stream()
            .filter(name -> !schema.getField(schema.indexOf(name)).type().isTimestamp())
            .toList();
    return keys.isEmpty() ? gate : keys;
  }

  List<Group> groupTasks(List<Task> tasks, ShardCounts shardCounts) {
    tasks.forEach(task -> task.outputs().forEach(output -> producers.put(output.stream(), task)));
    tasks.forEach(this::inheritOrder);
    IdentityHashMap<Task, Integer> positions = new IdentityHashMap<>();
    IdentityHashMap<Task, List<Task>> tasksByOwner = new IdentityHashMap<>();
    for (Task task : tasks) {
      positions.put(task, positions.size());
      tasksByOwner.computeIfAbsent(getOrderOwner(task), _ -> new ArrayList<>()).add(task);
      if (graph.getAnalysis(task).release() == Release.PREFIX) {
        prefixTasks.computeIfAbsent(getFusionKey(task), _ -> new ArrayList<>()).add(task);
      }
    }
    Map<Object, Set<Integer>> requestedCounts = collectRequestedCounts(tasks);
    Map<Object, List<Task>> stages = new LinkedHashMap<>();
    for (Task task : tasks) {
      stages
          .computeIfAbsent(getShardCountKey(task, requestedCounts), _ -> new ArrayList<>())
          .add(task);
    }
    List<Group> groups = new ArrayList<>();
    for (List<Task> stage : stages.values()) {
      Task owner = getOrderOwner(stage.getFirst());
      List<Task> related =
          Stream.concat(stage.stream(), tasksByOwner.getOrDefault(owner, List.of()).stream())
              .map(positions::get)
              .distinct()
              .sorted()
              .map(tasks::get)
              .toList();
      groups.add(
          new Group(
              getMode(stage.getFirst()),
              shardCounts.chooseCount(owner, related),
              stage,
              findInheritedShardFields(stage.getFirst())));
    }
    return groups;
  }

  /** Links the task, and the stateless tasks before it, to the task whose order they reuse. */
  private void inheritOrder(Task task) {
    String reused = graph.getAnalysis(task).reusedOrder();
    if (reused == null || options.coordination() != PlannerOptions.CoordinationMode.PLANNED) {
      return;
    }
    Task reader = task;
    do {
      String origin = graph.getStreams().getOrigins(reader.inputs().getFirst().stream()).getFirst();
      Task upstream = producers.get(origin);
      if (upstream == null || getOrderOwner(upstream).equals(reader)) {
        return;
      }
      orderSources.put(reader, upstream);
      reader = upstream;
    } while (graph.getAnalysis(reader).coordination() != Coordination.ORDER);
  }

  private @Nullable List<String> findInheritedShardFields(Task task) {
    Task owner = getOrderOwner(task);
    // Only a restore into other shards reads these fields, and a derived V1 plan is never its
    // target.
    if (owner.equals(task)
        || graph.getPipeline().rules() == RuleVersion.V1
        || graph.getAnalysis(task).isStateless()
        || graph.getAnalysis(owner).isStateless()) {
      return null;
    }
    Map<String, String> copies = new HashMap<>();
    task.gate()
        .forEach(field -> copies.putIfAbsent(traceField(task.component(), field, owner), field));
    return getShardFields(graph, owner, owner.inputs().getFirst()).stream()
        .map(field -> Objects.requireNonNull(copies.get(field)))
        .toList();
  }

  /**
   * Returns the input field of {@code owner} that arrives as the input {@code field} of {@code
   * reader}, or "".
   */
  private String traceField(Component reader, String field, Task owner) {
    if (reader.getName().equals(owner.getName())) {
      return field;
    }
    String stream = reader.getInputs().getFirst().stream();
    Component writer =
        graph.getPipeline().components().stream()
            .filter(
                each ->
                    each.getOutputs().stream().anyMatch(output -> output.stream().equals(stream)))
            .findAny()
            .orElseThrow();
    Signature.Output output =
        writer.getOutputs().stream()
            .filter(each -> each.stream().equals(stream))
            .findAny()
            .orElseThrow();
    String original = writer.signature().findPreservedField(output, field);
    return original == null ? "" : traceField(writer, original, owner);
  }

  private Task getOrderOwner(Task task) {
    Task upstream = orderSources.get(task);
    return upstream == null ? task : getOrderOwner(upstream);
  }

  /** Returns, by stage key, the shard counts that the options request for its tasks. */
  private Map<Object, Set<Integer>> collectRequestedCounts(List<Task> tasks) {
    Map<Object, Set<Integer>> counts = new HashMap<>();
    for (Task task : tasks) {
      Integer count = options.stageShardCounts().get(task.getName());
      if (count != null) {
        counts.computeIfAbsent(getStageKey(task), _ -> new HashSet<>()).add(count);
      }
    }
    return counts;
  }

  /** Tasks do not fuse if the options request different shard counts for them. */
  private Object getShardCountKey(Task task, Map<Object, Set<Integer>> requestedCounts) {
    Object key = getStageKey(task);
    Map<String, Integer> requested = options.stageShardCounts();
    int distinctCount = requestedCounts.getOrDefault(key, Set.of()).size();
    return distinctCount > 1
            && (key instanceof FusionKey || key instanceof PrefixKey || key instanceof SlotKey)
        ? new ShardCountKey(key, requested.getOrDefault(task.getName(), 0))
        : key;
  }

  private Object getStageKey(Task task) {
    Object key = getFusionKey(task);
    return key instanceof FusionKey fusionKey
            && prefixTasks.getOrDefault(key, List.of()).stream()
                .anyMatch(other -> sharesSort(task, other))
        ? new PrefixKey(fusionKey)
        : key;
  }

  private static boolean sharesSort(Task task, Task other) {
    Task.Input input = task.inputs().getFirst();
    return input.handling() == Task.Handling.SORT
        && task.getSortIdentity(input).equals(other.getSortIdentity(other.inputs().getFirst()));
  }

  private Object getFusionKey(Task task) {
    if (options.coordination() == PlannerOptions.CoordinationMode.GLOBAL_ORDER) {
      return getLevel(task);
    }
    Mode mode = getMode(task);
    boolean needsIsolation =
        task.component() instanceof Component.Custom
            && graph.getPipeline().rules().isAtLeast(RuleVersion.V3);
    if (task.inputs().size() > 1
        || (needsIsolation && !canIsolate(task, mode))
        || graph.getAnalysis(task).isStateless()
        || (mode != Mode.SEAL && mode != Mode.ARRIVAL)) {
      return task;
    }
    Task.Input input = task.inputs().getFirst();
    FusionKey key =
        new FusionKey(
            graph.getAnalysis(task).coordination(),
            graph.getStreams().getFilterAncestors(input.stream()).getLast(),
            new HashSet<>(getShardFields(graph, task, input)));
    return needsIsolation
        ? new SlotKey(
            key, task.getSortIdentity(input), task.component().signature().getEffectiveGate())
        : key;
  }

  /** Custom code then runs only in callbacks, and all replicas call those in one order. */
  private boolean canIsolate(Task task, Mode mode) {
    return graph.getPipeline().rules().isAtLeast(RuleVersion.V4)
        && mode == Mode.SEAL
        && task.canShareSlots()
        && catalog.hasPlainState(task.component());
  }

  /** A stage cannot await its own step markers, so one global stage is split at each such input. */
  private int getLevel(Task task) {
    Integer known = levels.get(task);
    if (known != null) {
      return known;
    }
    int level = 0;
    for (Task.Input input : task.inputs()) {
      for (String origin : graph.getStreams().getOrigins(input.stream())) {
        Task upstream = producers.get(origin);
        if (upstream != null && demand.isAwaited(task, input.index())) {
          level = Math.max(level, getLevel(upstream) + 1);
        }
      }
    }
    levels.put(task, level);
    return level;
  }

  private Mode getMode(Task task) {
    return switch (options.coordination()) {
      case NONE -> Mode.ARRIVAL;
      case GLOBAL_ORDER -> Mode.ORDER;
      case PLANNED -> orderSources.containsKey(task) ? Mode.INHERITED_ORDER : getOwnMode(task);
    };
  }

  private Mode getOwnMode(Task task) {
    return switch (graph.getAnalysis(task).coordination()) {
      case NONE -> Mode.ARRIVAL;
      case ORDER -> Mode.ORDER;
      case SEAL ->
          task.inputs().stream().anyMatch(input -> input.handling() == Task.Handling.UNSEALED_READ)
              ? Mode.ARRIVAL
              : Mode.SEAL;
    };
  }
}
