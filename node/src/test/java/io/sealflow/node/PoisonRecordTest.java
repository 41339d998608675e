package io.sealflow.node;

import static io.sealflow.node.PoisonJars.CORRECTED_RELEASE;
import static io.sealflow.node.PoisonJars.DUAL_ENCODING_RELEASE;
import static io.sealflow.node.PoisonJars.EARLY_FAILING_RELEASE;
import static io.sealflow.node.PoisonJars.FIRST_BULK_ID;
import static io.sealflow.node.PoisonJars.REENCODING_RELEASE;
import static io.sealflow.node.PoisonJars.SILENT_RELEASE;
import static io.sealflow.node.PoisonJars.STATE_DEPENDENT_RELEASE;
import static io.sealflow.node.PoisonJars.UNREADABLE_RELEASE;
import static io.sealflow.node.PoisonJars.UNWRITABLE_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ReplacementMessages.BarrierReport;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record on which a callback exceeds its limits stops one shard, until an operator acts. */
class PoisonRecordTest extends PoisonFixture {
  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void shardStopsAcrossRestartsUntilTheRecordIsSkipped(Placement placement) {
    startPipeline(placement, 100);
    getWorkers().forEach(SimulatedNode::restart);
    sendHour(2);
    assertThat(REMAINING_FAILURES).as("one callback on each replica").hasValue(97);
    assertThat(getAlarms())
        .hasSize(3)
        .allMatch(alarm -> alarm.contains("component 'subject'") && alarm.contains("\"id\":13"));
    assertThat(readColumn("totals", "event_count")).hasSize(30);
    assertThatThrownBy(() -> await(admin.skipRecord("0123"))).hasMessageContaining("0123");

    skipRecord();
    getWorkers().forEach(SimulatedNode::restart);
    assertResults(placement, true);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void replicaThatHasProcessedASkippedRecordDiscardsItsResult(Placement placement) {
    startPipeline(placement, 2);
    assertThat(getAlarms()).hasSize(2);
    skipRecord();
    sendHour(2);
    assertResults(placement, true);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void replicaThatFailsAloneCopiesAPeerAndSkipsNothing(Placement placement) {
    startPipeline(placement, 1);
    sendHour(2);
    assertResults(placement, false);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void correctedJarProcessesTheRecordAndKeepsTheState(Placement placement) {
    startPipeline(placement, 100);
    assertThatThrownBy(() -> replacePipeline(placement, 2)).hasMessageContaining("\"id\":13");
    simulation.runFor(Duration.ofSeconds(10));
    getWorkers().getFirst().crash();
    simulation.runFor(Duration.ofSeconds(5));
    replacePipeline(placement, CORRECTED_RELEASE);
    getWorkers().getFirst().restart();
    sendHour(2);
    assertResults(placement, false);
    assertThat(readColumn("subject.out", "release"))
        .filteredOn(release -> release.equals(1L))
        .hasSize(10);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void equalRecordsInAnotherStateAreNotSkipped(Placement placement) {
    deployPipeline(placement, 0, 1, STATE_DEPENDENT_RELEASE);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.of(2, 2, 2, 3).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(10));
    getWorkers().getFirst().crash();
    skipRecord();
    getWorkers().getFirst().restart();
    await(producer.send(List.of(HOUR, 2L)));
    await(producer.seal(2 * HOUR));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id")).containsExactly(2L, 2L, 3L, 2L);
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  /** The first run stores an entry whose rows a restored run still buffers at the records. */
  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void adjacentRecordsAfterStoredOutputCanBothBeSkipped(Placement placement) {
    startProducer(placement, PoisonJars.BURST_RELEASE);
    sendHour(0);
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.concat(LongStream.range(-1300, 0), LongStream.of(250, 251))
        .forEach(id -> events.addRow(List.of(HOUR, id)));
    await(producer.sendBatch(events.build()));
    await(producer.seal(2 * HOUR));

    for (int count = 0; count < 2; count++) {
      simulation.runFor(Duration.ofSeconds(15));
      assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("skip-record"));
      skipRecord();
    }

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id").size()).isEqualTo(13_100);
    assertThat(readColumn("errors", "code")).hasSize(2);
  }

  /** The component is stateless, so all four records have the same identity. */
  @Test
  void skipInAnOrderedStageKeepsDeliveredEqualRecords() {
    pipelineTemplate = PIPELINE.replace("type: custom", "type: custom\n    force_order: true");
    startProducer(Placement.NONE, 1);
    sendHour(0);
    // The first of these records may begin a checkpoint.
    for (long id : List.of(10L, 11L, POISON_ID, POISON_ID, POISON_ID)) {
      await(producer.send(List.of(HOUR, id)));
      simulation.runFor(Duration.ofMillis(100));
    }
    REMAINING_FAILURES.set(3);
    await(producer.send(List.of(HOUR, POISON_ID)));
    simulation.runFor(Duration.ofSeconds(20));

    skipRecord();

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
    assertThat(readColumn("subject.out", "id")).hasSize(15);
  }

  /** A checkpoint falls between the record and the seal unless {@code sealDelaySeconds} is 0. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void correctedJarFoldsOnlyThePoisonRecordOfTheCollectedRows(int sealDelaySeconds) {
    assertThat(foldAndCorrect(LongStream.range(0, 20), sealDelaySeconds))
        .containsExactly(19L + CORRECTED_RELEASE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void correctedJarFoldsFromTheCheckpointAfterSeveralPoisonRecords(int sealDelaySeconds) {
    assertThat(foldAndCorrect(LongStream.of(0, POISON_ID, 250, 251), sealDelaySeconds))
        .containsExactly(4L * CORRECTED_RELEASE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void correctedJarFoldsABatchThatFailedOnArrival(int sealDelaySeconds) {
    assertThat(foldAndCorrect(LongStream.range(0, 300), sealDelaySeconds))
        .containsExactly(300L * CORRECTED_RELEASE);
  }

  private List<Object> foldAndCorrect(LongStream ids, int sealDelaySeconds) {
    deployPipeline(Placement.KEYED_FOLD, Integer.MAX_VALUE, 1, 1);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    ids.forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    simulation.runFor(Duration.ofSeconds(sealDelaySeconds));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).hasSize(3);

    replacePipeline(Placement.KEYED_FOLD, CORRECTED_RELEASE);

    await(admin.waitUntilReplicated(Duration.ofMinutes(1)));
    assertThat(getAlarms()).isEmpty();
    return readColumn("subject.out", "number");
  }

  @Test
  void correctedJarResumesAVersionThatCannotRestoreItsPredecessor() {
    deployPipeline(Placement.ORDER, 0, 1, CORRECTED_RELEASE);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    sendHour(0);
    replacePipeline(Placement.ORDER, UNREADABLE_RELEASE);
    assertThatThrownBy(() -> await(admin.waitUntilRestored(Duration.ofMinutes(1))))
        .hasMessageContainingAll("cannot read an id", "corrected jar");
    sendHour(1);
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofMinutes(2));

    replacePipeline(Placement.ORDER, CORRECTED_RELEASE);
    sendHour(2);

    assertResults(Placement.ORDER, false);
    assertThat(readColumn("totals", "event_count")).hasSize(30);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        UNREADABLE_RELEASE,
        UNWRITABLE_RELEASE,
        PoisonJars.CHECKED_READ_RELEASE,
        PoisonJars.CHECKED_WRITE_RELEASE,
        PoisonJars.ERROR_READ_RELEASE,
        PoisonJars.HUGE_READ_RELEASE
      })
  void correctedJarResumesAShardWhoseCodecFailsOnItsOwnState(int release) {
    deployPipeline(Placement.ORDER, 0, 1, release);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    sendHour(0);
    getWorkers().forEach(SimulatedNode::restart);
    sendHour(1);
    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("an id"));

    replacePipeline(Placement.ORDER, CORRECTED_RELEASE);
    sendHour(2);

    assertResults(Placement.ORDER, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {PoisonJars.LOOPING_READ_RELEASE, PoisonJars.LOOPING_WRITE_RELEASE})
  void correctedJarResumesAShardWhoseCodecLoops(int release) {
    deployPipeline(Placement.ORDER, 0, 1, release);
    cluster.setCallbackTimeout(Duration.ofMillis(500));
    getWorkers().forEach(SimulatedNode::restart);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    sendHour(0);
    getWorkers().forEach(SimulatedNode::restart);
    sendHour(1);
    assertThat(getAlarms())
        .hasSize(3)
        .allMatch(alarm -> alarm.contains("'subject' ran for more than 500 ms in a codec"));
    assertThat(readColumn("totals", "event_count")).hasSize(20);

    replacePipeline(Placement.ORDER, CORRECTED_RELEASE);
    sendHour(2);

    assertResults(Placement.ORDER, false);
  }

  @Test
  void jarThatCannotReadTheRunningShardsIsRefusedAfterACorrection() {
    options = Map.of("shards", "3");
    deployPipeline(Placement.KEYED_FOLD, 0, 1, 1);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    await(producer.send(List.of(0L, 0L)));
    replacePipeline(Placement.KEYED_FOLD, REENCODING_RELEASE);
    LongStream.range(0, 20).forEach(bucket -> await(producer.send(List.of(0L, 1000 * bucket))));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).hasSize(3);

    assertThatThrownBy(() -> replacePipeline(Placement.KEYED_FOLD, 1))
        .hasMessageContainingAll("cancelled", "cannot read an id", "deploy a jar whose codecs");
    options = Map.of("shards", "2");
    assertThatThrownBy(() -> replacePipeline(Placement.KEYED_FOLD, REENCODING_RELEASE))
        .hasMessageContainingAll("cancelled", "cannot read an id");
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).isEmpty();

    replacePipeline(Placement.KEYED_FOLD, DUAL_ENCODING_RELEASE);
    await(producer.seal(HOUR));
    await(admin.waitUntilDrained(Duration.ofMinutes(1)));
    assertThat(readColumn("subject.out", "number")).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {SILENT_RELEASE, EARLY_FAILING_RELEASE})
  void jarThatDoesNotReproduceStoredOutputCanBeCorrectedAgain(int release) {
    deployPipeline(Placement.SEAL, Integer.MAX_VALUE, 1, 1);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.rangeClosed(FIRST_BULK_ID, POISON_ID).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> replacePipeline(Placement.SEAL, release))
        .hasRootCauseInstanceOf(ControlException.class);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).hasSize(3);

    replacePipeline(Placement.SEAL, CORRECTED_RELEASE);
    assertThat(getAlarms()).isEmpty();
    assertThat((long) readColumn("subject.out", "id").size())
        .isEqualTo(POISON_ID - FIRST_BULK_ID + 1);
  }

  @Test
  void jarOfTheActiveVersionReplacesACorrection() {
    startPipeline(Placement.SEAL, Integer.MAX_VALUE);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(checkChange(Placement.SEAL, 1).isIdentical()).isTrue();
    correctShardWithoutSwitch();

    assertThat(checkChange(Placement.SEAL, 1).isIdentical()).isFalse();
    replacePipeline(Placement.SEAL, 1);
    sendHour(2);

    await(admin.waitUntilDrained(Duration.ofMinutes(1)));
    assertThat(readColumn("subject.out", "release"))
        .contains((long) CORRECTED_RELEASE)
        .endsWith(1L);
    assertThat(checkChange(Placement.SEAL, 1).isIdentical()).isTrue();
  }

  @Test
  void ruleUpgradeKeepsACorrectedJar() {
    rules = RuleVersion.V2;
    startPipeline(Placement.SEAL, Integer.MAX_VALUE);
    simulation.runFor(Duration.ofSeconds(10));
    correctShardWithoutSwitch();

    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
    sendHour(2);

    assertThat(await(admin.getProblems(Duration.ofSeconds(10))))
        .singleElement()
        .asString()
        .contains("OUTDATED_RULES", "corrected jar", "[events]");

    cluster.setAutomaticRuleUpgrade(false);
    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(readColumn("subject.out", "release")).hasSize(30).endsWith((long) CORRECTED_RELEASE);
  }

  @Test
  void customComponentSwitchesToTheCurrentRulesWithItsState() {
    rules = RuleVersion.V2;
    startPipeline(Placement.ORDER, 0);

    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
    sendHour(2);

    assertThat(await(admin.getStatus()).pipelineVersion()).isEqualTo(2);
    assertResults(Placement.ORDER, false);
  }

  private void correctShardWithoutSwitch() {
    ReplacementClient.Change correction = checkChange(Placement.SEAL, CORRECTED_RELEASE).change();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof BarrierReport report && !report.shards().isEmpty()));
    assertThatThrownBy(
            () -> await(new ReplacementClient(client).replace(correction, Duration.ofSeconds(10))))
        .hasMessageContaining("cancelled");
    simulation.getNetwork().setFilter((_, _, _) -> true);
  }

  @Test
  void recordThatAFoldHasOnlyCollectedDoesNotPassTheBarrier() {
    deployPipeline(Placement.KEYED_FOLD, Integer.MAX_VALUE, 1, 1);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.range(0, 20).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    options = Map.of("shards", "2");
    assertThatThrownBy(() -> replacePipeline(Placement.KEYED_FOLD, 1))
        .hasMessageContaining("cancelled");

    skipRecord();
    simulation.runFor(Duration.ofSeconds(10));
    replacePipeline(Placement.KEYED_FOLD, 1);
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "number")).containsExactly(19L);
  }

  @Test
  void correctedJarWithOtherParametersIsRefused() {
    startPipeline(Placement.SEAL, Integer.MAX_VALUE);
    simulation.runFor(Duration.ofSeconds(10));
    Bundle corrected = createBundle(Placement.SEAL, CORRECTED_RELEASE);
    String text = corrected.pipelineText().replace("parameters: {", "parameters: {rate: 2, ");
    CheckedChange checked =
        checkChange(
            Bundles.create(
                new PipelineFiles("pipeline.yaml", text, Map.of()), corrected.jars(), options));

    assertThatThrownBy(
            () ->
                await(
                    new ReplacementClient(client)
                        .replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT)))
        .hasMessageContaining("its definition changes");
    assertThat(getAlarms()).hasSize(3);
  }

  static Stream<Arguments> getLoadCases() {
    return IntStream.range(0, Integer.getInteger("sealflow.poisonSeedCount", 8))
        .mapToObj(seed -> Arguments.of(Placement.values()[seed / 2 % 4], seed % 2 == 0, seed));
  }

  @ParameterizedTest
  @MethodSource("getLoadCases")
  void twoRecordsAreResolvedUnderLoadAndRestarts(Placement placement, boolean isSkipped, int seed) {
    producerCount = 3;
    deployPipeline(placement, Integer.MAX_VALUE, seed, 1);
    List<Producer> producers =
        IntStream.range(0, producerCount)
            .mapToObj(index -> await(client.openProducer(ProducerOptions.of("events", "" + index))))
            .toList();
    for (long id = 0; id < LOAD_EVENT_COUNT; id++) {
      long round = id / 30;
      Producer sender = producers.get((int) (id % producerCount));
      var _ =
          sender.sendBatch(
              new BatchBuilder(sender.getSchema()).addRow(List.of(round * HOUR, id + 100)).build());
      if (id % 30 == 29) {
        producers.forEach(
            each -> {
              var _ = each.seal((round + 1) * HOUR);
            });
      }
      simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(2) * 40L));
      if (simulation.getRandom().nextInt(100) == 0) {
        getWorkers().get(simulation.getRandom().nextInt(3)).restart();
      }
    }
    simulation.runFor(Duration.ofSeconds(15));
    if (isSkipped) {
      for (int count = 0; count < 2; count++) {
        skipRecord();
        simulation.runFor(Duration.ofSeconds(10));
      }
    } else {
      replacePipeline(placement, CORRECTED_RELEASE);
    }
    getWorkers().get(simulation.getRandom().nextInt(3)).restart();
    await(admin.waitUntilDrained(Duration.ofMinutes(1)));
    await(admin.waitUntilReplicated(Duration.ofMinutes(1)));

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("errors", "code")).hasSize(isSkipped ? 2 : 0);
    List<Long> expectedIds =
        LongStream.range(100, 100 + LOAD_EVENT_COUNT)
            .filter(id -> !isSkipped || !isPoison(id))
            .boxed()
            .toList();
    if (placement == Placement.FOLD) {
      assertThat(
              readColumn("subject.out", "number").stream().mapToLong(number -> (Long) number).sum())
          .isEqualTo(expectedIds.size());
    } else {
      assertThat(readColumn("subject.out", "id")).containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  private void startPipeline(Placement placement, int failureCount) {
    deployPipeline(placement, failureCount, 1, 1);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    sendHour(0);
    sendHour(1);
  }

  private void assertResults(Placement placement, boolean isSkipped) {
    simulation.runFor(Duration.ofSeconds(5));
    await(admin.waitUntilReplicated(Duration.ofSeconds(30)));
    assertThat(getAlarms()).isEmpty();
    assertThat(getWorkers()).allMatch(worker -> worker.getMetric("sealflow_shard_mismatch") == 0);
    assertThat(readColumn("subject.out", "id"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 30).filter(id -> !isSkipped || id != POISON_ID).boxed().toList());
    assertThat(readColumn("errors", "code"))
        .isEqualTo(isSkipped ? List.of("POISON_RECORD") : List.of());
    if (placement == Placement.ORDER) {
      assertThat(readColumn("subject.out", "number")).endsWith(isSkipped ? 29L : 30L);
    }
  }
}
