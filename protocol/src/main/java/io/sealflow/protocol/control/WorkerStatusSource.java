package io.sealflow.protocol.control;

import java.util.List;

/** What the control plane reads from a worker: about once a second, and for status queries. */
public interface WorkerStatusSource {
  List<ShardStatus> getShardStatuses();

  /**
   * Reports that a client waits until the shards have processed their input, and will ask again.
   */
  default void onProgressQuery() {}

  default List<ActivityRequests.ComponentState> getComponentStates(boolean includesKeys) {
    return List.of();
  }

  /** Returns the replicas of the active version that have paused for the current replacement. */
  default List<BarrierStatus> getBarrierStatuses() {
    return List.of();
  }
}
