package io.sealflow.gateway.kafka;

import io.sealflow.gateway.registry.ValueFormat;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link KafkaExporter} writes.
 *
 * @param keyField the field whose text is each record's key, or null for records without a key
 * @param acceptsMissedRecords whether a new export may start although the sink has deleted records
 * @param acceptsRepeatedRecords whether an export may return to a restore point that it has passed
 */
public record ExportOptions(
    String sink,
    String topic,
    ValueFormat format,
    @Nullable String keyField,
    boolean acceptsMissedRecords,
    boolean acceptsRepeatedRecords) {}
