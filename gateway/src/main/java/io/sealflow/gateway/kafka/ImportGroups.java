package io.sealflow.gateway.kafka;

import io.sealflow.client.ProducerOptions;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/**
 * Names the consumer group of an import. The default name joins names that may contain hyphens, so
 * imports into two sources can share it. The first source that commits an offset keeps it.
 */
final class ImportGroups {
  private ImportGroups() {}

  /** A former coordinator may answer, so the import must still call {@link #checkSource}. */
  static String selectGroup(
      KafkaClients kafka, String clusterId, ProducerOptions firstProducer, String topic)
      throws InterruptedException, ExecutionException {
    String source = firstProducer.source();
    String defaultGroup =
        String.join("-", "sealflow", clusterId, source, firstProducer.name(), topic);
    // No topic name contains a colon.
    String qualifiedGroup = defaultGroup + ":" + source.length();
    try (Admin admin = kafka.createAdmin()) {
      Optional<String> owner = findSource(listOffsets(admin, defaultGroup, topic).values());
      boolean usesDefault =
          owner.isPresent()
              ? owner.get().equals(source)
              : listOffsets(admin, qualifiedGroup, topic).isEmpty();
      return usesDefault ? defaultGroup : qualifiedGroup;
    }
  }

  /** Throws if an import into another source than {@code source} has committed {@code offsets}. */
  static void checkSource(Collection<OffsetAndMetadata> offsets, String source) {
    String owner = findSource(offsets).orElse(source);
    if (!owner.equals(source)) {
      throw new IllegalStateException(
          "an import into the source '%s' has taken the same consumer group; restart this import, which then uses another group"
              .formatted(owner));
    }
  }

  /**
   * Returns whether no group other than {@code groupId} is named like an import of {@code topic}
   * into {@code source}, as that of another Sealflow cluster is.
   */
  static boolean isOnlyImport(KafkaClients kafka, String groupId, String source, String topic) {
    Pattern format =
        Pattern.compile(
            "sealflow-.+-%s-.+-%s(?::\\d+)?"
                .formatted(Pattern.quote(source), Pattern.quote(topic)));
    try (Admin admin = kafka.createAdmin()) {
      return admin.listGroups().all().toCompletionStage().toCompletableFuture().join().stream()
          .map(GroupListing::groupId)
          .noneMatch(group -> !group.equals(groupId) && format.matcher(group).matches());
    }
  }

  private static Optional<String> findSource(Collection<OffsetAndMetadata> offsets) {
    return offsets.stream()
        .map(offset -> OffsetLabel.parse(offset).source())
        .filter(source -> !source.isEmpty())
        .findFirst();
  }

  static Map<TopicPartition, OffsetAndMetadata> listOffsets(Admin admin, String group, String topic)
      throws InterruptedException, ExecutionException {
    try {
      var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
      return offsets.entrySet().stream()
          .filter(entry -> entry.getKey().topic().equals(topic) && entry.getValue() != null)
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    } catch (ExecutionException exception) {
      // An ACL may name exactly the default group.
      if (exception.getCause() instanceof GroupAuthorizationException
          || exception.getCause() instanceof GroupIdNotFoundException) {
        return Map.of();
      }
      throw exception;
    }
  }
}
