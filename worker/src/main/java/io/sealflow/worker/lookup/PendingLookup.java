package io.sealflow.worker.lookup;

import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.lookup.LookupMessages.Lookup;
import io.sealflow.protocol.lookup.LookupMessages.LookupRefusal;
import io.sealflow.protocol.lookup.LookupMessages.Reason;

/** A lookup that has no answer yet, and the end of its wait for a position or a time. */
record PendingLookup(Peer client, Lookup lookup, long deadlineNanos) {
  /** A replica keeps about this many keys in each of its queues. */
  static final int MAX_QUEUED_KEY_COUNT = 1 << 16;

  void sendRefusal(Reason reason) {
    client.send(new LookupRefusal(lookup.requestId(), reason));
  }
}
