package io.sealflow.protocol.archive;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request that takes much longer than the recent ones, and returns the first outcome.
 * Otherwise one stalled request would stop truncation for {@link #IDLE_TIMEOUT}. It belongs to one
 * event loop, on which its futures complete.
 *
 * <p>The slower attempt of a write continues after the future is done, so the contents must stay
 * unchanged while {@link #isReading} holds.
 */
public final class HedgedObjectStore implements ObjectStore {
  private static final long MIN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A request is repeated after this many times the longest recent duration. */
  private static final int DELAY_FACTOR = 2;

  /** A duration counts as recent for one to two of these periods. */
  private static final long DURATION_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  /** Of all requests without an outcome. It bounds the load on a store that answers nothing. */
  private static final int MAX_EXTRA_ATTEMPT_COUNT = 8;

  private final class Request<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final Supplier<CompletableFuture<T>> operation;
    final byte @Nullable [] contents;
    int runningCount;
    int attemptCount;
    long lastAttemptNanos;
    EventLoop.@Nullable Timer timer;

    Request(Supplier<CompletableFuture<T>> operation, byte @Nullable [] contents) {
      this.operation = operation;
      this.contents = contents;
    }

    void startAttempt() {
      long startNanos = loop.getMonotonicNanos();
      CompletableFuture<T> attempt = operation.get();
      lastAttemptNanos = startNanos;
      attemptCount++;
      runningCount++;
      scheduleCheck();
      var unused = attempt.whenComplete((value, failure) -> endAttempt(startNanos, value, failure));
    }

    void scheduleCheck() {
      timer = loop.schedule(Duration.ofNanos(MIN_DELAY_NANOS), this::repeatIfOverdue);
    }

    void repeatIfOverdue() {
      if (loop.getMonotonicNanos() - lastAttemptNanos < getDelayNanos() * attemptCount
          || !canRepeat(this)) {
        scheduleCheck();
        return;
      }
      if (attemptCount == 1) {
        repeatedRequests.add(this);
      }
      startAttempt();
    }

    void endAttempt(long startNanos, T value, @Nullable Throwable failure) {
      if (--runningCount == 0) {
        repeatedRequests.remove(this);
      }
      if (timer != null) {
        timer.cancel();
      }
      if (failure != null) {
        result.completeExceptionally(failure);
      } else if (!result.isDone()) {
        recordDuration(loop.getMonotonicNanos() - startNanos);
        result.complete(value);
      }
    }
  }

  private final ObjectStore store;
  private final EventLoop loop;
  private final long maxRepeatedBytes;

  /** The requests that have had several attempts, of which at least one still runs. */
  private final List<Request<?>> repeatedRequests = new ArrayList<>();

  private long periodNumber;
  private long maxDurationNanos;
  private long previousMaxDurationNanos;

  /** No further write is repeated while the repeated ones hold {@code maxRepeatedBytes}. */
  public HedgedObjectStore(ObjectStore store, EventLoop loop, long maxRepeatedBytes) {
    this.store = store.completeOn(loop);
    this.loop = loop;
    this.maxRepeatedBytes = maxRepeatedBytes;
  }

  /** Returns whether an attempt of a repeated write may still read {@code array}. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isReading(byte[] array) {
    return repeatedRequests.stream().anyMatch(request -> request.contents == array);
  }

  @Override
  public String getUrl() {
    return store.getUrl();
  }

  @Override
  public boolean canBeUnmounted() {
    return store.canBeUnmounted();
  }

  /** The slower attempt may take effect late, so a key must never get other contents. */
  @Override
  public CompletableFuture<Void> put(String key, ByteBuffer contents) {
    return runRequest(() -> store.put(key, contents), getArray(contents));
  }

  @Override
  public CompletableFuture<Boolean> create(String key, ByteBuffer contents) {
    return runRequest(() -> store.create(key, contents), getArray(contents));
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key) {
    return runRequest(() -> store.get(key), null);
  }

  @Override
  public CompletableFuture<ByteBuffer> get(String key, long offset, int length) {
    return runRequest(() -> store.get(key, offset, length), null);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> list(String prefix) {
    return runRequest(() -> store.list(prefix), null);
  }

  /** Is not repeated, because no restore point waits for a deletion. */
  @Override
  public CompletableFuture<Void> delete(String key) {
    return store.delete(key);
  }

  @Override
  public void close() {
    store.close();
  }

  /** Only the array's identity and length are used. */
  @SuppressWarnings("ByteBufferBackingArray")
  private static byte[] getArray(ByteBuffer contents) {
    return contents.array();
  }

  private <T> CompletableFuture<T> runRequest(
      Supplier<CompletableFuture<T>> operation, byte @Nullable [] contents) {
    Request<T> request = new Request<>(operation, contents);
    request.startAttempt();
    return request.result;
  }

  private boolean canRepeat(Request<?> request) {
    long extraAttemptCount = 0;
    long repeatedBytes = 0;
    for (Request<?> other : repeatedRequests) {
      extraAttemptCount += other.result.isDone() ? 0 : other.attemptCount - 1;
      repeatedBytes += other.equals(request) || other.contents == null ? 0 : other.contents.length;
    }
    return extraAttemptCount < MAX_EXTRA_ATTEMPT_COUNT
        && (request.contents == null || repeatedBytes < maxRepeatedBytes);
  }

  private long getDelayNanos() {
    advancePeriod();
    return Math.max(
        MIN_DELAY_NANOS, DELAY_FACTOR * Math.max(maxDurationNanos, previousMaxDurationNanos));
  }

  private void recordDuration(long durationNanos) {
    advancePeriod();
    maxDurationNanos = Math.max(maxDurationNanos, durationNanos);
  }

  private void advancePeriod() {
    long number = Math.floorDiv(loop.getMonotonicNanos(), DURATION_PERIOD_NANOS);
    if (number != periodNumber) {
      previousMaxDurationNanos = number == periodNumber + 1 ? maxDurationNanos : 0;
      maxDurationNanos = 0;
      periodNumber = number;
    }
  }
}
