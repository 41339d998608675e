package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.topology.Source;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The replicas of a shard have stopped at different records. */
class PoisonDecisionTest {
  private static final PoisonRecord MINORITY_RECORD = new PoisonRecord("component", 1, "first");
  private static final PoisonRecord MAJORITY_RECORD = new PoisonRecord("component", 2, "second");

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  private List<PoisonRecord> records = List.of(MINORITY_RECORD, MAJORITY_RECORD, MAJORITY_RECORD);

  private List<Integer> cutOffsets = List.of(0, 0, 0);
  private int decisionCount;

  @BeforeEach
  void stopReplicas() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    cluster.shardScript =
        (nodeId, placement) -> {
          PoisonRecord record = records.get(placement.nodes().indexOf(nodeId));
          int cutOffset = cutOffsets.get(placement.nodes().indexOf(nodeId));
          ShardStatus.PoisonStop stop =
              new ShardStatus.PoisonStop(
                  record,
                  decisionCount,
                  new PoisonDecisions.InputPoint(List.of(), cutOffset, 0),
                  ShardStatus.SkipMode.FROM_CHECKPOINT);
          return new ShardStatus(
              0, 0, List.of(), 0, List.of(), null, true, null, 0, 0, stop, record.getId());
        };
    cluster.runForSeconds(3);
  }

  /** The second and the third replica may have processed the record, and delivered its output. */
  @Test
  void theRecordOfOneReplicaIsNotSkippedWhileAnotherIsDown() {
    cluster.simulation.getNode(cluster.getMetadata().getShardNodes(0, 0).getLast()).crash();
    cluster.runForSeconds(5);

    assertThatThrownBy(() -> cluster.waitFor(cluster.admin.skipRecord(MINORITY_RECORD.getId())))
        .hasMessageContaining("only one replica has stopped");
  }

  @Test
  void noRecordIsSkippedIfEachReplicaHasStoppedAtAnother() {
    records = List.of(MINORITY_RECORD, MAJORITY_RECORD, new PoisonRecord("component", 3, "third"));
    cluster.runForSeconds(3);

    assertThatThrownBy(() -> cluster.waitFor(cluster.admin.skipRecord(MINORITY_RECORD.getId())))
        .hasMessageContaining("only one replica has stopped");
  }

  @Test
  void equalRecordsInDifferentCutsAreDifferentStops() {
    cutOffsets = List.of(0, 1, 2);
    cluster.runForSeconds(3);

    assertThatThrownBy(() -> cluster.waitFor(cluster.admin.skipRecord(MAJORITY_RECORD.getId())))
        .hasMessageContaining("only one replica has stopped");
  }

  @Test
  void skippedRecordCanAlsoBeSkippedInASecondComponent() {
    cluster.waitFor(cluster.admin.skipRecord(MAJORITY_RECORD.getId()));
    PoisonRecord second = new PoisonRecord("other", MAJORITY_RECORD.hash(), "second");
    records = List.of(second, second, second);
    decisionCount = 1;
    cluster.runForSeconds(3);

    cluster.waitFor(cluster.admin.skipRecord(second.getId()));
    cluster.runForSeconds(1);

    assertThat(PoisonDecisions.getDecisions(cluster.getMetadata(), 0, 0))
        .map(PoisonDecisions.Decision::record)
        .containsExactly(MAJORITY_RECORD, second);
  }

  @Test
  void theFirstAlarmNamesARecordThatCanBeSkipped() {
    String recordId = cluster.waitFor(cluster.admin.getStatus()).alarms().getFirst().message();

    assertThat(recordId).isEqualTo(MAJORITY_RECORD.getId());
    cluster.waitFor(cluster.admin.skipRecord(recordId));
  }
}
