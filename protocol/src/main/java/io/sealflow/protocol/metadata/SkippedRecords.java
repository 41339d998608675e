package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.PoisonRecord;
import java.util.List;

/** The records that all replicas of a shard send to the sink {@code errors} without a callback. */
public record SkippedRecords(int stage, int shard, List<Decision> decisions)
    implements MetadataRecord {
  /**
   * One decision of an operator.
   *
   * @param stoppedNodes the replicas that had stopped before the record. Another replica may have
   *     processed it, so its earlier checkpoints are void.
   */
  public record Decision(PoisonRecord record, List<Integer> stoppedNodes) {}

  /** Returns the decisions for a shard, the oldest first. */
  public static List<Decision> getDecisions(ClusterMetadata metadata, int stage, int shard) {
    SkippedRecords stored = metadata.getRecord(createKey(stage, shard), SkippedRecords.class);
    return stored == null ? List.of() : stored.decisions;
  }

  @Override
  public RecordKey getKey() {
    return createKey(stage, shard);
  }

  private static RecordKey createKey(int stage, int shard) {
    return RecordKey.of(RecordKey.Kind.SKIPPED_RECORDS, stage, shard);
  }
}
