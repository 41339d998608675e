package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCredit;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCreditRequest;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas on an ordered cycle send credit when their sequencer asks for it. */
class CycleCreditTest {
  private final WorkerCluster cluster = new WorkerCluster(1);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();

  @BeforeEach
  void raiseFeatureLevel() {
    cluster
        .simulation
        .getNodes()
        .forEach(node -> node.getNetwork().raiseFeatureLevel(SoftwareRelease.CURRENT.maxLevel()));
  }

  @Test
  void sendsOneCreditForManyCuts() {
    cluster.runLoad(Duration.ofSeconds(10));
    OutputChecker.drainAndCheck(cluster);

    // The source gets at most 500 entries, and 16 chunks cause one credit from each replica.
    int replicaCount = 3 * FakePipeline.getShardCount(FakePipeline.ORDERED_CYCLE);
    assertThat(network.getMessageCount(CycleCredit.class)).isBetween(1L, replicaCount * 60L);
  }

  @ParameterizedTest
  @ValueSource(classes = {CycleCreditRequest.class, CycleCredit.class})
  void continuesAfterLostMessagesHaveFilledTheWindow(Class<?> lostType) {
    AtomicBoolean isLosing = new AtomicBoolean(true);
    network.setFilter((_, _, message) -> !(isLosing.get() && lostType.isInstance(message)));
    cluster.runLoad(Duration.ofSeconds(3));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    int blockedRowCount = cluster.getRows(FakePipeline.ORDERED_CYCLE).size();

    isLosing.set(false);
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getRows(FakePipeline.ORDERED_CYCLE)).hasSizeGreaterThan(blockedRowCount);
    OutputChecker.drainAndCheck(cluster);
  }
}
