package io.sealflow.worker.checkpoint;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link LogDependency dependencies} of a worker's state, and stops the node when a
 * recovery ends a log without the entries of one.
 */
public final class LogDependencies {
  private static final RecordCodec<LogDependency> CODEC = RecordCodec.of(LogDependency.class);

  /** The revision of the record in the watermark of a computed log. */
  private static final int WATERMARK_REVISION = 4;

  private final String nodeName;
  private final Journal journal;
  private final ClusterMetadata metadata;
  private final Feeds feeds;
  private final LogWriter.Factory writers;

  /** By log and by epoch whose end is unknown, the greatest end offset of restored state. */
  private final Map<LogId, Map<Long, Long>> undecidedOffsets = new HashMap<>();

  /** By cut log, the latest cuts on which the state of a shard on this node depends. */
  private final Map<LogId, LogDependency> latestCuts = new HashMap<>();

  /** Must be created before other listeners of {@code metadata} that process input. */
  public LogDependencies(
      String nodeName,
      ClusterMetadata metadata,
      Feeds feeds,
      LogWriter.Factory writers,
      Journal journal) {
    this.journal = journal;
    this.nodeName = nodeName;
    this.metadata = metadata;
    this.feeds = feeds;
    this.writers = writers;
    metadata.addListener(
        change -> change.getUpdated(WrittenLogRecord.class).forEach(each -> checkLog(each.log())));
  }

  /** Returns the stored dependency with the greatest offset for each log and epoch. */
  public static List<LogDependency> readDependencies(
      NodeContext node, Disk shardsDirectory, Journal journal) {
    Map<Map.Entry<LogId, Long>, LogDependency> dependencies = new LinkedHashMap<>();
    Consumer<LogDependency> addDependency =
        stored ->
            dependencies.merge(
                Map.entry(stored.log(), stored.epoch()), stored, LogDependency::selectLater);
    for (String name : shardsDirectory.listNames()) {
      if (ShardId.parseDirectoryName(name) != null) {
        var store = new CheckpointStore(node.loop(), name, shardsDirectory.openDirectory(name), 0);
        store.readDependencies().forEach(addDependency);
      }
    }
    // Of the written logs, only those of producers have watermarks.
    journal.getLogs().stream()
        .filter(log -> log.group().kind() == LogGroup.Kind.OUTPUT)
        .map(journal::getWatermark)
        .filter(Objects::nonNull)
        .forEach(watermark -> addDependency.accept(CODEC.decode(watermark, WATERMARK_REVISION)));
    return List.copyOf(dependencies.values());
  }

  /** Checks the {@code dependencies} of stored state now, and whenever their logs change. */
  public void monitorDependencies(List<LogDependency> dependencies) {
    for (LogDependency dependency : dependencies) {
      undecidedOffsets
          .computeIfAbsent(dependency.log(), _ -> new TreeMap<>())
          .merge(dependency.epoch(), dependency.endOffset(), Math::max);
      checkLog(metadata.getWrittenLog(dependency.log()));
      if (dependency.log().group().kind() == LogGroup.Kind.CUTS) {
        recordCuts(dependency);
      }
    }
  }

  /** Takes note that a shard has begun the cuts of {@code cutLog} below {@code endOffset}. */
  public void recordAppliedCuts(LogId cutLog, long endOffset) {
    createDependencies(cutLog, endOffset).forEach(this::recordCuts);
  }

  /**
   * Stores the cuts behind the entries of the computed log {@code output}, which can be beyond the
   * checkpoint. The sync that precedes the vote for those entries also makes {@code cuts} durable.
   *
   * @return false if the disk is full, so that the log gets no entries either
   */
  public boolean tryStoreCuts(LogId output, LogDependency cuts) {
    boolean hasSpace = journal.hasReserve(Journal.ReserveUse.MARK);
    if (hasSpace) {
      journal.setWatermark(output, CODEC.encode(cuts, WATERMARK_REVISION));
    }
    return hasSpace;
  }

  /** Returns the cuts behind the entries of {@code group} that this node has, or null. */
  public @Nullable LogDependency findCuts(LogGroup group) {
    Topology topology = metadata.getTopology();
    return topology == null ? null : findLatestCuts(topology.findCutGroup(group));
  }

  /** Returns the cuts behind the output of a shard, or null. */
  public @Nullable LogDependency findCuts(ShardContext context) {
    return findLatestCuts(context.topology().findCutGroup(context.id().stage()));
  }

  private @Nullable LogDependency findLatestCuts(@Nullable LogGroup cutGroup) {
    if (cutGroup == null) {
      return null;
    }
    LogDependency received = feeds.getReceivedCuts(cutGroup.getLog(0));
    if (received != null) {
      recordCuts(received);
    }
    return latestCuts.get(cutGroup.getLog(0));
  }

  private void recordCuts(LogDependency cuts) {
    latestCuts.merge(cuts.log(), cuts, LogDependency::selectLater);
  }

  /** Returns the dependencies of state that has processed {@code log} below {@code endOffset}. */
  private List<LogDependency> createDependencies(LogId log, long endOffset) {
    // The metadata may lag behind the entries that this process has read or written.
    long observedEpoch = Math.max(feeds.getReceivedEpoch(log), writers.getWrittenEpoch(log));
    long epoch = Math.max(observedEpoch, metadata.getWrittenLog(log).epoch());
    TreeMap<Long, Long> offsets = new TreeMap<>(undecidedOffsets.getOrDefault(log, Map.of()));
    offsets.put(offsets.isEmpty() ? epoch : Math.max(epoch, offsets.lastKey()), endOffset);
    // A computed log has no epoch.
    return offsets.entrySet().stream()
        .filter(entry -> entry.getKey() > 0 && entry.getValue() > 0)
        .map(entry -> new LogDependency(log, entry.getValue(), entry.getKey()))
        .toList();
  }

  /** Returns the dependencies of a checkpoint on its inputs, its cuts and its written outputs. */
  List<LogDependency> createDependencies(
      ShardContext context, Frontier frontier, List<OutputPosition> outputs) {
    Map<LogId, Long> endOffsets = new LinkedHashMap<>();
    for (var input : context.getInputOffsets(frontier)) {
      for (int logIndex = 0; logIndex < input.offsets().length; logIndex++) {
        endOffsets.merge(input.group().getLog(logIndex), input.getOffset(logIndex), Math::max);
      }
    }
    List<LogId> outputLogs = context.getOutputLogs();
    for (int index = 0; index < outputLogs.size(); index++) {
      endOffsets.merge(outputLogs.get(index), outputs.get(index).offset(), Math::max);
    }
    List<LogDependency> dependencies = new ArrayList<>();
    endOffsets.forEach((log, offset) -> dependencies.addAll(createDependencies(log, offset)));
    frontier.feeds().stream()
        .map(feed -> findCuts(feed.group()))
        .filter(Objects::nonNull)
        .forEach(dependencies::add);
    return dependencies;
  }

  private void checkLog(WrittenLog log) {
    Map<Long, Long> offsets = undecidedOffsets.get(log.id());
    if (offsets != null) {
      offsets
          .entrySet()
          .removeIf(
              entry -> {
                var dependency = new LogDependency(log.id(), entry.getValue(), entry.getKey());
                if (dependency.isLostIn(log)) {
                  throw new ControlException(
                      ControlException.Code.CONFLICT, dependency.describeLoss(nodeName));
                }
                return dependency.isDecidedIn(log);
              });
    }
  }
}
