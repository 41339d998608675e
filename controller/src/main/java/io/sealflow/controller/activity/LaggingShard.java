package io.sealflow.controller.activity;

import io.sealflow.protocol.control.ActivityRequests.ShardActivity;
import java.util.List;

/**
 * A shard whose output is late.
 *
 * @param replicas the one that completes a quorum, and then the slower ones
 * @param currentNodeIds the live workers whose replicas keep up
 */
record LaggingShard(List<Replica> replicas, List<Integer> currentNodeIds) {
  record Replica(int nodeId, ShardActivity activity) {}

  ShardActivity getActivity() {
    return replicas.getFirst().activity();
  }

  long getDelayMillis() {
    return getActivity().delayMillis();
  }
}
