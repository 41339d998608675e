package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LaggingReplicaTest {
  private final LogCluster cluster = new LogCluster(1, 3);

  @ParameterizedTest
  @EnumSource(names = {"ADMIN", "PRODUCER"})
  void rollOffADeadReplicaSkipsTheGapOfAnother(Principal.Role role) {
    CompletableFuture<?> acknowledgement = sendBehindGap(role);

    cluster.runFor(5000);
    assertThat(acknowledgement).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void restrictedRollSkipsTheGapBesideARestartedReplica(int restartedId) {
    CompletableFuture<?> acknowledgement = sendBehindGap(Principal.Role.PRODUCER);
    cluster.ingestNodes.get(restartedId).restart();

    cluster.runFor(10_000);
    assertThat(acknowledgement).isCompleted();

    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.runFor(2000);
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L, 1L);
  }

  /** The dead replica may have served entries that only it and a lost disk held. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void restrictedRollWaitsForADeadReplicaIfAnotherHasLostPower(int restartedId) {
    CompletableFuture<?> acknowledgement = sendBehindGap(Principal.Role.PRODUCER);
    cluster.ingestNodes.get(restartedId).losePower();
    cluster.ingestNodes.get(restartedId).restart();
    cluster.runFor(10_000);
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.runFor(10_000);
    assertThat(acknowledgement).isNotDone();

    cluster.ingestNodes.get(1).getDisk().wipe();
    cluster.ingestNodes.get(1).restart();
    cluster.runFor(3000);

    assertThat(acknowledgement).isCompleted();
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L, 1L);
  }

  @Test
  void deadReplicaPausesNeitherARestrictedWriterNorItsReaders() {
    Producer producer =
        cluster.openProducer(
            cluster.simulation.addClient(new Principal(Principal.Role.PRODUCER, "*")));
    cluster.await(producer.send(List.of(0, 100, 1)));
    cluster.ingestNodes.get(1).crash();

    var acknowledgement = producer.send(List.of(1, 100, 1));
    cluster.runFor(100);

    assertThat(acknowledgement).isCompleted();
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L, 1L);
  }

  @Test
  void restartBlocksNoRestrictedLogOnceTheDeadReplicaIsANonVoter() {
    cluster.await(sendBehindGap(Principal.Role.PRODUCER));
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.runFor(1000);
    cluster.ingestNodes.getFirst().getDisk().wipe();
    cluster.ingestNodes.getFirst().restart();

    assertThat(cluster.openProducer().getLastSavedSequence()).isOne();
  }

  @Test
  void gapThatARestrictedRollHasSkippedIsFilledAfterItsHolderRestarts() {
    cluster.await(sendBehindGap(Principal.Role.PRODUCER));
    cluster.ingestNodes.getFirst().losePower();
    cluster.ingestNodes.getFirst().restart();
    cluster.ingestNodes.get(1).getDisk().wipe();
    cluster.ingestNodes.get(1).restart();
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);

    cluster.runFor(10_000);

    assertThat(cluster.isFullyReplicated(FIRST_LOG, cluster.getRecord(FIRST_LOG).baseOffset()))
        .isTrue();
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L, 1L);
  }

  /** Sends an event while one replica is dead and another cannot fetch the event before it. */
  private CompletableFuture<?> sendBehindGap(Principal.Role role) {
    SimulatedClient process = cluster.simulation.addClient(new Principal(role, "*"));
    Producer producer = cluster.openProducer(process);
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.FetchEntries));
    cluster.simulation.getNetwork().cut(process.getAddress(), 2);
    cluster.await(producer.send(List.of(0, 100, 1)));
    cluster.runFor(100);
    cluster.simulation.getNetwork().heal();

    cluster.ingestNodes.get(1).crash();
    var acknowledgement = producer.send(List.of(1, 100, 1));
    cluster.runFor(500);
    assertThat(acknowledgement).isNotDone();
    return acknowledgement;
  }
}
