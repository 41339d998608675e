package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.SinceRevision;

/** The identity of a {@link MetadataRecord}. */
public record RecordKey(Kind kind, int first, int second, String name)
    implements Comparable<RecordKey> {
  /** The type of the record. The order is part of the wire and disk formats. */
  public enum Kind {
    NODE,
    DEPLOYMENT,
    BUNDLE_CHUNK,
    PRODUCER_SET,
    PRODUCER,
    MEMBERSHIP_CHANGE,
    WRITTEN_LOG,
    SHARD_PLACEMENT,
    TRUNCATION,
    SUBSCRIPTION,
    CLUSTER_IDENTITY,
    PRODUCER_INPUTS,
    RETENTION_SAMPLE,
    RETIRED_PRODUCER,
    RETENTION_CLOCK,
    TIMELINE,
    PIPELINE_VERSION,
    REPLACEMENT,
    HANDOVER,
    POISON_DECISIONS,
    REVOCATIONS,
    DIGEST_ARCHIVE,
    ENDED_TOPOLOGY,
    RELEASED_LOG_ENDS,
    ARCHIVED_MARK_PAGE,
    PRODUCER_OPENING,
    HELD_SOURCES,
    RELEASED_CURSOR_ACCEPTANCE,
    CONTROLLER_SET,
    SINK_EXPIRY,
    SHARD_GENERATION,
    STAGE_HANDOVER,
    SHARD_OPTIONS,
    RESHARDING,
    ARCHIVE_RESTORE,
    PENDING_DOWNLOADS,
    PENDING_RESEND,
    SNAPSHOT_CHUNK,
    @SinceRevision(5)
    RESTORED_POSITION,
    @SinceRevision(5)
    ARCHIVE_CLAIM,
    @SinceRevision(5)
    JOINER_DELAY
  }

  public static RecordKey of(Kind kind, int first, int second) {
    return new RecordKey(kind, first, second, "");
  }

  public static RecordKey ofNode(int nodeId) {
    return of(Kind.NODE, nodeId, 0);
  }

  public static RecordKey ofProducerSet(int source) {
    return of(Kind.PRODUCER_SET, source, 0);
  }

  public static RecordKey ofWrittenLog(LogId log) {
    return new RecordKey(
        Kind.WRITTEN_LOG, log.group().index(), log.index(), log.group().kind().name());
  }

  public static RecordKey ofTruncation(LogGroup group) {
    return new RecordKey(Kind.TRUNCATION, group.index(), 0, group.kind().name());
  }

  public static RecordKey ofSubscription(int sink, String name) {
    return new RecordKey(Kind.SUBSCRIPTION, sink, 0, name);
  }

  @Override
  public int compareTo(RecordKey other) {
    if (kind != other.kind) {
      return kind.compareTo(other.kind);
    }
    if (first != other.first) {
      return Integer.compare(first, other.first);
    }
    return second == other.second
        ? name.compareTo(other.name)
        : Integer.compare(second, other.second);
  }

  @Override
  public int hashCode() {
    return ((kind.ordinal() * 31 + first) * 8191 + second) * 31 + name.hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RecordKey key
        && kind == key.kind
        && first == key.first
        && second == key.second
        && name.equals(key.name);
  }
}
