package io.sealflow.operators.row;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;

/** Receives the records that fail in a component, as rows of the sink {@code errors}. */
public interface ErrorSink {
  /**
   * {@code code} is the name of an {@link ErrorCode}. {@code input} is a JSON object with the
   * failed record's fields that were not pruned, or with the partition key if a result failed.
   */
  Schema SCHEMA =
      Schema.of(
          Field.of("component", FieldType.STRING),
          Field.of("code", FieldType.STRING),
          Field.of("input", FieldType.STRING));

  /** Accepts at least one row of {@link #SCHEMA}. */
  void emitErrors(Batch errors);
}
