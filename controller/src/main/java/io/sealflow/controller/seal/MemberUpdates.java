package io.sealflow.controller.seal;

import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.metadata.ProducerRecord;
import java.util.List;
import java.util.function.Function;

/** Stores what the leader has observed of members, which a later leader could not observe again. */
final class MemberUpdates {
  /** A record repeats its floor, which can be large. */
  private static final long MAX_FLOOR_BYTES_PER_BATCH = 64 << 10;

  private final MetadataStore store;
  private boolean isCommitting;

  MemberUpdates(MetadataStore store) {
    this.store = store;
  }

  /**
   * Commits one batch of the records that {@code update} changes, unless one is in flight. The
   * caller repeats the call periodically, which also retries a failed commit.
   */
  void commitChanges(List<ProducerEntry> members, Function<ProducerEntry, ProducerRecord> update) {
    if (isCommitting) {
      return;
    }
    Transaction transaction = store.beginTransaction();
    long floorBytes = 0;
    for (ProducerEntry member : members) {
      ProducerRecord record = update.apply(member);
      if (floorBytes < MAX_FLOOR_BYTES_PER_BATCH && !record.equals(member.record)) {
        transaction.put(record);
        floorBytes += record.floor().getEncodedBytes();
      }
    }
    if (!transaction.isEmpty()) {
      isCommitting = true;
      store.commit(transaction, _ -> isCommitting = false);
    }
  }
}
