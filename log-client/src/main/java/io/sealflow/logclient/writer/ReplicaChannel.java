package io.sealflow.logclient.writer;

import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.WrittenLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A writer's stream to one replica of one segment. Only uncommitted entries are sent again; a
 * replica that misses committed ones fetches them from its peers.
 */
final class ReplicaChannel {
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MIN_RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_RETRANSMISSION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SUSPICION_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_APPEND_BYTES = 512 << 10;

  /** A writer that appends at least this often is expected to continue. */
  private static final long MAX_STEADY_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  private static final long MIN_ENTRY_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  final int nodeId;
  private final LogWriters writers;
  private final SendQueue queue;
  private final Session session;
  private final WriteWindow window;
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
    this.writers = writers;
    nodeId = replica.nodeId();
    isVoter = replica.isVoter();
    this.session = session;
    this.window = window;
    queue = writers.getSendQueue(nodeId);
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
    while (sentOffset < window.getNextOffset() && byteCount < MAX_APPEND_BYTES) {
      LogEntry entry = window.getEntry(sentOffset++);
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

  void close() {
    queue.removeChannel(this);
  }

  /**
   * Sends a heartbeat when idle, and retransmits when the replica keeps answering without progress.
   * A replica that is only slow gets no copies, which would slow it further.
   */
  void handleTick(long nowNanos) {
    if (sentOffset > durableOffset && lastAnswerNanos - lastProgressNanos >= retransmissionNanos) {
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
    return sentCommittedOffset < window.getCommittedOffset();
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

  /** Skips the entries that others have committed; returns whether any entry is left to send. */
  private boolean prepareSend(long nowNanos) {
    if (sentOffset <= durableOffset) {
      lastProgressNanos = nowNanos;
    }
    sentOffset = Math.max(sentOffset, window.getCommittedOffset());
    return sentOffset < window.getNextOffset() && isVoter;
  }

  private void sendAppend(
      List<LogEntry> entries, long byteCount, boolean acknowledgementRequested, long nowNanos) {
    lastSendNanos = nowNanos;
    sentCommittedOffset = window.getCommittedOffset();
    long firstOffset = sentOffset - entries.size();
    writers.outbox.add(
        queue.peer,
        new Append(
            session.log(),
            session.writerId(),
            session.segmentNumber(),
            sentCommittedOffset,
            firstOffset,
            entries,
            acknowledgementRequested),
        byteCount);
  }
}
