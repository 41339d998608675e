package io.sealflow.logclient.writer;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.log.LogMessages.Append;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the appends for one node to the outbox, in order. Those that a quorum probably does not
 * need wait for later ones, so that the node receives, syncs and acknowledges them together. They
 * leave early, as a hedged request, if the other two replicas do not commit them in time
 * (journal/deferred-replica.md).
 */
final class AppendDeferrer {
  /** An append that follows the node's last message by at least this long is not deferred. */
  private static final long MAX_MESSAGE_INTERVAL_NANOS = Duration.ofMillis(35).toNanos();

  /** Appends that follow each other within this time belong to one flush of the producers. */
  private static final long FLUSH_DURATION_NANOS = Duration.ofMillis(1).toNanos();

  private static final long MAX_DEFERRED_BYTES = 1 << 20;
  private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_HEDGE_DELAY_NANOS = Duration.ofMillis(6).toNanos();

  /** The hedge delay converges to the commit time that one flush in this many exceeds. */
  private static final int FLUSHES_PER_HEDGE = 8;

  private record DeferredAppend(
      Append append, long byteCount, WriteWindow window, long deferredNanos) {
    boolean isCommitted() {
      return window.getCommittedOffset() >= append.firstOffset() + append.entries().size();
    }
  }

  private final EventLoop loop;
  private final Peer peer;
  private final PeerOutbox<Append> outbox;
  private final List<DeferredAppend> deferredAppends = new ArrayList<>();

  /** The first this many of {@link #deferredAppends} are committed. */
  private int committedCount;

  private long deferredBytes;
  private long lastSendNanos;
  private long hedgeDelayNanos = MAX_HEDGE_DELAY_NANOS;
  private EventLoop.@Nullable Timer hedgeTimer;

  AppendDeferrer(EventLoop loop, Peer peer, PeerOutbox<Append> outbox) {
    this.loop = loop;
    this.peer = peer;
    this.outbox = outbox;
    lastSendNanos = loop.getMonotonicNanos() - MAX_MESSAGE_INTERVAL_NANOS;
  }

  /** Sends the deferred appends, and then {@code append}. */
  void sendAppend(Append append, long byteCount, long nowNanos) {
    sendDeferredAppends(nowNanos);
    outbox.add(peer, append, byteCount);
  }

  /**
   * Defers {@code append} unless a message to the node is due. Once it is committed, it leaves with
   * the next append that is sent, at the latest with the commit notification of {@code window}.
   */
  void deferAppend(Append append, long byteCount, WriteWindow window, long nowNanos) {
    long intervalNanos = nowNanos - lastSendNanos;
    if (intervalNanos < FLUSH_DURATION_NANOS
        || intervalNanos >= MAX_MESSAGE_INTERVAL_NANOS
        || deferredBytes + byteCount > MAX_DEFERRED_BYTES) {
      sendAppend(append, byteCount, nowNanos);
      return;
    }
    deferredAppends.add(new DeferredAppend(append, byteCount, window, nowNanos));
    deferredBytes += byteCount;
    if (hedgeTimer == null) {
      hedgeTimer = loop.schedule(Duration.ofNanos(hedgeDelayNanos), this::sendHedgeIfDue);
    }
  }

  /** Cancels the hedge if the other replicas have committed all deferred appends. */
  void handleCommit() {
    while (committedCount < deferredAppends.size()
        && deferredAppends.get(committedCount).isCommitted()) {
      committedCount++;
    }
    if (hedgeTimer != null && committedCount == deferredAppends.size()) {
      cancelHedge();
      adjustHedgeDelay(-1);
    }
  }

  private void sendHedgeIfDue() {
    handleCommit();
    if (hedgeTimer == null) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    long remainingNanos =
        deferredAppends.get(committedCount).deferredNanos() + hedgeDelayNanos - nowNanos;
    if (remainingNanos > 0) {
      hedgeTimer = loop.schedule(Duration.ofNanos(remainingNanos), this::sendHedgeIfDue);
    } else {
      adjustHedgeDelay(FLUSHES_PER_HEDGE - 1);
      sendDeferredAppends(nowNanos);
    }
  }

  private void adjustHedgeDelay(int percent) {
    long adjustedNanos = hedgeDelayNanos * (100 + percent) / 100;
    hedgeDelayNanos =
        Math.max(MIN_HEDGE_DELAY_NANOS, Math.min(MAX_HEDGE_DELAY_NANOS, adjustedNanos));
  }

  private void sendDeferredAppends(long nowNanos) {
    lastSendNanos = nowNanos;
    if (deferredAppends.isEmpty()) {
      return;
    }
    for (DeferredAppend deferred : deferredAppends) {
      outbox.add(peer, deferred.append(), deferred.byteCount());
    }
    deferredAppends.clear();
    committedCount = 0;
    deferredBytes = 0;
    cancelHedge();
  }

  private void cancelHedge() {
    if (hedgeTimer != null) {
      hedgeTimer.cancel();
      hedgeTimer = null;
    }
  }
}
