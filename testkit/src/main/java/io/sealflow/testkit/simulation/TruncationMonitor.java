package io.sealflow.testkit.simulation;

import io.sealflow.controller.agent.NodeMessages;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.ShardGeneration;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.protocol.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Checks that every shard has had two replicas with a whole checkpoint in the retained part of the
 * sources. It needs all reports on the wire, and so controllers that are not workers.
 */
final class TruncationMonitor {
  private static final int REQUIRED_CHECKPOINT_COUNT = 2;

  private record Shard(int stage, int index) {}

  private record Report(int nodeId, ShardStatus.Checkpoint checkpoint) {}

  private final Map<Shard, List<Report>> reports = new LinkedHashMap<>();

  /** The last offsets of each group. A record that repeats them truncates nothing. */
  private final Map<LogGroup, long[]> truncatedOffsets = new HashMap<>();

  private int firstActiveStage;

  /** By stage, the first shard that no resharding has ended. */
  private final Map<Integer, Integer> firstActiveShards = new HashMap<>();

  /** A node that lags sees truncations from before the start of a shard. */
  private long checkedVersion;

  /** The active version needs no input before this, and has no checkpoint of it. */
  private Barrier start = Barrier.ORIGIN;

  void observeMessage(Message message) {
    if (message instanceof NodeMessages.ReportBatch batch) {
      for (NodeMessages.NodeReport report : batch.reports()) {
        for (ShardStatus status : report.shards()) {
          if (status.checkpoint() != null) {
            reports
                .computeIfAbsent(new Shard(status.stage(), status.shard()), _ -> new ArrayList<>())
                .add(new Report(report.nodeId(), status.checkpoint()));
          }
        }
      }
    }
  }

  void observeMetadata(long metadataVersion, MetadataChange change) {
    if (metadataVersion <= checkedVersion) {
      return;
    }
    checkedVersion = metadataVersion;
    change
        .getUpdated(ShardGeneration.class)
        .forEach(
            generation ->
                firstActiveShards.merge(
                    generation.stage(), generation.shards().start(), Math::max));
    for (PipelineVersion version : change.getUpdated(PipelineVersion.class)) {
      if (version.stages().start() > firstActiveStage) {
        firstActiveStage = version.stages().start();
        start = version.start();
      }
    }
    reports
        .keySet()
        .removeIf(
            shard ->
                shard.stage() < firstActiveStage
                    || shard.index() < firstActiveShards.getOrDefault(shard.stage(), 0));
    for (Truncation truncation : change.getUpdated(Truncation.class)) {
      long[] previousOffsets = truncatedOffsets.put(truncation.group(), truncation.offsets());
      if (truncation.group().kind() == LogGroup.Kind.SOURCE
          && !Arrays.equals(previousOffsets, truncation.offsets())
          && !start
              .getPosition(truncation.group())
              .hasReached(
                  new GroupPosition(truncation.group(), truncation.offsets(), new long[0]))) {
        reports.forEach((shard, history) -> checkShard(shard, history, truncation));
      }
    }
  }

  private static void checkShard(Shard shard, List<Report> history, Truncation truncation) {
    boolean readsSource =
        history.getLast().checkpoint().inputs().stream()
            .anyMatch(input -> input.group().equals(truncation.group()));
    Promise.SAVED_ONCE.require(
        !readsSource
            || history.reversed().stream()
                    .filter(report -> isRetained(report.checkpoint(), truncation))
                    .map(Report::nodeId)
                    .distinct()
                    .limit(REQUIRED_CHECKPOINT_COUNT)
                    .count()
                == REQUIRED_CHECKPOINT_COUNT,
        () ->
            "%s is truncated to %s without two whole checkpoints of %s"
                .formatted(truncation.group(), Arrays.toString(truncation.offsets()), shard));
  }

  private static boolean isRetained(ShardStatus.Checkpoint checkpoint, Truncation truncation) {
    return IntStream.range(0, truncation.offsets().length)
        .allMatch(
            index ->
                ShardStatus.GroupOffsets.getMinOffset(
                        checkpoint.inputs(), truncation.group().getLog(index))
                    >= truncation.getOffset(index));
  }
}
