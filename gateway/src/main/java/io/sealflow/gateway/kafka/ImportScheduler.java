package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Advances the partitions of an import in rounds. A partition that waits for credit is left out,
 * because only the seals of the others can free the space that it needs.
 */
record ImportScheduler(
    Consumer<byte[], byte[]> reader, Map<TopicPartition, PartitionImport> imports) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /**
   * A round polls until it has this many records or uncompressed bytes. Kafka's fetch limits count
   * compressed bytes, so a large {@code max.poll.records} would not bound the heap.
   */
  private static final int MAX_ROUND_RECORDS = 100_000;

  private static final long MAX_ROUND_BYTES = 16 << 20;

  /** Polls for the partitions that have no records left; returns whether any has received some. */
  boolean pollRecords() {
    if (imports.values().stream().anyMatch(PartitionImport::canSendSlice)) {
      return false;
    }
    imports.forEach(
        (partition, target) -> {
          if (target.needsRecords()) {
            reader.resume(List.of(partition));
          } else {
            reader.pause(List.of(partition));
          }
        });
    Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
    int recordCount = 0;
    long byteCount = 0;
    ConsumerRecords<byte[], byte[]> polled;
    do {
      polled = reader.poll(recordCount == 0 ? POLL_TIMEOUT : Duration.ZERO);
      nextOffsets.putAll(polled.nextOffsets());
      recordCount += polled.count();
      for (TopicPartition partition : polled.partitions()) {
        var added = polled.records(partition);
        records.computeIfAbsent(partition, _ -> new ArrayList<>()).addAll(added);
        byteCount += added.stream().mapToLong(ImportScheduler::getRecordBytes).sum();
      }
    } while (!polled.isEmpty() && recordCount < MAX_ROUND_RECORDS && byteCount < MAX_ROUND_BYTES);
    imports.forEach(
        (partition, target) -> {
          if (target.needsRecords()) {
            target.setRecords(
                records.getOrDefault(partition, List.of()), nextOffsets.get(partition));
            target.sealIfIdle(
                () ->
                    reader.endOffsets(List.of(partition)).getOrDefault(partition, Long.MAX_VALUE));
          }
        });
    return recordCount > 0;
  }

  /** Returns the offsets without a record that the polls since the last call have passed. */
  Map<TopicPartition, NavigableMap<Long, Long>> takeOffsetGaps() {
    Map<TopicPartition, NavigableMap<Long, Long>> gaps = new HashMap<>();
    imports.forEach((partition, target) -> gaps.put(partition, target.takeOffsetGaps()));
    gaps.values().removeIf(Map::isEmpty);
    return gaps;
  }

  private static long getRecordBytes(ConsumerRecord<byte[], byte[]> record) {
    long byteCount = getLength(record.key()) + getLength(record.value());
    for (Header header : record.headers()) {
      byteCount += getLength(header.value());
    }
    return byteCount;
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  /** Sends one slice of each partition that has none outstanding, and collects the outcomes. */
  void sendSlices() throws InterruptedException, ExecutionException {
    Collection<PartitionImport> targets = imports.values();
    // Parsing takes most of an import's time, and partitions share no state.
    targets.stream().filter(PartitionImport::canSendSlice).toList().parallelStream()
        .forEach(PartitionImport::sendSlice);
    for (PartitionImport target : targets) {
      target.collectOutcomes();
    }
  }
}
