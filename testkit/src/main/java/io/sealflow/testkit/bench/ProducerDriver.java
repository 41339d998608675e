package io.sealflow.testkit.bench;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.workload.Events;
import io.sealflow.testkit.workload.MarkSchedule;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.transport.ClusterException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one producer's events and marks on schedule, on its client's event loop.
 *
 * <p>After a failure it opens a successor session and resumes behind the last saved event. If
 * windows have closed without it, it sends nothing more, so its saved events are always a prefix.
 */
final class ProducerDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerDriver.class);
  private static final int MAX_BATCH_EVENTS = 8_192;
  private static final int MAX_BUFFERED_EVENTS = 1 << 18;

  /**
   * Marks count against the session's buffer too, and a send on the event loop must never fill it.
   */
  private static final int SESSION_BUFFER_EVENTS = 2 * MAX_BUFFERED_EVENTS;

  /** The memory that an unacknowledged event takes in its client, with that of a small batch. */
  private static final int BUFFERED_EVENT_BYTES = 160;

  private static final int MAX_SESSION_COUNT = 100;

  /** How long after the end of the load a producer that is behind continues to send. */
  private static final long OVERTIME_NANOS = Duration.ofSeconds(10).toNanos();

  private final SealflowClient client;
  private final SourceLoad source;
  private final int index;
  private final List<DriverSession> sessions = new ArrayList<>();
  private final CompletableFuture<List<HistoryRecord.Session>> completion =
      new CompletableFuture<>();

  /** Null while the producer has no session that may send. */
  private @Nullable DriverSession session;

  private long maxUnacknowledgedCount = MAX_BUFFERED_EVENTS;
  private long nextSequence;
  private long sealedMillis;
  private boolean isOpening;
  private boolean isRetired;
  private boolean isEnding;

  ProducerDriver(SealflowClient client, SourceLoad source, int index) {
    this.client = client;
    this.source = source;
    this.index = index;
  }

  /** Beyond {@code memoryBytes}, the producer falls behind its schedule instead of failing. */
  void limitBuffer(long memoryBytes) {
    maxUnacknowledgedCount = Math.clamp(memoryBytes / BUFFERED_EVENT_BYTES, 1, MAX_BUFFERED_EVENTS);
  }

  SealflowClient getClient() {
    return client;
  }

  SourceLoad getSource() {
    return source;
  }

  int getIndex() {
    return index;
  }

  /** Completes with the producer's sessions when its last mark or event is saved. */
  CompletableFuture<List<HistoryRecord.Session>> getCompletion() {
    return completion;
  }

  /** Runs {@code operation} on the event loop; may be called from any thread. */
  <T> CompletableFuture<T> callOnLoop(Function<ProducerDriver, CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(this).thenComposeAsync(operation, client.getLoop());
  }

  /** Opens a session, which fences the current one. */
  CompletableFuture<Void> openSession() {
    session = null;
    isOpening = true;
    if (sessions.size() >= MAX_SESSION_COUNT) {
      completion.completeExceptionally(
          new ClusterException(this + " has lost " + MAX_SESSION_COUNT + " sessions"));
      return completion.thenAccept(_ -> {});
    }
    return client
        .openProducer(
            ProducerOptions.of(source.name(), Integer.toString(index))
                .withMaxBufferedEvents(SESSION_BUFFER_EVENTS)
                .withoutMemoryLimit())
        .thenAcceptAsync(this::resumeSending, client.getLoop())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                completion.completeExceptionally(failure);
              }
            });
  }

  /** Ends the session as a crash would. A permanently lost producer sends no further event. */
  void abortSession(boolean isPermanent) {
    DriverSession aborted = session;
    session = null;
    isRetired |= isPermanent;
    if (aborted != null) {
      aborted.getProducer().abort();
    }
  }

  /** Opens a successor while the current session is alive, and returns that stale session. */
  CompletableFuture<DriverSession> replaceSession() {
    DriverSession stale = sessions.getLast();
    return openSession().thenApply(_ -> stale);
  }

  /** Sends what is scheduled up to {@code nanos}, as far as the session's buffer allows. */
  void sendScheduled(long nanos, RunContext context) {
    long endNanos = context.getSettings().getEndNanos();
    DriverSession current = session;
    if (current == null) {
      if (nanos >= endNanos && !isOpening) {
        var unused = openSession();
      }
      return;
    }
    if (isEnding || nanos <= 0) {
      return;
    }
    boolean isUpToDate = isRetired || sendBacklog(current, Math.min(nanos, endNanos), context);
    if (isRetired || nanos >= endNanos + (isUpToDate ? 0 : OVERTIME_NANOS)) {
      endStream(current, context);
    }
  }

  /** Closes the last session after {@link #getCompletion}; not on the event loop. */
  void closeSession() {
    if (completion.isDone() && !sessions.isEmpty()) {
      sessions.getLast().getProducer().close();
    }
  }

  @Override
  public String toString() {
    return "producer " + source.name() + "/" + index;
  }

  private void resumeSending(Producer producer) {
    DriverSession opened = new DriverSession(producer, source, index);
    sessions.add(opened);
    session = opened;
    isOpening = false;
    isEnding = false;
    nextSequence = opened.getSentCount();
    sealedMillis = producer.getSealedRegion().getMaxTime();
    MarkSchedule marks = source.marks();
    if (marks != null
        && sealedMillis > marks.getSealedMillis(source.getScheduledNanos(index, nextSequence))) {
      // Empty slots before the next event are not saved, so the producer's own marks may be ahead.
      long firstOpenSequence =
          sealedMillis == SealMap.CLOSED
              ? Long.MAX_VALUE
              : source.countSequences(index, marks.getClosingNanos(sealedMillis));
      isRetired |=
          firstOpenSequence - nextSequence > MAX_BUFFERED_EVENTS
              || source
                      .generateEvents(
                          index, nextSequence, Math.max(nextSequence, firstOpenSequence))
                      .batch()
                      .rowCount()
                  > 0;
    }
  }

  /** Sends at most one batch and one mark; returns true if nothing before {@code nanos} is left. */
  private boolean sendBacklog(DriverSession current, long nanos, RunContext context) {
    long dueSequence = source.countSequences(index, nanos);
    long capacity =
        Math.min(MAX_BATCH_EVENTS, maxUnacknowledgedCount - current.getUnacknowledgedCount());
    long endSequence = Math.min(dueSequence, nextSequence + capacity);
    if (endSequence > nextSequence) {
      Events events = source.generateEvents(index, nextSequence, endSequence);
      nextSequence = endSequence;
      if (events.batch().rowCount() > 0) {
        watchOutcome(current, current.sendEvents(events, context));
      }
    }
    MarkSchedule marks = source.marks();
    if (marks != null) {
      long markMillis =
          marks.getSealedMillis(Math.min(nanos, source.getScheduledNanos(index, nextSequence)));
      if (markMillis > sealedMillis) {
        recordMark(markMillis, context);
        watchOutcome(current, current.getProducer().seal(markMillis));
      }
    }
    return nextSequence >= dueSequence;
  }

  private void endStream(DriverSession current, RunContext context) {
    isEnding = true;
    Producer producer = current.getProducer();
    recordMark(SealMap.CLOSED, context);
    watchOutcome(
        current,
        (source.marks() == null ? producer.flush() : producer.sealAll())
            .thenRun(
                () ->
                    completion.complete(
                        IntStream.range(0, sessions.size())
                            .mapToObj(number -> sessions.get(number).toRecord(number))
                            .toList())));
  }

  private void recordMark(long markMillis, RunContext context) {
    sealedMillis = markMillis;
    context
        .history()
        .accept(
            new HistoryRecord.Mark(source.name(), index, context.clock().getNanos(), markMillis));
  }

  private void watchOutcome(DriverSession sender, CompletableFuture<Void> outcome) {
    var unused =
        outcome.exceptionallyCompose(
            failure -> {
              if (!sender.equals(session)) {
                return outcome;
              }
              LOGGER.warn("{} opens a new session after: {}", this, failure.getMessage());
              abortSession(false);
              return openSession();
            });
  }
}
