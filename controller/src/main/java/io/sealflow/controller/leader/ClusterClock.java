package io.sealflow.controller.leader;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The leader's wall clock, limited to the vicinity of the median of all live nodes' clocks. It
 * limits every time that closes by the clock, which a single wrong one would otherwise close for
 * years.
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

  /** Returns nothing until most live nodes have reported to this leader. */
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

  /** Of two medians it takes the earlier, because only a fast clock does irreversible harm. */
  private void updateMedian() {
    lastUpdateNanos = loop.getMonotonicNanos();
    List<NodeRecord> liveNodes = metadata.getNodes().stream().filter(NodeRecord::live).toList();
    List<Long> offsets =
        liveNodes.stream()
            .map(node -> offsetsMillis.get(node.spec().id()))
            .filter(Objects::nonNull)
            .sorted()
            .toList();
    if (2 * offsets.size() > liveNodes.size()) {
      medianOffsetMillis = OptionalLong.of(offsets.get((offsets.size() - 1) / 2));
    }
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos());
  }
}
