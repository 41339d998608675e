package io.sealflow.client;

import io.sealflow.logclient.writer.ArrivalForecast;
import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Makes the producers of one event loop append together, so that they share messages. Periodic
 * batches leave when {@link ArrivalForecast} expects no further one. Other calls leave at once
 * after an idle period, and otherwise as {@link Linger} decides.
 */
final class FlushScheduler {
  /** After this time, encoding the batches that wait overlaps with the arrival of the others. */
  private static final long MAX_BATCH_DELAY_NANOS = 1_500_000;

  /** More frequent batches of one producer share a flush. */
  private static final long MIN_BATCH_PERIOD_NANOS = 1_500_000;

  private final EventLoop loop;
  private final Queue<ProducerSession> readySessions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final Linger linger = new Linger();

  /** Its monitor also guards {@link ProducerSession#arrivals} and {@link #isForecastApplied}. */
  private final ArrivalForecast forecast = new ArrivalForecast(MAX_BATCH_DELAY_NANOS);

  /** Whether the latest call was a periodic batch. */
  private boolean isForecastApplied;

  private EventLoop.@Nullable Timer flushTimer;
  private @Nullable ProducerSession lastFlushedSession;

  FlushScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Called on any thread, with the first call that {@code session} has not taken yet. */
  void markReady(ProducerSession session) {
    boolean isGroupComplete;
    boolean hasBatch = session.getBuffer().hasBatch();
    synchronized (forecast) {
      readySessions.add(session);
      long nowNanos = loop.getMonotonicNanos();
      if (hasBatch) {
        forecast.addArrival(session.arrivals, nowNanos);
      }
      isForecastApplied = hasBatch && session.arrivals.isPeriodic(MIN_BATCH_PERIOD_NANOS);
      isGroupComplete = forecast.getDelayNanos(nowNanos) == 0 && isForecastApplied;
    }
    if (!isFlushScheduled.getAndSet(true)) {
      loop.execute(this::scheduleFlush);
    } else if (isGroupComplete) {
      loop.execute(this::flushEarly);
    }
  }

  void recordCommit(long commitNanos, int sessionCount) {
    linger.recordCommit(commitNanos, sessionCount);
  }

  private void scheduleFlush() {
    // The flush that follows an awaited call belongs to that call, and shows no steady load.
    if (hasOneSessionWithCallCount(0)) {
      appendReadySessions();
      return;
    }
    long delayNanos = planFlush();
    if (delayNanos > 0) {
      flushTimer = loop.schedule(Duration.ofNanos(delayNanos), this::flushSessions);
    } else {
      flushSessions();
    }
  }

  private long planFlush() {
    long nowNanos = loop.getMonotonicNanos();
    synchronized (forecast) {
      if (isForecastApplied && !linger.areCommitsSlow()) {
        return forecast.getDelayNanos(nowNanos);
      }
    }
    ProducerSession first = readySessions.peek();
    return linger.planFlush(
        nowNanos,
        lastFlushedSession == null || lastFlushedSession.isAcknowledged(),
        first != null && first.getBuffer().hasBatch());
  }

  private void flushEarly() {
    if (flushTimer != null && !linger.areCommitsSlow()) {
      flushTimer.cancel();
      flushSessions();
    }
  }

  private void flushSessions() {
    flushTimer = null;
    // The last flush may have taken the session that scheduled this one.
    if (!readySessions.isEmpty()) {
      linger.recordFlush(loop.getMonotonicNanos(), hasOneSessionWithCallCount(1));
    }
    appendReadySessions();
  }

  private boolean hasOneSessionWithCallCount(int callCount) {
    return readySessions.size() == 1
        && readySessions.element().getBuffer().getCallCount() == callCount;
  }

  private void appendReadySessions() {
    int sessionCount;
    synchronized (forecast) {
      forecast.closeGroup();
      isFlushScheduled.set(false);
      sessionCount = readySessions.size();
    }
    for (; sessionCount > 0; sessionCount--) {
      lastFlushedSession = readySessions.remove();
      lastFlushedSession.appendRequests();
    }
  }
}
