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
 * @param order null for {@link #ERRORS}, and in a plan of release 0.4.0 or earlier
 */
public record Sink(
    String name,
    Schema schema,
    List<Integer> outputs,
    long retentionMillis,
    @SinceRevision(4) @Nullable SinkKey key,
    @SinceRevision(5) @Nullable SinkOrder order) {
  public static final long UNTIL_CONSUMED = -1;

  /** The sink of records that made a component fail. Every topology has it. */
  public static final String ERRORS = "errors";

  public Sink(String name, Schema schema, List<Integer> outputs, long retentionMillis) {
    this(name, schema, outputs, retentionMillis, null, null);
  }

  public Sink withSchema(Schema newSchema) {
    return new Sink(name, newSchema, outputs, retentionMillis, key, order);
  }

  public Sink withOutputs(List<Integer> newOutputs) {
    return new Sink(name, schema, newOutputs, retentionMillis, key, order);
  }

  public Sink withRetention(long newRetentionMillis) {
    return new Sink(name, schema, outputs, newRetentionMillis, key, order);
  }

  /** Returns whether one log is known to hold all records of each value of {@code fields}. */
  public boolean holdsKey(List<String> fields) {
    return order != null
        ? order.holdsKey(fields)
        : key != null && !key.selectsByTime() && fields.containsAll(key.fields());
  }

  /**
   * Returns the field that orders these records in a table whose time is {@code timeField}: that
   * field, or else their own sealed time, or null.
   */
  public @Nullable String findComparableTime(String timeField) {
    int index = schema.indexOf(timeField);
    if (index >= 0 && schema.getField(index).type().isTimestamp()) {
      return timeField;
    } else if (order != null) {
      return order.timeField();
    }
    return key == null ? null : key.timeField();
  }
}
