package io.sealflow.gateway.kafka;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Saves a topic's JSON records in a source exactly once. Each partition is one producer, and a
 * record's offset is its sequence number. Dead letters are written in one transaction with the
 * offsets from which a restart continues; records after those are retries and get their original
 * outcome.
 */
public final class KafkaImporter {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration COMMIT_PERIOD = Duration.ofSeconds(1);

  private final SealflowClient client;
  private final KafkaClients kafka;
  private final String topic;
  private final String deadLetterTopic;
  private final IntFunction<ProducerOptions> optionsOfPartition;
  private final Map<TopicPartition, PartitionImport> imports = new LinkedHashMap<>();
  private final List<ProducerRecord<byte[], byte[]>> deadLetters = new ArrayList<>();

  public KafkaImporter(
      SealflowClient client,
      KafkaClients kafka,
      String topic,
      String deadLetterTopic,
      IntFunction<ProducerOptions> optionsOfPartition) {
    this.client = client;
    this.kafka = kafka;
    this.topic = topic;
    this.deadLetterTopic = deadLetterTopic;
    this.optionsOfPartition = optionsOfPartition;
  }

  /** Imports until the thread is interrupted or an error occurs. */
  public void run() throws InterruptedException, ExecutionException {
    ProducerOptions first = optionsOfPartition.apply(0);
    String importId =
        String.join("-", "sealflow", client.getClusterId(), first.source(), first.name(), topic);
    if (!kafka.hasTopic(topic)) {
      throw new IllegalArgumentException("the Kafka topic '" + topic + "' does not exist");
    }
    kafka.createTopicIfAbsent(
        new NewTopic(deadLetterTopic, Optional.empty(), Optional.empty())
            .configs(
                Map.of(
                    TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                    String.valueOf(KafkaClients.MAX_RECORD_BYTES))));
    try (var writer = kafka.createProducer(importId);
        var reader = kafka.createConsumer(importId)) {
      long nextCommitNanos = System.nanoTime();
      while (!Thread.interrupted()) {
        if (!deadLetters.isEmpty() || System.nanoTime() - nextCommitNanos >= 0) {
          addNewPartitions(reader);
          commitOffsets(reader, writer);
          nextCommitNanos = System.nanoTime() + COMMIT_PERIOD.toNanos();
        }
        if (imports.values().stream().allMatch(target -> target.findUnsentOffset().isEmpty())) {
          var records = reader.poll(POLL_TIMEOUT);
          imports.forEach((partition, target) -> target.setRecords(records.records(partition)));
        }
        imports.values().forEach(PartitionImport::sendSlice);
        imports.values().forEach(PartitionImport::awaitOutcomes);
      }
    } finally {
      imports.values().forEach(PartitionImport::abort);
    }
  }

  /** Opens all producers before any of them seals, so that no partition joins behind a seal. */
  private void addNewPartitions(KafkaConsumer<byte[], byte[]> reader) {
    int partitionCount = reader.partitionsFor(topic).size();
    Map<TopicPartition, CompletableFuture<Producer>> opened = new LinkedHashMap<>();
    for (int index = imports.size(); index < partitionCount; index++) {
      opened.put(
          new TopicPartition(topic, index),
          client.openProducer(optionsOfPartition.apply(index).withImmutableInput()));
    }
    if (!opened.isEmpty()) {
      opened.forEach(
          (partition, producer) ->
              imports.put(
                  partition,
                  new PartitionImport(producer.join(), deadLetterTopic, deadLetters::add)));
      reader.assign(imports.keySet());
      opened.forEach((partition, producer) -> seekToStart(reader, partition, producer.join()));
    }
  }

  private static void seekToStart(
      KafkaConsumer<byte[], byte[]> reader, TopicPartition partition, Producer producer) {
    Set<TopicPartition> partitions = Set.of(partition);
    long beginning = reader.beginningOffsets(partitions).getOrDefault(partition, 0L);
    long end = reader.endOffsets(partitions).getOrDefault(partition, 0L);
    OffsetAndMetadata committed = reader.committed(partitions).get(partition);
    long nextUnsaved = producer.getLastSavedSequence() + 1;
    long start = committed == null ? nextUnsaved : committed.offset();
    long required = Math.max(start, nextUnsaved);
    if (required > end || (required < beginning && (committed != null || nextUnsaved > 0))) {
      throw new IllegalStateException(
          "the import must continue at offset %d of %s, which holds the offsets from %d to before %d"
              .formatted(required, partition, beginning, end));
    }
    // Offsets are committed before the first poll, and Kafka deletes them with their topic.
    if (committed == null && nextUnsaved > 0) {
      throw new IllegalStateException(
          ("the producer for %s has used the sequence numbers below %d, but the consumer group '%s'"
                  + " has no offset there. If the topic is new or was recreated, choose another"
                  + " --producer-prefix. If the offset has expired, set it to %2$d")
              .formatted(partition, nextUnsaved, reader.groupMetadata().groupId()));
    }
    reader.seek(partition, Math.max(start, beginning));
  }

  private void commitOffsets(
      KafkaConsumer<byte[], byte[]> reader, KafkaProducer<byte[], byte[]> writer) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new LinkedHashMap<>();
    imports.forEach(
        (partition, target) ->
            offsets.put(
                partition,
                new OffsetAndMetadata(
                    target.findUnsentOffset().orElseGet(() -> reader.position(partition)))));
    writer.beginTransaction();
    for (var deadLetter : deadLetters) {
      var unused = writer.send(deadLetter);
    }
    writer.sendOffsetsToTransaction(offsets, reader.groupMetadata());
    // Fails if any record of the transaction has failed.
    writer.commitTransaction();
    deadLetters.clear();
  }
}
