package io.sealflow.gateway.kafka;

import io.sealflow.protocol.log.ProducerState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The records that an import has polled, and has not yet given to their partitions. */
final class PolledRecords {
  /**
   * Polls stop at this many records or uncompressed bytes. Kafka's fetch limits count compressed
   * bytes, so a large {@code max.poll.records} would not bound the heap.
   */
  private static final int MAX_RECORD_COUNT = 100_000;

  private static final long MAX_BYTES = 16 << 20;

  /** The records of one partition. {@code nextPosition} is null if no poll has advanced in it. */
  static final class Partition {
    final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    @Nullable OffsetAndMetadata nextPosition;
    private long byteCount;
  }

  private final Consumer<byte[], byte[]> reader;
  private final Map<TopicPartition, Partition> partitions = new HashMap<>();

  // Of the selected partitions.
  private int recordCount;
  private long byteCount;

  PolledRecords(Consumer<byte[], byte[]> reader) {
    this.reader = reader;
  }

  /**
   * Restricts the following polls, and their limits, to {@code selected}.
   *
   * @param heldBytes the size of earlier records that count toward the limit
   */
  void selectPartitions(List<TopicPartition> selected, long heldBytes) {
    reader.pause(reader.assignment());
    reader.resume(selected.stream().filter(each -> !hasFullSlice(each)).toList());
    recordCount = selected.stream().mapToInt(each -> getPartition(each).records.size()).sum();
    byteCount = heldBytes + selected.stream().mapToLong(each -> getPartition(each).byteCount).sum();
  }

  boolean isFull() {
    return recordCount >= MAX_RECORD_COUNT || byteCount >= MAX_BYTES;
  }

  boolean hasRecords(TopicPartition partition) {
    return !getPartition(partition).records.isEmpty();
  }

  /** Returns whether any record has arrived. */
  boolean pollRecords(Duration timeout) {
    ConsumerRecords<byte[], byte[]> polled = reader.poll(timeout);
    polled
        .nextOffsets()
        .forEach((partition, position) -> getPartition(partition).nextPosition = position);
    recordCount += polled.count();
    for (TopicPartition partition : polled.partitions()) {
      Partition target = getPartition(partition);
      for (var record : polled.records(partition)) {
        long recordBytes = getRecordBytes(record);
        target.records.add(record);
        target.byteCount += recordBytes;
        byteCount += recordBytes;
      }
      if (hasFullSlice(partition)) {
        reader.pause(List.of(partition));
      }
    }
    return !polled.isEmpty();
  }

  Partition takeRecords(TopicPartition partition) {
    return Objects.requireNonNullElseGet(partitions.remove(partition), Partition::new);
  }

  /**
   * Discards all that has been read in the partitions of {@code positions}, and continues there.
   * Kafka's consumer keeps the whole response with a paused partition's data until that partition
   * is unassigned.
   */
  void rewindPartitions(Map<TopicPartition, OffsetAndMetadata> positions) {
    List<TopicPartition> assigned = List.copyOf(reader.assignment());
    reader.assign(assigned.stream().filter(each -> !positions.containsKey(each)).toList());
    reader.assign(assigned);
    positions.forEach(reader::seek);
    partitions.keySet().removeAll(positions.keySet());
  }

  /** One more poll of Kafka's default size could exceed a slice, and take a second round. */
  private boolean hasFullSlice(TopicPartition partition) {
    return getPartition(partition).records.size()
        > ProducerState.RECENT_SEQUENCE_COUNT - ConsumerConfig.DEFAULT_MAX_POLL_RECORDS;
  }

  private Partition getPartition(TopicPartition partition) {
    return partitions.computeIfAbsent(partition, _ -> new Partition());
  }

  static long getRecordBytes(ConsumerRecord<byte[], byte[]> record) {
    long recordBytes = getLength(record.key()) + getLength(record.value());
    for (Header header : record.headers()) {
      recordBytes += getLength(header.value());
    }
    return recordBytes;
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
