package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Advances the partitions of an import in rounds. A partition that waits for credit is left out,
 * because only the seals of the others can free the space that it needs. During a large round, the
 * records of the next one are polled (journal/kafka-rates.md).
 */
final class ImportScheduler {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration READ_AHEAD_TIMEOUT = Duration.ofMillis(1);

  /** A smaller round has no backlog behind it that would repay frequent polls. */
  private static final int MIN_READ_AHEAD_ROUND_RECORDS = 2000;

  private final Consumer<byte[], byte[]> reader;
  private final Map<TopicPartition, PartitionImport> imports;
  private final PolledRecords polled;
  private int roundRecordCount;

  ImportScheduler(Consumer<byte[], byte[]> reader, Map<TopicPartition, PartitionImport> imports) {
    this.reader = reader;
    this.imports = imports;
    polled = new PolledRecords(reader);
  }

  Map<TopicPartition, PartitionImport> imports() {
    return imports;
  }

  /** Gives records to the partitions that have none left; returns whether any has received some. */
  boolean pollRecords() {
    List<TopicPartition> empty = findPartitions(PartitionImport::needsRecords);
    if (findPartitions(PartitionImport::canSendSlice).isEmpty()
        && empty.stream().noneMatch(polled::hasRecords)) {
      polled.selectPartitions(empty);
      Duration timeout = POLL_TIMEOUT;
      while (polled.pollRecords(timeout) && !polled.isFull()) {
        timeout = Duration.ZERO;
      }
    }
    roundRecordCount = 0;
    for (TopicPartition partition : empty) {
      PartitionImport target = Objects.requireNonNull(imports.get(partition));
      PolledRecords.Partition taken = polled.takeRecords(partition);
      roundRecordCount += taken.records.size();
      target.setRecords(taken.records, taken.nextPosition);
      target.sealIfIdle(
          () -> reader.endOffsets(List.of(partition)).getOrDefault(partition, Long.MAX_VALUE));
    }
    return roundRecordCount > 0;
  }

  /** Throws if the session of a partition without records has ended. */
  void checkIdleSessions() throws InterruptedException, ExecutionException {
    for (PartitionImport target : imports.values()) {
      target.checkIdleSession();
    }
  }

  /** Returns the offsets without a record that the polls since the last call have passed. */
  Map<TopicPartition, NavigableMap<Long, Long>> takeOffsetGaps() {
    Map<TopicPartition, NavigableMap<Long, Long>> gaps = new HashMap<>();
    imports.forEach((partition, target) -> gaps.put(partition, target.takeOffsetGaps()));
    gaps.values().removeIf(Map::isEmpty);
    return gaps;
  }

  /** Sends one slice of each partition that has none outstanding, and collects the outcomes. */
  void sendSlices() throws InterruptedException, ExecutionException {
    List<PartitionImport> senders =
        imports.values().stream().filter(PartitionImport::canSendSlice).toList();
    // Parsing takes most of an import's time, and partitions share no state.
    Runnable send = () -> senders.parallelStream().forEach(PartitionImport::sendSlice);
    if (roundRecordCount < MIN_READ_AHEAD_ROUND_RECORDS) {
      send.run();
    } else {
      polled.selectPartitions(findPartitions(each -> each.needsRecords() || each.canSendSlice()));
      readAhead(ForkJoinPool.commonPool().submit(send), senders);
    }
    for (PartitionImport target : imports.values()) {
      target.collectOutcomes();
    }
  }

  /** Only {@code sending} may use {@code senders} until it is done. */
  private void readAhead(ForkJoinTask<?> sending, List<PartitionImport> senders)
      throws InterruptedException {
    while (!polled.isFull()
        && (!sending.isDone() || senders.stream().anyMatch(PartitionImport::awaitsOutcomes))) {
      polled.pollRecords(READ_AHEAD_TIMEOUT);
    }
    try {
      sending.get();
    } catch (ExecutionException _) {
      // Throws the failure of the task without a wrapper.
      sending.join();
    }
  }

  private List<TopicPartition> findPartitions(Predicate<PartitionImport> condition) {
    return imports.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
