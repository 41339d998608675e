package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.client.SinkTable;
import io.sealflow.model.RuleVersion;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Poison records across reshardings and switches of rules. */
class PoisonChangeTest extends PoisonFixture {
  @Test
  void skipOutlastsReshardings() {
    options = Map.of("shards", "1");
    stopShard(Placement.NONE);
    skipRecord();
    int errorCount = 1;
    for (String shardCount : List.of("2", "3", "1")) {
      options = Map.of("shards", shardCount);
      replacePipeline(Placement.NONE, 1);
      assertThat(await(admin.getStatus()).pipelineVersion()).isEqualTo(1);

      assertEqualRecordIsSkipped(++errorCount);
      restartNodes();
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE,1", "SEAL,1", "NONE,2", "SEAL,2"})
  void changeThatMeetsAPoisonRecordIsCancelledWithItsAlarm(Placement placement, int release) {
    options = Map.of("shards", "1");
    startProducer(placement, 1);
    sendHour(0);
    options = Map.of("shards", "2");
    CheckedChange checked = checkChange(placement, release);
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    var _ = producer.send(List.of(HOUR, POISON_ID));
    var _ = producer.seal(2 * HOUR);
    simulation.runUntil(() -> REMAINING_FAILURES.get() < Integer.MAX_VALUE, Duration.ofSeconds(10));

    // The same release makes the change a resharding, and another a replacement.
    var change =
        new ReplacementClient(client).replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(change).isCompletedExceptionally();
    assertThat(change.exceptionNow()).hasMessageContainingAll("cancelled", "skip-record");
    skipRecord();
    replacePipeline(placement, release);
    assertThat(readColumn("subject.out", "id")).hasSize(10);
  }

  /** An expected failure; see journal/bug-reads-of-an-unavailable-sink.md. */
  @Test
  void knownBugReaderOfErrorsDoesNotCatchUpBesideAStoppedShard() {
    stopShard(Placement.NONE);
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("errors")));

    assertThat(hasCaughtUpWithin(consumer, Duration.ofSeconds(10)))
        .as("true once the bug is fixed")
        .isFalse();
    skipRecord();
    assertThat(hasCaughtUpWithin(consumer, Duration.ofSeconds(10))).isTrue();
  }

  private boolean hasCaughtUpWithin(SinkConsumer consumer, Duration timeout) {
    return simulation.tryRunUntil(
        () -> HourlyTotalsJob.pollBatch(consumer) == null && consumer.hasCaughtUp(), timeout);
  }

  @Test
  void skipOutlastsTheSwitchOfRules() {
    rules = RuleVersion.V2;
    stopShard(Placement.NONE);
    skipRecord();

    restartNodes();

    assertThat(await(admin.getStatus()).pipelineVersion()).isEqualTo(2);
    assertEqualRecordIsSkipped(2);
  }

  @Test
  void replacementEndsASkip() {
    stopShard(Placement.NONE);
    skipRecord();
    replacePipeline(Placement.NONE, PoisonJars.CORRECTED_RELEASE);

    await(producer.send(List.of(2 * HOUR, POISON_ID)));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readColumn("subject.out", "id")).contains(POISON_ID);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void correctedJarReleasesAHeldSource(Placement placement) {
    rules = RuleVersion.V2;
    stopShard(placement);
    restartNodes();
    sendHour(2);
    assertThat(readColumn("totals", "id")).as("the records before the hold").hasSize(20);
    rules = RuleVersion.CURRENT;

    replacePipeline(placement, PoisonJars.CORRECTED_RELEASE);

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(readColumn("subject.out", "id")).hasSize(30).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void tableAnswersWhileAShardOfItsSinkIsStopped(Placement placement) {
    pipelineTemplate =
        PIPELINE.replace("sinks: [subject.out,", "sinks: [{stream: subject.out, key: [id]},");
    stopShard(placement);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      simulation.runFor(Duration.ofSeconds(10));
      SinkTable table = await(client.openTable("subject.out"));
      assertThat(await(table.lookUpKey(1L)).isPresent()).isTrue();
      assertThat(await(table.lookUpKey(POISON_ID)).isPresent()).isFalse();
      restartNodes();
    }
  }

  private void stopShard(Placement placement) {
    deployPipeline(placement, Integer.MAX_VALUE, 1, 1);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    sendHour(0);
    sendHour(1);
    assertThat(getAlarms()).hasSize(3);
  }

  private void restartNodes() {
    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
  }

  private void assertEqualRecordIsSkipped(int expectedErrorCount) {
    await(producer.send(List.of(2 * HOUR, POISON_ID)));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("errors", "code"))
        .hasSize(expectedErrorCount)
        .containsOnly("POISON_RECORD");
  }
}
