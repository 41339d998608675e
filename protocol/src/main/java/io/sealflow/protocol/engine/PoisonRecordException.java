package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.PoisonRecord;
import org.jspecify.annotations.Nullable;

/**
 * A callback of a custom component has exceeded its time or memory. That depends on the machine as
 * well as on the record, so it never becomes output: the engine that throws it is unusable.
 */
public final class PoisonRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient PoisonRecord record;
  private final transient @Nullable RecordOccurrence occurrence;
  private final boolean isValueIdentified;

  /** Creates an exception; {@code reason} is a predicate, such as "ran for more than 5 s". */
  public PoisonRecordException(PoisonRecord record, String reason) {
    this(record, null, false, reason);
  }

  public PoisonRecordException(
      PoisonRecord record,
      @Nullable RecordOccurrence occurrence,
      boolean isValueIdentified,
      String reason) {
    super("component '%s' %s in %s".formatted(record.component(), reason, record.description()));
    this.record = record;
    this.occurrence = occurrence;
    this.isValueIdentified = isValueIdentified;
  }

  /**
   * Returns whether the callback is that of a record which only its values and state identify, so
   * that a skip also matches equal ones. It is false before the rules V3.
   */
  public boolean isValueIdentified() {
    return isValueIdentified;
  }

  /** Returns null unless the callback of an unordered write has run. */
  public @Nullable RecordOccurrence getOccurrence() {
    return occurrence;
  }

  public PoisonRecord getRecord() {
    return record;
  }
}
