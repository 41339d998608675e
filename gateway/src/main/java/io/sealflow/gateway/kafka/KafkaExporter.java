package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.format.JsonLinesWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * Writes a sink to a topic exactly once. Each transaction holds records and, in a compacted topic,
 * the cursor after them. Consumer group offsets would not do, because Kafka expires them.
 */
public final class KafkaExporter {
  private static final Duration TRANSACTION_DURATION = Duration.ofMillis(100);
  private static final Duration IDLE_COMMIT_PERIOD = Duration.ofSeconds(10);

  private final SealflowClient client;
  private final KafkaClients kafka;
  private final String sink;
  private final String topic;
  private final TopicPartition cursorPartition;
  private final String exportId;

  public KafkaExporter(SealflowClient client, KafkaClients kafka, String sink, String topic) {
    this.client = client;
    this.kafka = kafka;
    this.sink = sink;
    this.topic = topic;
    cursorPartition = new TopicPartition(topic + ".sealflow-cursor", 0);
    exportId = String.join("-", "sealflow", client.getClusterId(), sink, topic);
  }

  /** Exports until the thread is interrupted or an error occurs. */
  public void run() throws IOException, InterruptedException, ExecutionException {
    kafka.createTopicIfAbsent(KafkaClients.defineLargeRecordTopic(topic));
    kafka.createTopicIfAbsent(
        new NewTopic(cursorPartition.topic(), Optional.of(1), Optional.empty())
            .configs(
                Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT)));
    var producer = kafka.createProducer(exportId);
    try {
      exportRecords(producer);
    } finally {
      producer.close(KafkaClients.CLOSE_TIMEOUT);
    }
  }

  private void exportRecords(KafkaProducer<byte[], byte[]> producer)
      throws IOException, InterruptedException, ExecutionException {
    ConsumerOptions options = ConsumerOptions.of(sink).withSubscription("kafka-" + topic);
    try (SinkConsumer consumer = client.openConsumer(options.withCursor(readCursor())).get()) {
      int partitionCount = producer.partitionsFor(topic).size();
      ExportRouter router = new ExportRouter(kafka, topic);
      CompletableFuture<Void> retentionUpdate = CompletableFuture.completedFuture(null);
      while (!Thread.interrupted()) {
        SinkBatch batch = consumer.poll(IDLE_COMMIT_PERIOD);
        producer.beginTransaction();
        long deadlineNanos = System.nanoTime() + TRANSACTION_DURATION.toNanos();
        while (batch != null) {
          sendRecords(producer, router, batch, partitionCount);
          long remainingNanos = deadlineNanos - System.nanoTime();
          batch = remainingNanos > 0 ? consumer.poll(Duration.ofNanos(remainingNanos)) : null;
        }
        byte[] cursor = consumer.getCursor().toString().getBytes(UTF_8);
        var unused =
            producer.send(
                new ProducerRecord<>(cursorPartition.topic(), 0, exportId.getBytes(UTF_8), cursor));
        // Fails if any record of the transaction has failed.
        producer.commitTransaction();
        // The subscription only releases the sink's storage, so a failed update is just repeated.
        if (retentionUpdate.isDone()) {
          retentionUpdate = consumer.commit(consumer.getCursor());
        }
      }
    }
  }

  /** Sends all records of one shard to one partition, which keeps their order. */
  private static void sendRecords(
      KafkaProducer<byte[], byte[]> producer,
      ExportRouter router,
      SinkBatch batch,
      int partitionCount)
      throws IOException, InterruptedException, ExecutionException {
    int partition = batch.getEntry().log().index() % partitionCount;
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    try (JsonLinesWriter writer = new JsonLinesWriter(line, batch.getSchema())) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        writer.writeRow(batch.getRows(), row);
        writer.flush();
        byte[] value = Arrays.copyOf(line.toByteArray(), line.size() - 1);
        var unused = producer.send(router.createRecord(partition, value));
        line.reset();
      }
    }
  }

  private @Nullable Cursor readCursor() throws InterruptedException, ExecutionException {
    // The end includes uncommitted records: a reader's own end stops at any open transaction.
    long endOffset;
    try (Admin admin = kafka.createAdmin()) {
      endOffset =
          admin
              .listOffsets(Map.of(cursorPartition, OffsetSpec.latest()))
              .partitionResult(cursorPartition)
              .get()
              .offset();
    }
    Cursor cursor = null;
    try (var reader = kafka.createConsumer(exportId)) {
      reader.assign(List.of(cursorPartition));
      reader.seekToBeginning(List.of(cursorPartition));
      while (reader.position(cursorPartition) < endOffset) {
        for (var record : reader.poll(TRANSACTION_DURATION)) {
          if (Arrays.equals(record.key(), exportId.getBytes(UTF_8))) {
            cursor = Cursor.parse(new String(record.value(), UTF_8));
          }
        }
      }
    }
    return cursor;
  }
}
