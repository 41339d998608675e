package io.sealflow.protocol.topology;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stream that producers write, one log each.
 *
 * @param schema the fields that producers send; derived fields are computed in feeds
 * @param seal null if the source is never sealed
 * @param sessionTimeoutMillis {@link #NO_TIMEOUT} if producers are never removed automatically
 * @param timestampFormats by field name, for the fields that declare a unit or a time zone
 */
public record Source(
    String name,
    Schema schema,
    @Nullable SealSpec seal,
    List<String> initialProducers,
    long sessionTimeoutMillis,
    @SinceRevision(2) Map<String, TimestampFormat> timestampFormats) {
  public static final long NO_TIMEOUT = -1;

  public TimestampFormat getTimestampFormat(int field) {
    return timestampFormats.getOrDefault(schema.getField(field).name(), TimestampFormat.DEFAULT);
  }
}
