package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.JoinerDelay;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RestoredPosition;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells the writers of a restored cluster that their sessions and events may have been lost. */
final class LostSessions {
  static final String REASON =
      "the cluster has been restored from its archive; open the producer again, and resend what"
          + " follows its last saved sequence number";

  /** A name that first opens later than this after a restore counts as new, and resends nothing. */
  private static final Duration MAX_JOINER_DELAY = Duration.ofDays(1);

  private LostSessions() {}

  /** A deposed leader may lack the session's segment too, so only a further commit decides. */
  static void runUnlessLost(
      LeaderContext context, LogRequests.Session session, IncomingCall<?> call, Runnable action) {
    ClusterMetadata metadata = context.getMetadata();
    if (ArchiveRestore.findLatest(metadata) == null || isKnown(session, metadata)) {
      action.run();
      return;
    }
    MetadataStore store = context.getStore();
    store.commit(
        store.beginTransaction(),
        _ -> call.fail(isKnown(session, metadata) ? Code.UNAVAILABLE : Code.CONFLICT, REASON));
  }

  /** Stores the end of the name's events if {@code opened} is its first opening since a restore. */
  static void storeRestoredPosition(
      ProducerRecord producer, WrittenLog opened, LeaderContext context, Transaction transaction) {
    ClusterMetadata metadata = context.getMetadata();
    ArchiveRestore restore = ArchiveRestore.findLatest(metadata);
    if (restore != null
        && restore.storesPositions()
        && RestoredPosition.find(metadata, producer) == null) {
      long elapsedMillis = context.getLoop().getWallClockMillis() - restore.restoreMillis();
      boolean isTooLate = elapsedMillis > MAX_JOINER_DELAY.toMillis();
      transaction.put(
          new RestoredPosition(
              producer.source(), producer.name(), opened.baseState().lastSequence(), isTooLate));
      if (startsJoinerDelay(producer, isTooLate, metadata)) {
        transaction.put(new JoinerDelay(producer.source(), producer.name()));
      }
    }
  }

  /**
   * Producers may start long after the restore, so the return of each member and of the source's
   * first name restarts the wait. Further names do not, because new ones can follow without end.
   */
  private static boolean startsJoinerDelay(
      ProducerRecord producer, boolean isTooLate, ClusterMetadata metadata) {
    int source = producer.source();
    return PendingResend.holdsWindows(metadata, source)
        && (PendingResend.find(metadata, producer) != null
            || (!isTooLate
                && metadata
                    .getRecords(RecordKey.Kind.RESTORED_POSITION, source, RestoredPosition.class)
                    .isEmpty()));
  }

  /** Returns null if the producer of {@code log} has no {@link RestoredPosition}. */
  static @Nullable Boolean isAtRestoredPosition(WrittenLog log, ClusterMetadata metadata) {
    ProducerRecord producer = metadata.getProducer(log.id());
    RestoredPosition position = producer == null ? null : RestoredPosition.find(metadata, producer);
    return position == null ? null : position.lastSequence() == log.baseState().lastSequence();
  }

  /** Returns the time of the restore whose losses the producer of {@code log} may resend, or 0. */
  static long getRestoreMillis(WrittenLog log, ClusterMetadata metadata) {
    PendingResend resend = PendingResend.find(metadata, log.id());
    if (resend != null) {
      return resend.restoreMillis();
    }
    ArchiveRestore restore = ArchiveRestore.findLatest(metadata);
    ProducerRecord producer = metadata.getProducer(log.id());
    return restore != null && producer != null && RestoredPosition.mayResend(metadata, producer)
        ? restore.restoreMillis()
        : 0;
  }

  private static boolean isKnown(LogRequests.Session session, ClusterMetadata metadata) {
    LogId log = session.log();
    return metadata.getWrittenLog(log).version() >= session.segmentNumber()
        && (log.group().kind() != LogGroup.Kind.SOURCE || metadata.getProducer(log) != null);
  }
}
