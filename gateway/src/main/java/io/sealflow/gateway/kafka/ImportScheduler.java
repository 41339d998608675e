package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Advances the partitions of an import in rounds. A partition that waits for credit is left out,
 * because only the seals of the others can free the space that it needs.
 */
record ImportScheduler(
    Consumer<byte[], byte[]> reader, Map<TopicPartition, PartitionImport> imports) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Polls for the partitions that have no records left; returns whether any has received some. */
  boolean pollRecords() {
    if (imports.values().stream().anyMatch(PartitionImport::canSendSlice)) {
      return false;
    }
    imports.forEach(
        (partition, target) -> {
          if (target.needsRecords()) {
            reader.resume(List.of(partition));
          } else {
            reader.pause(List.of(partition));
          }
        });
    var records = reader.poll(POLL_TIMEOUT);
    imports.forEach(
        (partition, target) -> {
          if (target.needsRecords()) {
            target.setRecords(records.records(partition), records.nextOffsets().get(partition));
          }
        });
    return !records.isEmpty();
  }

  /** Sends one slice of each partition that has none outstanding, and collects the outcomes. */
  void sendSlices() throws InterruptedException, ExecutionException {
    Collection<PartitionImport> targets = imports.values();
    targets.stream().filter(PartitionImport::canSendSlice).forEach(PartitionImport::sendSlice);
    for (PartitionImport target : targets) {
      target.collectOutcomes();
    }
  }
}
