package io.sealflow.node;

import static io.sealflow.node.SmallDiskCluster.JOURNAL;
import static io.sealflow.node.SmallDiskCluster.RESERVE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.node.SmallDiskCluster.Layout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The known bugs are expected failures: their pipelines wait until the disks are enlarged, and are
 * then complete. Each also runs without its trigger. See journal/full-disk-waits.md.
 */
class FullDiskWaitTest {
  private static final int BATCH_ROW_COUNT = 250;
  private static final int BATCHES_PER_SECOND = 8;
  private static final long ROWS_PER_SECOND = (long) BATCHES_PER_SECOND * BATCH_ROW_COUNT;
  private static final Duration STALL = Duration.ofSeconds(30);
  private static final String SOURCE =
      """
          fields: {event_time: timestamp, key: int64, p1: int64, p2: int64}
          derived: {second: "window(event_time, '1s')", day: "window(event_time, '1d')"}
          seal: [key, second]
          session_timeout: never
      """;
  private static final String SOURCES =
      "pipeline: waits\nsources:\n  events:\n" + SOURCE + "  late:\n" + SOURCE;

  private final Simulation simulation = new Simulation(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SmallDiskCluster cluster =
      new SmallDiskCluster(
          simulation, Layout.SEPARATE_DISKS, 5 * RESERVE_BYTES, RESERVE_BYTES, JOURNAL);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownBugLeadingSourceFillsTheWorkersOwnDisks(boolean isLeading) {
    int secondCount = 150;
    cluster.deployPipeline(
        SOURCES
            + """
            components:
              both: {type: union, inputs: [events, late]}
              holds:
                type: threshold
                input: both
                by: [key, second]
                order_by: [event_time, p1]
                when: sum(p1 % 100) >= 1000000
                select: {a: p2}
              totals: {type: aggregate, input: both, by: [day], compute: {n: count(*)}}
            sinks: [totals, holds]
            """,
        1);
    Producer early = openProducer("events");
    Producer late = openProducer("late");

    CompletableFuture<?> earlyEnd = sendSeconds(early, secondCount);
    cluster.runFor(isLeading ? STALL : Duration.ZERO);
    CompletableFuture<?> end = CompletableFuture.allOf(earlyEnd, sendSeconds(late, secondCount));
    cluster.runFor(STALL.multipliedBy(3));

    assertThat(end.isDone()).isEqualTo(!isLeading);
    enlargeDisks();
    cluster.waitFor(end);
    assertThat(cluster.sumCounts("totals")).isEqualTo(2 * secondCount * ROWS_PER_SECOND);
  }

  /** One generation of the cycle exceeds the journals' disks. */
  @Test
  void cycleThatMultipliesItsRecordsSpillsToTheWorkers() {
    cluster.getSeparateWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(1L << 30));

    long expectedCount = startCycle(true);

    assertThat(cluster.sumCounts("totals")).isEqualTo(expectedCount);
  }

  /** One generation of the cycle exceeds the journals' and the workers' disks together. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownBugCycleThatMultipliesItsRecordsFillsAllDisks(boolean isMultiplying) {
    long expectedCount = startCycle(isMultiplying);
    cluster.runFor(STALL);

    assertThat(cluster.sumAvailableCounts("totals") == expectedCount).isEqualTo(!isMultiplying);
    enlargeDisks();
    assertThat(cluster.sumCounts("totals")).isEqualTo(expectedCount);
  }

  /** Returns the expected number of records in the sink. */
  private long startCycle(boolean isMultiplying) {
    int depth = 9;
    cluster.deployPipeline(
        SOURCES
            + """
            components:
              entering: {type: map, input: events, select: {depth: 0, p1: p1, p2: p2}}
              merged: {type: union, inputs: [entering, first, second]}
              passed: {type: map, input: merged, select: {depth: depth + 1, p1: p1, p2: p2}}
              first: {type: filter, input: passed, where: depth < %1$d}
              second: {type: filter, input: passed, where: depth < %2$d}
              last: {type: filter, input: passed, where: depth = %1$d}
              totals: {type: map, input: last, select: {n: "1"}}
            sinks: [totals]
            """
                .formatted(depth, isMultiplying ? depth : 0),
        1);
    cluster.waitFor(sendSeconds(openProducer("events"), 1));
    return ROWS_PER_SECOND << (isMultiplying ? depth - 1 : 0);
  }

  private void enlargeDisks() {
    simulation.getNodes().forEach(node -> node.getDisk().setCapacityBytes(1L << 30));
    cluster.runFor(Duration.ofSeconds(10));
  }

  private Producer openProducer(String source) {
    ProducerOptions options = ProducerOptions.of(source, "0").withoutCreditTimeout();
    return cluster.waitFor(cluster.connect(simulation.addClient()).openProducer(options));
  }

  /** Sends and seals each second, up to ten times as fast as real time, and then seals all. */
  private CompletableFuture<?> sendSeconds(Producer producer, int secondCount) {
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    for (int second = 0; second < secondCount; second++) {
      long timeMillis = second * 1000L;
      for (int index = 0; index < BATCHES_PER_SECOND; index++) {
        previous = previous.thenCompose(_ -> producer.sendBatch(createBatch(timeMillis)));
      }
      previous =
          previous
              .thenCompose(_ -> producer.seal(timeMillis + 1000))
              .thenCompose(_ -> createDelay());
    }
    return previous.thenCompose(_ -> producer.sealAll());
  }

  private CompletableFuture<?> createDelay() {
    CompletableFuture<?> delay = new CompletableFuture<>();
    simulation.schedule(Duration.ofMillis(100), () -> delay.complete(null));
    return delay;
  }

  private Batch createBatch(long timeMillis) {
    long[] times = LongStream.generate(() -> timeMillis).limit(BATCH_ROW_COUNT).toArray();
    return Batch.of(
        BATCH_ROW_COUNT,
        Column.of(FieldType.TIMESTAMP, times),
        Column.of(FieldType.INT64, random.longs(BATCH_ROW_COUNT, 0, 100).toArray()),
        Column.of(FieldType.INT64, random.longs(BATCH_ROW_COUNT).toArray()),
        Column.of(FieldType.INT64, random.longs(BATCH_ROW_COUNT).toArray()));
  }
}
