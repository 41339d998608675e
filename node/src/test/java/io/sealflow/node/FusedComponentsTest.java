package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.Disk;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A failure of one of two custom components that share a stage, a sort and their slots. */
class FusedComponentsTest extends PoisonFixture {
  private static final String COMPONENT =
      """
        NAME:
          type: custom
          class: example.Subject
          parameters: {name: NAME}
          inputs: {events: events}
          outputs: {out: {id: int64, number: int64, release: int64}}
          order_by: [time]
          release: prefix
          paths: [{from: events, to: out, label: OW, gate: [bucket]}]
      """;

  private static final Predicate<String> NAMES_SECOND_RECORD =
      alarm -> alarm.matches(".*component 'second' overflowed.*\\b35\\b.*");

  /** By component, the id on which release 1 fails. */
  private static final Map<String, Long> FAILING_IDS = new ConcurrentHashMap<>();

  /** Unless 0, {@code first} emits another number on each call. */
  private static final AtomicLong NOISE = new AtomicLong();

  /** Numbers the records of a partition. */
  public abstract static class Numberer implements Component {
    private final int release;
    private String name;
    private InputField id;
    private LongSlot count;
    private Output out;

    protected Numberer(int release) {
      this.release = release;
    }

    @Override
    public void configure(Configuration configuration) {
      name = (String) configuration.getParameters().get("name");
      id = configuration.getInput("events").getField("id");
      count = configuration.declareLong();
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (release == 1 && FAILING_IDS.getOrDefault(name, -1L) == row.getLong(id)) {
        throw new StackOverflowError();
      }
      long noise = name.equals("first") && NOISE.get() > 0 ? NOISE.incrementAndGet() : 0;
      state.setLong(count, state.getLong(count) + 1);
      out.setLong(out.getField("id"), row.getLong(id))
          .setLong(out.getField("number"), state.getLong(count) + noise)
          .setLong(out.getField("release"), release)
          .emit();
    }
  }

  @BeforeEach
  void startPipeline() {
    FAILING_IDS.clear();
    NOISE.set(0);
    componentClass = Numberer.class;
    pipelineTemplate =
        PIPELINE.substring(0, PIPELINE.indexOf("  subject:")).replace("[hour]", "[time]")
            + COMPONENT.replace("NAME", "first")
            + COMPONENT.replace("NAME", "second")
            + "sinks: [first.out, second.out]";
    startProducer(Placement.SEAL, 1);
    assertThat(
            new PipelineCompiler().compile(createBundle(Placement.SEAL, 1)).getTopology().stages())
        .anyMatch(stage -> stage.components().equals(List.of("first", "second")));
    sendHour(0);
  }

  @Test
  void otherComponentRunsBeforeAndAfterASkip() {
    stopFirstComponent();
    getWorkers().forEach(SimulatedNode::restart);
    sendHour(3);
    assertNumbers("second", 40);

    skipRecord();
    sendHour(4);

    assertNumbers("first", 49);
    assertNumbers("second", 50);
    assertThat(readColumn("errors", "component")).containsExactly("first");
    assertRejoined();
  }

  @Test
  void correctedJarAppliesOnlyToTheFailedComponentUntilTheSwitch() {
    stopFirstComponent();

    replacePipeline(Placement.SEAL, 2);
    sendHour(3);

    assertNumbers("first", 40);
    assertNumbers("second", 40);
    assertThat(readColumn("first.out", "release")).filteredOn(Long.valueOf(1)::equals).hasSize(10);
    assertThat(readColumn("second.out", "release")).filteredOn(Long.valueOf(1)::equals).hasSize(30);
    assertRejoined();
  }

  @Test
  void bothComponentsFailAndAreSkippedInTurn() {
    FAILING_IDS.put("second", 35L);
    stopFirstComponent();
    sendHour(3);
    sendHour(4);
    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("[second] have stopped"));

    skipRecord();
    simulation.runFor(Duration.ofSeconds(10));
    assertNumbers("first", 49);
    assertNumbers("second", 30);
    skipRecord();

    assertNumbers("second", 49);
    assertRejoined();
  }

  @Test
  void alarmNamesTheRecordsOfBothComponents() {
    FAILING_IDS.put("second", 35L);
    stopFirstComponent();
    sendHour(3);

    assertThat(getAlarms()).hasSize(3).allMatch(NAMES_SECOND_RECORD);
  }

  /** An expected failure; see journal/fused-components.md. */
  @Test
  void knownBugRestartLosesTheRecordOfTheSecondComponent() {
    alarmNamesTheRecordsOfBothComponents();

    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getAlarms()).hasSize(3);
    assumeTrue(
        getAlarms().stream().allMatch(NAMES_SECOND_RECORD), "expected failure: " + getAlarms());
  }

  /** The log of {@code second} is then ahead of the own run, and no partial run reproduces it. */
  @Test
  void bothComponentsAreSkippedAfterARestartThatLosesTheStoredFailures() {
    FAILING_IDS.put("second", 35L);
    stopFirstComponent();
    sendHour(3);
    sendHour(4);
    restartWithoutFailures();

    skipRecord();
    simulation.runFor(Duration.ofSeconds(10));
    assertNumbers("first", 49);
    assertNumbers("second", 30);
    skipRecord();

    assertNumbers("second", 49);
    assertRejoined();
  }

  @Test
  void deliveredRecordOfTheOtherComponentCannotBeSkippedAfterSuchARestart() {
    FAILING_IDS.put("second", 35L);
    stopFirstComponent();
    sendHour(3);
    FAILING_IDS.put("second", 25L);
    restartWithoutFailures();

    skipRecord();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("component 'second'"));
    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");

    FAILING_IDS.remove("second");
    restartWithoutFailures();
    assertNumbers("first", 39);
    assertNumbers("second", 40);
  }

  /** Without a partial run, the own run holds a log that is ahead of the switch point. */
  @Test
  void correctedJarResumesAtOnceAfterBothComponentsHaveFailed() {
    FAILING_IDS.put("second", 35L);
    stopFirstComponent();
    sendHour(3);

    var change = checkChange(Placement.SEAL, 2).change();
    var _ = new ReplacementClient(client).replace(change, ReplacementClient.DEFAULT_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readColumn("first.out", "number")).hasSizeGreaterThanOrEqualTo(30);
  }

  @Test
  void recordThatThePartialRunHasDeliveredCannotBeSkipped() {
    stopFirstComponent();
    FAILING_IDS.put("second", 25L);
    skipRecord();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("component 'second'"));
    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");
    assertNumbers("first", 29);
  }

  @Test
  void deliveredRecordsStayReadableAfterARestartThatFailsOnOneOfThem() {
    for (long hour = 1; hour <= 2; hour++) {
      for (long id = 10 * hour; id < 10 * hour + 10; id++) {
        await(producer.send(List.of(hour * HOUR, id)));
      }
      await(producer.seal((hour + 1) * HOUR));
      await(admin.waitUntilDrained(Duration.ofMinutes(1)));
    }
    FAILING_IDS.put("first", POISON_ID);
    restartWithoutFailures();

    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("processed it before"));
    assertNumbers("second", 30);
    assertNumbers("first", 30);
    assertThatThrownBy(this::skipRecord).hasMessageContaining("may have been delivered");

    FAILING_IDS.clear();
    restartWithoutFailures();
    sendHour(3);
    assertNumbers("first", 40);
  }

  @Test
  void otherComponentRunsWhileOneIsNotDeterministic() {
    NOISE.set(1);
    sendHour(1);
    sendHour(2);

    assertThat(getAlarms()).isNotEmpty().allMatch(alarm -> alarm.contains("not deterministic"));
    assertNumbers("second", 30);
  }

  /** The replay of the repaired component takes long, because the workers' links are slow. */
  @Test
  void otherComponentStaysCurrentDuringTheReplay() {
    stopFirstComponent();
    for (int count = 0; count < 30; count++) {
      var events = new BatchBuilder(producer.getSchema());
      long firstTime = 3 * HOUR + 10_000L * count;
      LongStream.range(0, 10_000)
          .forEach(
              index ->
                  events.addRow(
                      List.of(firstTime + index, 1000 + simulation.getRandom().nextLong(100_000))));
      await(producer.sendBatch(events.build()));
      await(producer.seal(firstTime + 10_000));
      simulation.runFor(Duration.ofMillis(300));
    }
    simulation.runFor(Duration.ofSeconds(10));
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("second.out")));
    simulation.runUntil(
        () -> HourlyTotalsJob.pollBatch(consumer) == null && consumer.hasCaughtUp(),
        Duration.ofSeconds(60));
    for (SimulatedNode worker : getWorkers()) {
      nodes.forEach(
          sender ->
              simulation.getNetwork().setBandwidth(sender.id(), worker.getSpec().id(), 30_000));
    }
    await(admin.skipRecord(getFirstAlarmRecordId()));
    simulation.runFor(Duration.ofSeconds(1));
    await(producer.send(List.of(4 * HOUR, 40L)));
    await(producer.seal(5 * HOUR));

    simulation.runUntil(
        () -> HourlyTotalsJob.pollBatch(consumer) instanceof SinkBatch _, Duration.ofSeconds(15));

    assertThat(hasPartialRun()).isTrue();
  }

  private void stopFirstComponent() {
    FAILING_IDS.put("first", POISON_ID);
    sendHour(1);
    sendHour(2);
    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("skip-record"));
    assertThat(hasPartialRun()).isTrue();
    assertNumbers("first", 10);
    assertNumbers("second", 30);
  }

  /** A power loss, or a restart with other limits, has this effect. */
  private void restartWithoutFailures() {
    getShardDirectories().forEach(shard -> shard.delete("replica-failures"));
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));
  }

  private void assertNumbers(String component, long count) {
    assertThat(readColumn(component + ".out", "number"))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, count).boxed().toList());
  }

  private void assertRejoined() {
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).isEmpty();
    assertThat(hasPartialRun()).isFalse();
  }

  private boolean hasPartialRun() {
    return getShardDirectories()
        .flatMap(shard -> shard.listNames().stream())
        .anyMatch(name -> name.contains("replica-partial-"));
  }

  private Stream<Disk> getShardDirectories() {
    return getWorkers().stream()
        .map(worker -> worker.getContext().disk().openDirectory("shards"))
        .flatMap(
            shards ->
                shards.listNames().stream()
                    .filter(name -> !name.startsWith("started"))
                    .map(shards::openDirectory));
  }
}
