package io.sealflow.controller.seal;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.DigestArchive;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerOpening;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RestoredPosition;
import io.sealflow.protocol.metadata.RetiredProducer;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.seal.SealMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Assigns logs to the new names of one source in one transaction. A name takes over the log of a
 * former member that the membership history no longer mentions, so the number of logs does not grow
 * with the number of names.
 */
final class LogAllocation {
  private static final int MAX_RETIRED_COUNT = 65_536;

  /** The digests of the latest retired names are kept whole up to this total size. */
  private static final long MAX_RETIRED_DIGEST_BYTES = 8 << 20;

  private final ClusterMetadata metadata;
  private final SourceProgress source;
  private final Transaction transaction;
  private final RandomGenerator random;
  private final Predicate<String> hasRequest;
  private @Nullable Iterator<ProducerRecord> reusableRecords;
  private int logCount;
  private int retiredCount;

  /** Retires and forgets no name for which {@code hasRequest} holds. */
  LogAllocation(
      LeaderContext context,
      SourceProgress source,
      Transaction transaction,
      Predicate<String> hasRequest) {
    this.source = source;
    this.transaction = transaction;
    this.hasRequest = hasRequest;
    metadata = context.getMetadata();
    random = context.getLoop().getRandom();
    logCount = metadata.getProducerSet(source.getIndex()).producerCount();
  }

  /** Returns the state of the sequence numbers of a name that has no log. */
  static ProducerState getRetiredState(ClusterMetadata metadata, int source, String name) {
    RetiredProducer retired = findRetired(metadata, source, name);
    return retired == null ? ProducerState.INITIAL : retired.state();
  }

  /** Returns the membership of a name that has no log. */
  static State getRetiredMembership(ClusterMetadata metadata, int source, String name) {
    RetiredProducer retired = findRetired(metadata, source, name);
    return retired != null && retired.isExpired() ? State.EXPIRED : State.REMOVED;
  }

  private static @Nullable RetiredProducer findRetired(
      ClusterMetadata metadata, int source, String name) {
    return metadata.getRecord(RetiredProducer.getKey(source, name), RetiredProducer.class);
  }

  int getLogCount() {
    return logCount;
  }

  /** Returns the record that {@code name} has before it joins. */
  ProducerRecord allocateLog(String name) {
    reusableRecords = reusableRecords == null ? findReusableRecords() : reusableRecords;
    ProducerRecord former = reusableRecords.hasNext() ? reusableRecords.next() : null;
    ProducerRecord record =
        new ProducerRecord(
            source.getIndex(),
            former == null ? logCount++ : former.index(),
            name,
            State.REMOVED,
            SealMap.EMPTY,
            former == null ? 0 : former.endOffset(),
            true);
    WrittenLog log = metadata.getWrittenLog(record.getLog());
    if (former != null) {
      ProducerState state = log.baseState();
      transaction.put(
          new RetiredProducer(
              source.getIndex(),
              former.name(),
              metadata.getProducerSet(source.getIndex()).membershipVersion(),
              state.retire(),
              former.state() == State.EXPIRED));
      retiredCount++;
    }
    ProducerState state =
        getRetiredState(metadata, source.getIndex(), name)
            .addEventTimes(log.baseState().eventTimes());
    transaction.delete(RetiredProducer.getKey(source.getIndex(), name));
    if (!state.equals(log.baseState()) || former != null) {
      // No delayed call of the former member can name this writer id as its predecessor.
      transaction.put(
          new WrittenLogRecord(
              new WrittenLog(
                  log.id(),
                  log.version() + 1,
                  log.epoch(),
                  log.status(),
                  random.nextLong() | 1,
                  log.segments(),
                  log.baseOffset(),
                  state)));
    }
    return record;
  }

  /** Deletes the longest retired names beyond {@link #MAX_RETIRED_COUNT}, and old digests. */
  void evictOldestNames() {
    if (retiredCount == 0) {
      return;
    }
    Collection<RetiredProducer> retired = source.getRetiredNames().getOldestFirst();
    truncateOldestDigests();
    int excessCount = retired.size() + retiredCount - MAX_RETIRED_COUNT;
    if (excessCount > 0) {
      retired.stream()
          .filter(producer -> !hasRequest.test(producer.name()))
          .limit(excessCount)
          .forEach(
              producer ->
                  transaction
                      .delete(producer.getKey())
                      .delete(getArchive(producer).getKey())
                      .delete(ProducerOpening.getKey(source.getIndex(), producer.name()))
                      .delete(RestoredPosition.getKey(source.getIndex(), producer.name()))
                      .delete(ProducerInputs.getKey(source.getIndex(), producer.name())));
    }
  }

  private void truncateOldestDigests() {
    List<RetiredProducer> newestFirst =
        source.getRetiredNames().getRecordsWithDigests().stream()
            .filter(producer -> !hasRequest.test(producer.name()))
            .toList();
    long byteCount = 0;
    long archiveByteCount = 0;
    for (RetiredProducer producer : newestFirst) {
      byteCount += producer.state().getDigestBytes();
      DigestArchive archive = getArchive(producer);
      archiveByteCount += archive.getByteCount();
      if (!archive.pages().isEmpty()
          && Math.max(byteCount, archiveByteCount) > MAX_RETIRED_DIGEST_BYTES) {
        transaction.delete(archive.getKey());
      }
      if (byteCount > MAX_RETIRED_DIGEST_BYTES) {
        transaction.put(
            new RetiredProducer(
                producer.source(),
                producer.name(),
                producer.membershipVersion(),
                producer.state().truncateDigests(),
                producer.isExpired()));
      }
    }
  }

  private DigestArchive getArchive(RetiredProducer producer) {
    return DigestArchive.getRecord(metadata, producer.source(), producer.name());
  }

  private Iterator<ProducerRecord> findReusableRecords() {
    BitSet retainedIndexes = new BitSet();
    metadata
        .getRecords(RecordKey.Kind.MEMBERSHIP_CHANGE, source.getIndex(), MembershipChange.class)
        .forEach(change -> retainedIndexes.set(change.producerIndex()));
    // One expired name stays, because it keeps time from closing beyond the wall clock.
    source.findFirstExpired().ifPresent(record -> retainedIndexes.set(record.index()));
    return source.getProducers().stream()
        .map(producer -> producer.record)
        .filter(
            record ->
                !record.isMember()
                    && !retainedIndexes.get(record.index())
                    && !hasRequest.test(record.name())
                    && metadata.getMarkArchive(record.getLog()).isEmpty()
                    && canReopen(metadata.getWrittenLog(record.getLog())))
        .iterator();
  }

  private static boolean canReopen(WrittenLog log) {
    return log.status() == WrittenLog.Status.CLOSED && log.epoch() != WrittenLog.LOST_EPOCH;
  }
}
