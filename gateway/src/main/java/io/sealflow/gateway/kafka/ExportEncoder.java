package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.api.Schema;
import io.sealflow.client.SinkBatch;
import io.sealflow.gateway.registry.RowEncoder;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Gives each record of a sink its key, its value and its partition. */
final class ExportEncoder {
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedRecord(int partition, byte @Nullable [] key, byte[] value) {}

  private final ExportOptions options;
  private final boolean isCompacted;

  /** The records of several pipeline versions may alternate after a replacement. */
  private final Map<Schema, RowEncoder> encoders = new HashMap<>();

  ExportEncoder(ExportOptions options, boolean isCompacted) {
    this.options = options;
    this.isCompacted = isCompacted;
  }

  boolean isPrepared(SinkBatch batch) {
    return encoders.containsKey(batch.getExactSchema());
  }

  /** Waits for the registry. Throws if the key or the subject does not suit the batch's schema. */
  void prepareSchema(SinkBatch batch) {
    encoders.computeIfAbsent(
        batch.getExactSchema(),
        schema -> {
          checkKey(schema);
          return options.format().createEncoder(options.sink(), schema, options.topic());
        });
  }

  /** A key selects the partition as Kafka's producers do. Otherwise a shard keeps to one. */
  EncodedRecord[] encodeBatch(SinkBatch batch, int partitionCount) throws IOException {
    RowEncoder encoder =
        Objects.requireNonNull(encoders.get(batch.getExactSchema()), "the schema is not prepared");
    Batch rows = batch.getExactRows();
    String keyField = options.keyField();
    Column keys =
        keyField == null ? null : rows.getColumn(batch.getSchema().requireIndex(keyField));
    EncodedRecord[] records = new EncodedRecord[batch.getRowCount()];
    for (int row = 0; row < records.length; row++) {
      Object keyValue = keys == null ? null : keys.getObject(row);
      byte[] key =
          keys == null || keyValue == null
              ? null
              : ValueText.formatValue(keys.type(), keyValue).getBytes(UTF_8);
      int hash =
          key == null ? batch.getEntry().log().index() : Utils.toPositive(Utils.murmur2(key));
      records[row] = new EncodedRecord(hash % partitionCount, key, encoder.encodeRow(rows, row));
    }
    return records;
  }

  void checkKey(Schema schema) {
    String keyField = options.keyField();
    if (keyField != null && !schema.getNames().contains(keyField)) {
      throw new IllegalArgumentException(
          "--key names '%s', but the records of the sink '%s' have the fields %s"
              .formatted(keyField, options.sink(), schema.getNames()));
    }
    if (isCompacted
        && (keyField == null || schema.getField(schema.requireIndex(keyField)).optional())) {
      throw new IllegalArgumentException(
          "the topic '%s' has cleanup.policy=compact, which needs keys; pass --key with a field that is not optional"
              .formatted(options.topic()));
    }
  }
}
