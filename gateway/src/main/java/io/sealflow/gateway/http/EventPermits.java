package io.sealflow.gateway.http;

import io.sealflow.client.Producer;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the requests that send events. One that waits for disk space exchanges its permits for a
 * memory reservation, so that producers without credit cannot starve those with credit.
 */
final class EventPermits {
  private static final long POLL_PERIOD_MILLIS = 200;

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
  private final MemoryPool memory;

  EventPermits(MemoryPool memory) {
    this.memory = memory;
    scheduler.setRemoveOnCancelPolicy(true);
  }

  /**
   * Until the result is closed, another thread may release the write permit of {@code request}.
   *
   * @param unreservedBytes the size of its decoded records, unless another pool accounts for them
   */
  FailFastSemaphore.Permit acquirePermit(Request request, Producer producer, long unreservedBytes) {
    PermitHolder holder = new PermitHolder(request, permits.acquirePermit());
    var poll =
        scheduler.scheduleWithFixedDelay(
            () -> {
              if (producer.isWaitingForDiskSpace()) {
                holder.exchangePermits(Math.max(unreservedBytes, Request.CHUNK_BYTES));
              }
            },
            POLL_PERIOD_MILLIS,
            POLL_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
    return () -> {
      poll.cancel(false);
      holder.close();
    };
  }

  private final class PermitHolder {
    private final Request request;
    private FailFastSemaphore.@Nullable Permit permit;
    private MemoryPool.@Nullable Reservation reservation;

    PermitHolder(Request request, FailFastSemaphore.Permit permit) {
      this.request = request;
      this.permit = permit;
    }

    /** Keeps the permits if the pool lacks {@code byteCount} bytes. */
    synchronized void exchangePermits(long byteCount) {
      if (permit == null) {
        return;
      }
      reservation = memory.tryReserveBytes(byteCount);
      if (reservation != null) {
        permit.close();
        permit = null;
        request.releasePermit();
      }
    }

    synchronized void close() {
      if (permit != null) {
        permit.close();
        permit = null;
      }
      if (reservation != null) {
        reservation.shrinkTo(0);
      }
    }
  }
}
