package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Two replicas stop at a delivered record: one was down, and the other has lost its disk. */
class ReplacedReplicaSkipTest extends PoisonFixture {
  @ParameterizedTest
  @CsvSource({"NONE, false", "NONE, true", "SEAL, false", "SEAL, true", "ORDER, false"})
  void deliveredRecordCannotBeSkipped(Placement placement, boolean isThirdReplicaDown) {
    deliverRecordAndWipeVoter(placement);
    List<SimulatedNode> workers = getWorkers();
    workers.subList(1, 3).forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));
    // Only a written log tells a replica what its predecessor has delivered.
    String advice = placement == Placement.NONE ? "has processed it before" : "skip-record";
    assertThat(getAlarms()).hasSize(2).allMatch(alarm -> alarm.contains(advice));
    if (isThirdReplicaDown) {
      workers.getFirst().crash();
      simulation.runFor(Duration.ofSeconds(10));
    }

    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");

    REMAINING_FAILURES.set(0);
    workers.getFirst().restart();
    simulation.runFor(Duration.ofSeconds(10));
    deployEquivalentJar(placement);
    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id")).containsExactly(POISON_ID);
    assertThat(readColumn("errors", "code")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "FOLD", "ORDER"})
  void deliveredRecordCannotBeSkippedIfNoVoterReports(Placement placement) {
    deliverRecordAndWipeVoter(placement);
    restartWithoutFirstWorker();

    assertThat(getAlarms()).hasSize(2);
    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void deliveredRecordCannotBeSkippedAfterTheRestoreOfAnOldMarker(Placement placement) {
    startProducer(placement, 1);
    sendHour(0);
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    sendHour(1);
    List<SimulatedNode> workers = getWorkers();
    var stoppedDisk = workers.get(2).getDisk().takeSnapshot();
    workers.get(1).crash();
    REMAINING_FAILURES.set(0);
    cluster.setCallbackTimeout(CallbackPolicy.DEFAULT_TIMEOUT.multipliedBy(2));
    workers.get(0).restart();
    workers.get(2).restart();
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("subject.out")));
    simulation.runUntil(
        () ->
            HourlyTotalsJob.pollBatch(consumer) instanceof SinkBatch batch
                && batch.getColumn("id").values()[batch.getRowCount() - 1] >= POISON_ID,
        Duration.ofSeconds(30));

    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    cluster.setCallbackTimeout(CallbackPolicy.DEFAULT_TIMEOUT);
    workers.get(2).getDisk().restore(stoppedDisk);
    restartWithoutFirstWorker();

    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void deliveredRecordCannotBeSkippedAfterASpareReplacesTheAbsentVoter(Placement placement) {
    nodes = new ClusterLayout(3, 3, 4).createNodes();
    deliverRecordAndWipeVoter(placement);
    getWorkers().getFirst().crash();
    // A replacement needs one running replica, so the record must not reach that one yet.
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof FeedMessages.Data));
    simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(NodeRole.CONTROLLER))
        .forEach(SimulatedNode::restart);
    getWorkers().get(1).restart();
    simulation.runFor(Duration.ofSeconds(100));
    simulation.getNetwork().setFilter((_, _, _) -> true);
    getWorkers().get(2).restart();
    simulation.runFor(Duration.ofSeconds(40));

    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "FOLD", "ORDER"})
  void deliveredRecordCannotBeSkippedIfOneVoterIsRestoredAndTheOtherWiped(Placement placement) {
    startWithoutSecondWorker(placement);
    List<SimulatedNode> workers = getWorkers();
    var oldDisk = workers.get(0).getDisk().takeSnapshot();
    deliverRecord();
    workers.forEach(SimulatedNode::crash);
    workers.get(0).getDisk().restore(oldDisk);
    workers.get(2).getDisk().wipe();

    assertSkipIsRefusedAfterRestart();
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "FOLD", "ORDER"})
  void deliveredRecordCannotBeSkippedIfBothVotersAreRestored(Placement placement) {
    startWithoutSecondWorker(placement);
    List<SimulatedNode> voters = List.of(getWorkers().get(0), getWorkers().get(2));
    var oldDisks = voters.stream().map(voter -> voter.getDisk().takeSnapshot()).toList();
    voters.forEach(SimulatedNode::restart);
    deliverRecord();
    for (int index = 0; index < voters.size(); index++) {
      voters.get(index).crash();
      voters.get(index).getDisk().restore(oldDisks.get(index));
    }

    assertSkipIsRefusedAfterRestart();
  }

  /** With restarted controllers, only the records of the silent nodes have what they had synced. */
  @ParameterizedTest
  @CsvSource({"SEAL, false", "SEAL, true", "FOLD, true", "ORDER, false", "ORDER, true"})
  void deliveredRecordCannotBeSkippedAfterSnapshotsThatPrecedeTheVotersReports(
      Placement placement, boolean restartsControllers) {
    startWithoutSecondWorker(placement);
    List<SimulatedNode> voters = List.of(getWorkers().get(0), getWorkers().get(2));
    var oldDisks = voters.stream().map(voter -> voter.getDisk().takeSnapshot()).toList();
    deliverRecord();
    simulation.runFor(Duration.ofMillis(1500));
    for (int index = 0; index < voters.size(); index++) {
      voters.get(index).crash();
      voters.get(index).getDisk().restore(oldDisks.get(index));
    }
    REMAINING_FAILURES.set(Integer.MAX_VALUE);

    if (restartsControllers) {
      simulation.runFor(Duration.ofSeconds(5));
      assertSkipIsRefusedAfterRestart();
    } else {
      getWorkers().forEach(SimulatedNode::restart);
      simulation.runFor(Duration.ofSeconds(40));
      assertThat(getAlarms()).hasSize(3);
      assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");
    }
  }

  /** An expected failure; see journal/bug-skip-after-two-snapshots.md. */
  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void knownBugSkipIsAcceptedAfterSnapshotsOfBothVotersLastProcesses(Placement placement) {
    startWithoutSecondWorker(placement);
    List<SimulatedNode> voters = List.of(getWorkers().get(0), getWorkers().get(2));
    var oldDisks = voters.stream().map(voter -> voter.getDisk().takeSnapshot()).toList();
    deliverRecord();
    for (int index = 0; index < voters.size(); index++) {
      voters.get(index).crash();
      voters.get(index).getDisk().restore(oldDisks.get(index));
    }

    assertThatThrownBy(this::assertSkipIsRefusedAfterRestart)
        .hasMessageContaining("Expecting code to raise a throwable");
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "FOLD", "ORDER"})
  void recordThatArrivedDuringAnOutageOfAllWorkersCanBeSkipped(Placement placement) {
    startProducer(placement, 1);
    simulation.runFor(Duration.ofSeconds(3));
    getWorkers().forEach(SimulatedNode::crash);
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    await(producer.send(List.of(0L, POISON_ID)));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(3));
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));

    skipRecord();

    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void deliveredRecordCannotBeSkippedIfBothVotersPredateItsStage(Placement placement) {
    startProducer(placement, 1);
    getWorkers().forEach(SimulatedNode::crash);
    List<SimulatedNode> voters = List.of(getWorkers().get(0), getWorkers().get(2));
    var oldDisks = voters.stream().map(voter -> voter.getDisk().takeSnapshot()).toList();
    voters.forEach(SimulatedNode::restart);
    deliverRecord();
    for (int index = 0; index < voters.size(); index++) {
      voters.get(index).crash();
      voters.get(index).getDisk().restore(oldDisks.get(index));
    }

    assertSkipIsRefusedAfterRestart();
  }

  private void assertSkipIsRefusedAfterRestart() {
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(getAlarms()).hasSize(3);
    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");
  }

  private void restartWithoutFirstWorker() {
    SimulatedNode voter = getWorkers().getFirst();
    voter.crash();
    simulation.getNodes().stream()
        .filter(node -> !node.equals(voter))
        .forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(40));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "FOLD", "ORDER"})
  void twoReplicasThatRestartAfterTheirStopCanSkip(Placement placement) {
    startProducer(placement, 1);
    sendHour(0);
    getWorkers().getFirst().crash();
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    sendHour(1);
    await(producer.send(List.of(2 * HOUR, 250L)));
    await(producer.seal(3 * HOUR));

    for (int count = 0; count < 2; count++) {
      simulation.runFor(Duration.ofSeconds(10));
      getWorkers().subList(1, 3).forEach(SimulatedNode::restart);
      simulation.runFor(Duration.ofSeconds(20));
      skipRecord();
    }

    assertThat(readColumn("errors", "code")).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void firstReplicasOfAVersionCanSkipWithoutTheThird(Placement placement) {
    startProducer(placement, 1);
    sendHour(0);
    getWorkers().getFirst().crash();
    simulation.runFor(Duration.ofSeconds(5));
    replacePipeline(placement, 2);
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    sendHour(1);

    skipRecord();

    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  private void deliverRecordAndWipeVoter(Placement placement) {
    startWithoutSecondWorker(placement);
    deliverRecord();
    getWorkers().get(2).crash();
    getWorkers().get(2).getDisk().wipe();
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
  }

  private void startWithoutSecondWorker(Placement placement) {
    startProducer(placement, 1);
    simulation.runFor(Duration.ofSeconds(3));
    getWorkers().get(1).crash();
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void deliverRecord() {
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("subject.out")));
    await(producer.send(List.of(0L, POISON_ID)));
    await(producer.seal(HOUR));
    simulation.runUntil(() -> HourlyTotalsJob.pollBatch(consumer) != null, Duration.ofSeconds(30));
  }

  /** A trailing byte makes the jar a correction that reproduces the delivered output. */
  private void deployEquivalentJar(Placement placement) {
    Bundle bundle = createBundle(placement, 1);
    byte[] jar = bundle.jars().getFirst();
    CheckedChange checked =
        checkChange(
            Bundles.create(
                new PipelineFiles("pipeline.yaml", bundle.pipelineText(), Map.of()),
                List.of(Arrays.copyOf(jar, jar.length + 1)),
                options));
    await(
        new ReplacementClient(client).replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT));
  }
}
