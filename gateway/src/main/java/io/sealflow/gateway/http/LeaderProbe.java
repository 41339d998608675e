package io.sealflow.gateway.http;

import io.sealflow.client.AdminClient;
import io.sealflow.protocol.control.ControlException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One controller call on which all large requests wait before their own calls. Unlike an opening,
 * this wait can end as soon as another request needs the memory.
 */
final class LeaderProbe {
  private static final long POLL_PERIOD_MILLIS = 100;

  private final AdminClient admin;
  private @Nullable Attempt attempt;

  /** {@code startNanos} is the start of the first of the consecutive unanswered calls. */
  private record Attempt(CompletableFuture<Boolean> isAnswered, long startNanos) {}

  LeaderProbe(AdminClient admin) {
    this.admin = admin;
  }

  /** Returns at once if {@code request} has reserved no memory. Fails with status 503. */
  void awaitLeader(Request request, String source, String name) {
    if (!request.hasReservedMemory()) {
      return;
    }
    Attempt current = getAttempt(source, name);
    while (!isBlockingOthers(request, current)) {
      if (current
          .isAnswered
          .copy()
          .completeOnTimeout(false, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS)
          .join()) {
        return;
      }
      if (!current.isAnswered.getNow(true)) {
        break;
      }
    }
    throw new HttpFailure(
        503, "UNAVAILABLE", "the gateway is still waiting for the controllers; repeat the request");
  }

  private static boolean isBlockingOthers(Request request, Attempt current) {
    return System.nanoTime() - current.startNanos > FailFastSemaphore.STALL_TIMEOUT_NANOS
        && request.delaysOthers(Duration.ZERO);
  }

  private synchronized Attempt getAttempt(String source, String name) {
    return attempt != null ? attempt : startAttempt(source, name, System.nanoTime());
  }

  /** Repeats the call until a leader answers, so that an outage is detected only once. */
  private synchronized Attempt startAttempt(String source, String name, long startNanos) {
    Attempt started =
        new Attempt(
            admin.describeProducer(source, name).handle((_, failure) -> !isTimeout(failure)),
            startNanos);
    attempt = started;
    var _ =
        started.isAnswered.thenAccept(
            isAnswered -> {
              if (isAnswered) {
                clearAttempt();
              } else {
                CompletableFuture.delayedExecutor(POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS)
                    .execute(() -> startAttempt(source, name, startNanos));
              }
            });
    return started;
  }

  private synchronized void clearAttempt() {
    attempt = null;
  }

  private static boolean isTimeout(@Nullable Throwable failure) {
    return failure instanceof ControlException exception
        && exception.getCode() == ControlException.Code.UNAVAILABLE;
  }
}
