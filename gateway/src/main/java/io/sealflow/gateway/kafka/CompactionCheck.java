package io.sealflow.gateway.kafka;

import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Stops an import that could skip compacted records. To a consumer, the offsets that they leave
 * unused look like those of transaction markers and aborted records.
 */
record CompactionCheck(Admin admin, ImportOptions options) {
  /**
   * Throws if the topic is compacted. With {@code hasOffsetGap}, also throws if its policy may not
   * be read.
   */
  void checkPolicy(boolean hasOffsetGap) throws InterruptedException, ExecutionException {
    if (options.allowsCompaction()) {
      return;
    }
    Optional<String> policy =
        KafkaClients.findTopicSetting(admin, options.topic(), TopicConfig.CLEANUP_POLICY_CONFIG);
    if (policy.isEmpty() && hasOffsetGap) {
      throw new IllegalStateException(
          ("the Kafka topic '%s' has unused offsets, which compaction may have caused. Grant the"
                  + " permission DescribeConfigs on it, or pass --allow-compacted")
              .formatted(options.topic()));
    }
    if (policy.isPresent() && policy.get().contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new IllegalArgumentException(
          ("the Kafka topic '%s' has cleanup.policy=%s, so Kafka may delete records before they are"
                  + " imported. If the last record of each key is enough, pass --allow-compacted")
              .formatted(options.topic(), policy.get()));
    }
  }
}
