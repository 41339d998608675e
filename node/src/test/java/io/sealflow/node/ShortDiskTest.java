package io.sealflow.node;

import static io.sealflow.node.SmallDiskCluster.JOURNAL;
import static io.sealflow.node.SmallDiskCluster.RESERVE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.SmallDiskCluster.Layout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Several nodes share disks that are smaller than the input. No disk may run out of space, and the
 * cluster must drain by itself.
 */
class ShortDiskTest {
  private static final int BATCH_ROW_COUNT = 200;
  private static final int ROW_BYTES = 30;

  /** A key takes 80 bytes, without its older versions in runs that await a compaction. */
  private static final int DISK_BYTES_PER_KEY = 250;

  private static final long BATCH_BYTES = BATCH_ROW_COUNT * ROW_BYTES;
  private static final Duration STALL = Duration.ofSeconds(8);
  private static final String SOURCE =
      """
      pipeline: totals
      sources:
        events:
          fields: {event_time: timestamp, key: int64, p1: int64, p2: int64, p3: int64}
          derived: {second: "window(event_time, '1s')", day: "window(event_time, '1d')"}
          seal: [%s]
          producers: %d
          session_timeout: never
      """;
  private static final String TOTALS =
      """
      components:
        totals: {type: aggregate, input: events, by: [day], compute: {n: count(*)}}
      sinks: [totals]
      """;
  private static final String LARGE_STATE =
      """
      components:
        per_key:
          type: aggregate
          input: events
          by: [key, day]
          compute: {n: count(*), a: max(p1), b: max(p2), c: max(p3)}
        totals: {type: aggregate, input: per_key, by: [day], compute: {n: sum(n)}}
      sinks: [totals]
      """;
  private static final String WAITING_ROWS =
      """
      components:
        totals: {type: aggregate, input: events, by: [day], compute: {n: count(*)}}
        holds:
          type: threshold
          input: events
          by: [key, day]
          order_by: [event_time, p1]
          when: sum(p1 % 100) >= 1000
          select: {a: p2, b: p3}
      sinks: [totals, holds]
      """;

  private enum OtherProducer {
    NONE,
    LEADING
  }

  private final List<Sender> senders = new ArrayList<>();
  private Simulation simulation;
  private SplittableRandom random;
  private SmallDiskCluster cluster;
  private long savedCount;

  /** Sends its batches as fast as they are saved, and seals each second. */
  private final class Sender {
    final Producer producer;
    final List<CompletableFuture<?>> results = new ArrayList<>();
    Duration batchInterval = Duration.ZERO;
    CompletableFuture<?> lastBatch;

    Sender(SealflowClient client, String source, int number) {
      ProducerOptions options = ProducerOptions.of(source, "" + number).withoutCreditTimeout();
      producer = cluster.waitFor(client.openProducer(options));
      senders.add(this);
    }

    void start(int batchCount, int batchesPerSecond, long keyCount) {
      CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
      for (int index = 0; index < batchCount; index++) {
        long timeMillis = index / batchesPerSecond * 1000L;
        boolean endsSecond = (index + 1) % batchesPerSecond == 0;
        previous =
            previous.thenCompose(
                _ -> {
                  var result = producer.sendBatch(createBatch(timeMillis, keyCount));
                  if (endsSecond) {
                    results.add(producer.seal(timeMillis + 1000));
                  }
                  CompletableFuture<?> interval = new CompletableFuture<>();
                  simulation.schedule(batchInterval, () -> interval.complete(null));
                  return result
                      .thenRun(() -> savedCount += BATCH_ROW_COUNT)
                      .thenCompose(_ -> interval);
                });
      }
      lastBatch = previous;
    }

    void finish() {
      cluster.waitFor(lastBatch);
      results.forEach(cluster::waitFor);
    }
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("sealflow.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("sealflow.seedCount", 4));
  }

  /** The state is about a third of the disk, and may first arise from the backlog. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void backlogLeavesSpaceForTheCheckpointsOfAllWorkers(long seed) {
    createBacklog(seed, DISK_BYTES_PER_KEY);

    verifyTotals();
  }

  /** Each has one shard, whose state exceeds its memory. */
  @ParameterizedTest
  @ValueSource(longs = {5, 11})
  void compactionsOfEvictedStateFitBesideABacklog(long seed) {
    createBacklog(seed, DISK_BYTES_PER_KEY);

    verifyTotals();
  }

  /**
   * An expected failure, with state of two thirds of the disk; see
   * journal/short-disk-compaction.md.
   */
  @Test
  void knownBugStateThatFitsTheDiskWaitsBesideABacklog() {
    createBacklog(20, DISK_BYTES_PER_KEY / 2);

    waitUntilStalled();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(senders).noneMatch(sender -> sender.lastBatch.isDone());
    assertThat(cluster.getStorageAlarms()).isNotEmpty();
    simulation.getNodes().forEach(node -> node.getDisk().setCapacityBytes(1L << 30));
    verifyTotals();
  }

  /** An expected failure, with state of a third of the disk; see the same entry. */
  @Test
  void knownBugClosingStepWaitsBehindUnmergedRuns() {
    createBacklog(54, DISK_BYTES_PER_KEY);

    assertThatThrownBy(this::verifyTotals).hasMessageContaining("waits for disk space");

    simulation.getNodes().forEach(node -> node.getDisk().setCapacityBytes(1L << 30));
    cluster.runFor(STALL);
    assertThat(cluster.sumCounts("totals")).isEqualTo(savedCount);
  }

  private void createBacklog(long seed, int diskBytesPerKey) {
    startSimulation(seed);
    long diskBytes = random.nextLong(6, 11) * RESERVE_BYTES;
    Layout layout = seed % 2 == 0 ? Layout.ONE_WORKER : Layout.SEVERAL_NODES;
    int producerCount = random.nextInt(2, 6);
    startCluster(layout, diskBytes, JOURNAL);
    cluster.deployPipeline(
        SOURCE.formatted("second", producerCount) + LARGE_STATE, random.nextInt(1, 4));
    openSenders(producerCount, simulation.addClient());
    int batchCount = (int) (2 * diskBytes / BATCH_BYTES / producerCount);

    senders.forEach(sender -> sender.start(batchCount, 5, diskBytes / diskBytesPerKey));
    long pauseCount = random.nextBoolean() ? 0 : random.nextLong(diskBytes / 2 / ROW_BYTES);
    cluster.waitUntil(() -> savedCount >= pauseCount);
    cluster.getSeparateWorkers().forEach(SimulatedNode::pause);
    waitUntilStalled();
    assertThat(savedCount).isLessThan((long) producerCount * batchCount * BATCH_ROW_COUNT);
    assertThat(cluster.getStorageAlarms())
        .isNotEmpty()
        .allSatisfy(alarm -> assertThat(alarm).contains("Its disk").doesNotContain("disk_budget"));
    cluster.getSeparateWorkers().forEach(SimulatedNode::resume);
    restartSomeNodes();
  }

  /** One second of the lagging producers exceeds their shares of the reserve. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void leadingProducersLeaveSpaceForTheLaggingOnes(long seed) {
    startSimulation(seed);
    long diskBytes = random.nextLong(8, 13) * RESERVE_BYTES;
    int leadingCount = random.nextInt(1, 7);
    int laggingCount = random.nextInt(1, 7);
    long secondBytes = random.nextLong(RESERVE_BYTES / 4, diskBytes / 14);
    startCluster(Layout.values()[(int) (seed % Layout.values().length)], diskBytes, JOURNAL);
    cluster.deployPipeline(
        SOURCE.formatted("key, second", leadingCount + laggingCount) + WAITING_ROWS,
        random.nextInt(1, 4));
    openSenders(leadingCount + laggingCount, simulation.addClient());
    int leadingRate = (int) (secondBytes / BATCH_BYTES / leadingCount);
    int laggingRate = (int) (secondBytes / BATCH_BYTES / laggingCount);
    int secondCount = (int) (2 * diskBytes / secondBytes);

    for (Sender sender : senders.subList(0, leadingCount)) {
      sender.start(secondCount * leadingRate, leadingRate, 100);
    }
    waitUntilStalled();
    assertThat(cluster.getStorageAlarms()).anyMatch(alarm -> alarm.contains("sealed ahead"));
    restartSomeNodes();
    for (Sender sender : senders.subList(leadingCount, senders.size())) {
      sender.start(secondCount * laggingRate, laggingRate, 100);
    }

    verifyTotals();
  }

  @ParameterizedTest
  @EnumSource(names = {"ONE_NODE", "SEVERAL_NODES"})
  void leadingSourceLeavesSpaceForTheOtherSourceOfItsStage(Layout layout) {
    startSimulation(1);
    long diskBytes = 10 * RESERVE_BYTES;
    startCluster(layout, diskBytes, JOURNAL);
    String source = SOURCE.formatted("key, second", 1);
    cluster.deployPipeline(
        source
            + source.substring(source.indexOf("  events:")).replace("events:", "late:")
            + WAITING_ROWS
                .replace("input: events", "input: both")
                .replace(
                    "components:", "components:\n  both: {type: union, inputs: [events, late]}"),
        2);
    SealflowClient client = cluster.connect(simulation.addClient());
    int batchesPerSecond = (int) (RESERVE_BYTES / 2 / BATCH_BYTES);

    new Sender(client, "events", 0).start(30 * batchesPerSecond, batchesPerSecond, 100);
    waitUntilStalled();
    new Sender(client, "late", 0).start(30 * batchesPerSecond, batchesPerSecond, 100);

    verifyTotals();
  }

  /** The rows of {@code events} wait for {@code late}, although that has sealed a later time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceThatTheWaitingRowsAwaitKeepsItsCredit(boolean hasSecondStage) {
    startSimulation(1);
    startCluster(Layout.ONE_WORKER, 10 * RESERVE_BYTES, JOURNAL);
    String source = SOURCE.formatted("event_time", 1);
    String secondStage =
        """
          both: {type: union, inputs: [events, late]}
          daily: {type: aggregate, input: both, by: [day], compute: {n: count(*)}}
        """;
    cluster.deployPipeline(
        source
            + source.substring(source.indexOf("  events:")).replace("events:", "late:")
            + """
            components:
              renamed: {type: map, input: late, select: {event_time: event_time, key: key}}
              joined:
                type: join
                kind: left
                inputs: {left: events, right: renamed}
                on: [key]
                interval: {time: event_time, from: 0s, to: 1h}
              totals: {type: map, input: joined, select: {n: "1", a: p1, b: p2, c: p3}}
            """
            + (hasSecondStage ? secondStage + "sinks: [totals, daily]" : "sinks: [totals]"),
        2);
    SealflowClient client = cluster.connect(simulation.addClient());
    Producer late = new Sender(client, "late", 0).producer;
    senders.clear();
    cluster.waitFor(late.seal(Duration.ofHours(1).toMillis()));
    int batchesPerSecond = (int) (RESERVE_BYTES / 2 / BATCH_BYTES);
    new Sender(client, "events", 0).start(16 * batchesPerSecond, batchesPerSecond, 100);
    waitUntilStalled();

    cluster.waitFor(late.sendBatch(createBatch(Duration.ofHours(2).toMillis(), 1)));
    cluster.waitFor(late.sealAll());

    verifyTotals();
  }

  @Test
  void leadingProducerLeavesSpaceInTheWindowsOfAThreshold() {
    int batchesPerSecond = 10;
    int batchCount = 120 * batchesPerSecond;
    startSimulation(1);
    JournalSettings journal =
        new JournalSettings(64 << 10, 16 << 10, RESERVE_BYTES, RESERVE_BYTES, Duration.ofMillis(2));
    cluster =
        new SmallDiskCluster(
            simulation, Layout.SEPARATE_DISKS, 5 * RESERVE_BYTES, RESERVE_BYTES, journal);
    cluster.deployPipeline(
        SOURCE.formatted("second", 2).replace("'1d'", "'10s'")
            + """
            components:
              totals: {type: aggregate, input: events, by: [day], compute: {n: count(*)}}
              holds: {type: threshold, input: events, by: [key, day], when: count(*) >= 200}
            sinks: [totals, holds]
            """,
        1);
    openSenders(2, simulation.addClient());

    senders.getFirst().start(batchCount, batchesPerSecond, 1L << 40);
    waitUntilStalled();
    senders.getLast().start(batchCount, batchesPerSecond, 1L << 40);

    verifyTotals();
  }

  @ParameterizedTest
  @EnumSource(OtherProducer.class)
  void outputThatNeedsNoSealContinuesBeyondHalfOfTheDisk(OtherProducer other) {
    Producer producer = fillHalfOfTheDiskWithWindows(other);

    cluster.waitFor(producer.sendBatch(createBatch(0, 1)));

    assertThat(cluster.sumCounts("counts")).isEqualTo(1);
  }

  /** An expected failure; see journal/bug-unsealed-output-stops-at-half-disk.md. */
  @Test
  void knownBugOutputOfALeadingProducerWaitsForASeal() {
    Producer lagging = fillHalfOfTheDiskWithWindows(OtherProducer.LEADING);

    cluster.waitFor(senders.getLast().producer.sendBatch(createBatch(1000, 1)));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.sumAvailableCounts("counts")).isZero();
    cluster.waitFor(lagging.seal(1000));
    assertThat(cluster.sumCounts("counts")).isEqualTo(1);
  }

  /** Returns the producer of the windows, which has sealed nothing. */
  private Producer fillHalfOfTheDiskWithWindows(OtherProducer other) {
    int producerCount = other == OtherProducer.NONE ? 1 : 2;
    int batchCount = 850;
    startSimulation(1);
    cluster =
        new SmallDiskCluster(
            simulation, Layout.SEPARATE_DISKS, 8 * RESERVE_BYTES, RESERVE_BYTES, JOURNAL);
    cluster.deployPipeline(
        SOURCE.formatted("second", producerCount)
            + """
            components:
              holds: {type: threshold, input: events, by: [key, day], when: count(*) >= 200}
              counts: {type: map, input: holds, select: {n: "1"}}
            sinks: [counts]
            """,
        1);
    openSenders(producerCount, simulation.addClient());
    Producer producer = senders.getFirst().producer;
    if (other == OtherProducer.LEADING) {
      cluster.waitFor(senders.getLast().producer.seal(1000));
    }
    for (int index = 0; index < batchCount; index++) {
      cluster.waitFor(producer.sendBatch(createBatch(0, 1L << 40)));
    }
    return producer;
  }

  @ParameterizedTest
  @EnumSource(names = {"ONE_NODE", "SEVERAL_NODES"})
  void stateThatOutgrowsTheDisksStopsNoNodeAndContinuesOnLargerOnes(Layout layout) {
    startSimulation(2);
    long diskBytes = 4 * RESERVE_BYTES;
    startCluster(layout, diskBytes, JOURNAL);
    cluster.deployPipeline(SOURCE.formatted("second", 2) + LARGE_STATE, 2);
    openSenders(2, simulation.addClient());
    int batchCount = (int) (diskBytes / BATCH_BYTES);

    senders.forEach(sender -> sender.start(batchCount, 5, 1L << 40));
    waitUntilStalled();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(savedCount).isLessThan(2L * batchCount * BATCH_ROW_COUNT);
    assertThat(cluster.getStorageAlarms())
        .isNotEmpty()
        .allMatch(alarm -> alarm.contains("The shards' state"));
    simulation.getNodes().forEach(node -> node.getDisk().setCapacityBytes(1L << 30));
    verifyTotals();
  }

  @Test
  void closeOfAStoredWindowWaitsForSpaceToSortItsKeys() {
    startSimulation(1);
    cluster =
        new SmallDiskCluster(simulation, Layout.SEPARATE_DISKS, 1L << 30, RESERVE_BYTES, JOURNAL);
    cluster.deployPipeline(SOURCE.formatted("second", 1) + LARGE_STATE, 1);
    openSenders(1, simulation.addClient());
    senders.getFirst().start(250, 5, 1L << 40);
    senders.getFirst().finish();
    cluster.runFor(STALL);
    for (SimulatedNode worker : cluster.getSeparateWorkers()) {
      worker.getDisk().setCapacityBytes(worker.getDisk().getUsedBytes() + RESERVE_BYTES * 5 / 4);
    }

    cluster.waitFor(senders.getFirst().producer.sealAll());
    cluster.runFor(STALL);

    cluster.getSeparateWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(1L << 30));
    cluster.runFor(STALL);
    assertThat(cluster.sumCounts("totals")).isEqualTo(savedCount);
  }

  /** All producers send as fast as they can, but some get their batches through much faster. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void overloadByUnevenProducersDrains(long seed) {
    startSimulation(seed);
    long diskBytes = random.nextLong(5, 9) * RESERVE_BYTES;
    int producerCount = random.nextInt(8, 30);
    startCluster(Layout.values()[(int) (seed % Layout.values().length)], diskBytes, JOURNAL);
    cluster.deployPipeline(
        SOURCE.formatted("key, second", producerCount) + WAITING_ROWS, random.nextInt(1, 4));
    openSenders(producerCount, simulation.addClient());
    int batchesPerSecond = (int) Math.max(1, diskBytes / 16 / BATCH_BYTES / producerCount);
    int batchCount = (int) (3 * diskBytes / BATCH_BYTES / producerCount);

    for (Sender sender : senders) {
      sender.batchInterval = Duration.ofMillis(1L << random.nextInt(10));
      sender.start(batchCount, batchesPerSecond, 100);
    }

    verifyTotals();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoveriesLeaveSpaceOnAReplicaWithGaps(long seed) {
    startSimulation(seed);
    int producerCount = random.nextInt(4, 20);
    startCluster(Layout.ONE_WORKER, 12 * RESERVE_BYTES, JOURNAL);
    simulation.getNode(0).getDisk().setCapacityBytes(random.nextLong(2, 4) * RESERVE_BYTES);
    cluster.deployPipeline(SOURCE.formatted("second", producerCount) + TOTALS, 1);
    SimulatedClient process = simulation.addClient();
    openSenders(producerCount, process);
    cluster.getSeparateWorkers().forEach(SimulatedNode::pause);
    int batchCount = (int) (6 * RESERVE_BYTES / BATCH_BYTES / producerCount);
    senders.forEach(sender -> sender.start(batchCount, 5, 100));
    senders.forEach(Sender::finish);

    process.crash();
    cluster.runFor(Duration.ofSeconds(15));
    cluster.getSeparateWorkers().forEach(SimulatedNode::resume);
    senders.clear();
    openSenders(producerCount, simulation.addClient());
    senders.forEach(sender -> sender.start(0, 1, 100));

    verifyTotals();
  }

  /** Even seeds seal automatically. Odd ones call {@code seal}, as an earlier client would. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void sealsOfIdleProducersUseUpNoReserve(long seed) {
    startSimulation(seed);
    startCluster(Layout.ONE_WORKER, 3 * RESERVE_BYTES, JOURNAL);
    cluster.deployPipeline(SOURCE.formatted("event_time", 21) + TOTALS, 1);
    openSenders(1, simulation.addClient());
    cluster.getSeparateWorkers().forEach(SimulatedNode::pause);
    senders.getFirst().start((int) (4 * RESERVE_BYTES / BATCH_BYTES), 5, 100);
    List<Producer> idleProducers = openIdleProducers(1, 20, seed % 2 == 0);

    cluster.runFor(Duration.ofSeconds(120));
    cluster.getSeparateWorkers().forEach(SimulatedNode::resume);

    senders.getFirst().finish();
    idleProducers.forEach(producer -> cluster.waitFor(producer.sealAll()));
    verifyTotals();
  }

  @Test
  void sealsOfIdleProducersKeepTheIndexWithinItsLimit() {
    startSimulation(1);
    long maxRecordCount = 4000;
    startCluster(
        Layout.ONE_WORKER,
        1L << 30,
        new JournalSettings(
            1 << 20, 16 << 10, 64L << 30, 64 << 20, Duration.ofMillis(2), maxRecordCount));
    cluster.deployPipeline(SOURCE.formatted("event_time", 20) + TOTALS, 1);
    cluster.getSeparateWorkers().forEach(SimulatedNode::pause);
    openIdleProducers(0, 20, true);

    cluster.runFor(Duration.ofSeconds(120));

    assertThat(simulation.getNode(0).getMetric("sealflow_ingest_entries_total"))
        .isBetween(0.9 * maxRecordCount, 1.5 * maxRecordCount);
    assertThat(cluster.getStorageAlarms()).isNotEmpty().allMatch(text -> text.contains("heap"));
  }

  private void startSimulation(long seed) {
    simulation = new Simulation(seed);
    random = new SplittableRandom(seed);
  }

  private void startCluster(Layout layout, long diskBytes, JournalSettings journal) {
    long memoryBudgetBytes = RESERVE_BYTES << random.nextInt(4);
    cluster = new SmallDiskCluster(simulation, layout, diskBytes, memoryBudgetBytes, journal);
  }

  private void openSenders(int count, SimulatedClient process) {
    SealflowClient client = cluster.connect(process);
    IntStream.range(0, count).forEach(number -> new Sender(client, "events", number));
  }

  private List<Producer> openIdleProducers(int firstNumber, int count, boolean isAutomatic) {
    SimulatedClient process = simulation.addClient();
    SealflowClient client = cluster.connect(process);
    List<Producer> producers = new ArrayList<>();
    for (int number = firstNumber; number < firstNumber + count; number++) {
      ProducerOptions options = ProducerOptions.of("events", "" + number).withoutCreditTimeout();
      Producer producer =
          cluster.waitFor(
              client.openProducer(
                  isAutomatic
                      ? options.withAutoSeal(
                          ProducerOptions.AutoSeal.WALL_CLOCK, Duration.ofSeconds(5))
                      : options));
      if (!isAutomatic) {
        process
            .getLoop()
            .scheduleRepeating(
                Duration.ofMillis(100),
                () -> producer.seal(process.getLoop().getWallClockMillis()));
      }
      producers.add(producer);
    }
    return producers;
  }

  private void waitUntilStalled() {
    for (long previousCount = -1; savedCount > previousCount; cluster.runFor(STALL)) {
      previousCount = savedCount;
    }
  }

  private void restartSomeNodes() {
    for (int count = random.nextInt(3); count > 0; count--) {
      simulation.getNode(random.nextInt(simulation.getNodes().size())).restart();
      cluster.runFor(Duration.ofSeconds(random.nextInt(5, 10)));
    }
  }

  private void verifyTotals() {
    senders.forEach(
        sender -> sender.results.add(sender.lastBatch.thenCompose(_ -> sender.producer.sealAll())));
    senders.forEach(Sender::finish);
    assertThat(cluster.sumCounts("totals")).isEqualTo(savedCount);
  }

  private Batch createBatch(long timeMillis, long keyCount) {
    return Batch.of(
        BATCH_ROW_COUNT,
        Column.of(
            FieldType.TIMESTAMP,
            LongStream.generate(() -> timeMillis).limit(BATCH_ROW_COUNT).toArray()),
        Column.of(
            FieldType.INT64,
            random.longs(BATCH_ROW_COUNT, 0, keyCount).map(key -> key * 1_000_003).toArray()),
        createRandomColumn(),
        createRandomColumn(),
        createRandomColumn());
  }

  private Column createRandomColumn() {
    return Column.of(FieldType.INT64, random.longs(BATCH_ROW_COUNT).toArray());
  }
}
