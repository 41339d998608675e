package io.sealflow.gateway.http;

import io.sealflow.client.Producer;
import io.sealflow.client.Producer.Backpressure;
import io.sealflow.client.ProducerException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the requests that send events. One that waits for disk space exchanges its permits for a
 * memory reservation, and fails if it still delays others, so that producers without credit cannot
 * starve those with credit.
 */
final class EventPermits {
  /** The work that needs a permit. */
  interface Task {
    void run() throws IOException;
  }

  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  /**
   * Of the gateway's 64 concurrent writes. The others are seals and commits, which free a full
   * journal.
   */
  private static final int MAX_EVENT_REQUEST_COUNT = 56;

  private final FailFastSemaphore permits =
      new FailFastSemaphore(
          MAX_EVENT_REQUEST_COUNT,
          "the events of earlier requests are still waiting for the ingest nodes; repeat the request");

  private final ScheduledThreadPoolExecutor scheduler =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("event-permits").daemon().factory());
  private final MemorySemaphore memory;

  EventPermits(MemorySemaphore memory) {
    this.memory = memory;
    scheduler.setRemoveOnCancelPolicy(true);
  }

  /**
   * Runs {@code task}, which sends the events of {@code request}, once {@code producer} has credit.
   * Until it returns, another thread may release the write permit of {@code request}.
   *
   * @param unreservedBytes the size of its decoded records, unless another pool accounts for them
   */
  void runWithPermit(Request request, Producer producer, long unreservedBytes, Task task)
      throws IOException {
    PermitHolder holder =
        new PermitHolder(request, producer, unreservedBytes, permits.acquirePermit());
    try {
      awaitCredit(producer, holder);
      runPreemptibly(holder, task);
    } finally {
      holder.close();
    }
  }

  /**
   * Unlike a wait within the session, this one can fail without ending it. A new session for each
   * retry would load the controllers, and append events before it learns that it has no credit.
   */
  private static void awaitCredit(Producer producer, PermitHolder holder) {
    long deadlineNanos = System.nanoTime() + ProducerSessions.OUTCOME_TIMEOUT.toNanos();
    for (Backpressure backpressure = producer.findBackpressure();
        backpressure != null;
        backpressure = producer.findBackpressure()) {
      if (!holder.tryKeepWaiting(backpressure)
          || !holder.request.isClientConnected()
          || System.nanoTime() - deadlineNanos > 0) {
        throw HttpFailure.fromException(createFailure(backpressure));
      }
      try {
        Thread.sleep(POLL_PERIOD);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(exception);
      }
    }
  }

  private void runPreemptibly(PermitHolder holder, Task task) throws IOException {
    var poll =
        scheduler.scheduleWithFixedDelay(
            holder::checkBackpressure,
            POLL_PERIOD.toNanos(),
            POLL_PERIOD.toNanos(),
            TimeUnit.NANOSECONDS);
    try {
      task.run();
    } finally {
      poll.cancel(false);
    }
  }

  private static ProducerException createFailure(Backpressure backpressure) {
    return new ProducerException(
        ProducerException.Code.OUTCOME_UNKNOWN,
        "repeat the request; its producer has had no credit for %d ms, because %s"
            .formatted(backpressure.duration().toMillis(), backpressure.reason()));
  }

  private final class PermitHolder {
    private final Request request;
    private final Producer producer;
    private final long unreservedBytes;
    private FailFastSemaphore.@Nullable Permit permit;
    private MemorySemaphore.@Nullable Reservation reservation;
    private @Nullable Backpressure abortCause;
    private boolean isClosed;

    PermitHolder(
        Request request, Producer producer, long unreservedBytes, FailFastSemaphore.Permit permit) {
      this.request = request;
      this.producer = producer;
      this.unreservedBytes = unreservedBytes;
      this.permit = permit;
    }

    /**
     * Exchanges the permits if the pool has room. Returns false if the request must fail, because
     * its producer is stalled and it holds permits, or memory for which another request waits. So
     * must a stalled one whose client has disconnected, because its producer's seals wait for it.
     */
    synchronized boolean tryKeepWaiting(Backpressure backpressure) {
      if (permit != null) {
        reservation = memory.tryReserveBytes(Math.max(unreservedBytes, Request.CHUNK_BYTES));
        if (reservation != null) {
          permit.close();
          permit = null;
          request.releasePermit();
        }
      }
      return backpressure.duration().toNanos() < FailFastSemaphore.STALL_TIMEOUT_NANOS
          || (permit == null && request.isClientConnected() && !request.delaysOthers(POLL_PERIOD));
    }

    /** Only the end of a session releases the events that wait in it. */
    synchronized void checkBackpressure() {
      Backpressure backpressure = producer.findBackpressure();
      if (!isClosed && backpressure != null && !tryKeepWaiting(backpressure)) {
        abortCause = backpressure;
        producer.abort();
      }
    }

    /** Throws after an abort, even if all events were saved, so that the session is replaced. */
    synchronized void close() {
      isClosed = true;
      if (permit != null) {
        permit.close();
        permit = null;
      }
      if (reservation != null) {
        reservation.shrinkTo(0);
      }
      if (abortCause != null) {
        throw createFailure(abortCause);
      }
    }
  }
}
