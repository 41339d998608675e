package io.sealflow.controller.leader;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.PackedPositions;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses shards and subscriptions that the heaps could not hold, because neither can move to disk.
 * A request that needs no more heap than the present state is never refused.
 */
public final class HeapLimits {
  /** A replica takes about a third of this even without state. */
  private static final long HEAP_BYTES_PER_REPLICA = 256 << 10;

  /** A move may exceed the share of a deployment, since zones divide the replicas unevenly. */
  private static final long MIN_HEAP_BYTES_PER_REPLICA = HEAP_BYTES_PER_REPLICA * 5 / 8;

  /** Every node holds all subscriptions, in this fraction of its heap. */
  private static final int SUBSCRIPTION_HEAP_DIVISOR = 8;

  private static final int SUBSCRIPTION_FIXED_BYTES = 512;

  // The text of a cursor takes at most this, unless offsets exceed 2^42.
  private static final int CURSOR_FIXED_BYTES = 128;
  private static final int CURSOR_BYTES_PER_LOG = 32;

  private HeapLimits() {}

  /**
   * Throws unless the heaps can hold {@code planned}, whose ids start at 0, as the next version.
   */
  public static void validateTopology(ClusterMetadata metadata, Topology planned) {
    IntUnaryOperator getShardCount = stage -> planned.stages().get(stage).shardCount();
    validateShardCount(
        metadata, IntStream.range(0, planned.stages().size()).map(getShardCount).sum());
    validateLogCounts(
        metadata,
        name ->
            planned.sinks().stream()
                .filter(sink -> sink.name().equals(name))
                .flatMap(sink -> sink.outputs().stream())
                .mapToInt(output -> getShardCount.applyAsInt(planned.outputs().get(output).stage()))
                .sum());
  }

  /** Throws unless the heaps can hold the active version with {@code shardCounts}, by stage. */
  public static void validateResharding(ClusterMetadata metadata, List<Integer> shardCounts) {
    validateShardCount(metadata, shardCounts.stream().mapToInt(Integer::intValue).sum());
    PipelineVersions versions = metadata.getVersions();
    IntUnaryOperator getAddedLogCount =
        stage -> {
          int count = shardCounts.get(stage - versions.getActive().stages().start());
          return count == versions.getShards(stage).getLatestShards().size() ? 0 : count;
        };
    validateLogCounts(
        metadata,
        name ->
            countActiveLogs(metadata, name)
                + Stream.ofNullable(versions.getActive().findSink(name))
                    .flatMap(sink -> sink.outputs().stream())
                    .mapToInt(output -> versions.topology().outputs().get(output).stage())
                    .map(getAddedLogCount)
                    .sum());
  }

  /**
   * Throws unless the heaps can hold {@code subscription} in place of {@code previous}. Its
   * creation reserves the heap for a cursor, so the commit of one is never refused.
   */
  public static void validateSubscription(
      ClusterMetadata metadata,
      SinkSubscription subscription,
      @Nullable SinkSubscription previous) {
    String sink = metadata.getVersions().topology().sinks().get(subscription.sink()).name();
    if (previous != null
        && subscription.consumerState().length
            <= Math.max(
                previous.consumerState().length, getCursorBytes(subscription.positions().size()))) {
      return;
    }
    int logCount = countActiveLogs(metadata, sink);
    long presentBytes = sumSubscriptionBytes(metadata, name -> countActiveLogs(metadata, name));
    validateSubscriptionBytes(
        metadata,
        presentBytes,
        presentBytes
            + estimateBytes(subscription, logCount)
            - (previous == null ? 0 : estimateBytes(previous, logCount)));
  }

  /** Returns whether moves may give {@code worker} a total of {@code replicaCount} replicas. */
  public static boolean canHoldReplicas(NodeRecord worker, int replicaCount) {
    return worker.maxHeapBytes() == 0
        || replicaCount <= worker.maxHeapBytes() / MIN_HEAP_BYTES_PER_REPLICA;
  }

  private static void validateShardCount(ClusterMetadata metadata, int shardCount) {
    List<NodeRecord> workers =
        metadata.getNodes().stream()
            .filter(node -> node.hasRole(NodeRole.WORKER) && !node.draining())
            .toList();
    NodeRecord smallest = findSmallestNode(workers.stream());
    if (smallest == null || shardCount <= metadata.getActivePlacements().size()) {
      return;
    }
    // The other workers take over the replicas of one that fails.
    int workerCount = Math.max(REPLICA_COUNT, workers.size() - 1);
    long maxShardCount =
        smallest.maxHeapBytes() / HEAP_BYTES_PER_REPLICA * workerCount / REPLICA_COUNT;
    if (shardCount > maxShardCount) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "the stages have %d shards together, but workers with the heap of node %d (%d MiB) can hold %d; nothing was changed. Lower --shards, add workers, or raise the setting memory"
              .formatted(
                  shardCount, smallest.spec().id(), smallest.maxHeapBytes() >> 20, maxShardCount));
    }
  }

  private static void validateLogCounts(ClusterMetadata metadata, ToIntFunction<String> countLogs) {
    if (metadata.getDeployment() != null) {
      validateSubscriptionBytes(
          metadata,
          sumSubscriptionBytes(metadata, name -> countActiveLogs(metadata, name)),
          sumSubscriptionBytes(metadata, countLogs));
    }
  }

  private static void validateSubscriptionBytes(
      ClusterMetadata metadata, long presentBytes, long requestedBytes) {
    NodeRecord smallest =
        findSmallestNode(metadata.getNodes().stream().filter(node -> !node.isDeparted()));
    if (smallest != null
        && requestedBytes
            > Math.max(presentBytes, smallest.maxHeapBytes() / SUBSCRIPTION_HEAP_DIVISOR)) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "the subscriptions would take more than 1/%d of the heap of node %d (%d MiB); nothing was changed. Delete subscriptions, use fewer shards, or raise the setting memory"
              .formatted(
                  SUBSCRIPTION_HEAP_DIVISOR, smallest.spec().id(), smallest.maxHeapBytes() >> 20));
    }
  }

  private static @Nullable NodeRecord findSmallestNode(Stream<NodeRecord> nodes) {
    return nodes
        .filter(node -> node.maxHeapBytes() > 0)
        .min(Comparator.comparingLong(NodeRecord::maxHeapBytes))
        .orElse(null);
  }

  private static int countActiveLogs(ClusterMetadata metadata, String sink) {
    PipelineVersions versions = metadata.getVersions();
    return versions.getSinkLogs(versions.getActive(), sink).size();
  }

  private static long sumSubscriptionBytes(
      ClusterMetadata metadata, ToIntFunction<String> countLogs) {
    List<Sink> sinks = metadata.getVersions().topology().sinks();
    long byteCount = 0;
    for (int sink = 0; sink < sinks.size(); sink++) {
      int logCount = countLogs.applyAsInt(sinks.get(sink).name());
      for (SinkSubscription subscription :
          metadata.getRecords(RecordKey.Kind.SUBSCRIPTION, sink, SinkSubscription.class)) {
        byteCount += estimateBytes(subscription, logCount);
      }
    }
    return byteCount;
  }

  /** Returns its present size, or that with a cursor of {@code logCount} logs if it is greater. */
  private static long estimateBytes(SinkSubscription subscription, int logCount) {
    return SUBSCRIPTION_FIXED_BYTES
        + (long) PackedPositions.BYTES_PER_POSITION
            * Math.max(logCount, subscription.positions().size())
        + Math.max(getCursorBytes(logCount), subscription.consumerState().length);
  }

  private static long getCursorBytes(int logCount) {
    return CURSOR_FIXED_BYTES + (long) CURSOR_BYTES_PER_LOG * logCount;
  }
}
