package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.AdminClient;
import io.sealflow.client.Cursor;
import java.util.Optional;
import java.util.UUID;

/** The subscription that retains a sink's records for one topic of one Kafka cluster. */
record ExportSubscription(AdminClient admin, String sink, String topic, String kafkaClusterId) {
  /** Leaves room for a hash and the cluster's id in the 200 characters of a name. */
  private static final int MAX_TOPIC_LENGTH = 100;

  String getName() {
    String shortTopic =
        topic.length() <= MAX_TOPIC_LENGTH
            ? topic
            : topic.substring(0, MAX_TOPIC_LENGTH) + UUID.nameUUIDFromBytes(topic.getBytes(UTF_8));
    return String.join("-", "kafka", shortTopic, kafkaClusterId);
  }

  /** Returns a cursor at or before the end of the exported records; empty before a first start. */
  Optional<Cursor> findCommittedCursor() {
    return admin
        .findCommittedCursor(sink, getName())
        .join()
        .or(() -> admin.findCommittedCursor(sink, getReleasedName()).join());
  }

  /** Deletes the subscription of an earlier release, which would retain the sink forever. */
  void deletePredecessor() {
    admin.deleteSubscription(sink, getReleasedName()).join();
  }

  private String getReleasedName() {
    return "kafka-" + topic;
  }
}
