package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.lookup.TableCodec;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.seal.SealMap;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last record of one key, and how far that is known. */
public final class LookupAnswer {
  /** The {@link #getCompleteBefore} of a key that no seal has reached. */
  public static final Instant NOT_COMPLETE = Instant.parse("0001-01-01T00:00:00Z");

  /** The {@link #getCompleteBefore} of a key that will get no further record. */
  public static final Instant FINAL = Instant.parse("9999-12-31T23:59:59.999Z");

  private final AnswerPosition answerPosition;
  private final byte[] record;
  private final long completeBefore;

  LookupAnswer(AnswerPosition answerPosition, byte[] record, long completeBefore) {
    this.answerPosition = answerPosition;
    this.record = record;
    this.completeBefore = completeBefore;
  }

  /** Returns whether the key has a record within the sink's retention. */
  public boolean isPresent() {
    return record.length > 0;
  }

  /** Returns the record as {@link SinkBatch#getRecord} does, or null if the key has none. */
  public @Nullable Map<String, @Nullable Object> getRecord() {
    Batch row = getExactRow();
    return row == null ? null : SinkBatch.toRecord(getSchema(), Timestamps.roundToMillis(row), 0);
  }

  /** Returns the record as a batch of one row, with microseconds, or null if the key has none. */
  public @Nullable Batch getExactRow() {
    return isPresent() ? TableCodec.decodeRecord(getSchema(), record) : null;
  }

  /** Returns the fields of {@link #getExactRow}: those that the sink had when it got the record. */
  public Schema getSchema() {
    TableLayout layout = answerPosition.getLayout();
    return isPresent() ? layout.getSchema(TableCodec.getVersion(record)) : layout.sink().schema();
  }

  /**
   * Returns a time such that the answer reflects every record of the key whose sealed time precedes
   * it, or null if no timed seal covers the sink.
   */
  public @Nullable Instant getCompleteBefore() {
    if (answerPosition.getLayout().key().timeField() == null) {
      return null;
    } else if (completeBefore == SealMap.OPEN) {
      return NOT_COMPLETE;
    }
    return completeBefore == SealMap.CLOSED ? FINAL : Instant.ofEpochMilli(completeBefore);
  }

  int getRecordBytes() {
    return record.length;
  }

  /** Returns the position in the sink that the answer reflects. A consumer can continue from it. */
  public Cursor getCursor() {
    return answerPosition.getCursor();
  }

  /** Answers are equal if their records, their times and their cursors are. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LookupAnswer answer
        && completeBefore == answer.completeBefore
        && Arrays.equals(record, answer.record)
        && (answerPosition.equals(answer.answerPosition) || getCursor().equals(answer.getCursor()));
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(record) + Long.hashCode(completeBefore);
  }

  @Override
  public String toString() {
    return getRecord() + ", complete before " + getCompleteBefore();
  }
}
