package io.sealflow.gateway.http;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.MissedRecords;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.FormattedBatch;
import io.sealflow.gateway.SinkCopier;
import io.sealflow.gateway.format.DecimalNotation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The endpoints of consumers. They keep no state between requests. */
final class SinkEndpoints {
  private static final long DEFAULT_LIMIT = 10_000;
  private static final long MAX_LIMIT = 1_000_000;
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration YIELD_PERIOD = Duration.ofMillis(50);

  /** Replaces the usual poll timeout while other requests wait for the memory of this read. */
  private static final Duration CONTENDED_POLL_TIMEOUT = Duration.ofMillis(1);

  /** A consumer's read-ahead, its formatted batches, and the growing body with its copy. */
  private static final long READ_BYTES = 6L * Request.MAX_BODY_BYTES;

  private static final Duration FIRST_TIME_SLICE = Duration.ofMillis(500);

  private enum Outcome {
    COMPLETE,
    WAITING,
    UNANSWERED,
    TIMED_OUT
  }

  private final SinkOutages outages = new SinkOutages(READ_TIMEOUT);
  private final AtomicInteger yieldingReadCount = new AtomicInteger();
  private final SealflowClient client;
  private final SubscriptionChanges subscriptions;
  private final MemorySemaphore memory;
  private final FailFastSemaphore controllerPermits;

  SinkEndpoints(
      SealflowClient client, MemorySemaphore memory, FailFastSemaphore controllerPermits) {
    this.controllerPermits = controllerPermits;
    this.memory = memory;
    this.client = client;
    subscriptions = new SubscriptionChanges(client);
  }

  void readRecords(Request request, String sink) throws IOException, InterruptedException {
    long limit = request.getNumber("limit", DEFAULT_LIMIT, MAX_LIMIT);
    Duration wait = Duration.ofMillis(request.getNumber("wait_ms", 0, MAX_WAIT_MILLIS));
    request.authorizeSink(sink);
    ConsumerOptions options =
        resolveStart(request, createOptions(request, sink, request.getParameter("subscription")));
    // Time in the queue counts, so that the waits of abandoned reads do not add up.
    long waitEndNanos = System.nanoTime() + wait.minus(request.getAge()).toNanos();
    SinkRead read = new SinkRead(request, options, limit, waitEndNanos);
    for (Outcome outcome = Outcome.WAITING; outcome != Outcome.COMPLETE; ) {
      try (var probePermit = outages.acquireProbePermit(request, sink)) {
        do {
          outcome = read.runTimeSlice(probePermit != null);
        } while (probePermit != null && outcome == Outcome.UNANSWERED);
      }
    }
    request.sendBytes(200, "application/jsonl", read.body.toByteArray());
  }

  /** Does the part of an opening that may wait for the controllers, which needs no memory. */
  private ConsumerOptions resolveStart(Request request, ConsumerOptions options) {
    try (var _ = options.subscription() == null ? null : controllerPermits.acquirePermit()) {
      SinkConsumer start = subscriptions.findStart(request, options);
      reportMissedRecords(request, start);
      return options.subscription() == null && options.cursor() == null
          ? options
          : ConsumerOptions.of(options.sink()).withCursor(start.getCursor());
    }
  }

  private static void reportMissedRecords(Request request, SinkConsumer consumer) {
    MissedRecords missed = consumer.getMissedRecords();
    if (missed != null) {
      request.setHeader("Sealflow-Missed-Before", missed.emittedBefore().toString());
    }
  }

  /** One request's read, which releases its memory and its permit between time slices. */
  private final class SinkRead {
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final Request request;
    private final ConsumerOptions options;
    private final long limit;
    private final long waitEndNanos;
    private final DecimalNotation decimals;
    private Duration timeSlice = FIRST_TIME_SLICE;

    SinkRead(Request request, ConsumerOptions options, long limit, long waitEndNanos) {
      this.request = request;
      this.options = options;
      this.limit = limit;
      this.waitEndNanos = waitEndNanos;
      decimals = DecimalNotation.parse(request.getParameter("decimals"));
    }

    Outcome runTimeSlice(boolean isProbe) throws IOException, InterruptedException {
      request.reserveMemory(memory, READ_BYTES);
      if (!isProbe && outages.hasOutage(options.sink())) {
        // The outage was detected during the wait for memory.
        request.releaseMemory();
        return Outcome.WAITING;
      }
      Outcome outcome;
      long sliceStartNanos = System.nanoTime();
      try (SinkConsumer consumer = client.openConsumer(options).join()) {
        long startNanos = System.nanoTime();
        long fittingCount =
            1L + Request.MAX_BODY_BYTES / FormattedBatch.computeMinRowBytes(consumer.getSchema());
        SinkCopier copier =
            new SinkCopier(consumer, body, Math.min(limit, fittingCount), false, decimals);
        outcome = copyRecords(consumer, copier, isProbe);
        request.setHeader("Sealflow-Cursor", copier.getCursor().toString());
        reportMissedRecords(request, consumer);
        // One shard can fill the response before the others answer, or although they never do.
        if (consumer.hasCaughtUp() || (isFull(copier) && consumer.isOpeningEndKnown())) {
          outages.recordAnswer(options.sink());
        } else if (System.nanoTime() - startNanos > FIRST_TIME_SLICE.toNanos()) {
          outages.recordUnansweredRead(options.sink(), startNanos);
        }
      }
      if (outcome == Outcome.TIMED_OUT) {
        throw new HttpFailure(
            503, "UNAVAILABLE", "the replicas of the sink '" + options.sink() + "' do not answer");
      } else if (outcome != Outcome.COMPLETE) {
        timeSlice = outcome == Outcome.UNANSWERED ? timeSlice.multipliedBy(2) : timeSlice;
        request.releaseMemory();
        Semaphore permits = request.getHeldPermits();
        request.releasePermit();
        yieldToOtherReads(outcome == Outcome.WAITING ? System.nanoTime() - sliceStartNanos : 0);
        request.acquirePermit(permits);
      }
      return outcome;
    }

    /**
     * Sleeps so that all idle reads together hold at most about half of the memory. Otherwise a
     * read that has records would queue behind one time slice of each.
     */
    private void yieldToOtherReads(long idleSliceNanos) throws InterruptedException {
      long concurrentReadCount = Math.max(1, memory.getCapacityBytes() / READ_BYTES);
      long sliceNanos = Math.min(idleSliceNanos, FormattedBatch.POLL_TIMEOUT.toNanos());
      long sleepNanos =
          Math.min(
              2 * sliceNanos * yieldingReadCount.incrementAndGet() / concurrentReadCount,
              waitEndNanos - System.nanoTime());
      try {
        Thread.sleep(Duration.ofNanos(Math.max(YIELD_PERIOD.toNanos(), sleepNanos)));
      } finally {
        yieldingReadCount.decrementAndGet();
      }
    }

    private boolean delaysOtherRequests() {
      return memory.hasWaitingRequests() || request.getHeldPermits().hasQueuedThreads();
    }

    private boolean hasWaitEnded() {
      return System.nanoTime() - waitEndNanos > 0 || !request.isClientConnected();
    }

    private boolean isFull(SinkCopier copier) {
      return copier.isAtLimit() || body.size() >= Request.MAX_BODY_BYTES;
    }

    /**
     * Without a record, ends early if other reads wait: once caught up, or after {@code timeSlice}.
     * A probe also ends there if it has caught up or has records, to release its permit.
     */
    private Outcome copyRecords(SinkConsumer consumer, SinkCopier copier, boolean isProbe)
        throws IOException, InterruptedException {
      long startNanos = System.nanoTime();
      Duration wait = Duration.ofNanos(Math.max(0, waitEndNanos - startNanos));
      while (!isFull(copier)) {
        copier.copyBatches(
            delaysOtherRequests() ? CONTENDED_POLL_TIMEOUT : FormattedBatch.POLL_TIMEOUT);
        long elapsedNanos = System.nanoTime() - startNanos;
        boolean hasRecords = copier.getRecordCount() > 0;
        if (consumer.hasCaughtUp()) {
          outages.recordAnswer(options.sink());
          if (hasRecords || hasWaitEnded()) {
            return Outcome.COMPLETE;
          } else if (isProbe || delaysOtherRequests()) {
            return Outcome.WAITING;
          }
        } else if (elapsedNanos > getTimeout(wait, isProbe, hasRecords).toNanos()) {
          return hasRecords ? Outcome.COMPLETE : Outcome.TIMED_OUT;
        } else if (!hasRecords && elapsedNanos > timeSlice.toNanos() && delaysOtherRequests()) {
          return Outcome.UNANSWERED;
        }
      }
      return Outcome.COMPLETE;
    }

    private Duration getTimeout(Duration wait, boolean isProbe, boolean hasRecords) {
      if (hasRecords && isProbe) {
        return timeSlice;
      }
      return hasRecords && delaysOtherRequests() ? READ_TIMEOUT : wait.plus(READ_TIMEOUT);
    }
  }

  void commitSubscription(Request request, String sink, String name) throws IOException {
    try (SinkConsumer consumer = openConsumer(request, sink, name)) {
      if (request.getParameter("cursor") != null) {
        // This follows the opening, so that a later deletion makes the commit conflict.
        subscriptions.checkSentAfterDeletion(request, sink, name);
      }
      request.checkCredential();
      try {
        consumer.commit(consumer.getCursor()).join();
      } catch (CompletionException failure) {
        // A request that overlaps its own retry is no second consumer.
        if (!(failure.getCause() instanceof ConsumerException)
            || !isCommitted(request, sink, name, consumer.getCursor())) {
          throw failure;
        }
      }
      reportMissedRecords(request, consumer);
      request.sendJson(200, Map.of("cursor", consumer.getCursor().toString()));
    }
  }

  void deleteSubscription(Request request, String sink, String name) throws IOException {
    request.authorizeSink(sink);
    subscriptions.deleteSubscription(request, sink, name);
    request.sendJson(200, Map.of());
  }

  private boolean isCommitted(Request request, String sink, String name, Cursor cursor) {
    try (SinkConsumer consumer =
        subscriptions.openConsumer(request, ConsumerOptions.of(sink).withSubscription(name))) {
      return consumer.getCursor().equals(cursor);
    }
  }

  private SinkConsumer openConsumer(Request request, String sink, @Nullable String subscription) {
    request.authorizeSink(sink);
    return subscriptions.openConsumer(request, createOptions(request, sink, subscription));
  }

  private static ConsumerOptions createOptions(
      Request request, String sink, @Nullable String subscription) {
    String cursor = request.getParameter("cursor");
    return ConsumerOptions.of(sink)
        .withSubscription(subscription)
        .withCursor(cursor == null ? null : Cursor.parse(cursor));
  }
}
