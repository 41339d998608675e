package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.AdminClient;
import io.sealflow.client.Cursor;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The subscription that retains a sink's records for one topic of one Kafka cluster. */
record ExportSubscription(AdminClient admin, String sink, String topic, String kafkaClusterId) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExportSubscription.class);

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
        .or(() -> admin.findCommittedCursor(sink, getLegacyName()).join());
  }

  /**
   * Deletes the subscription of an earlier release, which would retain the sink forever, unless its
   * last commit is that of an export to another Kafka cluster.
   */
  void deletePredecessor(ExportPositions positions)
      throws InterruptedException, ExecutionException {
    Optional<Cursor> committed = admin.findCommittedCursor(sink, getLegacyName()).join();
    if (committed.isEmpty()) {
      return;
    }
    if (positions.hasStoredCursor(committed.get())) {
      admin.deleteSubscription(sink, getLegacyName()).join();
    } else {
      LOGGER.warn(
          "The subscription '{}' is kept, because this export has not stored its cursor. Delete it unless another consumer uses it",
          getLegacyName());
    }
  }

  private String getLegacyName() {
    return "kafka-" + topic;
  }
}
