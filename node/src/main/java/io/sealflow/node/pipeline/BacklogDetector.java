package io.sealflow.node.pipeline;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Finds the replicas that have not applied the step that the node knew a second earlier. */
final class BacklogDetector {
  private static final long SAMPLE_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final int SAMPLE_COUNT = 10;

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final Supplier<List<ShardStatus>> statuses;
  private final Deque<Long> recentSteps = new ArrayDeque<>();
  private Set<RecordKey> laggingShards = Set.of();
  private long sampleNanos;

  BacklogDetector(EventLoop loop, ClusterMetadata metadata, Supplier<List<ShardStatus>> statuses) {
    this.loop = loop;
    this.metadata = metadata;
    this.statuses = statuses;
  }

  /** Forgets the samples; during the next second, the present step counts as the earlier one. */
  void reset() {
    recentSteps.clear();
  }

  /** Returns their placement keys. Must be called at least once in each sample period. */
  Set<RecordKey> findLaggingShards() {
    if (recentSteps.isEmpty() || loop.getMonotonicNanos() - sampleNanos >= SAMPLE_PERIOD_NANOS) {
      sampleNanos = loop.getMonotonicNanos();
      recentSteps.addLast(metadata.getLastStep());
      long requiredStep =
          recentSteps.size() > SAMPLE_COUNT ? recentSteps.removeFirst() : recentSteps.getFirst();
      laggingShards =
          statuses.get().stream()
              .filter(status -> status.appliedStep() < requiredStep)
              .map(
                  status ->
                      RecordKey.of(RecordKey.Kind.SHARD_PLACEMENT, status.stage(), status.shard()))
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return laggingShards;
  }
}
