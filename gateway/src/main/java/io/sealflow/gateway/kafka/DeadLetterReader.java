package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.ProducerException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.header.Header;

/** Reads the committed dead letters for the import with the consumer group {@code groupId}. */
record DeadLetterReader(KafkaClients kafka, String topic, String groupId) {
  /** Returns the origins of all dead letters, also those of other imports. */
  Set<String> readOrigins() {
    Set<String> origins = new HashSet<>();
    readRecords(record -> origins.add(getHeader(record, PartitionImport.ORIGIN_HEADER)));
    return origins;
  }

  /**
   * Returns, by partition and offset, the hashes of the values that this import into {@code source}
   * has refused at or after {@code starts}: the late ones, and those that {@code invalid} keeps.
   */
  Map<TopicPartition, Map<Long, Integer>> readValueHashes(
      Map<TopicPartition, OffsetAndMetadata> starts, String source, InvalidDeadLetters invalid) {
    Map<String, TopicPartition> partitionsByName = new HashMap<>();
    starts.keySet().forEach(partition -> partitionsByName.put(partition.toString(), partition));
    Map<TopicPartition, Map<Long, Integer>> hashes = new HashMap<>();
    Map<String, Boolean> isOnlyImportByTopic = new HashMap<>();
    readRecords(
        record -> {
          String[] origin = getHeader(record, PartitionImport.ORIGIN_HEADER).split("@", -1);
          TopicPartition partition = origin.length == 2 ? partitionsByName.get(origin[0]) : null;
          OffsetAndMetadata start = partition == null ? null : starts.get(partition);
          if (partition == null || start == null) {
            return;
          }
          String code = getHeader(record, PartitionImport.CODE_HEADER);
          boolean isLate = code.equals(ProducerException.Code.WINDOW_SEALED.name());
          String group = getHeader(record, PartitionImport.GROUP_HEADER);
          // Release 0.4.0 named no group, but its reason names the source.
          boolean isLegacy =
              isLate
                  && group.isEmpty()
                  && getHeader(record, PartitionImport.REASON_HEADER)
                      .contains(") of source '" + source + "' is sealed");
          if ((isLegacy || group.equals(groupId))
              && Long.parseLong(origin[1]) >= start.offset()
              && (isLate
                  || (code.equals(ProducerException.Code.INVALID_EVENT.name())
                      && invalid.addDeadLetter(partition, Long.parseLong(origin[1]))))
              && (!isLegacy
                  || isOnlyImportByTopic.computeIfAbsent(
                      partition.topic(),
                      imported -> ImportGroups.isOnlyImport(kafka, groupId, source, imported)))) {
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
      // The scanner's own end precedes an open transaction, and so the dead letters behind that.
      var ranges = new OffsetRangeReader(scanner, kafka.listEndOffsets(topic, partitions.size()));
      while (ranges.pollRecords((_, records) -> records.forEach(action))) {}
    } catch (InterruptedException exception) {
      throw new InterruptException(exception);
    } catch (ExecutionException exception) {
      throw new KafkaException("cannot read the end of the topic '" + topic + "'", exception);
    }
  }
}
