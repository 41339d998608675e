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
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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

  /**
   * The records of all outstanding slices. With their parsed forms, they take about 4 times that.
   */
  private static final long MAX_OUTSTANDING_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** A fetch that was in flight can arrive after its partition has been rewound. */
  private static final Duration REWIND_PERIOD = Duration.ofSeconds(1);

  private final Consumer<byte[], byte[]> reader;

  /**
   * A broker would answer {@link #reader} only after its fetch, which waits for the next record.
   */
  private final Consumer<?, ?> endOffsetReader;

  private final Map<TopicPartition, PartitionImport> imports;
  private final PolledRecords polled;
  private final long maxOutstandingBytes;
  private int roundRecordCount;
  private long nextRewindNanos = System.nanoTime();

  ImportScheduler(
      Consumer<byte[], byte[]> reader,
      Consumer<?, ?> endOffsetReader,
      Map<TopicPartition, PartitionImport> imports) {
    this(reader, endOffsetReader, imports, MAX_OUTSTANDING_BYTES);
  }

  ImportScheduler(
      Consumer<byte[], byte[]> reader,
      Consumer<?, ?> endOffsetReader,
      Map<TopicPartition, PartitionImport> imports,
      long maxOutstandingBytes) {
    this.maxOutstandingBytes = maxOutstandingBytes;
    this.reader = reader;
    this.endOffsetReader = endOffsetReader;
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
      polled.selectPartitions(empty, 0);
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
    long maxSliceBytes = computeMaxSliceBytes(senders.size());
    // Parsing takes most of an import's time, and partitions share no state.
    Runnable send = () -> senders.parallelStream().forEach(each -> each.sendSlice(maxSliceBytes));
    if (roundRecordCount < MIN_READ_AHEAD_ROUND_RECORDS) {
      send.run();
    } else {
      polled.selectPartitions(
          findPartitions(each -> each.needsRecords() || each.canSendSlice()),
          senders.stream()
              .mapToLong(each -> Math.max(0, each.getUnsentBytes() - maxSliceBytes))
              .sum());
      readAhead(ForkJoinPool.commonPool().submit(send), senders);
    }
    collectOutcomes();
    // A steady feed is at its end only between a slice and the next poll.
    imports.forEach((partition, target) -> target.sealIfIdle(() -> readEndOffset(partition)));
    collectOutcomes();
    rewindBlockedPartitions();
  }

  private void collectOutcomes() throws InterruptedException, ExecutionException {
    for (PartitionImport target : imports.values()) {
      target.collectOutcomes();
    }
  }

  /** Returns the highest offset, without a request, if {@code partition} has a known backlog. */
  private long readEndOffset(TopicPartition partition) {
    return polled.hasRecords(partition) || reader.currentLag(partition).orElse(0) > 0
        ? Long.MAX_VALUE
        : endOffsetReader.endOffsets(List.of(partition)).getOrDefault(partition, Long.MAX_VALUE);
  }

  /**
   * A slice cannot be withdrawn, and any of them may block. So the senders share what is left of
   * one half of the limit, and the other half guarantees each partition an equal part.
   */
  private long computeMaxSliceBytes(int senderCount) {
    long halfBytes = maxOutstandingBytes / 2;
    long unusedBytes =
        halfBytes - imports.values().stream().mapToLong(PartitionImport::getSliceBytes).sum();
    return Math.max(
        Math.ceilDiv(halfBytes, Math.max(1, imports.size())),
        unusedBytes / Math.max(1, senderCount));
  }

  /** A blocked partition keeps only its slice. Its later records stay in Kafka. */
  private void rewindBlockedPartitions() {
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    boolean isDue = System.nanoTime() - nextRewindNanos >= 0;
    imports.forEach(
        (partition, target) -> {
          if (target.isBlocked()
              && (isDue || target.getUnsentBytes() > 0 || polled.hasRecords(partition))) {
            positions.put(partition, target.discardUnsentRecords());
          }
        });
    if (!positions.isEmpty()) {
      polled.rewindPartitions(positions);
    }
    if (isDue) {
      nextRewindNanos = System.nanoTime() + REWIND_PERIOD.toNanos();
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
