package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.Producer;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogRequests.JoinSource;
import io.sealflow.protocol.metadata.ArchivedMarkPage;
import io.sealflow.protocol.metadata.MarkArchive;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers that seal the same keys in different orders, beyond the limit of unclosed keys. */
class KeySealOrderTest {
  /** A sealed key takes about 4 KiB, so 1,000 keys reach the limit of one producer. */
  private static final int KEY_LENGTH = 2048;

  private static final int KEYS_PER_SEAL = 100;
  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final Schema SCHEMA =
      Schema.of(Field.of("key", FieldType.STRING), Field.of("time", FieldType.TIMESTAMP));

  private SimulatedControlPlane cluster;
  private SimulatedClient retryProcess;

  @Test
  void twoProducersThatStartWithDisjointKeysCloseAllKeys() {
    deploySource(1, 2);
    int[] maxChangeBytes = {0};
    cluster
        .getMetadata()
        .addListener(
            change ->
                maxChangeBytes[0] =
                    Math.max(
                        maxChangeBytes[0],
                        RecordCodec.of(MetadataDelta.class).encode(change.delta()).length));
    List<KeyRange> keys = createKeys(0, 10_000);

    cluster.waitFor(
        CompletableFuture.allOf(sealInOrder("0", keys), sealInOrder("1", keys.reversed())));

    waitUntilClosed(keys);
    assertThat(maxChangeBytes[0]).isPositive().isLessThan(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void randomOrdersCloseAllKeysWhileNodesRestart(int seed) {
    deploySource(seed, 4);
    Random random = new Random(seed);
    List<KeyRange> keys = createKeys(0, 4000);
    KeyRange allKeys = new KeyRange(keys.getFirst().first(), keys.getLast().last());
    cluster.waitFor(sealInOrder("3", List.of(allKeys)));
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (String name : List.of("0", "1", "2")) {
      List<KeyRange> shuffledKeys = new ArrayList<>(keys);
      Collections.shuffle(shuffledKeys, random);
      results.add(sealInOrder(name, shuffledKeys));
    }

    for (int round = 0; round < 8; round++) {
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
      int nodeId =
          round % 2 == 0 ? Math.max(0, cluster.consensus.getLeaderId()) : 3 + random.nextInt(4);
      cluster.simulation.getNode(nodeId).restart();
    }

    results.forEach(cluster::waitFor);
    waitUntilClosed(keys);
  }

  @Test
  void archivedKeysStaySealedAndCloseAfterARestartOfAllNodes() {
    deploySource(1, 2);
    List<KeyRange> keys = createKeys(0, 5000);
    cluster.waitFor(
        CompletableFuture.allOf(sealInOrder("0", keys), sealInOrder("1", createKeys(5000, 5000))));
    cluster.openProducer("0").abort();
    assertThat(
            cluster
                .getMetadata()
                .getWrittenLog(SOURCE_GROUP.getLog(0))
                .baseState()
                .marks()
                .getTime(keys.getFirst().first()))
        .isEqualTo(SealMap.OPEN);

    cluster.simulation.getNodes().forEach(SimulatedNode::restart);
    Producer successor = cluster.openProducer("0");

    assertThat(successor.getSealedRegion()).isEqualTo(SealMap.ofRanges(keys, 1, SealMap.CLOSED));
    assertThatThrownBy(() -> cluster.waitFor(successor.send(List.of(getKey(0), 1L))))
        .hasMessageContaining("WINDOW_SEALED");
    cluster.waitFor(successor.send(List.of(getKey(5000), 1L)));
    assertThat(cluster.waitFor(appendUncheckedEvent("0", getKey(0)))).contains("WINDOW_SEALED");
    assertThat(cluster.getClosedRegion().isEmpty()).isTrue();

    long archivedOffset = getArchive(0).getEndOffset();
    cluster.waitFor(cluster.openProducer("1").sealAll());
    cluster.waitUntil(() -> getArchive(0).isEmpty());
    SealMap expected = SealMap.ofRanges(keys, 1, SealMap.CLOSED);
    cluster.waitUntil(() -> cluster.getClosedRegion().equals(expected));
    assertThat(cluster.getMetadata().getClosure(0).getOffset(0))
        .isGreaterThanOrEqualTo(archivedOffset);
  }

  @Test
  void aSuccessorDownloadsInterleavedClosedAndArchivedKeys() {
    deploySource(1, 2);
    List<KeyRange> keys = new ArrayList<>(createKeys(0, 4000));
    Collections.shuffle(keys, new Random(1));
    List<KeyRange> otherKeys = new ArrayList<>(keys);
    otherKeys.subList(1000, 2500).clear();
    cluster.waitFor(
        CompletableFuture.allOf(
            sealInOrder("0", keys.subList(0, 2500)), sealInOrder("1", otherKeys)));

    assertThat(getArchive(0).isEmpty()).isFalse();
    assertThat(cluster.openProducer("0").getSealedRegion())
        .isEqualTo(SealMap.ofRanges(keys.subList(0, 2500), 1, SealMap.CLOSED));
    assertThat(cluster.getClosedRegion())
        .isEqualTo(SealMap.ofRanges(keys.subList(0, 1000), 1, SealMap.CLOSED));
  }

  @Test
  void producersThatWaitForAnIdleMemberAreRefusedWithoutAnArchive() {
    deploySource(1, 3);
    List<KeyRange> keys = createKeys(0, 2000);

    for (var result : List.of(sealInOrder("0", keys), sealInOrder("1", keys))) {
      assertThatThrownBy(() -> cluster.waitFor(result)).hasMessageContaining("SEAL_REFUSED");
    }

    assertThat(ArchivedMarkPage.getPages(cluster.getMetadata(), 0)).isEmpty();
  }

  @Test
  void theSmallestHeapLimitsTheArchiveUntilItIsEnlarged() {
    deploySource(1, 2);
    int workerId = cluster.specs.getLast().id();
    cluster.heapBytesByNodeId.put(workerId, 128L << 20);
    cluster.simulation.getNode(workerId).restart();
    cluster.runForSeconds(5);

    for (var result :
        List.of(sealInOrder("0", createKeys(0, 3000)), sealInOrder("1", createKeys(3000, 3000)))) {
      assertThatThrownBy(() -> cluster.waitFor(result)).hasMessageContaining("SEAL_REFUSED");
    }

    assertThat(
            ArchivedMarkPage.getPages(cluster.getMetadata(), 0).stream()
                .mapToLong(ArchivedMarkPage::estimateHeapBytes)
                .sum())
        .isBetween(4L << 20, 5L << 20);

    cluster.heapBytesByNodeId.put(workerId, 2L << 30);
    cluster.simulation.getNode(workerId).restart();
    List<KeyRange> keys = createKeys(0, 6000);
    cluster.waitFor(
        CompletableFuture.allOf(sealInOrder("0", keys), sealInOrder("1", keys.reversed())));
    waitUntilClosed(keys);
  }

  @Test
  void blockedRecoveriesRepeatLargeMarksAtABoundedRateAndInTurn() {
    deploySource(1, 4);
    List<String> names = List.of("0", "1", "2");
    for (String name : names) {
      cluster.waitFor(sealInOrder(name, createKeys(0, 600)));
      cluster.openProducer(name).abort();
    }
    List<LogId> updatedLogs = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof LogMessages.LogUpdate update) {
                updatedLogs.add(update.log().id());
              }
              return !(message instanceof LogMessages.TailReport);
            });

    cluster.runForSeconds(14);

    // One log sends to its three replicas every 2 s.
    assertThat(updatedLogs)
        .hasSizeLessThanOrEqualTo(24)
        .contains(SOURCE_GROUP.getLog(0), SOURCE_GROUP.getLog(1), SOURCE_GROUP.getLog(2));
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof LogMessages.TailReport report && report.log().index() == 0));
    for (String name : names.subList(1, 3)) {
      assertThat(cluster.openProducer(name).getSealedRegion())
          .isEqualTo(SealMap.ofRanges(createKeys(0, 600), 1, SealMap.CLOSED));
    }
  }

  private void deploySource(long seed, int producerCount) {
    cluster = new SimulatedControlPlane(seed, 4, 3);
    retryProcess = cluster.simulation.addClient();
    Source source =
        new Source(
            SOURCE,
            SCHEMA,
            SimulatedControlPlane.TIMED_SEAL,
            IntStream.range(0, producerCount).mapToObj(Integer::toString).toList(),
            Source.NO_TIMEOUT,
            Map.of(),
            0);
    cluster.deploy(
        new Topology("test", List.of(source), List.of(), List.of(), List.of(), List.of()));
  }

  /** Sends each seal only after the previous one has succeeded. */
  private CompletableFuture<Void> sealInOrder(String name, List<KeyRange> keys) {
    Producer producer = cluster.openProducer(name);
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (int first = 0; first < keys.size(); first += KEYS_PER_SEAL) {
      List<KeyRange> batch = keys.subList(first, Math.min(keys.size(), first + KEYS_PER_SEAL));
      result = result.thenCompose(_ -> sealWithRetries(producer, batch, MAX_ATTEMPT_COUNT));
    }
    return result;
  }

  private CompletableFuture<Void> sealWithRetries(
      Producer producer, List<KeyRange> keys, int attemptCount) {
    CompletableFuture<Void> result = producer.seal(keys, SealMap.CLOSED);
    return attemptCount == 1
        ? result
        : result.exceptionallyCompose(
            _ -> {
              CompletableFuture<Void> delay = new CompletableFuture<>();
              retryProcess.getLoop().schedule(Duration.ofSeconds(1), () -> delay.complete(null));
              return delay.thenCompose(_ -> sealWithRetries(producer, keys, attemptCount - 1));
            });
  }

  /** Appends an event without the client's validation, and returns why the writer failed. */
  private CompletableFuture<String> appendUncheckedEvent(String name, String key) {
    SimulatedClient process = cluster.simulation.addClient();
    CompletableFuture<Long> opened = new CompletableFuture<>();
    CompletableFuture<String> failure = new CompletableFuture<>();
    LogWriter writer =
        new LogWriters(
                process.getLoop(),
                process.getNetwork(),
                cluster.connect(process).getControllerClient())
            .openProducerWriter(
                new JoinSource(SOURCE, name, true),
                new LogWriter.Listener() {
                  @Override
                  public void onOpened(long endOffset) {
                    opened.complete(endOffset);
                  }

                  @Override
                  public void onCommitted(long endOffset) {
                    failure.complete("the event was committed");
                  }

                  @Override
                  public void onFenced(String reason) {
                    failure.complete(reason);
                  }
                });
    cluster.waitFor(opened);
    byte[] batch = BatchCodec.encode(new BatchBuilder(SCHEMA).addRow(List.of(key, 1L)).build());
    writer.append(new LogEntry.Events(100, 100, new long[0], new long[0], batch));
    return failure;
  }

  private void waitUntilClosed(List<KeyRange> keys) {
    SealMap expected = SealMap.ofRanges(keys, 1, SealMap.CLOSED);
    cluster.waitUntil(() -> cluster.getClosedRegion().equals(expected));
    cluster.waitUntil(() -> ArchivedMarkPage.getPages(cluster.getMetadata(), 0).isEmpty());
  }

  private MarkArchive getArchive(int producerIndex) {
    return cluster.getMetadata().getMarkArchive(SOURCE_GROUP.getLog(producerIndex));
  }

  private static List<KeyRange> createKeys(int firstIndex, int keyCount) {
    return IntStream.range(firstIndex, firstIndex + keyCount)
        .mapToObj(index -> KeyRange.of(SealKey.ofValues(List.of(getKey(index)))))
        .toList();
  }

  private static String getKey(int index) {
    return "%06d".formatted(index) + "x".repeat(KEY_LENGTH);
  }
}
