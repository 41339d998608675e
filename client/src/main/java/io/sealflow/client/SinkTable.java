package io.sealflow.client;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.lookup.LookupMessages;
import io.sealflow.protocol.lookup.TableCodec;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the last record of a key in a sink that declares a {@code key}. Any number of threads
 * may use it. An answer is never older than one that its client had returned before the call.
 *
 * <p>A key has one value for each key field: a Long, Double, Boolean, String, Instant or null. The
 * results complete on the client's event loop, so their callbacks must not block. They fail with a
 * {@link ConsumerException}, of which only {@code UNAVAILABLE} is worth a retry.
 */
public final class SinkTable {
  private static final Duration DEFAULT_WAIT = Duration.ofSeconds(10);
  private static final Duration MAX_WAIT = Duration.ofDays(1);

  private final TableSession session;
  private final PendingResults results;
  private final LookupCall.Requirement requirement;

  SinkTable(TableSession session, PendingResults results) {
    this(
        session,
        results,
        new LookupCall.Requirement(null, LookupMessages.NOT_COMPLETE, DEFAULT_WAIT));
  }

  private SinkTable(
      TableSession session, PendingResults results, LookupCall.Requirement requirement) {
    this.session = session;
    this.results = results;
    this.requirement = requirement;
  }

  /** Returns a view whose answers reflect all records before {@code cursor}. */
  public SinkTable withCursor(@Nullable Cursor cursor) {
    return new SinkTable(
        session,
        results,
        new LookupCall.Requirement(cursor, requirement.completeBefore(), requirement.maxWait()));
  }

  /** Returns a view whose answers are complete before {@code time}, or a later one. */
  public SinkTable withCompleteBefore(@Nullable Instant time) {
    long millis =
        time == null || !time.isAfter(LookupAnswer.NOT_COMPLETE)
            ? LookupMessages.NOT_COMPLETE
            : time.plusNanos(TimeUnit.MILLISECONDS.toNanos(1) - 1).toEpochMilli();
    return new SinkTable(
        session,
        results,
        new LookupCall.Requirement(requirement.cursor(), millis, requirement.maxWait()));
  }

  /** Returns a view whose lookups wait this long for a replica that can answer; by default 10 s. */
  public SinkTable withWait(Duration wait) {
    if (wait.isNegative() || wait.compareTo(MAX_WAIT) > 0) {
      throw new IllegalArgumentException(
          "the wait must be from 0 to " + MAX_WAIT + ", but is " + wait);
    }
    return new SinkTable(
        session,
        results,
        new LookupCall.Requirement(requirement.cursor(), requirement.completeBefore(), wait));
  }

  /** Returns the key fields, with the precisions of their timestamps. */
  public Schema getKeySchema() {
    return session.getLayout().keySchema();
  }

  /** Looks up the key with {@code values}. */
  public CompletableFuture<LookupAnswer> lookUpKey(@Nullable Object @Nullable ... values) {
    // A single null arrives as a null array.
    return lookUpKeys(Collections.singletonList(values == null ? null : Arrays.asList(values)))
        .thenApply(answers -> answers.get(0));
  }

  /**
   * Looks up {@code keys}, each a list of values or, for one key field, the value itself. The
   * answers are in their order.
   */
  public CompletableFuture<List<LookupAnswer>> lookUpKeys(List<? extends @Nullable Object> keys) {
    return lookUpKeys(keys, LookupCall::checkRecordBytes);
  }

  /**
   * Returns a cursor after every answer that this client has returned, or null before the first.
   */
  public @Nullable Cursor getLatestCursor() {
    return session.getLatestCursor();
  }

  /**
   * As {@link #lookUpKeys(List)}, with another limit than 64 MiB on the records.
   *
   * @param sizeCheck gets their total size on the event loop before each further one is retained,
   *     and fails the call by throwing
   */
  public CompletableFuture<List<LookupAnswer>> lookUpKeys(
      List<? extends @Nullable Object> keys, LongConsumer sizeCheck) {
    try {
      Schema keySchema = getKeySchema();
      LookupCall call =
          new LookupCall(keySchema, encodeKeys(keySchema, keys), requirement, sizeCheck);
      session.submitCall(call);
      return results.trackResult(call.getResult());
    } catch (ConsumerException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private List<byte[]> encodeKeys(Schema keySchema, List<? extends @Nullable Object> keys) {
    BatchBuilder builder = new BatchBuilder(keySchema);
    for (Object key : keys) {
      List<? extends @Nullable Object> values =
          key instanceof List<?> list ? list : Collections.singletonList(key);
      try {
        builder.addRow(convertValues(keySchema, values));
      } catch (IllegalArgumentException | ArithmeticException exception) {
        throw new ConsumerException(
            ConsumerException.Code.INVALID_KEY,
            "the key of the sink '%s' has the fields %s: %s"
                .formatted(session.getSink(), keySchema.getNames(), exception.getMessage()));
      }
    }
    List<Column> columns = builder.build().columns();
    WireWriter buffer = new WireWriter();
    List<byte[]> encoded = new ArrayList<>(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      encoded.add(TableCodec.encodeKey(columns, row, buffer));
    }
    return encoded;
  }

  private List<@Nullable Object> convertValues(
      Schema keySchema, List<? extends @Nullable Object> values) {
    List<@Nullable Object> converted = new ArrayList<>(values);
    for (int index = 0; index < Math.min(values.size(), keySchema.size()); index++) {
      if (values.get(index) instanceof Instant time
          && keySchema.getField(index).type() == FieldType.TIMESTAMP) {
        converted.set(index, time.toEpochMilli());
      } else if (values.get(index) instanceof Number number
          && keySchema.getField(index).type().isTimestamp()) {
        checkMilliseconds(number.longValue());
      } else if (values.get(index) instanceof String text
          && CanonicalValues.hasUnpairedSurrogate(text)) {
        throw new IllegalArgumentException(
            "a string has an unpaired surrogate, which is not Unicode text");
      }
    }
    return converted;
  }

  /**
   * Refuses a {@code number} that may be in a source's {@code unit}, which a sink's fields do not
   * have. As milliseconds it would be another key.
   */
  private void checkMilliseconds(long number) {
    if (TimestampFormat.Unit.MS.isPlausible(number)) {
      return;
    }
    for (Source source : session.getLayout().versions().topology().sources()) {
      for (TimestampFormat format : source.timestampFormats().values()) {
        if (format.unit() != null && format.unit() != TimestampFormat.Unit.MS) {
          throw new IllegalArgumentException(
              ("the timestamp %d is ambiguous, because a number in a key is epoch milliseconds, but"
                      + " the source '%s' has a field in %s. Pass an ISO 8601 time or an Instant")
                  .formatted(number, source.name(), format.unit().getDescription()));
        }
      }
    }
  }
}
