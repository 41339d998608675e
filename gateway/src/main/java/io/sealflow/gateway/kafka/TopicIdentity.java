package io.sealflow.gateway.kafka;

import io.sealflow.client.EventTimeSnapshot;
import io.sealflow.protocol.metadata.ProducerInputs.ExternalInput;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The id that a topic had when an import started. A recreated topic has the same name and another
 * id, and a consumer continues in it at its old offsets without an error.
 */
final class TopicIdentity {
  private final Admin admin;
  private final String topic;
  private final Uuid id;
  private final ExternalInput externalInput;

  TopicIdentity(KafkaClients kafka, Admin admin, String topic)
      throws InterruptedException, ExecutionException {
    this.admin = admin;
    this.topic = topic;
    id = findId().orElseThrow(this::createReplacedException);
    // Clusters from one configuration template may share their id, but not their addresses.
    String location =
        String.join(
            "/",
            kafka.properties().get(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG),
            admin.describeCluster().clusterId().get(),
            topic);
    externalInput =
        new ExternalInput(
            UUID.nameUUIDFromBytes(location.getBytes(StandardCharsets.UTF_8)).toString(),
            id.toString());
  }

  ExternalInput getExternalInput() {
    return externalInput;
  }

  /** Throws unless all records that have been fetched so far stem from the original topic. */
  void checkUnchanged() throws InterruptedException, ExecutionException {
    if (!findId().equals(Optional.of(id))) {
      throw createReplacedException();
    }
  }

  /** Returns {@code position} as it is committed, with an {@link OffsetLabel} as its metadata. */
  OffsetAndMetadata labelOffset(
      OffsetAndMetadata position,
      String source,
      long lastSavedSequence,
      EventTimeSnapshot eventTime,
      PartitionShare share) {
    return new OffsetLabel(
            id.toString(),
            source,
            Math.min(lastSavedSequence, position.offset() - 1),
            eventTime,
            share)
        .attachTo(position);
  }

  /** Throws if {@code committed} belongs to an earlier topic. Kafka's tools write no metadata. */
  void checkLabel(OffsetAndMetadata committed) {
    String topicId = OffsetLabel.parse(committed).topicId();
    if (!topicId.isEmpty() && !topicId.equals(id.toString())) {
      throw createReplacedException();
    }
  }

  private Optional<Uuid> findId() throws InterruptedException, ExecutionException {
    try {
      return admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
          .map(TopicDescription::topicId)
          .findFirst();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  private IllegalStateException createReplacedException() {
    return new IllegalStateException(
        ("the Kafka topic '%s' was deleted or recreated after the import had started. To import a"
                + " new topic of that name, %s")
            .formatted(topic, ImportStart.NEW_PREFIX_ADVICE));
  }
}
