package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Reads the committed records of one range of offsets in each of some partitions. */
final class OffsetRangeReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final Consumer<byte[], byte[]> consumer;

  /** Of the ranges that have not been read completely. */
  private final Map<TopicPartition, Long> endOffsets;

  /** The ranges start at the positions of {@code consumer}, and end before {@code endOffsets}. */
  OffsetRangeReader(Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets) {
    this.consumer = consumer;
    this.endOffsets = new HashMap<>(endOffsets);
  }

  /** Passes the records of one poll to {@code action}. Returns false if all ranges were read. */
  boolean pollRecords(BiConsumer<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> action) {
    Map.copyOf(endOffsets)
        .forEach(
            (partition, endOffset) -> {
              if (consumer.position(partition) >= endOffset) {
                consumer.pause(Set.of(partition));
                endOffsets.remove(partition);
              }
            });
    if (endOffsets.isEmpty()) {
      return false;
    }
    var polled = consumer.poll(POLL_TIMEOUT);
    for (TopicPartition partition : polled.partitions()) {
      long endOffset = endOffsets.getOrDefault(partition, 0L);
      action.accept(
          partition,
          polled.records(partition).stream().filter(each -> each.offset() < endOffset).toList());
    }
    return true;
  }
}
