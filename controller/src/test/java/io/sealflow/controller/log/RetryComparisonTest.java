package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import java.util.Random;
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

    assertThat(findConflicts(successor, 0, 100, id -> false)).isEmpty();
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
      assertThat(findConflicts(successor, start, end, id -> false)).isEmpty();
      assertThat(findConflicts(successor, 0, count, id -> id == start))
          .contains((long) start)
          .hasSizeLessThan(count / 16);
    }
    assertThat(findConflicts(successor, 0, 3, id -> true)).hasSize(3);
    assertThat(findConflicts(successor, 20_000, 25_000, id -> true)).hasSize(5_000);
  }

  @Test
  void acceptsRetriesOfEventsWhoseDigestsACrashHasLost() {
    Producer producer = cluster.openProducer();
    producer.sendBatch(0, createBatch(0, 10, id -> false));
    producer.flush();
    cluster.await(producer.sendBatch(10, createBatch(10, 20, id -> false)));
    Producer successor = cluster.openProducer();
    successor.sendBatch(20, createBatch(20, 30, id -> false));

    assertThat(findConflicts(successor, 0, 30, id -> false)).isEmpty();
    assertThat(findConflicts(successor, 0, 30, id -> id == 25)).containsExactly(25L);
  }

  @Test
  void refusesASuccessorThatNumbersFromTheStartAfterACrashWithoutAFlush() {
    SimulatedClient process = cluster.simulation.addClient();
    cluster.await(cluster.openProducer(process).sendBatch(0, createBatch(0, 500, id -> false)));
    cluster.runFor(300);
    process.crash();
    Producer successor = cluster.openProducer();

    assertThat(findConflicts(successor, 0, 500, id -> false)).isEmpty();
    assertThat(findConflicts(successor, 0, 500, id -> true)).hasSize(500);
  }

  private List<Long> findConflicts(Producer producer, int start, int end, IntPredicate isChanged) {
    return cluster
        .await(producer.sendBatch(start, createBatch(start, end, isChanged)))
        .refusals()
        .stream()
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
