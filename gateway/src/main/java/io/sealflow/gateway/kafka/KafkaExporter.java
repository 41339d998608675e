package io.sealflow.gateway.kafka;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.control.ControlException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a sink to a topic exactly once. Each transaction holds records and, in {@link
 * ExportPositions}, the cursor after them.
 */
public final class KafkaExporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaExporter.class);
  private static final Duration TRANSACTION_DURATION = Duration.ofMillis(100);

  /** Nothing is sent during a commit, so a transaction goes on while records are waiting. */
  private static final Duration BACKLOG_TRANSACTION_DURATION = Duration.ofMillis(500);

  private static final Duration IDLE_COMMIT_PERIOD = Duration.ofSeconds(10);

  private final SealflowClient client;
  private final KafkaClients kafka;
  private final String sink;
  private final String topic;
  private final ExportPositions positions;
  private final ExportOptions exportOptions;
  private final boolean acceptsMissedRecords;

  public KafkaExporter(SealflowClient client, KafkaClients kafka, ExportOptions exportOptions) {
    this.client = client;
    this.kafka = kafka;
    this.exportOptions = exportOptions;
    acceptsMissedRecords = exportOptions.acceptsMissedRecords();
    sink = exportOptions.sink();
    topic = exportOptions.topic();
    String exportId = String.join("-", "sealflow", client.getClusterId(), sink, topic);
    positions = new ExportPositions(kafka, topic + ".sealflow-cursor", exportId);
  }

  /** Exports until the thread is interrupted or an error occurs. */
  public void run() throws IOException, InterruptedException, ExecutionException {
    TopicCreator topics = new TopicCreator(kafka, topic);
    topics.createUserTopic();
    String policy = kafka.findTopicSetting(topic, TopicConfig.CLEANUP_POLICY_CONFIG).orElse("");
    ExportEncoder encoder =
        new ExportEncoder(exportOptions, policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT));
    // A bad key is refused before a subscription starts to retain records.
    try (SinkConsumer probe = client.openConsumer(ConsumerOptions.of(sink)).get()) {
      encoder.checkKey(probe.getSchema());
    }
    positions.prepareTopic(topics);
    ExportRouter router = new ExportRouter(kafka, topic);
    while (true) {
      // A new producer aborts the failed transaction of its predecessor.
      var producer = kafka.createProducer(positions.exportId(), "export:" + topic.length(), topic);
      try (Admin admin = kafka.createAdmin()) {
        resumeExport(producer, router, encoder, new ExportTopic(admin, topic));
        return;
      } catch (KafkaException exception) {
        Throwable cause = KafkaClients.getRootCause(exception);
        if (!(cause instanceof RecordTooLargeException) || !router.lowerLimit()) {
          throw new KafkaException(
              "cannot export to the topic '%s': %s".formatted(topic, cause.getMessage()),
              exception);
        }
      } finally {
        producer.close(KafkaClients.CLOSE_TIMEOUT);
      }
    }
  }

  private void resumeExport(
      KafkaProducer<byte[], byte[]> producer,
      ExportRouter router,
      ExportEncoder encoder,
      ExportTopic target)
      throws IOException, InterruptedException, ExecutionException {
    var subscription =
        new ExportSubscription(client.getAdminClient(), sink, topic, kafka.getClusterId());
    ExportPositions.Position start = positions.readLatest(producer);
    int partitionCount = producer.partitionsFor(topic).size();
    boolean isEmpty = kafka.sumEndOffsets(topic, partitionCount) == 0;
    if (start != null && start.belongsToDeletedTopic(target.getId(), isEmpty)) {
      if (!isEmpty) {
        throw createRecreatedTopicError(target.getId());
      }
      start = null;
    }
    Integer storedCount = start == null ? null : start.partitionCount();
    if (!isEmpty) {
      if (start == null) {
        subscription.findCommittedCursor().ifPresent(this::throwMissingCursor);
      } else if (storedCount != null) {
        partitionCount = Math.min(partitionCount, storedCount);
      }
    } else if (start == null) {
      discardEarlierCommit(subscription.getName());
    }
    ConsumerOptions options =
        ConsumerOptions.of(sink)
            .withSubscription(subscription.getName())
            .withCursor(start == null ? null : start.cursor());
    try (SinkConsumer consumer = openConsumer(options)) {
      if (consumer.getMissedRecords() != null && !acceptsMissedRecords) {
        // It has no commit, and would retain all later records.
        client.getAdminClient().deleteSubscription(sink, subscription.getName()).get();
        throw createIncompleteTopicError(consumer);
      }
      if (start != null && storedCount == null) {
        subscription.deletePredecessor(positions);
      }
      // In this order, an exported record implies a commit, and a commit implies a stored position.
      producer.beginTransaction();
      var unused = producer.send(positions.createPartitionCountRecord(partitionCount));
      unused = producer.send(positions.createTopicIdRecord(target.getId()));
      commitTransaction(producer, consumer.getCursor());
      consumer.commit(consumer.getCursor()).get();
      exportRecords(producer, router, encoder, consumer, target, partitionCount);
    }
  }

  /** A restored sink may have other records after the point, so no later cursor is safe. */
  private SinkConsumer openConsumer(ConsumerOptions options)
      throws InterruptedException, ExecutionException {
    try {
      return client.openConsumer(options).get();
    } catch (ExecutionException exception) {
      Cursor restored =
          exception.getCause() instanceof ConsumerException failure
              ? failure.getRestoredCursor()
              : null;
      if (restored == null) {
        throw exception;
      }
      if (!exportOptions.acceptsRepeatedRecords()) {
        throw new IllegalArgumentException(
            ("the topic '%s' has records of the sink '%s' from after the restore point from which"
                    + " the cluster was restored, so they could be written twice. To continue at"
                    + " that point, pass --accept-repeated-records once")
                .formatted(topic, sink));
      }
      LOGGER.warn(
          "The export to the topic '{}' returns to the restore point, so records may repeat",
          topic);
      return client.openConsumer(options.withCursor(restored)).get();
    }
  }

  /**
   * An empty topic without a cursor of its own starts anew, also if a deleted one had the same
   * name.
   */
  private void discardEarlierCommit(String subscription)
      throws InterruptedException, ExecutionException {
    if (client.getAdminClient().findCommittedCursor(sink, subscription).get().isEmpty()) {
      return;
    }
    try (SinkConsumer reader = client.openConsumer(ConsumerOptions.of(sink)).get()) {
      if (reader.getMissedRecords() != null && !acceptsMissedRecords) {
        throw createIncompleteTopicError(reader);
      }
    }
    client.getAdminClient().deleteSubscription(sink, subscription).get();
  }

  /** The readers of the topic could not learn of the gap. */
  private IllegalArgumentException createIncompleteTopicError(SinkConsumer consumer) {
    return new IllegalArgumentException(
        "the topic '%s' would be incomplete: %s. To export the remaining records, pass --accept-missed-records once"
            .formatted(topic, consumer.getMissedRecords()));
  }

  private IllegalStateException createRecreatedTopicError(String topicId) {
    return new IllegalStateException(
        ("the topic '%s' was recreated and is not empty, so it may lack exported records. To export"
                + " the sink anew, delete the topic. To continue at the cursor, write a record with"
                + " the key %s and the value %s to '%s'")
            .formatted(topic, positions.getTopicIdKey(), topicId, positions.topic()));
  }

  private void throwMissingCursor(Cursor committed) {
    throw new IllegalStateException(
        ("the sink '%s' has been exported to the topic '%s', but '%s' holds no cursor, so records"
                + " could be written twice. To continue regardless, write a record with the key %s"
                + " and the value %s to '%3$s'. If '%2$s' has grown since its first record,"
                + " also write its partition count of that time under %s")
            .formatted(
                sink,
                topic,
                positions.topic(),
                positions.exportId(),
                committed,
                positions.getPartitionCountKey()));
  }

  private void exportRecords(
      KafkaProducer<byte[], byte[]> producer,
      ExportRouter router,
      ExportEncoder encoder,
      SinkConsumer consumer,
      ExportTopic target,
      int partitionCount)
      throws IOException, InterruptedException, ExecutionException {
    CompletableFuture<Void> retentionUpdate = CompletableFuture.allOf();
    try {
      // A batch that has been polled and is not yet part of a transaction.
      SinkBatch batch = null;
      while (!Thread.interrupted()) {
        if (batch == null) {
          batch = consumer.poll(IDLE_COMMIT_PERIOD);
        }
        // A wait for the registry would block the topic's readers until the transaction times out.
        if (batch != null) {
          encoder.prepareSchema(batch);
        }
        producer.beginTransaction();
        router.beginTransaction();
        long startNanos = System.nanoTime();
        Cursor sentCursor = consumer.getCursor();
        while (batch != null && encoder.isPrepared(batch)) {
          for (ExportEncoder.EncodedRecord record : encoder.encodeBatch(batch, partitionCount)) {
            var unused = producer.send(router.createRecord(record));
          }
          sentCursor = consumer.getCursor();
          long elapsedNanos = System.nanoTime() - startNanos;
          batch =
              elapsedNanos < BACKLOG_TRANSACTION_DURATION.toNanos()
                  ? consumer.poll(
                      Duration.ofNanos(Math.max(0, TRANSACTION_DURATION.toNanos() - elapsedNanos)))
                  : null;
        }
        Cursor cursor = batch == null ? consumer.getCursor() : sentCursor;
        commitTransaction(producer, cursor);
        target.checkUnchanged();
        if (retentionUpdate.isDone()) {
          awaitRetentionUpdate(retentionUpdate);
          retentionUpdate = consumer.commit(cursor);
        }
      }
    } catch (KafkaException exception) {
      // A pending commit would conflict with the first one of the next consumer.
      awaitRetentionUpdate(retentionUpdate);
      throw exception;
    }
  }

  /** Ignores only a timeout: a deleted or shared subscription no longer retains the records. */
  private static void awaitRetentionUpdate(CompletableFuture<Void> update)
      throws InterruptedException, ExecutionException {
    try {
      update.get();
    } catch (ExecutionException exception) {
      if (!(exception.getCause() instanceof ControlException failure
          && failure.getCode() == ControlException.Code.UNAVAILABLE)) {
        throw exception;
      }
    }
  }

  private void commitTransaction(KafkaProducer<byte[], byte[]> producer, Cursor cursor) {
    var unused = producer.send(positions.createCursorRecord(cursor));
    // Fails if any record of the transaction has failed.
    producer.commitTransaction();
  }
}
