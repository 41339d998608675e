package io.sealflow.worker.input;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.worker.shard.Frontier;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an engine applies the rows that it has {@link StageEngine#postponeRows postponed}.
 * Each pass may load all spilled windows, so rows are collected for as long as the last pass took.
 */
final class PostponedInput {
  private static final long MIN_COLLECTION_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  private final EventLoop loop;
  private final StageEngine engine;
  private @Nullable Frontier start;
  private long phaseStartNanos;
  private long lastRowNanos;
  private long lastPassNanos;
  private boolean isApplying;

  PostponedInput(EventLoop loop, StageEngine engine) {
    this.loop = loop;
    this.engine = engine;
  }

  /** Returns the frontier before the first postponed row, or null if there is none. */
  @Nullable Frontier getStart() {
    return start;
  }

  /** Returns false if the engine does not postpone {@code rows}, which follow {@code frontier}. */
  boolean addRows(int feed, Batch rows, Supplier<Frontier> frontier) {
    if (!engine.postponeRows(feed, rows)) {
      return false;
    }
    lastRowNanos = loop.getMonotonicNanos();
    if (start == null) {
      start = frontier.get();
      phaseStartNanos = lastRowNanos;
    }
    return true;
  }

  /** Applies a slice of the rows if they are due or {@code isUrgent}; returns whether it did. */
  boolean applyDueRows(boolean isUrgent) {
    long nowNanos = loop.getMonotonicNanos();
    if (!isApplying) {
      if (!isUrgent
          && nowNanos - lastRowNanos < IDLE_TIMEOUT_NANOS
          && nowNanos - phaseStartNanos < Math.max(MIN_COLLECTION_NANOS, lastPassNanos)) {
        return false;
      }
      phaseStartNanos = nowNanos;
    }
    isApplying = !engine.applyPostponedRows();
    if (!isApplying) {
      start = null;
      lastPassNanos = nowNanos - phaseStartNanos;
    }
    return true;
  }
}
