package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.metadata.DigestArchive;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RetiredProducer;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A different event under a used sequence number must not be reported as saved. */
class RetryComparisonTest {
  private final LogCluster cluster = new LogCluster(3, 3);

  @Test
  void refusesExactlyTheChangedEventsAfterTruncationAndRestartOfEverything() {
    Producer producer = cluster.openProducer();
    producer.sendBatch(0, createBatch(0, 100, id -> false));
    assertThat(findConflicts(producer, 0, 100, id -> id == 7)).containsExactly(7L);
    cluster.runFor(100);
    cluster.truncateLogs(LogCluster.FIRST_LOG.group(), 2, 0);
    cluster.runFor(500);
    cluster.simulation.getNodes().forEach(SimulatedNode::losePower);
    cluster.simulation.getNodes().forEach(SimulatedNode::restart);

    Producer successor = cluster.openProducer();

    assertThat(sendRange(successor, 0, 100, id -> false)).isEmpty();
    assertThat(findConflicts(successor, 90, 110, id -> id % 5 == 0)).containsExactly(90L, 95L);
    assertThat(successor.getLastSavedSequence()).isEqualTo(109);
  }

  @Test
  void findsOneChangedEventOfALongInputAndNoConflictInAnyRetry() {
    int count = 60_000;
    Producer producer = cluster.openProducer();
    for (int start = 0; start < count; start += 5_000) {
      producer.sendBatch(start, createBatch(start, start + 5_000, id -> false));
      cluster.await(producer.flush());
    }
    Producer successor = cluster.openProducer();
    Random random = new Random(1);

    for (int round = 0; round < 20; round++) {
      int start = random.nextInt(count);
      int end = Math.min(count, start + 1 + random.nextInt(9_000));
      // Only the partly repeated ranges at both ends may be unknown.
      assertThat(sendRange(successor, start, end, id -> false))
          .allMatch(refusal -> refusal.code() == Code.OUTCOME_UNKNOWN && !refusal.isConflict())
          .allMatch(
              refusal ->
                  Math.min(refusal.sequence() - start, end - refusal.sequence()) <= count / 32);
      assertThat(sendRange(successor, 0, count, id -> false)).isEmpty();
      assertThat(sendRange(successor, 0, count, id -> id == start))
          .allMatch(
              refusal -> refusal.sequence() == start || refusal.code() == Code.OUTCOME_UNKNOWN)
          .allMatch(SendResult.Refusal::isConflict)
          .extracting(SendResult.Refusal::sequence)
          .contains((long) start)
          .hasSizeLessThan(count / 16);
    }
    assertThat(findConflicts(successor, 0, 3, id -> true)).hasSize(3);
    assertThat(sendRange(successor, 20_000, 25_000, id -> true))
        .allMatch(SendResult.Refusal::isConflict)
        .hasSize(5_000);
  }

  @Test
  void comparesEventsThatNoFlushHasFollowed() {
    Producer producer = cluster.openProducer();
    producer.sendBatch(0, createBatch(0, 10, id -> false));
    producer.flush();
    cluster.await(producer.sendBatch(10, createBatch(10, 20, id -> false)));
    Producer successor = cluster.openProducer();
    successor.sendBatch(20, createBatch(20, 30, id -> false));

    assertThat(sendRange(successor, 0, 30, id -> false)).isEmpty();
    assertThat(findConflicts(successor, 0, 30, id -> id % 10 == 5)).containsExactly(5L, 15L, 25L);
  }

  @Test
  void acknowledgesNoChangedEventAndRefusesNoEqualOneAsAConflict() {
    Producer producer = cluster.openProducer();
    sendRange(producer, 0, 50_000, id -> false);
    sendRange(producer, 50_000, 50_001, id -> false);
    Random random = new Random(2);

    for (int round = 0; round < 200; round++) {
      int start = random.nextInt(47_000);
      int end = start + 1 + random.nextInt(round % 2 == 0 ? 3 : 3_000);
      long changed = random.nextInt(start, end);
      assertThat(sendRange(producer, start, end, id -> id == changed))
          .anyMatch(refusal -> refusal.sequence() == changed)
          .allMatch(
              refusal -> refusal.sequence() == changed || refusal.code() == Code.OUTCOME_UNKNOWN);
    }
  }

  @Test
  void comparesEveryRepeatedRequestAlsoAfterAConflict() {
    Producer producer = cluster.openProducer();
    for (int start = 0; start < 20_000; start += 100) {
      sendRange(producer, start, start + 100, id -> false);
    }
    Producer successor = cluster.openProducer();

    for (int start = 100; start < 20_000; start += 100) {
      assertThat(findConflicts(successor, 3, 4, id -> true)).containsExactly(3L);
      assertThat(sendRange(successor, start, start + 100, id -> false)).isEmpty();
      assertThat(sendRange(successor, start, start + 100, id -> true)).hasSize(100);
    }
  }

  @Test
  void comparesEachEventThatWasUnacknowledgedAtACrash() {
    SimulatedClient process = cluster.simulation.addClient();
    Producer producer = cluster.openProducer(process);
    sendRange(producer, 0, 10_000, id -> false);
    cluster.ingestNodes.forEach(
        node -> cluster.simulation.getNetwork().cut(node.getAddress(), process.getAddress()));
    for (int id = 10_000; id < 100_000; id++) {
      producer.send(List.of(id, 5, 1));
    }
    cluster.runFor(200);
    process.crash();
    Producer successor = cluster.openProducer();
    assertThat(successor.getLastSavedSequence()).isGreaterThan(30_000);

    for (int start = 10_000; start < successor.getLastSavedSequence(); start += 97) {
      int changed = start + 1;
      assertThat(sendRange(successor, start, start + 1, id -> false)).isEmpty();
      assertThat(findConflicts(successor, changed, changed + 1, id -> true)).hasSize(1);
    }
  }

  @Test
  void comparesAReplayInOtherBatchesAndEndsTheWaitForAnIncompleteRange() {
    Producer producer = cluster.openProducer();
    sendRange(producer, 0, 60_000, id -> false);
    cluster.runFor(3000);
    Producer successor = cluster.openProducer();
    assertThat(cluster.getRecord(LogCluster.FIRST_LOG).baseState().getDigestBytes())
        .isLessThan(40_000);
    List<CompletableFuture<SendResult>> results = new ArrayList<>();

    for (int start = 0; start < 30_000; start += 300) {
      results.add(successor.sendBatch(start, createBatch(start, start + 300, id -> false)));
      cluster.runFor(50);
    }

    assertThat(results.stream().flatMap(result -> cluster.await(result).refusals().stream()))
        .isNotEmpty()
        .allMatch(refusal -> refusal.code() == Code.OUTCOME_UNKNOWN)
        .allMatch(refusal -> refusal.sequence() >= 30_000 - 30_000 / 16);
  }

  @Test
  void repeatsTheOutcomesOfARequestWithMoreGapsAndRefusalsThanAreRemembered() {
    Producer producer = cluster.openProducer();
    producer.seal(100);
    BatchBuilder builder = new BatchBuilder(LogCluster.SCHEMA);
    IntStream.range(0, 20_000).forEach(id -> builder.addRow(List.of(id, id % 3 == 0 ? 5 : 500, 1)));
    Batch batch = builder.build();
    long[] sequences = IntStream.range(0, 20_000).mapToLong(id -> 2L * id).toArray();
    SendResult first = cluster.await(producer.sendBatch(sequences, batch));
    cluster.runFor(3000);

    assertThat(cluster.await(cluster.openProducer().sendBatch(sequences, batch)).refusals())
        .extracting(SendResult.Refusal::row)
        .isEqualTo(first.refusals().stream().map(SendResult.Refusal::row).toList());
  }

  @Test
  void retiredNameKeepsItsChecksumsAndRefusals() {
    Producer producer = openProducer("former");
    openProducer("unsealed");
    sendRange(producer, 0, 100, id -> false);
    producer.seal(100);
    assertThat(sendRange(producer, 100, 101, id -> false)).hasSize(1);
    cluster.await(cluster.createAdmin().removeProducer(LogCluster.SOURCE, "former"));
    cluster.deleteRecords(
        cluster
            .getMetadata()
            .getRecords(RecordKey.Kind.MEMBERSHIP_CHANGE, 0, MembershipChange.class));
    cluster.runFor(1000);
    openProducer("other");
    assertThat(cluster.getMetadata().getProducer(LogCluster.FIRST_LOG).name()).isEqualTo("other");

    Producer successor = openProducer("former");

    assertThat(sendRange(successor, 40, 50, id -> false)).isEmpty();
    assertThat(findConflicts(successor, 50, 60, id -> true)).hasSize(10);
    assertThat(sendRange(successor, 100, 101, id -> false))
        .extracting(SendResult.Refusal::code)
        .containsExactly(Code.WINDOW_SEALED);
  }

  @Test
  void refusesASuccessorThatNumbersFromTheStartAfterACrashWithoutAFlush() {
    SimulatedClient process = cluster.simulation.addClient();
    cluster.await(cluster.openProducer(process).sendBatch(0, createBatch(0, 500, id -> false)));
    cluster.runFor(300);
    process.crash();
    Producer successor = cluster.openProducer();

    assertThat(sendRange(successor, 0, 500, id -> false)).isEmpty();
    assertThat(findConflicts(successor, 0, 500, id -> true)).hasSize(500);
  }

  @Test
  void oldestRetiredNamesGetUnknownOutcomesBeyondTheMemoryLimit() {
    for (int index = 0; index < 90; index++) {
      Producer producer = openProducer("name" + index);
      sendRange(producer, 0, 30_000, id -> false);
      producer.abort();
      cluster.await(cluster.createAdmin().removeProducer(LogCluster.SOURCE, "name" + index));
      cluster.deleteRecords(
          cluster
              .getMetadata()
              .getRecords(RecordKey.Kind.MEMBERSHIP_CHANGE, 0, MembershipChange.class));
      cluster.runFor(1000);
    }

    assertThat(
            cluster
                .getMetadata()
                .getRecords(RecordKey.Kind.RETIRED_PRODUCER, 0, RetiredProducer.class)
                .stream()
                .mapToLong(retired -> retired.state().getDigestBytes())
                .sum())
        .isBetween(7L << 20, 9L << 20);
    assertThat(findConflicts(openProducer("name80"), 500, 510, id -> true)).hasSize(10);
    assertThat(sendRange(openProducer("name1"), 500, 510, id -> true))
        .hasSize(10)
        .allMatch(refusal -> refusal.code() == Code.OUTCOME_UNKNOWN);
  }

  @Test
  void acknowledgesEventsWithoutDigestsOnlyForImmutableInput() {
    cluster.appendEventsWithoutDigests(createBatch(0, 10, id -> false));
    Producer successor = cluster.openProducer();

    // The second round follows events that have digests.
    for (int round = 0; round < 2; round++) {
      assertThat(sendRange(successor, 0, 20, id -> true))
          .hasSize(10)
          .allMatch(refusal -> refusal.code() == Code.OUTCOME_UNKNOWN);
    }
    assertThat(successor.getLegacySequenceCount()).isEqualTo(10);
    ProducerOptions immutable = ProducerOptions.of(LogCluster.SOURCE, "first").withImmutableInput();
    assertThat(
            sendRange(
                cluster.openProducer(cluster.simulation.addClient(), immutable),
                0,
                10,
                id -> false))
        .isEmpty();
  }

  @Test
  void comparesOldRequestsAcrossSessionsRollsAndRestarts() {
    Producer producer = cluster.openProducer();
    for (int start = 0; start < 60_000; start += 10) {
      producer.sendBatch(start, createBatch(start, start + 10, id -> false));
      if (start % 15_000 == 14_990) {
        cluster.await(producer.flush());
        cluster.ingestNodes.getFirst().losePower();
        cluster.ingestNodes.getFirst().restart();
        cluster.runUntil(() -> cluster.hasCurrentReplicas(LogCluster.FIRST_LOG));
      } else if (start % 15_000 == 7_000) {
        cluster.await(producer.flush());
        producer = cluster.openProducer();
      }
    }
    cluster.simulation.getNodes().forEach(SimulatedNode::losePower);
    cluster.simulation.getNodes().forEach(SimulatedNode::restart);
    Producer successor = cluster.openProducer();

    for (int start = 0; start < 60_000; start += 370) {
      long changed = start + 3;
      assertThat(sendRange(successor, start, start + 10, id -> false)).isEmpty();
      assertThat(sendRange(successor, start, start + 10, id -> id == changed))
          .anyMatch(refusal -> refusal.sequence() == changed && refusal.isConflict());
    }
    assertThat(
            cluster.getRecord(LogCluster.FIRST_LOG).baseState().recentDigests().requests().pages())
        .hasSize(2);
    assertThat(DigestArchive.getRecord(cluster.getNodeMetadata(0), 0, "first").pages()).isEmpty();
  }

  @Test
  void comparesOldSingleSendsUpToTheSizeLimitOfTheArchive() {
    Producer producer = cluster.openProducer();
    for (int id = 0; id < 100_000; id++) {
      producer.send(List.of(id, 5, 1));
    }
    cluster.runFor(5000);
    Producer successor = cluster.openProducer();

    for (int id = 70_000; id < 100_000; id += 997) {
      assertThat(sendRange(successor, id, id + 1, _ -> false)).isEmpty();
      assertThat(findConflicts(successor, id, id + 1, _ -> true)).hasSize(1);
    }
    assertThat(sendRange(successor, 30_000, 30_001, _ -> true))
        .extracting(SendResult.Refusal::code)
        .containsExactly(Code.OUTCOME_UNKNOWN);
    assertThat(DigestArchive.getRecord(cluster.getMetadata(), 0, "first").getByteCount())
        .isBetween(200L << 10, 256L << 10);
  }

  @Test
  void archivedRequestsFollowTheirNameWhenItsLogIsReused() {
    Producer former = openProducer("former");
    openProducer("unsealed");
    IntStream.range(0, 20_000).forEach(id -> former.send(List.of(id, 5, 1)));
    cluster.runFor(5000);
    cluster.await(cluster.createAdmin().removeProducer(LogCluster.SOURCE, "former"));
    cluster.deleteRecords(
        cluster
            .getMetadata()
            .getRecords(RecordKey.Kind.MEMBERSHIP_CHANGE, 0, MembershipChange.class));
    cluster.runFor(1000);
    Producer other = openProducer("other");
    assertThat(cluster.getMetadata().getProducer(LogCluster.FIRST_LOG).name()).isEqualTo("other");
    IntStream.range(0, 20_000).forEach(id -> other.send(List.of(id, 5, 2)));
    cluster.runFor(5000);

    assertThat(findConflicts(openProducer("other"), 9_000, 9_002, id -> id == 9_000))
        .containsExactly(9_001L);
    assertThat(findConflicts(openProducer("former"), 9_000, 9_002, id -> id == 9_000))
        .containsExactly(9_000L);
  }

  @Test
  void comparesAReplayWhoseRangesExceedTheBufferAndTheTimeout() {
    sendRange(cluster.openProducer(), 0, 40_000, id -> false);
    cluster.runFor(3000);
    Producer successor =
        cluster.openProducer(
            cluster.simulation.addClient(),
            ProducerOptions.of(LogCluster.SOURCE, "first")
                .withMaxBufferedEvents(200)
                .withTimeout(Duration.ofSeconds(2)));
    List<CompletableFuture<SendResult>> results = new ArrayList<>();

    for (int start = 0; start < 40_000; start += 100) {
      results.add(successor.sendBatch(start, createBatch(start, start + 100, id -> id == 9_000)));
      cluster.runFor(300);
    }

    assertThat(results.stream().flatMap(result -> cluster.await(result).refusals().stream()))
        .allMatch(refusal -> refusal.isConflict() && Math.abs(refusal.sequence() - 9_000) < 600)
        .anyMatch(refusal -> refusal.sequence() == 9_000);
  }

  private Producer openProducer(String name) {
    return cluster.openProducer(
        cluster.simulation.addClient(), ProducerOptions.of(LogCluster.SOURCE, name));
  }

  private List<SendResult.Refusal> sendRange(
      Producer producer, int start, int end, IntPredicate isChanged) {
    return cluster.await(producer.sendBatch(start, createBatch(start, end, isChanged))).refusals();
  }

  private List<Long> findConflicts(Producer producer, int start, int end, IntPredicate isChanged) {
    return sendRange(producer, start, end, isChanged).stream()
        .filter(refusal -> refusal.code() == Code.SEQUENCE_CONFLICT)
        .map(SendResult.Refusal::sequence)
        .toList();
  }

  private static Batch createBatch(int start, int end, IntPredicate isChanged) {
    BatchBuilder builder = new BatchBuilder(LogCluster.SCHEMA);
    IntStream.range(start, end)
        .forEach(id -> builder.addRow(List.of(id, 5, isChanged.test(id) ? 2 : 1)));
    return builder.build();
  }
}
