package io.sealflow.logclient.writer;

import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.WrittenLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A writer's stream to one replica of one segment. Only uncommitted entries are sent again; a
 * replica that misses committed ones, or lags too far behind them, fetches them from its peers.
 */
final class ReplicaChannel {
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MIN_RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_RETRANSMISSION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SUSPICION_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_RETENTION_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long NO_POSITION = -1;

  /** A writer with less uncommitted data, such as only marks, takes no share of a send window. */
  private static final long MIN_BULK_BYTES = 1 << 10;

  /** A writer that appends at least this often is expected to continue. */
  private static final long MAX_STEADY_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  private static final long MIN_ENTRY_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  /** A committed entry that this replica has not been sent. */
  private record RetainedEntry(LogEntry entry, long committedNanos) {}

  final int nodeId;
  private final SendQueue queue;
  private final Session session;
  private final WriteWindow window;

  /** The entries from {@link #sentOffset} to the committed offset, or none. */
  private final ArrayDeque<RetainedEntry> retainedEntries = new ArrayDeque<>(0);

  /** The connection's position when the replica's acknowledgement became overdue. */
  private long overduePosition = NO_POSITION;

  private long sentOffset;
  private long sentCommittedOffset;
  private long durableOffset;
  private long lastSendNanos;
  private long lastEntryNanos;
  private long entryIntervalNanos;
  private long lastAnswerNanos;
  private long lastContactNanos;
  private long lastProgressNanos;
  private long retransmissionNanos = MIN_RETRANSMISSION_NANOS;
  private boolean hasCredit = true;

  /** False if the segment lists no incarnation of the node, or an earlier one. */
  private boolean isVoter;

  ReplicaChannel(
      LogWriters writers, WrittenLog.Replica replica, Session session, WriteWindow window) {
    nodeId = replica.nodeId();
    isVoter = replica.isVoter();
    this.session = session;
    this.window = window;
    queue = writers.getSendQueue(nodeId, session.log());
    durableOffset = window.getCommittedOffset();
    sentOffset = durableOffset;
    lastAnswerNanos = writers.loop.getMonotonicNanos();
    lastContactNanos = lastAnswerNanos;
    lastProgressNanos = lastAnswerNanos;
    lastSendNanos = lastAnswerNanos - HEARTBEAT_NANOS;
    lastEntryNanos = lastSendNanos;
  }

  /** Sends the entries that have not been sent, as far as the connection accepts them. */
  void sendEntries(long nowNanos) {
    if (prepareSend(nowNanos)) {
      queue.submitChannel(this, nowNanos);
    } else {
      queue.serveChannels(nowNanos);
    }
  }

  /** Sends at most one append; returns whether unsent entries remain. */
  boolean sendNextAppend(long nowNanos) {
    if (!prepareSend(nowNanos)) {
      return false;
    }
    List<LogEntry> entries = new ArrayList<>(1);
    long byteCount = 0;
    long limitBytes = queue.getAppendLimitBytes();
    while (sentOffset < window.getNextOffset() && byteCount < limitBytes) {
      LogEntry entry =
          retainedEntries.isEmpty() ? window.getEntry(sentOffset) : removeRetainedEntry();
      sentOffset++;
      entries.add(entry);
      byteCount += EntrySizes.estimateBytes(entry);
    }
    sendAppend(entries, byteCount, true, nowNanos);
    // The entries of one flush, such as events and a mark, count as one append.
    if (nowNanos - lastEntryNanos >= MIN_ENTRY_INTERVAL_NANOS) {
      entryIntervalNanos = nowNanos - lastEntryNanos;
      lastEntryNanos = nowNanos;
    }
    return sentOffset < window.getNextOffset();
  }

  /**
   * Keeps the unsent entries below {@code endOffset}, which the window is about to commit. The
   * turns of a writer's channels differ, and a gap would cost the replica a fetch for each.
   */
  void retainUnsentEntries(long endOffset, long nowNanos) {
    if (sentOffset >= endOffset || endOffset <= window.getCommittedOffset()) {
      return;
    }
    if (isSuspected(nowNanos)
        || !queue.canRetainEntries()
        || (!retainedEntries.isEmpty()
            && nowNanos - retainedEntries.getFirst().committedNanos() > MAX_RETENTION_NANOS)) {
      dropRetainedEntries();
      sentOffset = endOffset;
    }
    for (long offset = sentOffset + retainedEntries.size(); offset < endOffset; offset++) {
      LogEntry entry = window.getEntry(offset);
      retainedEntries.add(new RetainedEntry(entry, nowNanos));
      queue.addRetainedBytes(EntrySizes.estimateBytes(entry));
    }
  }

  /** Leaves the unsent committed entries to the replica's fetches. */
  void dropRetainedEntries() {
    for (; !retainedEntries.isEmpty(); sentOffset++) {
      removeRetainedEntry();
    }
  }

  long getShareBytes() {
    return queue.getShareBytes();
  }

  void close() {
    dropRetainedEntries();
    queue.removeChannel(this);
  }

  /**
   * Sends a heartbeat when idle, and retransmits what the replica has missed or refused. A replica
   * that is only slow gets no copies, which would slow it further.
   */
  void handleTick(long nowNanos) {
    queue.recordActivity(this, window.getByteCount() >= MIN_BULK_BYTES, nowNanos);
    if (checkLoss(nowNanos)) {
      sentOffset = durableOffset;
      retransmissionNanos = Math.min(2 * retransmissionNanos, MAX_RETRANSMISSION_NANOS);
    }
    sendEntries(nowNanos);
    if (nowNanos - lastSendNanos >= HEARTBEAT_NANOS) {
      sendAppend(List.of(), 0, true, nowNanos);
    }
  }

  /** Sends the committed offset if it is news, unless an append is likely to carry it soon. */
  void notifyCommit(long nowNanos) {
    long idleNanos = nowNanos - lastSendNanos;
    boolean isAppendExpected =
        idleNanos < LogWriters.COMMIT_NOTIFICATION_DELAY.toNanos()
            || (entryIntervalNanos <= MAX_STEADY_INTERVAL_NANOS
                && idleNanos < entryIntervalNanos * 3 / 2);
    if (!isAppendExpected) {
      sendCommittedOffset();
    }
  }

  boolean hasUnsentCommit() {
    return sentCommittedOffset < getAnnouncedOffset();
  }

  void sendCommittedOffset() {
    if (hasUnsentCommit()) {
      sendAppend(List.of(), 0, false, lastSendNanos);
    }
  }

  void handleAcknowledgement(Acknowledgement acknowledgement, long nowNanos) {
    if (acknowledgement.status() == LogMessages.AppendStatus.RESTARTED) {
      isVoter = false;
      return;
    }
    lastContactNanos = nowNanos;
    if (acknowledgement.status() == LogMessages.AppendStatus.RECEIVING) {
      return;
    }
    boolean wasSilent = nowNanos - lastAnswerNanos >= SUSPICION_NANOS;
    lastAnswerNanos = nowNanos;
    if (acknowledgement.hasCredit() && !hasCredit) {
      // The journal may have refused entries, and has space for them now.
      retransmissionNanos = MIN_RETRANSMISSION_NANOS;
    }
    hasCredit = acknowledgement.hasCredit();
    if (acknowledgement.durableOffset() > durableOffset) {
      durableOffset = Math.min(acknowledgement.durableOffset(), window.getNextOffset());
      lastProgressNanos = nowNanos;
      overduePosition = NO_POSITION;
      retransmissionNanos = MIN_RETRANSMISSION_NANOS;
    } else if (wasSilent) {
      retransmissionNanos = MIN_RETRANSMISSION_NANOS;
    }
  }

  long getDurableOffset() {
    return durableOffset;
  }

  boolean hasCredit() {
    return hasCredit;
  }

  boolean isSuspected(long nowNanos) {
    return !isVoter || nowNanos - lastContactNanos >= SUSPICION_NANOS;
  }

  /**
   * Returns whether the replica lacks uncommitted entries that are no longer in any queue. Answers
   * without progress do not show that, because they may belong to earlier heartbeats. Copies cannot
   * help a replica that has to fetch committed entries first.
   */
  private boolean checkLoss(long nowNanos) {
    if (sentOffset <= durableOffset
        || durableOffset < window.getCommittedOffset()
        || lastAnswerNanos - lastProgressNanos < retransmissionNanos) {
      overduePosition = NO_POSITION;
      return false;
    }
    if (overduePosition == NO_POSITION) {
      overduePosition = queue.getSentBytes();
    }
    return queue.checkDelivery(overduePosition, nowNanos);
  }

  /** A replica would fetch the committed entries that it has yet to be sent. */
  private long getAnnouncedOffset() {
    return window.getCommittedOffset() - retainedEntries.size();
  }

  private LogEntry removeRetainedEntry() {
    LogEntry entry = retainedEntries.removeFirst().entry();
    queue.addRetainedBytes(-EntrySizes.estimateBytes(entry));
    return entry;
  }

  /** Returns whether any entry is left to send. */
  private boolean prepareSend(long nowNanos) {
    if (sentOffset <= durableOffset) {
      lastProgressNanos = nowNanos;
    }
    if (!retainedEntries.isEmpty() && isSuspected(nowNanos)) {
      dropRetainedEntries();
    }
    return sentOffset < window.getNextOffset() && isVoter;
  }

  private void sendAppend(
      List<LogEntry> entries, long byteCount, boolean acknowledgementRequested, long nowNanos) {
    lastSendNanos = nowNanos;
    sentCommittedOffset = getAnnouncedOffset();
    long firstOffset = sentOffset - entries.size();
    queue.sendAppend(
        new Append(
            session.log(),
            session.writerId(),
            session.segmentNumber(),
            sentCommittedOffset,
            firstOffset,
            entries,
            acknowledgementRequested),
        byteCount,
        nowNanos);
  }
}
