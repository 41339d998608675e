package io.sealflow.controller.archive;

import io.sealflow.protocol.metadata.RecordKey;

/** What a restore does with a metadata record of its restore point. */
enum RestoreOutcome {
  KEPT,
  /** {@link RestoredMetadata} derives the restored record from it. */
  TRANSLATED,
  DROPPED;

  /** There is no default, so each new kind needs a decision. */
  static RestoreOutcome findOutcome(RecordKey.Kind kind) {
    return switch (kind) {
      // These describe the lost nodes, and where they saw the archive.
      case NODE, CONTROLLER_SET, ARCHIVE_CLAIM -> DROPPED;
      // These belong to an earlier restore, which this one supersedes.
      case PENDING_DOWNLOADS, PENDING_RESEND, RESTORED_POSITION, JOINER_DELAY, SNAPSHOT_CHUNK ->
          DROPPED;
      // These name the lost cluster, its nodes or its sessions.
      case CLUSTER_IDENTITY, WRITTEN_LOG, SHARD_PLACEMENT, RESHARDING -> TRANSLATED;
      case PRODUCER_INPUTS, PRODUCER_OPENING, POISON_DECISIONS -> TRANSLATED;
      // No point is captured during a switch. Before that, a replacement continues or times out.
      case DEPLOYMENT,
          BUNDLE_CHUNK,
          PIPELINE_VERSION,
          ENDED_TOPOLOGY,
          SHARD_GENERATION,
          SHARD_OPTIONS,
          REPLACEMENT,
          HANDOVER,
          STAGE_HANDOVER,
          HELD_SOURCES ->
          KEPT;
      // The restore adds a pending resend for each member, and a delay for the absent ones.
      case PRODUCER_SET,
          PRODUCER,
          MEMBERSHIP_CHANGE,
          RETIRED_PRODUCER,
          DIGEST_ARCHIVE,
          ARCHIVED_MARK_PAGE ->
          KEPT;
      // The point has the entries to which these refer, or their input.
      case TRUNCATION, SUBSCRIPTION, SINK_EXPIRY, RETENTION_SAMPLE, RETENTION_CLOCK -> KEPT;
      // These decide which cursors are valid.
      case TIMELINE, ARCHIVE_RESTORE, RELEASED_LOG_ENDS, RELEASED_CURSOR_ACCEPTANCE -> KEPT;
      // Nodes and commands add the later ones that their files have.
      case REVOCATIONS -> KEPT;
    };
  }
}
