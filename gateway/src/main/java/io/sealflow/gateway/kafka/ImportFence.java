package io.sealflow.gateway.kafka;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * Keeps earlier imports from committing the offsets and dead letters of this import's partitions.
 * Each share has its own transactional id, and an offset's label names the share that committed it.
 */
final class ImportFence {
  private final KafkaClients kafka;
  private final ImportOptions options;
  private final Set<PartitionShare> fencedShares = new HashSet<>();

  ImportFence(KafkaClients kafka, ImportOptions options) {
    this.kafka = kafka;
    this.options = options;
  }

  /**
   * Fences the earlier imports of the consumer group {@code groupId} that overlap with this one.
   */
  KafkaProducer<byte[], byte[]> createWriter(String groupId)
      throws InterruptedException, ExecutionException {
    try (Admin admin = kafka.createAdmin()) {
      for (var entry : ImportGroups.listOffsets(admin, groupId, options.topic()).entrySet()) {
        PartitionShare owner = OffsetLabel.parse(entry.getValue()).share();
        if (options.share().includesPartition(entry.getKey().partition())
            && !owner.equals(options.share())
            && !fencedShares.contains(owner)) {
          fenceShare(groupId, owner).close(KafkaClients.CLOSE_TIMEOUT);
        }
      }
    }
    return fenceShare(groupId, options.share());
  }

  /** A former coordinator may have answered {@link #createWriter}, unlike {@code confirmed}. */
  void checkOwners(Collection<OffsetAndMetadata> confirmed) {
    for (OffsetAndMetadata offset : confirmed) {
      PartitionShare owner = OffsetLabel.parse(offset).share();
      if (!fencedShares.contains(owner)) {
        throw new IllegalStateException(
            "the import with the share %s has taken partitions of the share %s; run all imports of the topic '%s' with the same count"
                .formatted(owner, options.share(), options.topic()));
      }
    }
  }

  private KafkaProducer<byte[], byte[]> fenceShare(String groupId, PartitionShare share)
      throws InterruptedException, ExecutionException {
    fencedShares.add(share);
    String qualifier = "import:" + options.topic().length() + share.formatSuffix();
    return kafka.createProducer(groupId, qualifier, options.deadLetterTopic());
  }
}
