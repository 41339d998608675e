package io.sealflow.controller.agent;

import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Shortens the intervals of reports and metadata pushes while the pipeline has prompt stages. */
final class ControlIntervals {
  private static final int MAX_SPEEDUP = 10;

  /** Bounds the messages that reach the leader: with this many nodes nothing is shortened. */
  private static final int FULL_INTERVAL_NODE_COUNT = 160;

  private ControlIntervals() {}

  /**
   * Returns the interval that replaces {@code slowInterval} in the present pipeline and cluster.
   */
  static LongSupplier createInterval(ClusterMetadata metadata, Duration slowInterval) {
    return () -> {
      Topology topology = metadata.getTopology();
      boolean isPrompt = topology != null && topology.hasMinorSteps();
      int speedup = FULL_INTERVAL_NODE_COUNT / Math.max(1, metadata.getNodes().size());
      return slowInterval.toNanos() / (isPrompt ? Math.clamp(speedup, 1, MAX_SPEEDUP) : 1);
    };
  }
}
