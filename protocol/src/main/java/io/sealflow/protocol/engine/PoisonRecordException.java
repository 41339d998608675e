package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.PoisonRecord;

/**
 * A callback of a custom component has exceeded its time or memory. That depends on the machine as
 * well as on the record, so it never becomes output: the engine that throws it is unusable.
 */
public final class PoisonRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Callback callback;

  /** Creates an exception; {@code reason} is a predicate, such as "ran for more than 5 s". */
  public PoisonRecordException(PoisonRecord record, String reason) {
    this(new Callback(record, Callback.Kind.OTHER, EqualRecordCounts.ZERO), reason);
  }

  public PoisonRecordException(Callback callback, String reason) {
    super(
        "component '%s' %s in %s"
            .formatted(callback.record().component(), reason, callback.record().description()));
    this.callback = callback;
  }

  public Callback getCallback() {
    return callback;
  }

  public PoisonRecord getRecord() {
    return callback.record();
  }
}
