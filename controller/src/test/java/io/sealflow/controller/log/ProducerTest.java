package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ProducerOptions.AutoSeal;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTest {
  private static final ProducerOptions OPTIONS = ProducerOptions.of(LogCluster.SOURCE, "first");
  private static final long NOW = Simulation.START_WALL_CLOCK_MILLIS;

  private LogCluster cluster = new LogCluster(3, 3);

  @Test
  void savesSingleEventsAndBatchesInCallOrder() {
    Producer producer = cluster.openProducer();
    assertThat(producer.getLastSavedSequence()).isEqualTo(-1);
    CompletableFuture<Long> first = producer.send(List.of(10, Instant.ofEpochMilli(5), 1L));
    CompletableFuture<SendResult> batch = producer.sendBatch(createBatch(11, 20_000, 5));
    assertThat(cluster.await(producer.send(List.of(20_011, 5, 1)))).isEqualTo(20_001);
    assertThat(first).isCompletedWithValue(0L);
    assertThat(batch).isCompletedWithValue(new SendResult(1, 20_000, List.of()));
    assertThat(getServedIds()).isEqualTo(LongStream.range(10, 20_012).boxed().toList());
  }

  @Test
  void refusesExactlyTheSealedKeysAndTimes() {
    Producer producer = cluster.openProducer();
    producer.seal(250);
    producer.seal(List.of(KeyRange.of(5, 7)), 1000);
    assertThat(getFailure(producer.send(List.of(0, 199, 1))))
        .hasMessageContainingAll("WINDOW_SEALED", "key=1", "before 1970-01-01T00:00:00.200Z");
    assertThat(getFailure(producer.send(List.of(1, 999, 7))).getCode())
        .isEqualTo(Code.WINDOW_SEALED);
    producer.send(List.of(2, 200, 4));
    producer.send(List.of(3, 999, 8));
    cluster.await(producer.send(List.of(4, 1000, 5)));
    producer.sealAll();
    assertThat(getFailure(producer.send(List.of(5, Long.MAX_VALUE, 1))).getCode())
        .isEqualTo(Code.WINDOW_SEALED);
    assertThat(getServedIds()).containsExactly(2L, 3L, 4L);
  }

  @Test
  void refusesSealKeysOfOtherTypes() {
    Producer producer = cluster.openProducer();
    for (List<?> values :
        List.<List<?>>of(List.of("7"), List.of(7.0), List.of(true), List.of(7, 7))) {
      assertThatThrownBy(() -> producer.seal(List.of(KeyRange.of(SealKey.ofValues(values))), 100))
          .hasMessageContaining("have the types [int64]");
    }
    cluster.await(producer.seal(List.of(KeyRange.of(SealKey.ofValues(List.of(7)))), 100));
  }

  @Test
  void namesTheFieldOfAnInvalidEventAndSavesTheOthers() {
    Producer producer = cluster.openProducer();
    assertThat(getFailure(producer.send(List.of(0, 0)))).hasMessageContaining("got 2 values");
    assertThat(getFailure(producer.send(List.of(0, "noon", 1)))).hasMessageContaining("'time'");
    assertThat(getFailure(producer.send(Arrays.asList(null, 0, 1))))
        .hasMessageContainingAll("INVALID_EVENT", "'id' is required");
    BatchBuilder builder = new BatchBuilder(LogCluster.SCHEMA);
    builder.addRow(List.of(1, 0, 1000)).addRow(List.of(2, 0, 1001)).addRow(List.of(3, 0, 0));
    assertThat(cluster.await(producer.sendBatch(builder.build())).refusals())
        .containsExactly(
            new SendResult.Refusal(
                1, 4, Code.INVALID_EVENT, "field 'key' is 1001, outside min 0 max 1000"));
    assertThat(getServedIds()).containsExactly(1L, 3L);
  }

  @Test
  void retryGetsItsOriginalOutcomeAfterSealTruncationAndRestartOfEverything() {
    SimulatedClient process = cluster.simulation.addClient();
    Producer producer = cluster.openProducer(process);
    producer.send(10, List.of(10, 50, 1));
    producer.seal(100);
    assertThat(getFailure(producer.send(20, List.of(20, 50, 1))).getCode())
        .isEqualTo(Code.WINDOW_SEALED);
    cluster.runFor(100);
    process.crash();
    cluster.truncateLogs(FIRST_LOG.group(), 1, 0);
    cluster.runFor(500);
    assertThat(cluster.getRole(0).readCommitted(FIRST_LOG, 0)).isNull();
    cluster.simulation.getNodes().forEach(SimulatedNode::losePower);
    cluster.simulation.getNodes().forEach(SimulatedNode::restart);
    Producer successor = cluster.openProducer();
    assertThat(successor.getLastSavedSequence()).isEqualTo(20);
    assertThat(cluster.await(successor.send(10, List.of(10, 50, 1)))).isEqualTo(10);
    assertThat(getFailure(successor.send(20, List.of(20, 50, 1))).getCode())
        .isEqualTo(Code.WINDOW_SEALED);
    assertThat(getFailure(successor.send(List.of(21, 50, 1))).getCode())
        .isEqualTo(Code.WINDOW_SEALED);
    assertThat(getServedIds()).containsExactly(10L);
  }

  @Test
  void eventWhoseAcknowledgementWasLostIsSavedOnceAndNeverLate() {
    SimulatedClient process = cluster.simulation.addClient();
    Producer producer = cluster.openProducer(process);
    cluster.ingestNodes.forEach(
        node -> cluster.simulation.getNetwork().cut(node.getAddress(), process.getAddress()));
    CompletableFuture<Long> unacknowledged = producer.send(0, List.of(0, 50, 1));
    cluster.runFor(50);
    Producer successor = cluster.openProducer();
    successor.seal(100);
    assertThat(cluster.await(successor.send(0, List.of(0, 50, 1)))).isZero();
    assertThat(getFailure(unacknowledged).getCode()).isEqualTo(Code.PRODUCER_FENCED);
    assertThat(getServedIds()).containsExactly(0L);
  }

  @Test
  void reportsALateEventOnlyOnceItsRefusalIsDurable() {
    Producer producer = cluster.openProducer();
    cluster.await(producer.seal(100));
    cluster.ingestNodes.forEach(SimulatedNode::pause);
    CompletableFuture<Long> late = producer.send(List.of(0, 50, 1));
    cluster.runFor(500);
    assertThat(late).isNotDone();
    cluster.ingestNodes.forEach(SimulatedNode::resume);
    assertThat(getFailure(late).getCode()).isEqualTo(Code.WINDOW_SEALED);
  }

  @Test
  void successorKnowsTheOutcomeOfEveryRecentSequenceNumber() {
    Producer producer = cluster.openProducer();
    producer.seal(100);
    int count = ProducerState.RECENT_SEQUENCE_COUNT;
    for (int sequence = 0; sequence < 2 * count; sequence++) {
      producer.send(List.of(sequence, sequence % 2 == 0 ? 50 : 150, 1));
    }
    cluster.await(producer.seal(200));

    Producer successor = cluster.openProducer();
    BatchBuilder retries = new BatchBuilder(LogCluster.SCHEMA);
    for (int sequence = count; sequence < 2 * count; sequence++) {
      retries.addRow(List.of(sequence, sequence % 2 == 0 ? 50 : 150, 1));
    }
    SendResult result = cluster.await(successor.sendBatch(count, retries.build()));

    assertThat(result.refusals())
        .hasSize(count / 2)
        .allMatch(refusal -> refusal.row() % 2 == 0 && refusal.code() == Code.WINDOW_SEALED);
  }

  @Test
  void reportsAnUnknownOutcomeForARetryBeyondTheRetainedRefusals() {
    Producer producer = openProducer(OPTIONS.withImmutableInput());
    producer.seal(100);
    for (int sequence = 0; sequence < 2 * ProducerState.RECENT_SEQUENCE_COUNT; sequence++) {
      producer.send(List.of(sequence, sequence % 2 == 0 ? 50 : 150, 1));
    }
    assertThat(getFailure(producer.send(0, List.of(0, 50, 1))).getCode())
        .isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(cluster.await(producer.send(1, List.of(1, 150, 1)))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesNoCorrectedEventUnderAForgottenRefusal(boolean isLate) {
    Producer producer = cluster.openProducer();
    producer.seal(100);
    List<Integer> refusedValues = isLate ? List.of(0, 50, 1) : List.of(0, 150, 1001);
    for (int sequence = 0; sequence < 2 * ProducerState.RECENT_SEQUENCE_COUNT; sequence++) {
      producer.send(sequence % 2 == 0 ? refusedValues : List.of(sequence, 150, 1));
    }
    assertThat(getFailure(producer.send(0, List.of(0, 150, 1))).getCode())
        .isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void refusesASkippedSequenceNumberInsteadOfDroppingItsEvent() {
    Producer producer = cluster.openProducer();
    producer.sendBatch(new long[] {3, 4, 9}, createBatch(0, 3, 0));
    assertThat(getFailure(producer.send(7, List.of(7, 0, 1)))).hasMessageContaining("skipped");
    assertThat(cluster.await(producer.send(4, List.of(1, 0, 1)))).isEqualTo(4);
    assertThat(getServedIds()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void successorRefusesASkippedSequenceNumberAfterTruncationAndRestartOfEverything() {
    Producer producer = cluster.openProducer();
    cluster.await(producer.sendBatch(new long[] {3, 4, 9}, createBatch(0, 3, 0)));
    producer.abort();
    cluster.runFor(100);
    cluster.truncateLogs(FIRST_LOG.group(), 1, 0);
    cluster.runFor(500);
    cluster.simulation.getNodes().forEach(SimulatedNode::losePower);
    cluster.simulation.getNodes().forEach(SimulatedNode::restart);
    Producer successor = cluster.openProducer();
    Batch retries = createBatch(0, 3, 0).gather(new int[] {0, 0, 0, 0, 1, 0, 0, 0, 0, 2}, 0, 10);
    SendResult result = cluster.await(successor.sendBatch(0, retries));
    assertThat(result.refusals())
        .allMatch(refusal -> refusal.code() == Code.INVALID_EVENT)
        .extracting(SendResult.Refusal::sequence)
        .containsExactly(0L, 1L, 2L, 5L, 6L, 7L, 8L);
  }

  @Test
  void acknowledgesNoRetryThatAForgottenGapMayContain() {
    Producer producer = cluster.openProducer();
    sendOddSequenceNumbers(producer);
    assertThat(getFailure(producer.send(0, List.of(0, 0, 1))).getCode())
        .isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(cluster.await(producer.send(3, List.of(1, 0, 1)))).isEqualTo(3);
  }

  @Test
  void gapsOfImmutableInputNeverMakeTheOutcomeOfARetryUnknown() {
    Producer producer = openProducer(OPTIONS.withImmutableInput());
    sendOddSequenceNumbers(producer);
    sendOddSequenceNumbers(producer);
    assertThat(getServedIds()).hasSize(ProducerState.MAX_SKIPPED_RANGES + 2);
  }

  @Test
  void laterSessionRefusesANumberThatImmutableInputHasSkipped() {
    Producer producer = openProducer(OPTIONS.withImmutableInput());
    cluster.await(producer.sendBatch(new long[] {3, 4, 9}, createBatch(0, 3, 0)));

    assertThat(getFailure(cluster.openProducer().send(7, List.of(7, 0, 1))))
        .hasMessageContaining("skipped");
  }

  /** Leaves two gaps more than a log remembers. */
  private void sendOddSequenceNumbers(Producer producer) {
    long[] sequences = new long[ProducerState.MAX_SKIPPED_RANGES + 2];
    Arrays.setAll(sequences, index -> 2L * index + 1);
    var result = producer.sendBatch(sequences, createBatch(0, sequences.length, 0));
    assertThat(cluster.await(result).refusals()).isEmpty();
  }

  @Test
  void sealsByWallClockWhileIdle() {
    Producer producer =
        openProducer(OPTIONS.withAutoSeal(AutoSeal.WALL_CLOCK, Duration.ofSeconds(1)));
    cluster.runFor(5000);
    long nowMillis = NOW + cluster.simulation.getElapsedNanos() / 1_000_000;
    assertThat(producer.getSealedRegion().getMinTime())
        .isBetween(nowMillis - 1300, nowMillis - 1000);
    assertThat(cluster.getMetadata().getClosure(0).region().getMinTime())
        .isGreaterThan(nowMillis - 1600);
  }

  @Test
  void futureTimestampAdvancesNoSeal() {
    Producer producer =
        openProducer(OPTIONS.withAutoSeal(AutoSeal.EVENT_TIME, Duration.ofSeconds(1)));
    producer.send(List.of(0, 5000, 1));
    producer.send(List.of(1, NOW + Duration.ofDays(1).toMillis(), 1));
    cluster.runFor(1000);
    assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(4000));
    assertThat(cluster.await(producer.send(List.of(2, 4000, 1)))).isEqualTo(2);
  }

  @Test
  void refusedRowsAdvanceNoSeal() {
    Producer producer =
        openProducer(OPTIONS.withAutoSeal(AutoSeal.EVENT_TIME, Duration.ofSeconds(1)));
    producer.send(0, List.of(0, 5000, 1));
    assertThat(getFailure(producer.send(1, List.of(1, 90_000, 1001))).getCode())
        .isEqualTo(Code.INVALID_EVENT);
    assertThat(getFailure(producer.send(0, List.of(0, 80_000, 1))).getCode())
        .isEqualTo(Code.SEQUENCE_CONFLICT);
    cluster.runFor(1000);
    assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(4000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"seal", "empty seal", "retry"})
  void fencedSessionFailsARequestThatAddsNothing(String kind) {
    SimulatedClient process = cluster.simulation.addClient();
    Producer producer = cluster.openProducer(process);
    producer.send(0, List.of(0, 50, 1));
    producer.flush();
    cluster.await(producer.seal(100));
    cluster.ingestNodes.forEach(
        node -> cluster.simulation.getNetwork().cut(node.getAddress(), process.getAddress()));
    cluster.await(cluster.openProducer().send(1, List.of(1, 150, 1)));

    CompletableFuture<?> outcome =
        switch (kind) {
          case "seal" -> producer.seal(100);
          case "empty seal" -> producer.seal(List.of(), 100);
          default -> producer.send(0, List.of(0, 50, 1));
        };
    cluster.runFor(50);
    cluster.simulation.getNetwork().heal();

    assertThat(getFailure(outcome).getCode()).isEqualTo(Code.PRODUCER_FENCED);
  }

  @Test
  void fullDisksHoldBackEventsButNotTheMarksAheadOfThem() {
    cluster =
        new LogCluster(3, 3, JournalSettings.SMALL.withBudgetBytes(200_000), Source.NO_TIMEOUT);
    Producer producer = cluster.openProducer();
    CompletableFuture<SendResult> blocked;
    int rowCount = 0;
    do {
      blocked = producer.sendBatch(createBatch(rowCount, 4000, 700));
      rowCount += 4000;
      cluster.runFor(200);
    } while (blocked.isDone());
    CompletableFuture<Void> seal = producer.seal(2000);
    cluster.runFor(5000);
    assertThat(blocked).isNotDone();
    assertThat(cluster.getMetadata().getClosure(0).region()).isEqualTo(SealMap.ofAllKeys(700));
    cluster.truncateLogs(FIRST_LOG.group(), 1, 0);
    cluster.await(seal);
    assertThat(blocked.join().refusals()).isEmpty();
    assertThat(getServedIds()).hasSize(rowCount);
  }

  @Test
  void endsWithExplicitErrorsWhenNoQuorumAnswers() {
    Producer producer =
        openProducer(OPTIONS.withTimeout(Duration.ofSeconds(5)).withMaxBufferedEvents(1));
    cluster.ingestNodes.subList(0, 2).forEach(SimulatedNode::crash);
    CompletableFuture<Long> first = producer.send(List.of(0, 0, 1));
    assertThat(getFailure(producer.send(List.of(1, 0, 1))).getCode()).isEqualTo(Code.BUFFER_FULL);
    assertThat(getFailure(first).getCode()).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void removedProducerIsFencedAndRejoinsBehindTheClosedRegion() {
    Producer producer = cluster.openProducer();
    Producer other = openProducer(ProducerOptions.of(LogCluster.SOURCE, "other"));
    cluster.await(producer.send(List.of(0, 50, 1)));
    cluster.await(other.seal(500));
    cluster.await(cluster.createAdmin().removeProducer(LogCluster.SOURCE, "first"));
    assertThat(getFailure(producer.send(List.of(1, 50, 1))).getCode())
        .isEqualTo(Code.PRODUCER_FENCED);
    cluster.runFor(1000);
    Producer successor = cluster.openProducer();
    assertThat(successor.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(500));
    assertThat(cluster.await(successor.send(0, List.of(0, 50, 1)))).isZero();
    assertThat(getServedIds()).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionTimeoutClosesWindowsOnlyBehindTheRecoveredEvents(boolean hasSessionTimeout) {
    cluster = new LogCluster(3, 3, JournalSettings.SMALL, 2000);
    SimulatedClient process = cluster.simulation.addClient();
    Producer paused =
        cluster.openProducer(
            process, hasSessionTimeout ? OPTIONS : OPTIONS.withoutSessionTimeout());
    cluster.await(openProducer(ProducerOptions.of(LogCluster.SOURCE, "other")).seal(500));
    cluster.await(paused.send(List.of(0, 50, 1)));
    process.pause();
    cluster.runFor(10_000);
    SourceClosure closure = cluster.getMetadata().getClosure(0);
    assertThat(closure.region().isEmpty()).isEqualTo(!hasSessionTimeout);
    assertThat(closure.getOffset(0)).isEqualTo(hasSessionTimeout ? 1 : 0);
    process.resume();
    CompletableFuture<Long> next = paused.send(List.of(1, 50, 1));
    cluster.runUntil(next::isDone);
    assertThat(next.isCompletedExceptionally()).isEqualTo(hasSessionTimeout);
    assertThat(getServedIds()).isEqualTo(hasSessionTimeout ? List.of(0L) : List.of(0L, 1L));
  }

  @Test
  void refusesToOpenAnUnknownSourceOrAnotherProducersName() {
    SealflowClient client =
        cluster.connect(
            cluster.simulation.addClient(new Principal(Principal.Role.PRODUCER, "events/other")));
    assertThat(getFailure(client.openProducer(OPTIONS))).hasMessageContaining("may not act as");
    client = cluster.connect(cluster.simulation.addClient());
    assertThat(getFailure(client.openProducer(ProducerOptions.of("missing", "first"))))
        .hasMessageContainingAll("OPEN_FAILED", "missing");
  }

  @Test
  void acknowledgesAfterACrashWhenTheGapsOfManyLogsAreFilledByASlowPeer() {
    SimulatedNetwork network = cluster.simulation.getNetwork();
    SimulatedClient process = cluster.simulation.addClient();
    SealflowClient client = cluster.connect(process);
    List<Producer> producers =
        IntStream.range(0, 120)
            .mapToObj(index -> ProducerOptions.of(LogCluster.SOURCE, "p" + index))
            .map(options -> cluster.await(client.openProducer(options)))
            .toList();
    network.cut(process.getAddress(), 2);
    cluster.await(sendFromEach(producers));
    network.heal();
    network.setDelay(1, 2, Duration.ofMillis(600));
    cluster.ingestNodes.getFirst().crash();

    cluster.simulation.runUntilDone(sendFromEach(producers), Duration.ofSeconds(10));
    assertThat(producers).allMatch(producer -> producer.getLastSavedSequence() == 1);
  }

  private static CompletableFuture<Void> sendFromEach(List<Producer> producers) {
    return CompletableFuture.allOf(
        producers.stream()
            .map(producer -> producer.send(List.of(0, 0, 1)))
            .toArray(CompletableFuture[]::new));
  }

  @Test
  void producersOfOneClientShareMessagesAndSpreadOverAllNodes() {
    cluster = new LogCluster(3, 6);
    SealflowClient client = cluster.connect(cluster.simulation.addClient());
    List<Producer> producers =
        IntStream.range(0, 60)
            .mapToObj(
                index -> client.openProducer(ProducerOptions.of(LogCluster.SOURCE, "p" + index)))
            .toList()
            .stream()
            .map(cluster::await)
            .toList();
    for (int millis = 0; millis < 1000; millis++) {
      producers.forEach(producer -> producer.send(List.of(0, 0, 1)));
      cluster.runFor(1);
    }
    assertThat(cluster.simulation.getNetwork().getMessageCount(LogMessages.Appends.class))
        .isLessThan(6 * 200);
    assertThat(cluster.ingestNodes).allMatch(node -> node.getMetric("sealflow_ingest_logs") == 30);
    SimulatedNode added = cluster.addIngestNode();
    cluster.runUntil(() -> added.getMetric("sealflow_ingest_logs") == 20);
  }

  private Producer openProducer(ProducerOptions options) {
    return cluster.openProducer(cluster.simulation.addClient(), options);
  }

  private List<Long> getServedIds() {
    cluster.runFor(200);
    return cluster.getServedIds(FIRST_LOG);
  }

  private ProducerException getFailure(CompletableFuture<?> future) {
    cluster.runUntil(future::isDone);
    return (ProducerException) future.exceptionNow();
  }

  private static Batch createBatch(long firstId, int rowCount, long time) {
    BatchBuilder builder = new BatchBuilder(LogCluster.SCHEMA);
    for (int row = 0; row < rowCount; row++) {
      builder.addRow(List.of(firstId + row, time, row % 1000));
    }
    return builder.build();
  }
}
