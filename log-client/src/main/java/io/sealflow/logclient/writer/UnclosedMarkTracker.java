package io.sealflow.logclient.writer;

import static io.sealflow.protocol.seal.SealLimits.MAX_UNCLOSED_BYTES;
import static io.sealflow.protocol.seal.SealLimits.PAGE_BYTES;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.ClosedRegionRequests.FetchClosedRegion;
import io.sealflow.protocol.log.ClosedRegionRequests.FilterMarks;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the part of a producer's marks that steps may not have closed. Only that part travels to
 * the controllers in a roll, and its size is limited. Small marks need no call. Marks that the
 * leader has archived count as closed here.
 */
final class UnclosedMarkTracker {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final long FILTER_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final LogWriters writers;
  private final LogId log;
  private final WriteWindow window;

  /** Committed marks that are closed, except for {@link #remainder}. */
  private SealMap filtered = SealMap.EMPTY;

  private SealMap remainder = SealMap.EMPTY;
  private long unclosedBytes;
  private long nextFilterNanos;
  private boolean isFiltering;
  private boolean isClosed;

  /** While set, {@link #filtered} holds pages that the window's marks lack. */
  private boolean isDownloading;

  UnclosedMarkTracker(LogWriters writers, LogId log, WriteWindow window) {
    this.writers = writers;
    this.log = log;
    this.window = window;
    nextFilterNanos = writers.loop.getMonotonicNanos();
    updateEstimate();
  }

  /** Adds the closed region as of {@code minVersion} to the window's marks, page by page. */
  void downloadClosedRegion(
      long minVersion, @Nullable SealKey first, Runnable onComplete, Consumer<String> onFailure) {
    isDownloading = true;
    writers.controller.call(
        new FetchClosedRegion(log, minVersion, first),
        CALL_TIMEOUT,
        page -> {
          if (isClosed) {
            return;
          }
          filtered = filtered.union(page.region());
          if (page.next() != null) {
            downloadClosedRegion(minVersion, page.next(), onComplete, onFailure);
          } else {
            window.addMarks(filtered);
            isDownloading = false;
            onComplete.run();
          }
        },
        error -> onFailure.accept("cannot read the closed region: " + error.getMessage()));
  }

  void recordEntry(LogEntry entry) {
    if (entry instanceof LogEntry.Mark mark && !mark.region().isUniform()) {
      unclosedBytes += mark.region().getEncodedBytes();
    }
  }

  boolean hasCapacity() {
    return unclosedBytes < MAX_UNCLOSED_BYTES;
  }

  /** Returns committed marks that include all those that no step has closed. */
  SealMap getUnclosedMarks() {
    SealMap marks = window.getCommittedState().marks();
    return SealLimits.isLarge(marks) ? marks.omitKnown(filtered).union(remainder) : marks;
  }

  /**
   * Asks the leader what is closed, each time the unclosed marks have doubled or are at the limit.
   */
  void handleTick() {
    long nowNanos = writers.loop.getMonotonicNanos();
    long threshold = Math.min(MAX_UNCLOSED_BYTES, PAGE_BYTES + 2 * remainder.getEncodedBytes());
    if (unclosedBytes < threshold || isFiltering || isDownloading || nowNanos < nextFilterNanos) {
      return;
    }
    nextFilterNanos = nowNanos + FILTER_INTERVAL_NANOS;
    updateEstimate();
    if (unclosedBytes < threshold) {
      return;
    }
    isFiltering = true;
    SealMap committed = window.getCommittedState().marks();
    writers.controller.call(
        new FilterMarks(log, getUnclosedMarks()),
        CALL_TIMEOUT,
        reply -> {
          isFiltering = false;
          filtered = committed;
          remainder = reply.marks();
          nextFilterNanos += FILTER_INTERVAL_NANOS * (remainder.getEncodedBytes() >> 20);
          updateEstimate();
        },
        error -> isFiltering = false);
  }

  void close() {
    isClosed = true;
  }

  private void updateEstimate() {
    unclosedBytes = getUnclosedMarks().getEncodedBytes();
    for (long offset = window.getCommittedOffset(); offset < window.getNextOffset(); offset++) {
      recordEntry(window.getEntry(offset));
    }
  }
}
