package io.sealflow.storage.feed;

import io.sealflow.protocol.env.BusyMeter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedView;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells whether a server keeps up with its readers. The event loop does not show that: a backlog is
 * evaluated on other threads, and a server whose readers have left it is idle.
 */
final class FeedLoad {
  /** Above this busy share of the event loop, further streams would delay the present ones. */
  private static final double MAX_BUSY_SHARE = 0.85;

  /** The same for the mean number of background threads that evaluate, of two. */
  private static final double MAX_BUSY_THREAD_COUNT = 1.25;

  /** Three ticks. A reader probes twice, so its second probe gets a recent share. */
  private static final long MIN_MEASUREMENT_NANOS = Duration.ofMillis(120).toNanos();

  /** Bounds the effect of one probe. */
  private static final long MAX_AVOIDANCE_MILLIS = Duration.ofMinutes(5).toMillis();

  private final EventLoop loop;
  private final Map<Peer, ReaderSession> sessions;
  private final BusyMeter meter;

  /** By reader, until when it reads this server's logs of a source from other replicas. */
  private final Map<Peer, Long> avoidanceEndNanos = new HashMap<>();

  /** The duration of the background tasks that have ended since the last measurement. */
  private final AtomicLong backgroundNanos = new AtomicLong();

  private long measurementNanos;
  private boolean isSaturated;

  /** {@code sessions} is a live view. */
  FeedLoad(EventLoop loop, Map<Peer, ReaderSession> sessions) {
    this.loop = loop;
    this.sessions = sessions;
    meter = new BusyMeter(loop);
    measurementNanos = loop.getMonotonicNanos();
  }

  /** Returns an executor whose tasks run on {@code executor} and count toward the load. */
  Executor measureTasks(Executor executor) {
    return task ->
        executor.execute(
            () -> {
              long startNanos = loop.getMonotonicNanos();
              task.run();
              backgroundNanos.addAndGet(loop.getMonotonicNanos() - startNanos);
            });
  }

  void recordAvoidance(Peer reader, long durationMillis) {
    long durationNanos = Math.min(durationMillis, MAX_AVOIDANCE_MILLIS) * 1_000_000;
    avoidanceEndNanos.merge(reader, loop.getMonotonicNanos() + durationNanos, Math::max);
  }

  boolean acceptsStreams() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - measurementNanos >= MIN_MEASUREMENT_NANOS) {
      double busyThreadCount =
          (double) backgroundNanos.getAndSet(0) / (double) (nowNanos - measurementNanos);
      measurementNanos = nowNanos;
      isSaturated =
          meter.pollBusyShare() > MAX_BUSY_SHARE
              || busyThreadCount > MAX_BUSY_THREAD_COUNT
              || isDelayingReaders();
    }
    return !isSaturated;
  }

  /**
   * Returns whether most readers of rows have left this server, or have lagged for a second only
   * because they wait for it. One reader that replays a backlog does not make it slow.
   */
  boolean isDelayingReaders() {
    long nowNanos = loop.getMonotonicNanos();
    avoidanceEndNanos.values().removeIf(endNanos -> endNanos <= nowNanos);
    int delayedCount = avoidanceEndNanos.size();
    int currentCount = 0;
    for (Map.Entry<Peer, ReaderSession> entry : sessions.entrySet()) {
      boolean readsRows = false;
      boolean isDelayed = false;
      for (ServedStream stream : entry.getValue().getStreams()) {
        if (stream.getView() instanceof FeedView.Rows) {
          readsRows = true;
          isDelayed |= stream.isLagging() && stream.isQueued();
        }
      }
      if (readsRows && !avoidanceEndNanos.containsKey(entry.getKey())) {
        delayedCount += isDelayed ? 1 : 0;
        currentCount += isDelayed ? 0 : 1;
      }
    }
    return delayedCount > currentCount;
  }
}
