package io.sealflow.protocol.metadata;

/**
 * An immutable record of the cluster's metadata. The order of the permitted types is part of the
 * wire and disk formats.
 */
public sealed interface MetadataRecord
    permits NodeRecord,
        Deployment,
        BundleChunk,
        ProducerSet,
        ProducerRecord,
        MembershipChange,
        WrittenLogRecord,
        ShardPlacement,
        Truncation,
        SinkSubscription,
        ClusterIdentity,
        ProducerInputs,
        RetentionSample,
        RetiredProducer,
        RetentionClock,
        Timeline,
        PipelineVersion,
        Replacement,
        Handover,
        PoisonDecisions,
        Revocations,
        DigestArchive,
        EndedTopology,
        LegacyLogEnds,
        ArchivedMarkPage,
        ProducerOpening,
        HeldSources,
        LegacyCursorAcceptance,
        ControllerSet,
        SinkExpiry,
        ShardGeneration,
        StageHandover,
        ShardOptions,
        Resharding,
        ArchiveRestore,
        PendingDownloads,
        PendingResend,
        SnapshotChunk,
        RestoredPosition,
        ArchiveClaim,
        JoinerDelay {
  RecordKey getKey();
}
