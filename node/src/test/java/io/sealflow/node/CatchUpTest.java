package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Backlogs on production nodes whose rows cost CPU time. The workers can apply {@link #CAPACITY}
 * events a second, and an ingest node can evaluate twice as many.
 */
class CatchUpTest {
  static final int CAPACITY = 48_000;
  private static final int PRODUCER_COUNT = 12;
  private static final int KEY_COUNT = 64;
  private static final int PERIODS_PER_SECOND = 10;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Each sink's column 0 sums to the number of events that it has processed. */
  enum Job {
    ARRIVAL(1, "counts: {type: map, input: events, select: {count: 1, id: id}}"),
    SEAL(1, SEALED_COUNTS),
    ORDER(
        1,
        NUMBERED,
        "counts: {type: map, input: numbered, select: {count: 1, number: sequence_number}}"),
    // The workers also evaluate the feed of the second stage, at the cost of two stages.
    INHERITED_ORDER(
        4,
        NUMBERED,
        "records: {type: map, input: numbered, select: {key: key, id: id}}",
        "versions: {type: sequence, input: records, by: [key]}",
        "counts: {type: map, input: versions, select: {count: 1, number: sequence_number}}"),
    TABLE(1, SEALED_COUNTS),
    ALERTS(
        1,
        "alerts: {type: threshold, input: events, by: [key, id, second], when: count(*) >= 1, select: {one: 1}}",
        "counts: {type: map, input: alerts, select: {count: one, id: id}}"),
    ALL_MODES(
        3,
        SEALED_COUNTS,
        NUMBERED,
        "numbers: {type: map, input: numbered, select: {count: 1, number: sequence_number}}",
        "copies: {type: map, input: events, select: {count: 1, id: id}}");

    final int fullRateStageCount;
    final String components;

    Job(int fullRateStageCount, String... components) {
      this.fullRateStageCount = fullRateStageCount;
      this.components = String.join("\n", components).indent(2);
    }

    List<String> getSinks() {
      return this == ALL_MODES ? List.of("counts", "numbers", "copies") : List.of("counts");
    }

    String formatSinks() {
      return this == TABLE ? "[{stream: counts, key: [key]}]" : getSinks().toString();
    }
  }

  private static final String NUMBERED = "numbered: {type: sequence, input: events}";
  private static final String SEALED_COUNTS =
      """
      totals: {type: aggregate, input: events, by: [key, second], compute: {count: count(*)}}
      counts: {type: map, input: totals, select: {count: count, key: key}}""";
  private static final String PIPELINE =
      """
      pipeline: backlog
      sources:
        events:
          fields: {id: int64, time: timestamp, key: int64}
          derived: {second: "window(time, '1s')"}
          seal: [key, second]
          producers: %d
      components:
      %s
      sinks: %s
      """;

  private final Simulation simulation = new Simulation(1);
  final List<Producer> producers = new ArrayList<>();
  private final Map<SinkConsumer, Long> deliveredCounts = new LinkedHashMap<>();
  private ClusterLayout layout = ClusterLayout.DEFAULT;
  private long memoryBudgetBytes = 64 << 20;
  private long diskReserveBytes;
  private int stuckProducerCount;
  private int snapshotMillis;
  private int idleShardCount;
  private UnaryOperator<ProducerOptions> configureProducer = UnaryOperator.identity();
  private ReplacementClient replacements;
  private AdminClient admin;
  private long sentCount;
  private long eventTimeMillis;

  @ParameterizedTest
  @EnumSource(Job.class)
  void aBurstOfThreeTimesTheCapacityDrainsAtFullSpeed(Job job) {
    startJob(job);
    runLoad(CAPACITY / 2, 2);
    runLoad(3 * CAPACITY, 4);
    long startCount = getDeliveredCount();

    runLoad(CAPACITY / 2, 10);

    assertThat(getDeliveredCount() - startCount).isGreaterThan(10L * CAPACITY * 8 / 10);
    runLoad(CAPACITY / 2, 14);
    assertCurrent();
    // A standby that begins to follow its writer reads its unconsumed chunks again.
    assertEvaluationCountBelow(job == Job.SEAL || job == Job.ORDER ? 1.01 : 1.35);
  }

  @Test
  void hasAJobForEachStageMode() {
    for (Stage.Mode mode : Stage.Mode.values()) {
      Bundle bundle = createBundle(Job.valueOf(mode.name()));
      assertThat(new PipelineCompiler().compile(bundle).getTopology().stages())
          .anyMatch(stage -> stage.mode() == mode);
    }
  }

  @Test
  void workersThatRestartAtNineOffsetsShareOneReplay() {
    layout = new ClusterLayout(3, 3, 9);
    startJob(Job.ALL_MODES);
    for (SimulatedNode worker : getNodes(NodeRole.WORKER)) {
      runLoad(CAPACITY / 2, 1);
      worker.losePower();
    }
    for (SimulatedNode worker : getNodes(NodeRole.WORKER).reversed()) {
      runLoad(CAPACITY / 2, 1);
      worker.restart();
    }

    runLoad(CAPACITY / 2, 8);

    assertCurrent();
    // Current readers do not store rows for shards that are down, which need a second evaluation.
    assertEvaluationCountBelow(2.3);
  }

  @Test
  void catchesUpOnABacklogWhoseLogsHaveMovedBetweenNodes() {
    layout = new ClusterLayout(3, 9, 6);
    startJob(Job.ALL_MODES);
    runLoad(CAPACITY / 2, 2);
    getNodes(NodeRole.WORKER).forEach(SimulatedNode::losePower);
    for (SimulatedNode node : getNodes(NodeRole.INGEST)) {
      node.losePower();
      runLoad(CAPACITY / 2, 1);
      node.restart();
      runLoad(CAPACITY / 2, 1);
    }
    getNodes(NodeRole.WORKER).forEach(SimulatedNode::restart);

    runLoad(CAPACITY / 2, 16);

    assertCurrent();
    // A reader that has moved to another replica needs an evaluation there too.
    assertEvaluationCountBelow(1.8);
  }

  @Test
  void catchesUpAfterAPowerLossWithOneEvaluation() {
    startJob(Job.ALL_MODES);
    runLoad(CAPACITY / 3, 3);
    simulation.getNodes().forEach(SimulatedNode::losePower);
    runLoad(CAPACITY / 3, 15);
    simulation.getNodes().forEach(SimulatedNode::restart);

    runLoad(CAPACITY / 3, 15);

    assertCurrent();
    assertEvaluationCountBelow(1.2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void outputsStayCurrentWhileOneWorkerIsTooSlow(int workerIndex) {
    startJob(Job.ALL_MODES);
    getNodes(NodeRole.WORKER).get(workerIndex).setCpuSpeed(0.3);

    for (int second = 0; second < 15; second++) {
      runLoad(CAPACITY / 2, 1);
      assertThat(sentCount - getDeliveredCount()).isLessThan(3L * CAPACITY / 2);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ARRIVAL", "SEAL", "ORDER", "INHERITED_ORDER"})
  void outputsStayCurrentWhileEachZoneHasASlowIngestNode(Job job) {
    layout = new ClusterLayout(3, 9, 3);
    startJob(job);
    runLoad(CAPACITY / 2, 2);
    for (int index : List.of(0, 4, 8)) {
      getNodes(NodeRole.INGEST).get(index).setCpuSpeed(0.06);
    }
    runLoad(CAPACITY / 2, 5);

    for (int second = 0; second < 15; second++) {
      runLoad(CAPACITY / 2, 1);
      assertThat(sentCount - getDeliveredCount()).isLessThanOrEqualTo(CAPACITY / 2);
    }
    assertCurrent();
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void aShardWithTwoSlowWorkersMovesAndIsCurrentWithinHalfAMinute(Job job) {
    layout = new ClusterLayout(3, 3, 6);
    startJob(job);
    int rate = CAPACITY / 4;
    runLoad(rate, 12);
    getNodes(NodeRole.WORKER).subList(0, 2).forEach(node -> node.setCpuSpeed(0.05));
    runLoad(rate, 5);
    assertThat(sentCount - getDeliveredCount()).isGreaterThan(2L * rate);

    runLoad(rate, 25);

    assertCurrent();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void writerThatSlowsDownWhileItsStandbysFollowItIsReplaced(int workerIndex) {
    startJob(Job.ARRIVAL);
    // Even the slow worker processes a chunk within the timeout of its heartbeats.
    simulation.getNodes().forEach(node -> node.setCpuSpeed(40));
    getNodes(NodeRole.WORKER).forEach(SimulatedNode::crash);
    runLoad(20 * CAPACITY, 4);
    getNodes(NodeRole.WORKER).forEach(SimulatedNode::restart);
    simulation.runUntil(
        () ->
            getNodes(NodeRole.WORKER).getFirst().getMetric("sealflow_shard_output_rows_total")
                > 5 * CAPACITY,
        TIMEOUT);
    getNodes(NodeRole.WORKER).get(workerIndex).setCpuSpeed(2);
    runLoad(0, 20);
    assertCurrent();
  }

  @Test
  void openWindowsThatFillTheMemoryLeaveTheInputInItsLogsUntilTheyAreSealed() {
    memoryBudgetBytes = 1 << 20;
    // With more of the disk's 1 TiB, the windows would spill and the shards read on.
    diskReserveBytes = 900L << 30;
    stuckProducerCount = 1;
    startJob(Job.ALERTS);

    runLoad(CAPACITY / 8, 40);

    assertThat(getDeliveredCount()).isBetween(1L, sentCount / 2);
    assertThat(getNodes(NodeRole.WORKER))
        .allMatch(node -> node.getMetric("sealflow_shard_state_memory_full") == 1);
    assertThat(await(admin.getStalls()).getFirst().cause()).contains("'events'", "'0'");
    stuckProducerCount = 0;
    runLoad(CAPACITY / 8, 10);
    assertCurrent();
  }

  @Test
  void longCheckpointsDelayNoOutputWhileBothRemainingReplicasAreNeeded() {
    snapshotMillis = 4000;
    startJob(Job.SEAL);
    getNodes(NodeRole.WORKER).getFirst().losePower();
    int rate = CAPACITY / 4;

    for (int second = 0; second < 15; second++) {
      runLoad(rate, 1);
      assertThat(sentCount - getDeliveredCount()).isLessThanOrEqualTo(rate);
    }

    assertThat(getNodes(NodeRole.WORKER).subList(1, 3))
        .allMatch(node -> node.getMetric("sealflow_shard_checkpoint_write_seconds") >= 4)
        .allMatch(node -> node.getMetric("sealflow_shard_checkpoint_pause_seconds") < 0.01);
    assertCurrent();
  }

  @Test
  void workerThatIsTooSlowForGoodStaysSecondsBehind() {
    startJob(Job.ALL_MODES);
    SimulatedNode slowWorker = getNodes(NodeRole.WORKER).getFirst();
    slowWorker.setCpuSpeed(0.2);

    double maxLag = 0;
    for (int second = 0; second < 40; second++) {
      runLoad(CAPACITY / 2, 1);
      maxLag = Math.max(maxLag, slowWorker.getMetric("sealflow_shard_lag_steps"));
      assertThat(sentCount - getDeliveredCount()).isLessThan(3L * CAPACITY / 2);
    }

    // The sum of three stages, with one step a second.
    assertThat(maxLag).isLessThan(45);
    assertThat(slowWorker.getMetric("sealflow_shard_checkpoint_downloads_total")).isPositive();
    assertEvaluationCountBelow(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ALERTS"})
  void secondShardDoublesTheThroughputWithoutAPauseDespiteABacklogOfAMinute(Job job) {
    layout = new ClusterLayout(3, 3, 6);
    idleShardCount = 1;
    startJob(job);
    int capacity = CAPACITY / 10;
    getNodes(NodeRole.WORKER).forEach(node -> node.setCpuSpeed(0.1));
    runLoad(4 * capacity, 22);
    assertThat(sentCount - getDeliveredCount()).isGreaterThan(60L * capacity);

    CompletableFuture<?> resharding = startResharding(job);
    for (int second = 0; second < 20; second += 5) {
      assertThat(measureThroughput(capacity, 5)).isGreaterThan(capacity / 2);
    }

    assertThat(resharding).isCompleted();
    assertThat(measureThroughput(capacity, 20)).isGreaterThan(2L * capacity * 8 / 10);
    runLoad(0, 40);
    assertCurrent();
  }

  /** The budget gives the least limit of unmatched rows, which a few chunks exceed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unorderedOutputDoesNotStallIfReplicasBeginABurstInDifferentOrders(boolean reshards) {
    idleShardCount = reshards ? 1 : 0;
    layout = new ClusterLayout(3, 9, 3 + 3 * idleShardCount);
    memoryBudgetBytes = 1 << 20;
    startJob(Job.ARRIVAL);
    runLoad(0, 2);
    // The fastest server of each zone has other logs.
    getNodes(NodeRole.INGEST).forEach(node -> node.setCpuSpeed(4));
    List.of(0, 4, 8).forEach(index -> getNodes(NodeRole.INGEST).get(index).setCpuSpeed(40));
    getNodes(NodeRole.WORKER).forEach(node -> node.setCpuSpeed(8));
    for (int count = 0; count < 6; count++) {
      producers.forEach(producer -> sendEvents(producer, 8000));
      simulation.runFor(Duration.ofMillis(100));
    }

    CompletableFuture<?> resharding =
        reshards ? startResharding(Job.ARRIVAL) : CompletableFuture.completedFuture(null);

    assertThat(measureLongestStall()).isLessThan(Duration.ofMillis(500));
    assertThat(resharding).isCompleted();
    assertCurrent();
  }

  /** Returns the longest time without output until the backlog has been delivered. */
  private Duration measureLongestStall() {
    Duration period = Duration.ofMillis(50);
    int maxPeriodCount = 0;
    for (int periodCount = 0; getDeliveredCount() < sentCount; ) {
      long startCount = getDeliveredCount();
      simulation.runFor(period);
      deliveredCounts.replaceAll((consumer, count) -> count + readCounts(consumer));
      periodCount = getDeliveredCount() == startCount ? periodCount + 1 : 0;
      maxPeriodCount = Math.max(maxPeriodCount, periodCount);
      assertThat(period.multipliedBy(periodCount)).isLessThan(TIMEOUT);
    }
    return period.multipliedBy(maxPeriodCount);
  }

  /** Gives the stages a shard on each idle worker. */
  private CompletableFuture<?> startResharding(Job job) {
    idleShardCount = 0;
    var status = await(replacements.getStatus());
    CheckedChange checked =
        CheckedChange.check(
            status,
            await(admin.downloadBundle(status.deployment())),
            createBundle(job),
            CheckedChange.Overrides.NONE);
    return replacements.replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void addedIngestNodesEvaluateTheBacklogOfOverloadedOnes(Job job) {
    int capacity = 2 * CAPACITY;
    addIngestNodesUnderOverload(job, 3 * capacity);
    runLoad(3 * capacity, 20);

    int minPercent = job == Job.ORDER ? 90 : 80;
    assertThat(measureThroughput(3 * capacity, 10)).isGreaterThan(4L * capacity * minPercent / 100);
    runLoad(0, 30);
    assertCurrent();
  }

  @Test
  void backlogSurvivesFaultsWhileAddedIngestNodesCopyIt() {
    int rate = 4 * CAPACITY;
    ClusterMetadata metadata = addIngestNodesUnderOverload(Job.SEAL, rate);
    for (int second = 0; findCopiedSegments(metadata).isEmpty(); second++) {
      assertThat(second).isLessThan(15);
      runLoad(rate, 1);
    }

    List<Integer> nodeIds = findCopiedSegments(metadata).getFirst().getNodeIds();
    simulation.getNode(nodeIds.getFirst()).losePower();
    getNodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
    getNodes(NodeRole.CONTROLLER).forEach(SimulatedNode::restart);
    runLoad(rate, 5);
    simulation.getNode(nodeIds.getLast()).losePower();
    runLoad(0, 40);

    assertCurrent();
    assertThat(findCopiedSegments(metadata)).isEmpty();
  }

  /** Offers three ingest nodes {@code eventsPerSecond} for 20 s, and then adds nine. */
  ClusterMetadata addIngestNodesUnderOverload(Job job, int eventsPerSecond) {
    layout = new ClusterLayout(3, 12, 3);
    // A simulated node evaluates on its event loop, so the overload also delays acknowledgements.
    configureProducer = options -> options.withMaxBufferedEvents(eventsPerSecond * 3);
    SealflowClient client = startJob(job);
    List<SimulatedNode> addedNodes = getNodes(NodeRole.INGEST).subList(3, 12);
    addedNodes.forEach(node -> await(admin.setDraining(node.getSpec().name(), true)));
    runLoad(0, 10);
    getNodes(NodeRole.WORKER).forEach(node -> node.setCpuSpeed(20));
    runLoad(eventsPerSecond, 20);
    addedNodes.forEach(node -> await(admin.setDraining(node.getSpec().name(), false)));
    return client.getMetadata();
  }

  private static List<WrittenLog.Segment> findCopiedSegments(ClusterMetadata metadata) {
    return metadata.getWrittenLogs().stream()
        .flatMap(log -> log.segments().stream())
        .filter(segment -> segment.isTakingOver(segment.getNodeIds().getFirst()))
        .toList();
  }

  /** Returns the events a second that the sinks get under the load {@code eventsPerSecond}. */
  private long measureThroughput(int eventsPerSecond, int seconds) {
    long startCount = getDeliveredCount();
    runLoad(eventsPerSecond, seconds);
    return (getDeliveredCount() - startCount) / seconds;
  }

  private SealflowClient startJob(Job job) {
    CompiledPipeline.Compiler compiler = new PipelineCompiler();
    SealflowClient client =
        new AssembledCluster(
                simulation,
                layout.createNodes(),
                new WorkerSettings(
                    memoryBudgetBytes, Duration.ofSeconds(2), 1 << 20, 1 << 15, diskReserveBytes),
                new JournalSettings(1 << 20, 1 << 20, 1L << 30, 0, Duration.ofMillis(2)),
                node ->
                    bundle ->
                        new CostlyPipeline(
                            compiler.compile(bundle),
                            nanos -> simulation.getNode(node.id()).consumeCpu(nanos),
                            SECOND_NANOS / CAPACITY / 2,
                            SECOND_NANOS / CAPACITY / job.fullRateStageCount,
                            snapshotMillis))
            .connect(simulation.addClient());
    admin = client.getAdminClient();
    replacements = new ReplacementClient(client);
    Bundle bundle = createBundle(job);
    await(admin.deploy(bundle, compiler.compile(bundle).getTopology()));
    for (String sink : job.getSinks()) {
      deliveredCounts.put(await(client.openConsumer(ConsumerOptions.of(sink))), 0L);
    }
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(
          await(
              client.openProducer(
                  configureProducer.apply(ProducerOptions.of("events", "" + index)))));
    }
    return client;
  }

  private Bundle createBundle(Job job) {
    return Bundles.create(
        PIPELINE.formatted(PRODUCER_COUNT, job.components, job.formatSinks()),
        Map.of(
            PlannerOptions.COMBINE,
            "false",
            PlannerOptions.SHARDS,
            String.valueOf(layout.workerCount() / 3 - idleShardCount)));
  }

  private void runLoad(int eventsPerSecond, int seconds) {
    for (int period = 0; period < seconds * PERIODS_PER_SECOND; period++) {
      long endMillis = eventTimeMillis + 1000 / PERIODS_PER_SECOND;
      for (Producer producer : producers) {
        if (eventsPerSecond > 0) {
          sendEvents(producer, eventsPerSecond / PERIODS_PER_SECOND / PRODUCER_COUNT);
        }
        if (endMillis % 1000 == 0 && producers.indexOf(producer) >= stuckProducerCount) {
          var _ = producer.seal(endMillis);
        }
      }
      eventTimeMillis = endMillis;
      simulation.runFor(Duration.ofSeconds(1).dividedBy(PERIODS_PER_SECOND));
      deliveredCounts.replaceAll((consumer, count) -> count + readCounts(consumer));
    }
  }

  private void sendEvents(Producer producer, int count) {
    long[] ids = LongStream.range(sentCount, sentCount + count).toArray();
    long[] times = new long[count];
    Arrays.fill(times, eventTimeMillis);
    var _ =
        producer.sendBatch(
            Batch.of(
                count,
                Column.of(FieldType.INT64, ids),
                Column.of(FieldType.TIMESTAMP, times),
                Column.of(
                    FieldType.INT64, simulation.getRandom().longs(count, 0, KEY_COUNT).toArray())));
    sentCount += count;
  }

  private static long readCounts(SinkConsumer consumer) {
    long count = 0;
    try {
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        count += Arrays.stream(batch.getRows().getColumn(0).values(), 0, batch.getRowCount()).sum();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return count;
  }

  /** Returns the events that all sinks have processed. */
  long getDeliveredCount() {
    return Collections.min(deliveredCounts.values());
  }

  /** Stops the load, after which every sink must have each event once within a second. */
  private void assertCurrent() {
    runLoad(0, 1);
    assertThat(deliveredCounts.values()).containsOnly(sentCount);
  }

  private void assertEvaluationCountBelow(double maxCountPerEvent) {
    Map<String, Double> rowCountsByZone =
        getNodes(NodeRole.INGEST).stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.getSpec().zone(),
                    Collectors.summingDouble(
                        node -> node.getMetric("sealflow_feed_evaluated_rows_total"))));
    assertThat(rowCountsByZone.values())
        .allMatch(rowCount -> rowCount < maxCountPerEvent * (double) sentCount);
  }

  private List<SimulatedNode> getNodes(NodeRole role) {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(role))
        .toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
