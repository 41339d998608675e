package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads each record of a sink once, in the order of each shard's output. A consumer that stores a
 * batch's cursor atomically with its effect, and restarts from it, applies each record exactly
 * once. One thread at a time may use a consumer.
 */
public final class SinkConsumer implements AutoCloseable {
  private final EventLoop loop;
  private final SinkFetcher fetcher;
  private final @Nullable SubscriptionCommitter committer;
  private SinkLogs sinkLogs;
  private Schema schema;
  private Cursor cursor;
  private @Nullable MissedRecords missedRecords;
  private SinkFetcher.@Nullable Failure failure;
  private CompletableFuture<String> refusal = new CompletableFuture<>();
  private PendingResults commits = new PendingResults();

  /** {@code sinkLogs} are those of the version of {@code start}. */
  SinkConsumer(
      EventLoop loop,
      SinkFetcher fetcher,
      SinkLogs sinkLogs,
      Cursor start,
      @Nullable MissedRecords missedRecords,
      @Nullable SubscriptionCommitter committer) {
    this.loop = loop;
    this.fetcher = fetcher;
    this.sinkLogs = sinkLogs;
    this.committer = committer;
    this.missedRecords = missedRecords;
    schema = sinkLogs.getSchema();
    cursor = start;
  }

  /** Returns the schema at the cursor. A replacement of the pipeline can change it. */
  public Schema getSchema() {
    return Timestamps.roundToMillis(schema);
  }

  /**
   * Returns the next records, or null if none arrive within {@code timeout}. With a timeout of zero
   * it never blocks.
   *
   * @throws ConsumerException CURSOR_EXPIRED if the next records have been deleted, and
   *     INVALID_CURSOR if the cluster has been restored to an earlier state
   */
  public @Nullable SinkBatch poll(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (refusal.isDone()) {
      throw new ControlException(ControlException.Code.PERMISSION_DENIED, refusal.join());
    }
    while (failure == null) {
      SinkFetcher.Item item = fetcher.takeItem(deadlineNanos - System.nanoTime());
      if (item == null) {
        return null;
      }
      SinkBatch batch = consumeItem(item);
      if (batch != null) {
        return batch;
      }
    }
    if (failure == SinkFetcher.Failure.LOST_HISTORY) {
      throw sinkLogs.createLostHistoryError(cursor);
    }
    throw sinkLogs.createExpiryError(cursor);
  }

  /** Returns the cursor after all records that {@link #poll} has returned. */
  public Cursor getCursor() {
    return cursor;
  }

  /**
   * Returns the deleted records that precede the first one of this consumer, or null if there are
   * none or if it continues a cursor or a commit. Without a subscription, a deletion can move the
   * start until {@link #poll} returns a batch or {@link #hasCaughtUp} is true.
   */
  public @Nullable MissedRecords getMissedRecords() {
    return missedRecords;
  }

  /** Returns whether {@link #poll} has returned all records that the sink held at the opening. */
  public boolean hasCaughtUp() {
    return fetcher.hasReachedOpeningEnd(cursor);
  }

  /** Returns whether the replicas of every shard have reported its end since the opening. */
  public boolean isOpeningEndKnown() {
    return fetcher.isOpeningEndKnown();
  }

  /** Returns whether all records before {@code ends} have been returned; ignores other logs. */
  public boolean hasReached(Collection<LogPosition> ends) {
    return ends.stream().allMatch(end -> sinkLogs.hasReached(cursor, end));
  }

  /**
   * Returns whether the subscription's commit at the opening lies beyond this consumer's cursor.
   */
  public boolean isBehindSubscription() {
    return committer != null && committer.wasOpenedBeyond(cursor);
  }

  /** Stores {@code committed} in the subscription; the sink may then delete earlier records. */
  public CompletableFuture<Void> commit(Cursor committed) {
    SubscriptionCommitter target = committer;
    if (target == null) {
      throw new IllegalStateException("commit needs a consumer that has a subscription");
    }
    List<LogPosition> positions = sinkLogs.getPositions(committed);
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(() -> target.commit(committed, positions, result));
    return commits.trackResult(result);
  }

  @Override
  public void close() {
    fetcher.close();
  }

  private @Nullable SinkBatch consumeItem(SinkFetcher.Item item) {
    if (item instanceof SinkFetcher.Entry entry) {
      return consumeEntry(entry);
    }
    if (item instanceof SinkFetcher.NextVersion next) {
      sinkLogs = next.logs();
      schema = sinkLogs.getSchema();
      cursor = sinkLogs.createCursor(next.history(), log -> 0);
    } else if (item instanceof SinkFetcher.AddedLogs added) {
      sinkLogs = added.logs();
      cursor = cursor.withHistory(added.history());
    } else if (item instanceof SinkFetcher.Failure cause) {
      failure = cause;
    } else if (item instanceof SinkFetcher.DeletedMarkers markers) {
      cursor =
          cursor.withLog(
              markers.slot(), cursor.getLog(markers.slot()).skipMarkers(markers.count()));
    } else if (item instanceof SinkFetcher.MovedStart moved) {
      cursor = cursor.withLog(moved.slot(), LogCursor.atOffset(moved.offset()));
      missedRecords = moved.missed();
    }
    return null;
  }

  private @Nullable SinkBatch consumeEntry(SinkFetcher.Entry entry) {
    Cursor start = cursor.withHistory(entry.history());
    LogCursor position = start.getLog(entry.slot());
    long checksum = LogCursor.computeChecksum(entry.content());
    cursor = start.withLog(entry.slot(), position.skipEntry(checksum));
    if (!(entry.content() instanceof LogEntry.Rows encoded)) {
      return null;
    }
    Batch rows = BatchCodec.decode(encoded.batch());
    if (position.rowCount() >= rows.rowCount()) {
      return null;
    }
    return new SinkBatch(
        schema,
        rows.slice(position.rowCount(), rows.rowCount()),
        new LogPosition(sinkLogs.logs().get(entry.slot()), position.offset()),
        start,
        entry.slot(),
        checksum);
  }

  /**
   * Makes {@link #poll} fail once {@code reason}, why the credential is refused, is complete, and
   * commits fail with {@code calls}.
   */
  SinkConsumer failOnRefusal(CompletableFuture<String> reason, PendingResults calls) {
    commits = calls;
    refusal = reason;
    return this;
  }
}
