package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A writer with a producer's credential sends different entries to each replica. {@link LogCluster}
 * fails if two replicas ever serve different ones.
 */
class DifferingEntriesTest {
  private LogCluster cluster;
  private SimulatedClient process;
  private WrittenLog log;

  @Test
  void entryOfTwoReplicasReplacesThatOfOneThatMissedTheRecovery() {
    openLog(1);
    appendEntry(0, 0, createEvent(0, 7, 100), 1);
    cluster.runFor(20);
    cluster.ingestNodes.getFirst().crash();
    appendEntry(1, 0, createEvent(0, 8, 100), 1);
    appendEntry(2, 0, createEvent(0, 8, 100), 1);
    cluster.runFor(20);
    cluster.openProducer();

    cluster.ingestNodes.getFirst().restart();
    cluster.runUntil(() -> cluster.isFullyReplicated(FIRST_LOG, 1));

    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(8L);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void emptyReplicaDoesNotCopyTheEntryOfOneThatMissedTheRecovery(int absentId, int emptyId) {
    openLog(1);
    appendEntry(absentId, 0, createEvent(0, 7, 100), 1);
    cluster.runFor(20);
    cluster.ingestNodes.get(absentId).crash();
    appendEntry((absentId + 1) % 3, 0, createEvent(0, 8, 100), 1);
    appendEntry((absentId + 2) % 3, 0, createEvent(0, 8, 100), 1);
    cluster.runFor(20);
    cluster.openProducer();
    cluster.runFor(1000);

    cluster.ingestNodes.get(emptyId).getDisk().wipe();
    cluster.simulation.getNetwork().cut(absentId, 3 - absentId - emptyId);
    cluster.ingestNodes.get(absentId).restart();
    cluster.runFor(1000);
    cluster.ingestNodes.get(emptyId).restart();
    cluster.runFor(3000);
    cluster.simulation.getNetwork().heal();
    cluster.runUntil(() -> cluster.isFullyReplicated(FIRST_LOG, 1));

    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(8L);
  }

  /** The replica that loses its disk and the one that loses power have served the id 8. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, false",
    "0, 2, false",
    "1, 0, false",
    "2, 1, false",
    "0, 1, true",
    "1, 2, true"
  })
  void servedEntrySurvivesALostDiskBesideAnotherFault(int emptyId, int holderId, boolean isClosed) {
    openLog(1);
    int differingId = 3 - emptyId - holderId;
    appendEntry(differingId, 0, createEvent(0, 7, 100), 1);
    cluster.runFor(20);
    cluster.ingestNodes.get(differingId).crash();
    appendEntry(emptyId, 0, createEvent(0, 8, 100), 1);
    appendEntry(holderId, 0, createEvent(0, 8, 100), 1);
    cluster.runUntil(() -> cluster.getServedIds(FIRST_LOG).contains(8L));
    if (isClosed) {
      cluster.openProducer();
    }

    cluster.ingestNodes.get(holderId).losePower();
    cluster.ingestNodes.get(emptyId).getDisk().wipe();
    cluster.ingestNodes.get(emptyId).restart();
    cluster.ingestNodes.get(differingId).restart();
    cluster.runFor(15_000);
    cluster.ingestNodes.get(holderId).restart();

    cluster.openProducer();
    cluster.runUntil(() -> cluster.isFullyReplicated(FIRST_LOG, 1));
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(8L);
  }

  @Test
  void entryOnOneReplicaIsNotServedAlthoughItsWriterCallsItCommitted() {
    openLog(1);

    appendEntry(0, 0, createEvent(0, 7, 100), 1);
    cluster.runFor(1000);

    assertThat(cluster.getServedEntries(FIRST_LOG)).isEmpty();
  }

  /** Only the replica that dies has compared the entry with the id 7. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void recoveryBesideADeadReplicaEndsBeforeDifferingEntries(int deadId) {
    openLog(1);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      appendEntry(nodeId, 0, createEvent(0, 6, 100), 0);
    }
    cluster.runFor(20);
    cluster.simulation.getNetwork().setFilter((sender, _, _) -> sender != deadId);
    appendEntry(deadId, 1, createEvent(1, 7, 100), 2);
    appendEntry((deadId + 1) % 3, 1, createEvent(1, 7, 100), 2);
    appendEntry((deadId + 2) % 3, 1, createEvent(1, 8, 100), 2);
    cluster.runFor(1000);
    cluster.ingestNodes.get(deadId).crash();
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);

    Producer successor = cluster.openProducer();
    assertThat(successor.getLastSavedSequence()).isZero();
    cluster.await(successor.send(List.of(9, 100, 1)));
    cluster.ingestNodes.get(deadId).restart();

    cluster.runUntil(() -> cluster.isFullyReplicated(FIRST_LOG, 2));
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(6L, 9L);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.sealflow.controller.log.RandomLogFaultTest#getSeeds")
  void replicasServeOneValidLogAndAdmitASuccessor(long seed) {
    appendRandomEntries(seed);
    assertOneValidLog();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.sealflow.controller.log.RandomLogFaultTest#getSeeds")
  void replicaThatMissedTheRecoveryServesTheSameLog(long seed) {
    appendRandomEntries(seed);
    int isolatedId = cluster.simulation.getRandom().nextInt(3);
    cluster
        .simulation
        .getNetwork()
        .setFilter((sender, receiver, _) -> sender != isolatedId && receiver != isolatedId);
    cluster.runFor(8000);
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    assertOneValidLog();
  }

  private void appendRandomEntries(long seed) {
    openLog(seed);
    RandomGenerator random = cluster.simulation.getRandom();
    cluster.simulation.getNetwork().setFaults(random.nextDouble(0.1), 0.05, 0.2);
    for (int step = 0; step < 100; step++) {
      long offset = step / 10 + random.nextInt(2);
      long time = (offset + random.nextInt(3)) * LogCluster.WINDOW_MILLIS;
      LogEntry entry =
          random.nextInt(4) == 0
              ? new LogEntry.Mark(SealMap.ofAllKeys(time))
              : createEvent(offset, offset, time);
      appendEntry(random.nextInt(3), offset, entry, random.nextLong(offset + 3));
      cluster.runFor(random.nextInt(4) == 0 ? random.nextInt(300) : 0);
      SimulatedNode node = cluster.ingestNodes.get(random.nextInt(3));
      switch (random.nextInt(100)) {
        case 0 -> node.losePower();
        case 1 ->
            cluster.simulation.getNetwork().cut(node.getAddress(), (node.getAddress() + 1) % 3);
        case 2, 3, 4 -> cluster.truncateLogs(FIRST_LOG.group(), 1, 0);
        default -> {}
      }
    }
  }

  private void assertOneValidLog() {
    cluster.simulation.getNetwork().setFaults(0, 0, 0);
    cluster.simulation.getNetwork().heal();
    cluster.ingestNodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::restart);

    long lastSequence = cluster.openProducer().getLastSavedSequence();
    long endOffset = cluster.getRecord(FIRST_LOG).baseOffset();
    cluster.runUntil(() -> cluster.isFullyReplicated(FIRST_LOG, endOffset));

    assertThat(cluster.getServedEntries(FIRST_LOG)).hasSize((int) endOffset);
    List<Long> ids = cluster.getServedIds(FIRST_LOG);
    assertThat(lastSequence).isEqualTo(ids.isEmpty() ? -1 : ids.getLast());
  }

  private void openLog(long seed) {
    cluster = new LogCluster(seed, 3);
    Principal principal = new Principal(Principal.Role.PRODUCER, "events/first");
    SimulatedClient opener = cluster.simulation.addClient(principal);
    cluster.openProducer(opener);
    cluster.runFor(200);
    opener.crash();
    process = cluster.simulation.addClient(principal);
    log = cluster.getRecord(FIRST_LOG);
  }

  private void appendEntry(int nodeId, long offset, LogEntry entry, long committedOffset) {
    var append =
        new LogMessages.Append(
            FIRST_LOG,
            log.writerId(),
            log.getOpenSegment().number(),
            committedOffset,
            offset,
            List.of(entry),
            true);
    process.getNetwork().getPeer(nodeId).send(new LogMessages.Appends(List.of(append)));
  }

  private static LogEntry createEvent(long sequence, long id, long time) {
    byte[] batch =
        BatchCodec.encode(new BatchBuilder(LogCluster.SCHEMA).addRow(List.of(id, time, 1)).build());
    return new LogEntry.Events(sequence, sequence, new long[0], new long[0], batch);
  }
}
