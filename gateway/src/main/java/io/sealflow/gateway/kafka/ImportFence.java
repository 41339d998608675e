package io.sealflow.gateway.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * Keeps earlier imports from committing the offsets and dead letters of this import's partitions.
 * Each share has its own transactional id, and an offset's label names the share that committed it.
 * An import that has not yet committed is found by its id in Kafka's list of transactions.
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
      var writer = fenceShare(groupId, options.share());
      try {
        fenceListedShares(admin, groupId);
      } catch (InterruptedException | ExecutionException | RuntimeException failure) {
        writer.close(KafkaClients.CLOSE_TIMEOUT);
        throw failure;
      }
      return writer;
    }
  }

  /**
   * Runs after this import has registered its own id, and before it reads the offsets. So of two
   * imports that start at once, at least one finds the other.
   */
  private void fenceListedShares(Admin admin, String groupId)
      throws InterruptedException, ExecutionException {
    Pattern format =
        Pattern.compile(
            Pattern.quote(
                    KafkaClients.formatTransactionalId(
                        groupId, formatQualifier(PartitionShare.ALL)))
                + "(?:#(\\d+/\\d+))?");
    List<String> ids = new ArrayList<>();
    for (String listedId : new TransactionLister(admin).listTransactionalIds()) {
      Matcher id = format.matcher(listedId);
      if (id.matches()) {
        PartitionShare share =
            id.group(1) == null ? PartitionShare.ALL : PartitionShare.parse(id.group(1));
        // A share that was fenced before the registration may have started again since.
        if (!share.equals(options.share()) && share.overlaps(options.share())) {
          ids.add(listedId);
          fencedShares.add(share);
        }
      }
    }
    if (!ids.isEmpty()) {
      admin.fenceProducers(ids).all().get();
    }
  }

  private String formatQualifier(PartitionShare share) {
    return "import:" + options.topic().length() + share.formatSuffix();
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
    return kafka.createProducer(groupId, formatQualifier(share), options.deadLetterTopic());
  }
}
