package io.sealflow.engine;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;

/** Simulated disks for spill files. */
public final class TestDisks {
  private TestDisks() {}

  public static SimulatedNode createNode() {
    return new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {});
  }

  /** Returns a disk whose files are cold, so that evicted state is prefetched. */
  public static Disk createDisk() {
    SimulatedNode node = createNode();
    node.getDisk().setCacheMissProbability(0.1);
    return node.getContext().disk();
  }
}
