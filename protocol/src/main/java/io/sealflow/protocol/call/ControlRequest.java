package io.sealflow.protocol.call;

import io.sealflow.protocol.wire.Message;

/**
 * A call to the controller leader, which answers with a record of type {@code R}. A call is retried
 * until it is answered, also with a new leader, so its handler must be idempotent.
 */
public interface ControlRequest<R> extends Message {
  Class<R> getReplyType();

  /**
   * Returns whether the handler compares records with the start of the call, so that a retry does
   * not undo a later change. Such a call takes one more round trip.
   */
  default boolean needsCurrentStamp() {
    return false;
  }
}
