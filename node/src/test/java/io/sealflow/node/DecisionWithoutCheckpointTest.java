package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica without a checkpoint and without output needs no peer's checkpoint after a skip. */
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

  /** An expected failure; see journal/bug-decision-blocks-empty-replica.md. */
  @Test
  void knownBugReplicaWithComputedEntriesWaitsForACheckpoint() {
    startPipeline(Placement.ORDER);
    await(producer.send(List.of(0L, 1L)));
    simulation.runFor(Duration.ofMillis(100));
    restartReplicaAfterSkip(false);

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
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.of(POISON_ID, 250, 260).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(3));
    await(admin.skipRecord(findRecordId()));
    replicas.get(1).crash();
    if (hasEmptyDisk) {
      replicas.get(0).getDisk().wipe();
    }
    replicas.get(0).restart();
    simulation.runFor(Duration.ofSeconds(20));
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
