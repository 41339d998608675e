package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogRequests.OpenedSegment;
import io.sealflow.protocol.log.LogRequests.RollLog;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer with a producer's credential names offsets and marks that its log does not have. */
class FalseOffsetTest {
  private final LogCluster cluster = new LogCluster(1, 3);
  private final SimulatedClient process =
      cluster.simulation.addClient(new Principal(Role.PRODUCER, "events/first"));

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", (1L << 62) + ", 0", "1, 2", "1000, 2", "1000, 3"})
  void replicasDetermineTheEndAndTheStateOfARoll(long endOffset, int pausedNodeCount) {
    cluster.await(cluster.openProducer().send(List.of(0, 100, 1)));
    WrittenLog log = cluster.getRecord(FIRST_LOG);
    long expectedOffset = cluster.getRole(0).getProducerProgress().getFirst().storedOffset();
    Session session = new Session(FIRST_LOG, log.writerId(), log.getOpenSegment().number());
    cluster.ingestNodes.subList(0, pausedNodeCount).forEach(SimulatedNode::pause);
    CompletableFuture<OpenedSegment> reply = new CompletableFuture<>();

    cluster
        .connect(process)
        .getControllerClient()
        .call(
            new RollLog(session, endOffset, ProducerState.INITIAL, List.of(), List.of()),
            LogCluster.TIMEOUT,
            reply::complete,
            reply::completeExceptionally);

    cluster.simulation.schedule(
        Duration.ofSeconds(8), () -> cluster.ingestNodes.forEach(SimulatedNode::resume));
    OpenedSegment opened = cluster.await(reply);
    assertThat(opened.segment().startOffset()).isEqualTo(expectedOffset);
    assertThat(opened.startState().lastSequence()).isZero();
  }

  @Test
  void trueOffsetEndsASegmentWhoseRecoveryWouldNeedAllReplicas() {
    Producer producer = cluster.openProducer(process);
    cluster.await(producer.send(List.of(0, 100, 1)));
    cluster.runFor(100);

    cluster.ingestNodes.get(2).crash();
    cluster.ingestNodes.get(1).getDisk().wipe();
    cluster.ingestNodes.get(1).restart();
    cluster.await(producer.send(List.of(1, 100, 1)));
    cluster.runFor(1000);

    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L, 1L);
  }

  @Test
  void recoveryBesideARebootedReplicaWaitsForTheAbsentOne() {
    Producer producer = cluster.openProducer(process);
    cluster.await(producer.send(List.of(0, 100, 1)));
    cluster.runFor(100);

    cluster.ingestNodes.get(2).crash();
    cluster.ingestNodes.get(1).losePower();
    cluster.ingestNodes.get(1).getDisk().wipe();
    cluster.ingestNodes.get(1).restart();

    var acknowledgement = producer.send(List.of(1, 100, 1));
    cluster.runFor(10_000);
    assertThat(acknowledgement).isNotDone();
    assertThat(cluster.await(cluster.createAdmin().getBlockedLogs()).logs())
        .singleElement()
        .asString()
        .contains("the nodes [2] do not answer");

    cluster.ingestNodes.get(2).restart();
    cluster.await(acknowledgement);
    cluster.runFor(1000);

    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void rollCannotWithdrawAServedEntry(boolean changesLeader, boolean isThirdCutOff) {
    SimulatedClient writer = cluster.simulation.addClient(new Principal(Role.PRODUCER, "*"));
    Producer producer = cluster.openProducer(writer);
    if (isThirdCutOff) {
      cluster.simulation.getNetwork().isolate(2);
    } else {
      cluster.ingestNodes.get(2).crash();
    }
    cluster.await(producer.send(List.of(0, 100, 1)));
    cluster.runFor(1000);
    writer.crash();
    WrittenLog log = cluster.getRecord(FIRST_LOG);
    assertThat(log.baseOffset()).isZero();
    cluster.ingestNodes.get(0).crash();
    cluster.ingestNodes.get(1).getDisk().wipe();
    cluster.ingestNodes.get(1).restart();
    if (isThirdCutOff) {
      cluster.simulation.getNetwork().heal();
    } else {
      cluster.ingestNodes.get(2).restart();
    }
    if (changesLeader) {
      cluster.consensus.deposeLeader();
    }
    Session session = new Session(FIRST_LOG, log.writerId(), log.getOpenSegment().number());
    CompletableFuture<OpenedSegment> reply = new CompletableFuture<>();

    cluster
        .connect(process)
        .getControllerClient()
        .call(
            new RollLog(session, 0, ProducerState.INITIAL, List.of(), List.of()),
            LogCluster.TIMEOUT,
            reply::complete,
            reply::completeExceptionally);

    cluster.simulation.schedule(Duration.ofSeconds(8), cluster.ingestNodes.get(0)::restart);
    assertThat(cluster.await(reply).startState().lastSequence()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 1L << 62})
  void falseCommitIsNotReportedAndBlocksNoSuccessor(long committedOffset) {
    cluster.await(cluster.openProducer().send(List.of(0, 100, 1)));
    WrittenLog log = cluster.getRecord(FIRST_LOG);
    var append =
        new LogMessages.Append(
            FIRST_LOG,
            log.writerId(),
            log.getOpenSegment().number(),
            committedOffset,
            committedOffset,
            List.of(),
            false);

    cluster.ingestNodes.forEach(
        node ->
            process
                .getNetwork()
                .getPeer(node.getAddress())
                .send(new LogMessages.Appends(List.of(append))));
    cluster.runFor(1000);

    assertThat(cluster.getRole(0).getCommittedOffset(FIRST_LOG)).isLessThan(committedOffset);
    cluster.await(cluster.openProducer().send(List.of(1, 100, 1)));
    cluster.runFor(1000);
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L, 1L);
  }
}
