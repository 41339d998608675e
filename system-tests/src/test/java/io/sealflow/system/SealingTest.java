package io.sealflow.system;

import static io.sealflow.system.CardEvents.HOUR;
import static io.sealflow.system.CardEvents.START;
import static io.sealflow.system.CardEvents.sortRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.system.CardEvents.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The promises of seals, on real processes. */
class SealingTest {
  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<Event> events = new ArrayList<>();

  @Test
  void releasesExactlyWhatAll120ProducersHaveSealed() throws InterruptedException {
    try (var pipeline = new DeployedPipeline(directory, CardEvents.createPipeline(120, "second"))) {
      List<Producer> producers = pipeline.openProducers("events", 120);
      sendEvents(producers, 200, 2);
      Producer last = producers.getLast();
      joinAll(producers.subList(0, 119), producer -> producer.seal(START + HOUR));
      assertThat(pipeline.readDrained("totals")).isEmpty();
      assertThat(pipeline.readDrained("holds")).isEmpty();

      last.seal(List.of(KeyRange.of(10, 19)), START + 2 * HOUR).join();
      List<Event> firstHour = events.stream().filter(event -> event.time() < START + HOUR).toList();
      assertResults(
          pipeline, firstHour.stream().filter(event -> event.merchant() / 10 == 1).toList());

      assertThatThrownBy(() -> last.send(new Event(1, START, 10, 1, "approved").toValues()).join())
          .hasMessageContaining("WINDOW_SEALED")
          .hasMessageContaining("merchant_id=10");
      events.add(new Event(2, START, 20, 1, "approved"));
      last.send(events.getLast().toValues()).join();

      joinAll(producers, producer -> producer.seal(START + 2 * HOUR));
      assertResults(pipeline, events);
    }
  }

  @Test
  void storesIdenticalBytesOnReplicasThatSawDifferentOrders() throws InterruptedException {
    try (var pipeline = new DeployedPipeline(directory, CardEvents.createPipeline(30, "second"))) {
      List<Producer> producers = pipeline.openProducers("events", 30);
      // A paused worker later reads all logs interleaved; the others read producer after producer.
      for (int workerId : pipeline.getNodeIds(NodeRole.WORKER)) {
        pipeline.cluster.pause(workerId);
        for (Producer producer : producers.reversed()) {
          sendEvents(List.of(producer), 500, 3);
          sendEvents(List.of(producer), 500, 3);
        }
        pipeline.cluster.resume(workerId);
      }
      for (int hour = 1; hour <= 3; hour++) {
        long before = START + hour * HOUR;
        joinAll(producers, producer -> producer.seal(before));
      }
      assertResults(pipeline, events);

      List<LogPosition> ends = pipeline.waitUntilDrained();
      List<List<String>> replicas =
          pipeline.getNodeIds(NodeRole.WORKER).stream()
              .map(nodeId -> ReplicaReader.readLogs(pipeline, nodeId, ends))
              .toList();
      assertThat(String.join("", replicas.getFirst())).hasSizeGreaterThan(5000);
      assertThat(replicas).hasSize(3).containsOnly(replicas.getFirst());
    }
  }

  @Test
  void keepsItsOutputWhenAnIngestNodeAndAWorkerAreKilledUnderLoad() throws InterruptedException {
    try (var pipeline = new DeployedPipeline(directory, CardEvents.createPipeline(20, "second"));
        SinkRecords totals = pipeline.openSink("totals")) {
      List<Producer> producers = pipeline.openProducers("events", 20);
      List<CompletableFuture<?>> outcomes = new ArrayList<>();
      for (int hour = 0; hour < 20; hour++) {
        for (Producer producer : producers) {
          long shift = hour * HOUR;
          List<Event> batch =
              CardEvents.generateEvents(random, 1000, 1, 300).stream()
                  .map(
                      event ->
                          new Event(
                              event.id(),
                              event.time() + shift,
                              event.merchant(),
                              event.amount(),
                              event.status()))
                  .toList();
          events.addAll(batch);
          outcomes.add(producer.sendBatch(CardEvents.toBatch(batch)));
          outcomes.add(producer.seal(START + shift + HOUR));
        }
        if (hour == 6) {
          pipeline.cluster.kill(pipeline.getNodeIds(NodeRole.INGEST).get(1));
        } else if (hour == 12) {
          pipeline.cluster.kill(pipeline.getNodeIds(NodeRole.WORKER).getFirst());
        }
        totals.readFor(Duration.ofMillis(100));
      }
      outcomes.forEach(CompletableFuture::join);
      assertThat(sortRecords(totals.readUpTo(pipeline.waitUntilDrained())))
          .isEqualTo(sortRecords(CardEvents.computeResults(events).totals()));
      assertResults(pipeline, events);
    }
  }

  /** The property {@code sealflow.producers} scales this test up to the 120 producers of Pivara. */
  @Test
  void releasesExactlyTheMerchantsThatAreSealedInRandomOrder() throws InterruptedException {
    int producerCount = Integer.getInteger("sealflow.producers", 3);
    List<Long> merchants = LongStream.rangeClosed(1, 300_000).boxed().collect(Collectors.toList());
    try (var pipeline =
        new DeployedPipeline(directory, CardEvents.createPipeline(producerCount, "hour"))) {
      List<Producer> producers = pipeline.openProducers("events", producerCount);
      merchants.forEach(
          merchant -> events.add(new Event(merchant, START, merchant, merchant * 20, "approved")));
      producers.getFirst().sendBatch(CardEvents.toBatch(events)).join();
      Set<Long> openMerchants = new HashSet<>();
      List<List<KeyRange>> lastMarks = new ArrayList<>();
      long byteCount = 0;
      for (Producer producer : producers) {
        Collections.shuffle(merchants, random);
        for (int start = 0; start < merchants.size(); start += 1000) {
          List<KeyRange> mark =
              merchants.subList(start, start + 1000).stream()
                  .map(key -> KeyRange.of(key, key))
                  .toList();
          byteCount +=
              RecordCodec.of(LogEntry.class)
                  .encode(new LogEntry.Mark(SealMap.ofRanges(mark, START + HOUR)))
                  .length;
          if (start == 0) {
            lastMarks.add(mark);
            openMerchants.addAll(merchants.subList(0, 1000));
          } else {
            producer.seal(mark, START + HOUR);
          }
        }
      }
      joinAll(producers, Producer::flush);
      assertResults(
          pipeline,
          events.stream().filter(event -> !openMerchants.contains(event.merchant())).toList());
      joinAll(
          producers,
          producer -> producer.seal(lastMarks.get(producers.indexOf(producer)), START + HOUR));
      assertResults(pipeline, events);
      double bytesPerMerchant = (double) byteCount / merchants.size() / producerCount;
      System.out.printf("%.3f bytes per merchant and producer%n", bytesPerMerchant);
      assertThat(bytesPerMerchant).isLessThan(2);
    }
  }

  /** The budget is a quarter of the heap, and each buffered event has four 8-byte fields. */
  @Test
  void holdsAWindowOfTenTimesTheMemoryBudget() throws InterruptedException {
    ClusterLayout layout = new ClusterLayout(3, 3, 3, 0, Map.of("memory", "128MiB"));
    int merchantCount = 1000;
    int eventsPerMerchant = 10 * (32 << 20) / 32 / merchantCount + 1;
    try (var pipeline =
        new DeployedPipeline(
            LocalCluster.start(directory, layout), CardEvents.createPipeline(1, "hour"), 1)) {
      Producer producer = pipeline.openProducers("events", 1).getFirst();
      List<List<Object>> expectedHolds = new ArrayList<>();
      for (long merchant = 1; merchant <= merchantCount; merchant++) {
        List<Event> batch = new ArrayList<>();
        for (int index = 0; index < eventsPerMerchant; index++) {
          batch.add(
              new Event(
                  random.nextLong(),
                  START + random.nextLong(HOUR),
                  merchant,
                  random.nextLong(-9000, 10_000),
                  "approved"));
        }
        expectedHolds.addAll(CardEvents.computeResults(batch).holds());
        producer.sendBatch(CardEvents.toBatch(batch));
      }
      producer.seal(START + HOUR).join();
      assertThat(expectedHolds).hasSizeBetween(100, 900);
      assertThat(sortRecords(pipeline.readDrained("holds"))).isEqualTo(sortRecords(expectedHolds));
    }
  }

  private void sendEvents(List<Producer> producers, int eventCount, int hourCount) {
    joinAll(
        producers,
        producer -> {
          List<Event> batch = CardEvents.generateEvents(random, eventCount, hourCount, 300);
          events.addAll(batch);
          return producer.sendBatch(CardEvents.toBatch(batch));
        });
  }

  private static void joinAll(
      List<Producer> producers, Function<Producer, CompletableFuture<?>> call) {
    producers.stream().map(call).toList().forEach(CompletableFuture::join);
  }

  private static void assertResults(DeployedPipeline pipeline, List<Event> released)
      throws InterruptedException {
    CardEvents.Results expected = CardEvents.computeResults(released);
    assertThat(expected.holds()).isNotEmpty();
    assertThat(sortRecords(pipeline.readDrained("totals")))
        .isEqualTo(sortRecords(expected.totals()));
    assertThat(sortRecords(pipeline.readDrained("holds"))).isEqualTo(sortRecords(expected.holds()));
  }
}
