package io.sealflow.engine.local;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.store.budget.NodeBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a compiled pipeline on one thread, without a network, for tests. Each replica reads its
 * input in a different seeded order. Downstream stages read the output of the first replica.
 */
public final class LocalPipeline {
  /**
   * How the pipeline runs.
   *
   * @param memoryLimitBytes shared by all engines
   * @param restartProbability of restoring an engine from its snapshot after each read or step
   */
  public record Settings(
      long seed, int replicaCount, long memoryLimitBytes, double restartProbability) {}

  private record Shard(Stage stage, ShardRange keys, List<LocalReplica> replicas) {}

  private final Disk directory;
  private final Map<String, SealMap> closedSources = new HashMap<>();
  private final Topology topology;
  private final Settings settings;
  private final Random random;
  private final NodeBudget budget;
  private final List<LocalLogs> replicaLogs = new ArrayList<>();
  private final List<Shard> shards = new ArrayList<>();
  private final List<LocalReader> readers = new ArrayList<>();
  private @Nullable LocalPipeline predecessor;

  /** Creates the engines; they spill to subdirectories of {@code directory}. */
  public LocalPipeline(CompiledPipeline pipeline, Disk directory, Settings settings) {
    this.directory = directory;
    this.settings = settings;
    topology = pipeline.getTopology();
    random = new Random(settings.seed());
    budget = new NodeBudget(settings.memoryLimitBytes());
    for (int replica = 0; replica < settings.replicaCount(); replica++) {
      replicaLogs.add(new LocalLogs(pipeline));
    }
    for (int stage = 0; stage < topology.stages().size(); stage++) {
      Stage planned = topology.stages().get(stage);
      for (int shard = 0; planned.mode().readsRows() && shard < planned.shardCount(); shard++) {
        addShard(pipeline, directory, stage, shard);
      }
    }
  }

  private void addShard(CompiledPipeline pipeline, Disk directory, int stageIndex, int shard) {
    List<LocalReplica> replicas = new ArrayList<>();
    for (LocalLogs logs : replicaLogs) {
      replicas.add(
          new LocalReplica(
              pipeline,
              stageIndex,
              shard,
              output -> logs.getEntries(getOutputLog(output, shard)),
              directory.openDirectory(stageIndex + "-" + shard + "-" + replicas.size()),
              budget));
    }
    Stage stage = topology.stages().get(stageIndex);
    shards.add(new Shard(stage, new ShardRange(shard, stage.shardCount()), replicas));
    boolean isOrdered = stage.mode().isOrdered();
    List<List<LocalReplica>> groups =
        isOrdered ? List.of(replicas) : replicas.stream().map(List::of).toList();
    groups.forEach(
        group ->
            readers.add(new LocalReader(topology, stage, shard, replicaLogs.getFirst(), group)));
  }

  /** Appends events with the fields that producers send. None may be in a sealed region. */
  public void append(String source, Batch events) {
    replicaLogs
        .getFirst()
        .getEntries(getSourceLog(source))
        .add(
            new LogEntry.Rows(
                BatchCodec.encode(
                    Timestamps.convertPrecisions(
                        topology.sources().get(getSourceLog(source).group().index()).schema(),
                        events))));
  }

  /** Commits a seal step that closes {@code region} behind the events appended so far. */
  public void seal(String source, SealMap region) {
    LocalLogs logs = replicaLogs.getFirst();
    closedSources.merge(source, region, SealMap::union);
    LogId log = getSourceLog(source);
    List<LogPosition> positions = List.of(new LogPosition(log, logs.getEntries(log).size()));
    SealStep.SourceAdvance advance =
        new SealStep.SourceAdvance(log.group().index(), region, 0, positions);
    SealStep step = new SealStep(logs.getSteps().size() + 1L, List.of(advance));
    // As in a cluster, all stages run the first step after a replacement.
    for (int index = 0; step.number() == 1 && index < topology.sources().size(); index++) {
      if (closedSources.containsKey(topology.sources().get(index).name())) {
        step = step.includeSource(index, 0);
      }
    }
    logs.getSteps().add(step);
  }

  /** Processes all events and steps. */
  public void drain() {
    List<LocalReader> candidates = new ArrayList<>(readers);
    while (!candidates.isEmpty()) {
      int index = random.nextInt(candidates.size());
      if (candidates.get(index).advance(random, settings.restartProbability())) {
        candidates = new ArrayList<>(readers);
      } else {
        candidates.remove(index);
      }
    }
  }

  /** As {@link #replace(CompiledPipeline, Map)}, for components whose logic is unchanged. */
  public LocalPipeline replace(CompiledPipeline next, Set<String> restoredComponents)
      throws IOException {
    return replace(
        next,
        restoredComponents.stream()
            .collect(Collectors.toMap(name -> name, _ -> ComponentStart.RESTORED)));
  }

  /**
   * Drains this pipeline and returns its successor, which runs {@code next} from the state of the
   * components that {@code starts} restores. Each new replica takes each old shard from a random
   * replica, and the last one takes its tables in memory. The successor's sinks start with this
   * pipeline's rows.
   */
  public LocalPipeline replace(CompiledPipeline next, Map<String, ComponentStart> starts)
      throws IOException {
    drain();
    Set<String> restoredComponents =
        starts.entrySet().stream()
            .filter(entry -> entry.getValue().isRestored())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    LocalPipeline successor = new LocalPipeline(next, directory.openDirectory("next"), settings);
    successor.predecessor = this;
    successor.closedSources.putAll(closedSources);
    for (Shard shard : successor.shards) {
      for (LocalReplica replica : shard.replicas()) {
        List<InheritedState.Snapshot> snapshots = new ArrayList<>();
        for (Shard old : shards) {
          List<Shard> readers = successor.findSuccessors(old);
          if (readers.contains(shard)) {
            boolean isLastReader = replica.equals(readers.getLast().replicas().getLast());
            List<String> settled = ComponentStart.findSettled(old.stage().components(), starts);
            snapshots.add(
                old.replicas()
                    .get(random.nextInt(old.replicas().size()))
                    .writeSnapshot(Set.copyOf(settled), isLastReader));
          }
        }
        Collections.shuffle(snapshots, random);
        replica
            .getEngine()
            .restoreSections(new InheritedState(snapshots, restoredComponents, closedSources))
            .complete();
        snapshots.forEach(snapshot -> snapshot.retained().close());
      }
    }
    return successor;
  }

  private List<Shard> findSuccessors(Shard old) {
    return shards.stream()
        .filter(
            shard -> !Collections.disjoint(old.stage().components(), shard.stage().components()))
        .filter(shard -> old.keys().overlaps(shard.keys()))
        .toList();
  }

  /** Ends the stream of every source that has a seal, and drains the pipeline. */
  public void finish() {
    topology.sources().stream()
        .filter(source -> source.seal() != null)
        .forEach(source -> seal(source.name(), SealMap.FULL));
    drain();
  }

  /** Returns the first replica's rows of {@code sink}, log by log. */
  public List<List<@Nullable Object>> getRows(String sink) {
    return getRows(sink, 0);
  }

  /** Returns the rows of {@code sink} that the replicas with index {@code replica} emitted. */
  public List<List<@Nullable Object>> getRows(String sink, int replica) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    if (predecessor != null
        && predecessor.topology.sinks().stream().anyMatch(each -> each.name().equals(sink))) {
      rows.addAll(predecessor.getRows(sink, replica));
    }
    getRowsByLog(sink, replica).forEach(rows::addAll);
    return rows;
  }

  /** Returns the rows of each log that {@code sink} has in this version. */
  public List<List<List<@Nullable Object>>> getRowsByLog(String sink, int replica) {
    List<List<List<@Nullable Object>>> rows = new ArrayList<>();
    for (int output :
        topology.sinks().get(findIndex(topology.sinks(), Sink::name, sink)).outputs()) {
      Stage stage = topology.stages().get(topology.outputs().get(output).stage());
      for (int shard = 0; shard < stage.shardCount(); shard++) {
        rows.add(decodeRows(replicaLogs.get(replica).getEntries(getOutputLog(output, shard))));
      }
    }
    return rows;
  }

  /**
   * Returns the names of the outputs on which drained replicas disagree: as multisets in mode
   * ARRIVAL, and otherwise in any byte.
   */
  public Set<String> findDivergentOutputs() {
    Set<String> names = new LinkedHashSet<>();
    for (Shard shard : shards) {
      boolean isMultiset = shard.stage().mode().hasWrittenOutputs();
      for (int output : shard.stage().outputs()) {
        long versionCount =
            shard.replicas().stream()
                .map(replica -> replica.getOutput(output))
                .map(entries -> isMultiset ? countRows(entries) : getComparableEntries(entries))
                .distinct()
                .count();
        if (versionCount > 1) {
          names.add(topology.outputs().get(output).name());
        }
      }
    }
    return names;
  }

  public NodeBudget getMemoryBudget() {
    return budget;
  }

  /** Returns the number of partitions with state, in the first replicas. */
  public long getPartitionCount() {
    return shards.stream()
        .mapToLong(shard -> shard.replicas().getFirst().getEngine().getPartitionCount())
        .sum();
  }

  /** Returns the sum over all components, in the first replicas. */
  public StateStatistics getStateStatistics() {
    return shards.stream()
        .flatMap(
            shard -> shard.replicas().getFirst().getEngine().getStateStatistics().values().stream())
        .reduce(new StateStatistics(0, 0, 0, 0), StateStatistics::addStatistics);
  }

  /** Returns the bytes of open windows, in the first replicas. */
  public long getWindowStateBytes() {
    return shards.stream()
        .mapToLong(shard -> shard.replicas().getFirst().getEngine().getWindowStateBytes())
        .sum();
  }

  /** Compacts the state of the first replicas, and returns the size of its files. */
  public long compactState() {
    long byteCount = 0;
    for (var shard : shards) {
      StageEngine engine = shard.replicas().getFirst().getEngine();
      for (boolean hasWork = true; hasWork; ) {
        hasWork = engine.maintainState();
      }
      byteCount +=
          engine.getStateStatistics().values().stream().mapToLong(StateStatistics::diskBytes).sum();
    }
    return byteCount;
  }

  /** Returns the number of spill files in use, in the first replicas. */
  public int getSpillFileCount() {
    return getSpillFiles().size();
  }

  /** Returns the files of waiting rows and of state, in the first replica of every shard. */
  public List<String> getSpillFiles() {
    return shards.stream()
        .flatMap(shard -> shard.replicas().getFirst().getEngine().getSpillFiles().stream())
        .toList();
  }

  private static Map<List<@Nullable Object>, Long> countRows(List<LogEntry> entries) {
    return decodeRows(entries).stream()
        .collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static List<Object> getComparableEntries(List<LogEntry> entries) {
    return entries.stream()
        .<Object>map(
            entry -> entry instanceof LogEntry.Rows rows ? ByteBuffer.wrap(rows.batch()) : entry)
        .toList();
  }

  private static List<List<@Nullable Object>> decodeRows(List<LogEntry> entries) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Rows encoded) {
        Batch batch = BatchCodec.decode(encoded.batch());
        for (int row = 0; row < batch.rowCount(); row++) {
          rows.add(batch.getRow(row));
        }
      }
    }
    return rows;
  }

  private LogId getSourceLog(String source) {
    int index = findIndex(topology.sources(), Source::name, source);
    return new LogGroup(LogGroup.Kind.SOURCE, index).getLog(0);
  }

  private static LogId getOutputLog(int output, int shard) {
    return new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(shard);
  }

  private static <T> int findIndex(List<T> elements, Function<T, String> getName, String name) {
    List<String> names = elements.stream().map(getName).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("'" + name + "' is not one of " + names);
    }
    return names.indexOf(name);
  }
}
