package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.wire.Principal;

/** The part of the metadata that a process follows. */
public enum MetadataScope {
  /** Everything; for nodes. */
  NODE,
  /** What locates logs: no steps, bundle or subscriptions; for consumers. */
  READER,
  /** Nodes and the deployment; for producers. */
  WRITER,
  /**
   * As READER, without the logs of producers, whose state has seal keys and checksums of events.
   */
  SINK_READER;

  public static MetadataScope ofClient(Principal principal) {
    if (!principal.hasRole(Principal.Role.CONSUMER)) {
      return WRITER;
    }
    return principal.isLimitedToSinks() ? SINK_READER : READER;
  }

  public boolean includes(RecordKey key) {
    return includes(key.kind())
        && !(this == SINK_READER && key.name().equals(LogGroup.Kind.SOURCE.name()));
  }

  /**
   * Returns the part of an included {@code record} that this scope has. Only nodes need a
   * producer's digests, which are most of its log's record.
   */
  public MetadataRecord restrictRecord(MetadataRecord record) {
    if (this == NODE || !(record instanceof WrittenLogRecord written)) {
      return record;
    }
    WrittenLog log = written.log();
    return new WrittenLogRecord(
        new WrittenLog(
            log.id(),
            log.version(),
            log.epoch(),
            log.status(),
            log.writerId(),
            log.segments(),
            log.baseOffset(),
            log.baseState().withoutDigests()));
  }

  private boolean includes(RecordKey.Kind kind) {
    return switch (kind) {
      case NODE, DEPLOYMENT, CLUSTER_IDENTITY -> true;
      case PRODUCER_SET,
          WRITTEN_LOG,
          SHARD_PLACEMENT,
          TRUNCATION,
          TIMELINE,
          PIPELINE_VERSION,
          SHARD_GENERATION,
          ARCHIVE_RESTORE,
          ENDED_TOPOLOGY ->
          this != WRITER;
      case BUNDLE_CHUNK,
          PRODUCER,
          MEMBERSHIP_CHANGE,
          SUBSCRIPTION,
          REVOCATIONS,
          PRODUCER_INPUTS,
          PRODUCER_OPENING,
          RETENTION_SAMPLE,
          RETENTION_CLOCK,
          SINK_EXPIRY,
          RETIRED_PRODUCER,
          DIGEST_ARCHIVE,
          RELEASED_LOG_ENDS,
          RELEASED_CURSOR_ACCEPTANCE,
          CONTROLLER_SET,
          ARCHIVED_MARK_PAGE,
          POISON_DECISIONS,
          REPLACEMENT,
          HELD_SOURCES,
          STAGE_HANDOVER,
          SHARD_OPTIONS,
          RESHARDING,
          PENDING_DOWNLOADS,
          PENDING_RESEND,
          RESTORED_POSITION,
          ARCHIVE_CLAIM,
          JOINER_DELAY,
          SNAPSHOT_CHUNK,
          HANDOVER ->
          this == NODE;
    };
  }
}
