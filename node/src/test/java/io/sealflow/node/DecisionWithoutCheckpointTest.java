package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import io.sealflow.worker.computed.ComputedLogMessages.Votes;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica whose output precedes the record needs no peer's checkpoint after a skip. */
class DecisionWithoutCheckpointTest extends PoisonFixture {
  @ParameterizedTest
  @CsvSource({"NONE,false", "CONFLUENT,false", "ORDER,false", "ORDER,true"})
  void replicaThatMissedASkipFormsTheQuorumForTheNextDecision(
      Placement placement, boolean hasEmptyDisk) {
    startPipeline(placement);
    restartReplicaAfterSkip(hasEmptyDisk);

    assertThat(countStopsAtSecondRecord()).isEqualTo(2);
    simulation.getNetwork().setFilter((_, _, _) -> true);
    replacePipeline(placement, PoisonJars.CORRECTED_RELEASE);

    assertThat(readColumn("subject.out", "number")).hasSize(2);
    assertThat(readColumn("errors", "code")).hasSize(1);
  }

  /**
   * The stopped replicas get no votes, so they commit nothing and take no checkpoint. After the
   * longer delay, the replica that misses the skip has one, which the skip makes void.
   */
  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "10000, false"})
  void replicaWithEarlierEntriesFormsTheQuorumForTheNextDecision(
      long delayMillis, boolean restartsAgain) {
    startPipeline(Placement.ORDER);
    List<SimulatedNode> replicas = getSubjectReplicas();
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(message instanceof Votes) || receiver == replicas.get(0).getAddress());
    await(producer.send(List.of(0L, 1L)));
    simulation.runFor(Duration.ofMillis(delayMillis));
    replicas.get(0).crash();
    skipFirstRecord(Duration.ofSeconds(10));
    replicas.get(1).crash();
    simulation.getNetwork().setFilter((_, _, _) -> true);
    replicas.get(0).restart();
    simulation.runFor(Duration.ofSeconds(20));
    if (restartsAgain) {
      replicas.get(0).restart();
      simulation.runFor(Duration.ofSeconds(20));
    }

    assertThat(countStopsAtSecondRecord()).isEqualTo(2);
    replacePipeline(Placement.ORDER, PoisonJars.CORRECTED_RELEASE);

    assertThat(readColumn("subject.out", "number")).hasSize(3);
    assertThat(readColumn("errors", "code")).hasSize(1);
  }

  /** An expected failure; see journal/bug-decision-blocks-empty-replica.md. */
  @Test
  void knownBugReplicaThatHasProcessedTheSkippedRecordWaitsForACheckpoint() {
    startPipeline(Placement.ORDER);
    List<SimulatedNode> replicas = getSubjectReplicas();
    int firstAddress = replicas.get(0).getAddress();
    // Without votes, no replica takes a checkpoint. Only the first one gets the input for now.
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(message instanceof Votes)
                    && (!(message instanceof FeedMessages.Data)
                        || receiver == firstAddress
                        || replicas.stream().noneMatch(each -> each.getAddress() == receiver)));
    await(producer.send(List.of(0L, 1L)));
    simulation.runFor(Duration.ofMillis(100));
    REMAINING_FAILURES.set(0);
    sendPoisonRecords();
    simulation.runFor(Duration.ofSeconds(1));
    replicas.get(0).crash();
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof Votes));
    simulation.runFor(Duration.ofSeconds(10));
    await(admin.skipRecord(findRecordId()));
    replicas.get(1).crash();
    simulation.getNetwork().setFilter((_, _, _) -> true);
    replicas.get(0).restart();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(countStopsAtSecondRecord()).as("2 once the bug is fixed").isEqualTo(1);
  }

  private void startPipeline(Placement placement) {
    startProducer(placement, 1);
    await(admin.waitUntilReady(Duration.ofMinutes(1)));
  }

  /** One replica misses the skip of the first poison record, and returns when another crashes. */
  private void restartReplicaAfterSkip(boolean hasEmptyDisk) {
    List<SimulatedNode> replicas = getSubjectReplicas();
    replicas.get(0).crash();
    // Equivalent to peers that stop before their first checkpoint.
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof ManifestRequest));
    skipFirstRecord(Duration.ofSeconds(3));
    replicas.get(1).crash();
    if (hasEmptyDisk) {
      replicas.get(0).getDisk().wipe();
    }
    replicas.get(0).restart();
    simulation.runFor(Duration.ofSeconds(20));
  }

  private void skipFirstRecord(Duration stopDelay) {
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    sendPoisonRecords();
    simulation.runFor(stopDelay);
    await(admin.skipRecord(findRecordId()));
  }

  private void sendPoisonRecords() {
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.of(POISON_ID, 250, 260).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    await(producer.seal(HOUR));
  }

  private long countStopsAtSecondRecord() {
    return getAlarms().stream().filter(alarm -> alarm.contains("\"id\":250")).count();
  }

  private String findRecordId() {
    return getAlarms().stream()
        .filter(alarm -> alarm.contains("skip-record"))
        .findFirst()
        .orElseThrow()
        .replaceAll(".*skip-record (\\w+).*", "$1");
  }

  private List<SimulatedNode> getSubjectReplicas() {
    ClusterStatus status = await(admin.getStatus());
    var stages = status.requireDeployment().topology().stages();
    ShardPlacement shard =
        status.placements().stream()
            .filter(each -> stages.get(each.stage()).components().contains("subject"))
            .findFirst()
            .orElseThrow();
    return shard.nodes().stream().map(simulation::getNode).toList();
  }
}
