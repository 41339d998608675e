package io.sealflow.gateway.kafka;

import io.sealflow.gateway.registry.ValueFormat;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link KafkaImporter} reads, and how it seals.
 *
 * @param maxLateness null for an import that seals nothing
 * @param allowsCompaction whether the records that Kafka's compaction has deleted may be skipped
 * @param share the partitions that it reads
 */
public record ImportOptions(
    String topic,
    ValueFormat format,
    String deadLetterTopic,
    @Nullable Duration maxLateness,
    boolean allowsCompaction,
    PartitionShare share) {}
