package io.sealflow.controller.leader;

import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The recent loads that the nodes have reported to this leader. */
public final class NodeLoads {
  /** The longest interval over which a load can be averaged. */
  public static final Duration MAX_WINDOW = Duration.ofSeconds(60);

  /**
   * A node that has started, returned or received a replica is busy with a backlog for this long.
   */
  public static final Duration CATCH_UP_PERIOD = Duration.ofSeconds(90);

  /** Placement gives a node no work that would take its load above this. */
  public static final double HIGH_LOAD = 0.7;

  /**
   * Placement evens out counts only if the receiving node stays below this. The distance to {@link
   * #HIGH_LOAD} keeps the two kinds of moves from undoing each other.
   */
  public static final double LOW_LOAD = 0.5;

  /** Smaller differences between two loads are within their noise. */
  public static final double MIN_LOAD_DIFFERENCE = 0.15;

  /** A wait for the disk of this length counts like a saturated event loop. */
  private static final double FULL_ACKNOWLEDGEMENT_NANOS = 20e6;

  private record Sample(long nanos, NodeLoad load) {}

  private final EventLoop loop;
  private final Map<Integer, Deque<Sample>> samples = new HashMap<>();

  NodeLoads(EventLoop loop) {
    this.loop = loop;
  }

  public void addLoad(int nodeId, NodeLoad load) {
    long nowNanos = loop.getMonotonicNanos();
    Deque<Sample> nodeSamples = samples.computeIfAbsent(nodeId, _ -> new ArrayDeque<>());
    nodeSamples.removeIf(sample -> nowNanos - sample.nanos() >= MAX_WINDOW.toNanos());
    nodeSamples.add(new Sample(nowNanos, load));
  }

  /** Returns the median busy share of the node's event loop, so that a burst has no effect. */
  public double getBusyShare(int nodeId, Duration window) {
    return getMedian(nodeId, window, NodeLoad::busyShare);
  }

  /**
   * Returns the greater of the busy share and the load that the wait for the disk implies. A node
   * that delays its readers is saturated, whichever of its threads or devices is the cause.
   */
  public double getIngestLoad(int nodeId, Duration window) {
    return getMedian(
        nodeId,
        window,
        load ->
            Math.max(
                load.ingest().isDelayingReaders() ? 1 : load.busyShare(),
                (double) load.ingest().acknowledgementNanos() / FULL_ACKNOWLEDGEMENT_NANOS));
  }

  /**
   * Returns whether the node has delayed its readers for most of {@code window}, and still does.
   */
  public boolean isDelayingReaders(int nodeId, Duration window) {
    Deque<Sample> nodeSamples = samples.get(nodeId);
    return nodeSamples != null
        && nodeSamples.getLast().load().ingest().isDelayingReaders()
        && hasDelayedReaders(nodeId, window);
  }

  /** As {@link #isDelayingReaders}, whatever the latest report says. */
  public boolean hasDelayedReaders(int nodeId, Duration window) {
    return getMedian(nodeId, window, load -> load.ingest().isDelayingReaders() ? 1 : 0) > 0;
  }

  /** Returns the traffic of the node's logs in its latest report. */
  public List<NodeLoad.LogTraffic> getLogTraffic(int nodeId) {
    return getLogTraffic(nodeId, 1);
  }

  /** Returns the traffic in the node's latest {@code reportCount} reports, by report and log. */
  public List<NodeLoad.LogTraffic> getLogTraffic(int nodeId, long reportCount) {
    return samples.getOrDefault(nodeId, new ArrayDeque<>()).reversed().stream()
        .limit(reportCount)
        .flatMap(sample -> sample.load().ingest().logs().stream())
        .toList();
  }

  /** Returns {@link NodeLoad#lacksRequiredCopy} of the node's latest report, or false. */
  public boolean lacksRequiredCopy(int nodeId) {
    Deque<Sample> nodeSamples = samples.get(nodeId);
    return nodeSamples != null && nodeSamples.getLast().load().lacksRequiredCopy();
  }

  public long countReports(int nodeId, Duration window) {
    return getRecentLoads(nodeId, window).count();
  }

  /** Returns 0 unless the reports cover half of {@code window}. */
  private double getMedian(int nodeId, Duration window, ToDoubleFunction<NodeLoad> measure) {
    double[] values = getRecentLoads(nodeId, window).mapToDouble(measure).sorted().toArray();
    return 2L * values.length < window.dividedBy(NodeLoad.PERIOD) ? 0 : values[values.length / 2];
  }

  private Stream<NodeLoad> getRecentLoads(int nodeId, Duration window) {
    long startNanos = loop.getMonotonicNanos() - window.toNanos();
    return samples.getOrDefault(nodeId, new ArrayDeque<>()).stream()
        .filter(sample -> sample.nanos() > startNanos)
        .map(Sample::load);
  }
}
