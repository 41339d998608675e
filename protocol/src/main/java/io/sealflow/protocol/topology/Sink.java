package io.sealflow.protocol.topology;

import io.sealflow.api.Schema;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer reads: all logs of {@code outputs}, which have the sink's schema.
 *
 * @param retentionMillis {@link #UNTIL_CONSUMED} keeps a record until the sink has subscriptions
 *     and all have passed it
 * @param key null unless the sink is also a table
 */
public record Sink(
    String name,
    Schema schema,
    List<Integer> outputs,
    long retentionMillis,
    @SinceRevision(4) @Nullable SinkKey key) {
  public static final long UNTIL_CONSUMED = -1;

  /** The sink of records that made a component fail. Every topology has it. */
  public static final String ERRORS = "errors";

  public Sink(String name, Schema schema, List<Integer> outputs, long retentionMillis) {
    this(name, schema, outputs, retentionMillis, null);
  }

  public Sink withSchema(Schema newSchema) {
    return new Sink(name, newSchema, outputs, retentionMillis, key);
  }

  public Sink withOutputs(List<Integer> newOutputs) {
    return new Sink(name, schema, newOutputs, retentionMillis, key);
  }

  public Sink withRetention(long newRetentionMillis) {
    return new Sink(name, schema, outputs, newRetentionMillis, key);
  }
}
