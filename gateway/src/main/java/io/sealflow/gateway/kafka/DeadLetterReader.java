package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.ProducerException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** Reads the committed dead letters for the import with the consumer group {@code groupId}. */
record DeadLetterReader(KafkaClients kafka, String topic, String groupId) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** Returns the origins of all dead letters, also those of other imports. */
  Set<String> readOrigins() {
    Set<String> origins = new HashSet<>();
    readRecords(record -> origins.add(getHeader(record, PartitionImport.ORIGIN_HEADER)));
    return origins;
  }

  /**
   * Returns, by partition and offset, the hashes of the values that this import has found late at
   * or after {@code starts}.
   */
  Map<TopicPartition, Map<Long, Integer>> readLateValueHashes(
      Map<TopicPartition, OffsetAndMetadata> starts) {
    Map<String, TopicPartition> partitionsByName = new HashMap<>();
    starts.keySet().forEach(partition -> partitionsByName.put(partition.toString(), partition));
    Map<TopicPartition, Map<Long, Integer>> hashes = new HashMap<>();
    readRecords(
        record -> {
          String[] origin = getHeader(record, PartitionImport.ORIGIN_HEADER).split("@", -1);
          TopicPartition partition = origin.length == 2 ? partitionsByName.get(origin[0]) : null;
          OffsetAndMetadata start = partition == null ? null : starts.get(partition);
          if (start != null
              && getHeader(record, PartitionImport.GROUP_HEADER).equals(groupId)
              && getHeader(record, PartitionImport.CODE_HEADER)
                  .equals(ProducerException.Code.WINDOW_SEALED.name())
              && Long.parseLong(origin[1]) >= start.offset()) {
            hashes
                .computeIfAbsent(partition, _ -> new HashMap<>())
                .put(Long.parseLong(origin[1]), RepeatedOffsets.hashValue(record));
          }
        });
    return hashes;
  }

  /** Returns an empty string for an absent header. */
  private static String getHeader(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }

  private void readRecords(Consumer<ConsumerRecord<byte[], byte[]>> action) {
    try (var scanner = kafka.createConsumer(groupId)) {
      List<TopicPartition> partitions =
          scanner.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      scanner.assign(partitions);
      scanner.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = scanner.endOffsets(partitions);
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> scanner.position(end.getKey()) < end.getValue())) {
        scanner.poll(POLL_TIMEOUT).forEach(action);
      }
    }
  }
}
