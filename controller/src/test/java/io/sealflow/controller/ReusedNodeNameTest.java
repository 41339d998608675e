package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeSpec;
import org.junit.jupiter.api.Test;

class ReusedNodeNameTest {
  @Test
  void drainSelectsTheRunningNodeOfAName() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.runForSeconds(5);
    NodeSpec departed = cluster.specs.get(6);
    cluster.waitFor(cluster.admin.setDraining(departed.name(), true));
    cluster.simulation.getNode(6).crash();
    cluster.changedSpecs.put(
        9,
        new NodeSpec(
            9, departed.name(), departed.zone(), departed.host(), 9001, 9002, departed.roles()));
    cluster.addWorker();
    cluster.runForSeconds(10);

    cluster.waitFor(cluster.admin.setDraining(departed.name(), true));
    assertThat(cluster.getMetadata().getNode(9).draining()).isTrue();

    cluster.waitFor(cluster.admin.setDraining(departed.name(), false));
    assertThat(cluster.getMetadata().getNode(9).draining()).isFalse();
    assertThat(cluster.getMetadata().getNode(6).draining()).isTrue();
  }
}
