package io.sealflow.storage.replica;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.log.LogMessages.WindowProbe;
import io.sealflow.protocol.log.LogMessages.WindowProbeReply;
import io.sealflow.storage.journal.Journal;
import java.time.Duration;

/** Answers the probes from which writers size their send windows. */
final class WindowProbeResponder {
  /**
   * With an empty write queue, the time of a sync is the disk's latency, which a smaller window
   * would not reduce. From this many queued bytes on, all of it counts as queueing.
   */
  static final long CONGESTED_QUEUE_BYTES = 2 << 20;

  /** A longer sync or pause counts as queueing, however few bytes have caused it. */
  private static final long MAX_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A sync takes this many tasks of the event loop, each of which may wait for a pause. */
  private static final int SYNC_TASK_COUNT = 3;

  private final EventLoop loop;
  private final Journal journal;
  private final SyncScheduler syncs;
  private long lastProbeNanos;
  private long lastBusyNanos;
  private long recentPauseNanos;

  WindowProbeResponder(NodeContext context, Journal journal, SyncScheduler syncs) {
    loop = context.loop();
    this.journal = journal;
    this.syncs = syncs;
    context.network().setHandler(WindowProbe.class, this::handleProbe);
  }

  private void handleProbe(Peer peer, WindowProbe probe) {
    long receivedNanos = loop.getMonotonicNanos();
    long pauseNanos = measurePause(receivedNanos);
    double latencyShare =
        Math.max(0, 1 - (double) journal.getQueuedBytes() / CONGESTED_QUEUE_BYTES);
    syncs.syncWithNextGroup(
        () -> {
          long waitNanos = loop.getMonotonicNanos() - receivedNanos;
          long latencyNanos = (long) (latencyShare * (double) waitNanos);
          long syncNanos = Math.min(waitNanos, latencyNanos + SYNC_TASK_COUNT * pauseNanos);
          peer.send(
              new WindowProbeReply(probe, Math.min(MAX_LATENCY_NANOS, syncNanos), pauseNanos));
        });
  }

  /**
   * Returns the longest recent work between two probes. That is mostly other work than appends,
   * such as a garbage collection or a feed, and a smaller window would not shorten it.
   */
  private long measurePause(long nowNanos) {
    long busyNanos = loop.getBusyNanos();
    recentPauseNanos =
        Math.min(
            MAX_LATENCY_NANOS,
            Math.max(busyNanos - lastBusyNanos, recentPauseNanos - (nowNanos - lastProbeNanos)));
    lastBusyNanos = busyNanos;
    lastProbeNanos = nowNanos;
    return recentPauseNanos;
  }
}
