package io.sealflow.storage.replica;

import io.sealflow.logclient.writer.ArrivalForecast;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.storage.journal.Journal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the appends of periodic writers share an fsync, which costs as much CPU time as storing a
 * hundred entries (journal/group-commit.md).
 */
final class SyncScheduler {
  private static final long MAX_APPEND_DELAY_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_SPORADIC_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final Duration MAX_DEFERRAL = Duration.ofNanos(ArrivalForecast.MAX_PERIOD_NANOS);

  private final EventLoop loop;
  private final Journal journal;
  private final ArrivalForecast forecast = new ArrivalForecast(MAX_APPEND_DELAY_NANOS);
  private final List<Runnable> deferredWaiters = new ArrayList<>();
  private Runnable groupListener = () -> {};
  private EventLoop.@Nullable Timer groupTimer;
  private EventLoop.@Nullable Timer deferralTimer;
  private long groupTimerNanos;
  private boolean isCheckScheduled;

  SyncScheduler(EventLoop loop, Journal journal) {
    this.loop = loop;
    this.journal = journal;
  }

  /** {@code listener} runs when a group of appends is complete, and requests its sync. */
  void setGroupListener(Runnable listener) {
    groupListener = listener;
  }

  /**
   * Adds a request for an acknowledgement to the open group. No producer and no sequencer waits for
   * a heartbeat or a stage's sporadic output, so these cause no fsync between periodic ones.
   */
  void addRequest(LogId log, ArrivalForecast.Sender writer, boolean hasEntries, long nowNanos) {
    if ((!hasEntries || log.group().kind() == LogGroup.Kind.OUTPUT)
        && forecast.tryDeferRequest(writer, hasEntries, nowNanos)) {
      closeGroupWithin(MAX_SPORADIC_DELAY_NANOS, nowNanos);
      return;
    }
    if (hasEntries) {
      forecast.addArrival(writer, nowNanos);
    } else {
      forecast.limitDelay(writer, nowNanos);
    }
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.execute(this::checkGroup);
    }
  }

  /** As {@link Journal#sync}, but with the next group of appends if one is expected. */
  void syncWithNextGroup(Runnable onDurable) {
    if (deferralTimer == null && !forecast.hasPeriodicSender(loop.getMonotonicNanos())) {
      journal.sync(onDurable);
      return;
    }
    deferredWaiters.add(onDurable);
    if (deferralTimer == null) {
      deferralTimer = loop.schedule(MAX_DEFERRAL, this::syncDeferredWaiters);
    }
  }

  private void checkGroup() {
    isCheckScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    long delayNanos = forecast.getDelayNanos(nowNanos);
    if (delayNanos == 0) {
      closeGroup();
    } else {
      closeGroupWithin(delayNanos, nowNanos);
    }
  }

  private void closeGroupWithin(long delayNanos, long nowNanos) {
    if (groupTimer == null || nowNanos + delayNanos < groupTimerNanos) {
      cancelGroupTimer();
      groupTimerNanos = nowNanos + delayNanos;
      groupTimer = loop.schedule(Duration.ofNanos(delayNanos), this::closeGroup);
    }
  }

  private void closeGroup() {
    cancelGroupTimer();
    forecast.closeGroup();
    groupListener.run();
    syncDeferredWaiters();
  }

  private void cancelGroupTimer() {
    if (groupTimer != null) {
      groupTimer.cancel();
      groupTimer = null;
    }
  }

  private void syncDeferredWaiters() {
    if (deferralTimer != null) {
      deferralTimer.cancel();
      deferralTimer = null;
      deferredWaiters.forEach(journal::sync);
      deferredWaiters.clear();
    }
  }
}
