package io.sealflow.controller.leader;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The leader's wall clock, limited to the vicinity of the median of all live nodes' clocks. It
 * limits every time that closes by the clock, which a single wrong one would otherwise close for
 * years. The nodes of a machine share its clock, so each host has one vote in its zone, and each
 * zone one in the cluster.
 */
public final class ClusterClock {
  /** Exceeds the usual delay of a report, by which the clock of its node appears slow. */
  private static final long TOLERANCE_MILLIS = 1000;

  private static final long UPDATE_PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  private final EventLoop loop;
  private final ClusterMetadata metadata;

  /** By node id, its wall clock minus this process's monotonic time. */
  private final Map<Integer, Long> offsetsMillis = new HashMap<>();

  private OptionalLong medianOffsetMillis = OptionalLong.empty();
  private long lastUpdateNanos;

  ClusterClock(EventLoop loop, ClusterMetadata metadata) {
    this.loop = loop;
    this.metadata = metadata;
  }

  public void recordReport(int nodeId, long wallClockMillis) {
    offsetsMillis.put(nodeId, wallClockMillis - getMonotonicMillis());
  }

  /** Returns nothing until most live nodes, of two zones and hosts if possible, have reported. */
  public OptionalLong findTimeMillis() {
    if (medianOffsetMillis.isEmpty()
        || loop.getMonotonicNanos() - lastUpdateNanos >= UPDATE_PERIOD_NANOS) {
      updateMedian();
    }
    if (medianOffsetMillis.isEmpty()) {
      return OptionalLong.empty();
    }
    long medianMillis = medianOffsetMillis.getAsLong() + getMonotonicMillis();
    return OptionalLong.of(
        Math.clamp(
            loop.getWallClockMillis(),
            medianMillis - TOLERANCE_MILLIS,
            medianMillis + TOLERANCE_MILLIS));
  }

  /** Returns the time up to which a source may close by the clock, or {@link SealMap#OPEN}. */
  public long getClosableMillis() {
    return findTimeMillis().orElse(SealMap.OPEN);
  }

  private void updateMedian() {
    lastUpdateNanos = loop.getMonotonicNanos();
    List<NodeSpec> liveNodes =
        metadata.getNodes().stream().filter(NodeRecord::live).map(NodeRecord::spec).toList();
    List<NodeSpec> reportedNodes =
        liveNodes.stream().filter(node -> offsetsMillis.containsKey(node.id())).toList();
    List<NodeSpec> controllers =
        metadata.getNodes().stream()
            .filter(node -> node.hasRole(NodeRole.CONTROLLER) && !node.draining())
            .map(NodeRecord::spec)
            .toList();
    // A majority of the controllers runs, also if it is not yet recorded as live.
    List<NodeSpec> expectedNodes =
        2 * controllers.stream().filter(reportedNodes::contains).count() > controllers.size()
            ? liveNodes
            : Stream.concat(liveNodes.stream(), controllers.stream()).toList();
    if (2 * reportedNodes.size() > liveNodes.size()
        && countUpToTwo(reportedNodes, NodeSpec::zone)
            == countUpToTwo(expectedNodes, NodeSpec::zone)
        && countUpToTwo(reportedNodes, NodeSpec::host)
            == countUpToTwo(expectedNodes, NodeSpec::host)) {
      medianOffsetMillis =
          OptionalLong.of(
              computeMedian(
                  groupNodes(reportedNodes, NodeSpec::zone).map(this::computeZoneOffset)));
    }
  }

  private long computeZoneOffset(List<NodeSpec> nodes) {
    return computeMedian(groupNodes(nodes, NodeSpec::host).map(this::computeHostOffset));
  }

  private long computeHostOffset(List<NodeSpec> nodes) {
    return computeMedian(nodes.stream().map(node -> offsetsMillis.get(node.id())));
  }

  /** Of two medians it takes the earlier, because only a fast clock does irreversible harm. */
  private static long computeMedian(Stream<Long> offsets) {
    List<Long> sorted = offsets.sorted().toList();
    return sorted.get((sorted.size() - 1) / 2);
  }

  /** The earlier median of two or more votes is never that of a single fast clock. */
  private static long countUpToTwo(List<NodeSpec> nodes, Function<NodeSpec, String> getKey) {
    return nodes.stream().map(getKey).distinct().limit(2).count();
  }

  private static Stream<List<NodeSpec>> groupNodes(
      List<NodeSpec> nodes, Function<NodeSpec, String> getKey) {
    return nodes.stream().collect(Collectors.groupingBy(getKey)).values().stream();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos());
  }
}
