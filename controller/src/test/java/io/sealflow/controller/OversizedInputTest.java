package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogRequests.JoinSource;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Names, keys and requests whose bytes exceed a frame or a metadata change. */
class OversizedInputTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 0);

  @Test
  void errorQuotesOnlyTheEndsOfALongName() {
    deploySources(1);

    assertThatThrownBy(
            () -> cluster.call(Role.PRODUCER, new JoinSource("x".repeat(1 << 20), "0", true)))
        .hasMessageContaining("its sources are [source-0]")
        .message()
        .hasSizeLessThan(4096);
  }

  @Test
  void requestBeyondTheLimitOfAChangeIsRefusedUndecoded() {
    deploySources(1);

    assertThatThrownBy(
            () ->
                cluster.call(Role.PRODUCER, new JoinSource("source-0", "x".repeat(17 << 20), true)))
        .hasMessageContaining("the limit is 16777216");
  }

  @Test
  void oversizedKeyIsRefusedAndTheSessionContinues() {
    deploySources(1);
    Producer producer = openProducer(0, "0");

    assertThatThrownBy(() -> cluster.waitFor(sealKeys(producer, 1, 9_000_000)))
        .hasMessageContaining("limit of 1 MiB");

    cluster.waitFor(sealKeys(producer, 1, 10));
    cluster.waitUntil(() -> !cluster.getClosedRegion().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"1, 12", "12, 1"})
  void longKeysCloseInSeveralSteps(int sourceCount, int keyCount) {
    deploySources(sourceCount);
    List<Producer> producers =
        IntStream.range(0, sourceCount).mapToObj(source -> openProducer(source, "0")).toList();
    cluster.consensus.setCommitDelay(Duration.ofSeconds(1));
    cluster.waitFor(sealKeys(producers.getFirst(), 1, 10));
    cluster.simulation.runFor(Duration.ofMillis(100));

    producers.forEach(producer -> sealKeys(producer, keyCount, 1_000_000));

    SealMap expected = SealMap.ofRanges(createKeys(keyCount, 1_000_000), 1, SealMap.CLOSED);
    cluster.runForSeconds(40);
    assertThat(IntStream.range(0, sourceCount))
        .allMatch(source -> cluster.getMetadata().getClosure(source).region().covers(expected));
  }

  @Test
  void ingestNodesBoundTheUnclosedMarksOfAWriterWithoutChecks() {
    deploySources(1);
    openProducer(0, "idle");
    SimulatedClient process = cluster.simulation.addClient();
    CompletableFuture<Long> opened = new CompletableFuture<>();
    LogWriter writer =
        new LogWriters(
                process.getLoop(),
                process.getNetwork(),
                cluster.connect(process).getControllerClient())
            .openProducerWriter(
                new JoinSource("source-0", "faulty", true),
                new LogWriter.Listener() {
                  @Override
                  public void onOpened(long endOffset) {
                    opened.complete(endOffset);
                  }

                  @Override
                  public void onCommitted(long endOffset) {}

                  @Override
                  public void onFenced(String reason) {}
                });
    cluster.waitFor(opened);

    createKeys(12, 1_000_000)
        .forEach(
            key ->
                writer.append(
                    new LogEntry.Mark(SealMap.ofRanges(List.of(key), 1, SealMap.CLOSED))));
    cluster.runForSeconds(1);

    assertThat(writer.getCommittedOffset()).isEqualTo(5);
    process.crash();
    cluster.waitFor(cluster.admin.removeProducer("source-0", "faulty"));
  }

  private void deploySources(int count) {
    Schema schema =
        Schema.of(Field.of("key", FieldType.STRING), Field.of("time", FieldType.TIMESTAMP));
    List<Source> sources =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    new Source(
                        "source-" + index,
                        schema,
                        SimulatedControlPlane.TIMED_SEAL,
                        List.of(),
                        Source.NO_TIMEOUT,
                        Map.of(),
                        0))
            .toList();
    cluster.deploy(new Topology("test", sources, List.of(), List.of(), List.of(), List.of()));
  }

  private Producer openProducer(int source, String name) {
    return cluster.waitFor(
        cluster
            .connect(cluster.simulation.addClient())
            .openProducer(ProducerOptions.of("source-" + source, name)));
  }

  private static CompletableFuture<Void> sealKeys(Producer producer, int count, int length) {
    return producer.seal(createKeys(count, length), SealMap.CLOSED);
  }

  private static List<KeyRange> createKeys(int count, int length) {
    return IntStream.range(0, count)
        .mapToObj(index -> KeyRange.of(SealKey.ofValues(List.of(index + "x".repeat(length)))))
        .toList();
  }
}
