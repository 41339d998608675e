package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The assigned times that a writer with a producer's credential can save. */
class ForgedTimeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long MINUTE_MILLIS = 60_000;
  private static final String PIPELINE =
      """
      pipeline: assigned
      sources:
        events:
          fields: {id: int64, time: {type: timestamp, assigned: ingest}}
          session_timeout: 5m
      sinks: [events]
      """;

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(simulation, ClusterLayout.DEFAULT.createNodes());
  private final SealflowClient admin = cluster.connect(simulation.addClient());
  private final SimulatedClient process =
      simulation.addClient(new Principal(Principal.Role.PRODUCER, "events/0"));

  @BeforeEach
  void deployPipeline() {
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    waitFor(admin.getAdminClient().waitUntilReady(TIMEOUT));
    waitFor(
        admin
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  /** An expected failure; see journal/assigned-time.md. */
  @ParameterizedTest
  @ValueSource(longs = {-MINUTE_MILLIS, 1440 * MINUTE_MILLIS})
  void knownBugForgedTimeIsSaved(long shiftMillis) {
    CompletableFuture<Long> opened = new CompletableFuture<>();
    QuorumWriter writer = openWriter(opened);
    waitFor(opened);
    simulation.runFor(Duration.ofMillis(2 * MINUTE_MILLIS));

    long forgedMillis = getClockMillis() + shiftMillis;
    BatchBuilder rows = new BatchBuilder(writer.getSource().schema());
    rows.addRow(List.of(1L, forgedMillis));
    writer.append(
        new LogEntry.Events(0, 0, new long[0], new long[0], BatchCodec.encode(rows.build())));

    assertThat(readFirstTime()).isEqualTo(forgedMillis);
  }

  /** The replicas receive what they receive from a writer that backdates its event. */
  @Test
  void delayedEventKeepsItsTime() {
    Producer producer = openProducer();
    simulation
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender != process.getAddress() || !(message instanceof LogMessages.Appends));
    long sendMillis = getClockMillis();
    var result = producer.send(List.of(1L));
    simulation.runFor(Duration.ofMillis(MINUTE_MILLIS));
    simulation.getNetwork().setFilter((_, _, _) -> true);
    waitFor(result);

    assertThat(readFirstTime()).isBetween(sendMillis - 2000, sendMillis + 2000);
  }

  @Test
  void eventAfterASealAheadOfTheClockGetsTheSealedTime() {
    Producer producer = openProducer();
    long sealedMillis = getClockMillis() + 1440 * MINUTE_MILLIS;
    waitFor(producer.seal(sealedMillis));
    waitFor(producer.send(List.of(1L)));

    assertThat(readFirstTime()).isEqualTo(sealedMillis);
  }

  private Producer openProducer() {
    return waitFor(
        cluster
            .connect(process)
            .openProducer(ProducerOptions.of("events", "0").withTimeout(TIMEOUT)));
  }

  private QuorumWriter openWriter(CompletableFuture<Long> opened) {
    LogWriter.Listener listener =
        new LogWriter.Listener() {
          @Override
          public void onOpened(long endOffset) {
            opened.complete(endOffset);
          }

          @Override
          public void onCommitted(long endOffset) {}

          @Override
          public void onFenced(String reason) {
            throw new AssertionError(reason);
          }
        };
    return new LogWriters(
            process.getLoop(), process.getNetwork(), cluster.connect(process).getControllerClient())
        .openProducerWriter(
            new LogRequests.JoinSource("events", "0", true, null, SessionStart.OPENING), listener);
  }

  private long getClockMillis() {
    return process.getLoop().getWallClockMillis();
  }

  private long readFirstTime() {
    SinkConsumer consumer = waitFor(admin.openConsumer(ConsumerOptions.of("events")));
    simulation.runFor(Duration.ofSeconds(5));
    return HourlyTotalsJob.pollBatch(consumer).getColumn("time").values()[0];
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
