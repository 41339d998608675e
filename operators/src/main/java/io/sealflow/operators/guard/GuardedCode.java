package io.sealflow.operators.guard;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import org.jspecify.annotations.Nullable;

/** The source of the callbacks that a {@link CallbackMonitor} watches. */
public interface GuardedCode {
  CallbackPolicy getPolicy();

  /** Returns null for code that is not from a component jar, which runs under any defaults. */
  @Nullable ProcessDefaults getDefaults();

  /** Describes the running callback. The watchdog calls it only while that callback is stuck. */
  PoisonRecord describeCallback();

  /** Returns the failure of the running callback, which has exceeded a limit. */
  default PoisonRecordException createFailure(String reason) {
    return new PoisonRecordException(describeCallback(), reason);
  }

  /** Returns whether a stack overflow is an ordinary failure, whose committed error must replay. */
  default boolean reportsResourceErrors() {
    return false;
  }
}
