package io.sealflow.client;

/** A call of a {@link Producer}, on its way from the caller's thread into the log. */
abstract sealed class ProducerRequest permits EventsRequest, SealRequest {
  /** When the event loop received the request. */
  long receivedNanos;

  /** The next offset of the log when the event loop received the request. */
  long receivedOffset;

  /** The request has its outcome once the log is committed up to this offset. */
  long endOffset;

  /** Returns what the request counts toward {@link ProducerOptions#maxBufferedEvents}. */
  abstract int getWeight();

  /** Returns whether the outcome depends on nothing but the commit. */
  boolean isDecided() {
    return true;
  }

  abstract void complete();

  abstract void fail(ProducerException error);
}
