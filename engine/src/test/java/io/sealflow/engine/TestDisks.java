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

  public static Disk createDisk() {
    return createNode().getContext().disk();
  }
}
