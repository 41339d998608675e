package io.sealflow.protocol.metadata;

/** The part of the metadata that a process follows. */
public enum MetadataScope {
  /** Everything; for nodes. */
  NODE,
  /** What locates logs: no steps, bundle or subscriptions; for consumers. */
  READER,
  /** Nodes and the deployment; for producers. */
  WRITER;

  public boolean includes(RecordKey.Kind kind) {
    return switch (kind) {
      case NODE, DEPLOYMENT, CLUSTER_IDENTITY -> true;
      case PRODUCER_SET,
          WRITTEN_LOG,
          SHARD_PLACEMENT,
          TRUNCATION,
          TIMELINE,
          PIPELINE_VERSION,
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
          RETIRED_PRODUCER,
          DIGEST_ARCHIVE,
          RELEASED_LOG_ENDS,
          RELEASED_CURSOR_ACCEPTANCE,
          CONTROLLER_SET,
          ARCHIVED_MARK_PAGE,
          POISON_DECISIONS,
          REPLACEMENT,
          HELD_SOURCES,
          HANDOVER ->
          this == NODE;
    };
  }
}
