package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads each record of a sink once, in the order of each shard's output. A consumer that stores a
 * batch's cursor atomically with its effect, and restarts from it, applies each record exactly
 * once. One thread at a time may use a consumer.
 */
public final class SinkConsumer implements AutoCloseable {
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final Duration CHECK_PERIOD = Duration.ofMillis(80);

  private sealed interface Item {}

  private record Entry(int slot, long offset, LogEntry content) implements Item {}

  private record Expiry() implements Item {}

  private record CaughtUp() implements Item {}

  private final EventLoop loop;
  private final SinkLogs sinkLogs;
  private final @Nullable SubscriptionCommitter committer;
  private final BlockingQueue<Item> queue = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  // Owned by the event loop.
  private final List<Feeds.Subscription> subscriptions = new ArrayList<>();
  private final EventLoop.Timer checkTimer;
  private boolean isCaughtUpQueued;

  // Owned by the caller's thread.
  private Cursor cursor;
  private boolean isExpired;
  private boolean hasCaughtUp;

  /** Called on the event loop. */
  SinkConsumer(
      EventLoop loop,
      Feeds feeds,
      SinkLogs sinkLogs,
      Cursor start,
      @Nullable SubscriptionCommitter committer) {
    this.loop = loop;
    this.sinkLogs = sinkLogs;
    this.committer = committer;
    cursor = start;
    List<LogPosition> positions = sinkLogs.getPositions(start);
    for (LogGroup group : sinkLogs.logs().stream().map(LogId::group).distinct().toList()) {
      int firstSlot = sinkLogs.logs().indexOf(group.getLog(0));
      long[] offsets =
          positions.stream()
              .filter(position -> position.log().group().equals(group))
              .mapToLong(LogPosition::offset)
              .toArray();
      subscriptions.add(
          feeds.subscribe(
              group,
              Feeds.ALL_LOGS,
              new FeedView.Entries(),
              offsets,
              chunk -> enqueueChunk(firstSlot, chunk)));
    }
    checkTimer = loop.scheduleRepeating(CHECK_PERIOD, this::checkPosition);
    for (int millis = 2; millis < CHECK_PERIOD.toMillis(); millis *= 2) {
      loop.schedule(Duration.ofMillis(millis), this::checkCaughtUp);
    }
  }

  public Schema getSchema() {
    return sinkLogs.sink().schema();
  }

  /**
   * Returns the next records, or null if none arrive within {@code timeout}. With a timeout of zero
   * it never blocks.
   *
   * @throws ConsumerException CURSOR_EXPIRED if the next records have been deleted
   */
  public @Nullable SinkBatch poll(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!isExpired) {
      Item item = queue.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (item == null) {
        return null;
      }
      isExpired = item instanceof Expiry;
      hasCaughtUp |= item instanceof CaughtUp;
      SinkBatch batch = item instanceof Entry entry ? consumeEntry(entry) : null;
      if (batch != null) {
        return batch;
      }
    }
    throw new ConsumerException(
        ConsumerException.Code.CURSOR_EXPIRED,
        "the sink '" + sinkLogs.sink().name() + "' no longer holds the records after " + cursor);
  }

  /** Returns the cursor after all records that {@link #poll} has returned. */
  public Cursor getCursor() {
    return cursor;
  }

  /** Returns whether {@link #poll} has returned all records that the sink held at the opening. */
  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** Returns whether all records before {@code ends} have been returned; ignores other logs. */
  public boolean hasReached(Collection<LogPosition> ends) {
    return ends.stream()
        .allMatch(
            end -> {
              int slot = sinkLogs.logs().indexOf(end.log());
              return slot < 0 || cursor.getOffset(slot) >= end.offset();
            });
  }

  /** Stores {@code committed} in the subscription; the sink may then delete earlier records. */
  public CompletableFuture<Void> commit(Cursor committed) {
    SubscriptionCommitter target = committer;
    if (target == null) {
      throw new IllegalStateException("commit needs a consumer that has a subscription");
    }
    sinkLogs.checkCursor(committed);
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(() -> target.commit(committed, result));
    return result;
  }

  @Override
  public void close() {
    loop.execute(this::stopReading);
  }

  private @Nullable SinkBatch consumeEntry(Entry entry) {
    int sizeBytes = FeedChunk.getSizeBytes(entry.content);
    long remainingBytes = queuedBytes.addAndGet(-sizeBytes);
    if (remainingBytes < MAX_QUEUED_BYTES && remainingBytes + sizeBytes >= MAX_QUEUED_BYTES) {
      loop.execute(this::updatePause);
    }
    Cursor start = cursor;
    cursor = start.withPosition(entry.slot, entry.offset + 1, 0);
    if (!(entry.content instanceof LogEntry.Rows encoded)) {
      return null;
    }
    Batch rows = BatchCodec.decode(encoded.batch());
    int firstRow = start.getRowCount(entry.slot);
    if (firstRow >= rows.rowCount()) {
      return null;
    }
    LogPosition position = new LogPosition(sinkLogs.logs().get(entry.slot), entry.offset);
    return new SinkBatch(
        getSchema(), rows.slice(firstRow, rows.rowCount()), position, start, entry.slot);
  }

  private void enqueueChunk(int firstSlot, FeedChunk chunk) {
    int next = 0;
    for (FeedChunk.Range range : chunk.ranges()) {
      for (long offset = range.fromOffset(); offset < range.toOffset(); offset++) {
        LogEntry content = chunk.entries().get(next++);
        queuedBytes.addAndGet(FeedChunk.getSizeBytes(content));
        queue.add(new Entry(firstSlot + range.logIndex(), offset, content));
      }
    }
    updatePause();
  }

  private void updatePause() {
    boolean isFull = queuedBytes.get() >= MAX_QUEUED_BYTES;
    subscriptions.forEach(subscription -> subscription.setPaused(isFull));
  }

  private void checkPosition() {
    if (subscriptions.stream().anyMatch(Feeds.Subscription::isExpired)) {
      stopReading();
      queue.add(new Expiry());
    }
    checkCaughtUp();
  }

  private void checkCaughtUp() {
    if (!isCaughtUpQueued
        && !subscriptions.isEmpty()
        && subscriptions.stream().allMatch(Feeds.Subscription::isCaughtUp)) {
      isCaughtUpQueued = true;
      queue.add(new CaughtUp());
    }
  }

  private void stopReading() {
    checkTimer.cancel();
    subscriptions.forEach(Feeds.Subscription::close);
    subscriptions.clear();
  }
}
