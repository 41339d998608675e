package io.sealflow.protocol.topology;

import io.sealflow.api.Schema;
import java.util.List;

/**
 * What a consumer reads: all logs of {@code outputs}, which have the sink's schema.
 *
 * @param retentionMillis {@link #UNTIL_CONSUMED} keeps a record until the sink has subscriptions
 *     and all have passed it
 */
public record Sink(String name, Schema schema, List<Integer> outputs, long retentionMillis) {
  public static final long UNTIL_CONSUMED = -1;

  /** The sink of records that made a component fail. Every topology has it. */
  public static final String ERRORS = "errors";

  public Sink withSchema(Schema newSchema) {
    return new Sink(name, newSchema, outputs, retentionMillis);
  }
}
