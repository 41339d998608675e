package io.sealflow.controller.seal;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;

/**
 * Adds the changes of one transaction to the history of a producer set, and bounds its length and
 * its bytes.
 */
final class MembershipHistory {
  private static final int MAX_LENGTH = 4096;
  private static final long MAX_REGION_BYTES = 64 << 10;
  private static final long MAX_TOTAL_REGION_BYTES = 2 << 20;
  private static final int MAX_INTERVALS_PER_BATCH = 2000;

  private final LeaderContext context;
  private final int source;
  private final Transaction transaction;
  private final SealMap closed;
  private final boolean omitsKeys;

  MembershipHistory(LeaderContext context, int source, Transaction transaction) {
    this.context = context;
    this.source = source;
    this.transaction = transaction;
    closed = context.getMetadata().getClosure(source).region();
    omitsKeys = closed.getEncodedBytes() > MAX_REGION_BYTES;
  }

  /** Each change stores the closed region, so a large one limits the size of the batch. */
  long getMaxBatchSize() {
    return omitsKeys
        ? MAX_INTERVALS_PER_BATCH
        : Math.clamp(
            MAX_INTERVALS_PER_BATCH / closed.getIntervalCount(),
            1,
            SealLimits.PAGE_BYTES / closed.getEncodedBytes());
  }

  void addChange(ProducerRecord producer, boolean wasMember, long version) {
    MembershipChange change =
        new MembershipChange(
            source,
            version,
            producer.index(),
            wasMember,
            closed,
            context.getLoop().getWallClockMillis(),
            false);
    transaction.put(omitsKeys ? change.withoutKeys() : change);
    if (version > MAX_LENGTH) {
      transaction.delete(MembershipChange.getKey(source, version - MAX_LENGTH));
    }
  }

  /** Drops the keys of the oldest changes that remain after the change {@code lastVersion}. */
  void dropExcessKeys(long lastVersion) {
    long regionBytes = 0;
    for (MembershipChange change :
        context
            .getMetadata()
            .getRecords(RecordKey.Kind.MEMBERSHIP_CHANGE, source, MembershipChange.class)
            .reversed()) {
      regionBytes += change.closedBefore().getEncodedBytes();
      if (regionBytes > MAX_TOTAL_REGION_BYTES
          && !change.closedBefore().isUniform()
          && change.membershipVersion() > lastVersion - MAX_LENGTH) {
        transaction.put(change.withoutKeys());
      }
    }
  }
}
