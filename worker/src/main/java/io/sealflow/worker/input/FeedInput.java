package io.sealflow.worker.input;

import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.shard.ShardContext;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A read of the logs of one group, and the position up to which its owner has processed them. */
public final class FeedInput {
  /**
   * The steps that are requested ahead. With 10 major steps a second, far more than a round trip.
   */
  private static final int MAX_PENDING_STEPS = 8;

  /** Bounds the search among the steps that concern other sources or have been passed. */
  private static final int MAX_EXAMINED_STEPS = 512;

  private final Function<long[], FeedReader> readerFactory;
  private final InputTracker tracker;
  private FeedReader reader;
  private long @Nullable [] limit;
  private long requestedStep;
  private long receivedBytes;

  /** Starts to read at {@code start}; {@code readerFactory} takes the start offsets. */
  public FeedInput(GroupPosition start, Function<long[], FeedReader> readerFactory) {
    this.readerFactory = readerFactory;
    tracker = new InputTracker(start);
    reader = readerFactory.apply(start.offsets());
  }

  /** Starts to read the rows of {@code feed} for the shard of {@code context}. */
  static FeedInput openRows(ShardContext context, int feed, GroupPosition start, int windowBytes) {
    int shard = context.id().shard();
    ShardRange keys = context.getKeyRange();
    Stage.Mode mode = context.getStage().mode();
    return new FeedInput(
        start,
        offsets -> {
          FeedReader reader =
              context
                  .feeds()
                  .openReader(
                      start.group(),
                      mode.readsOneLog() ? shard : Feeds.ALL_LOGS,
                      new FeedView.Rows(feed, keys.shard(), keys.shardCount()),
                      offsets,
                      windowBytes,
                      context.inputBuffer(),
                      context.listener()::onReady);
          if (start.group().kind() == LogGroup.Kind.SOURCE
              && !mode.isOrdered()
              && !context.getStage().isPrompt()) {
            // Such a chunk causes no output before a step, which runs the shard anyway.
            reader.deferNotifications(
                chunk -> mode.emitsOnlyAtSteps() || chunk.batch().length == 0);
          }
          return reader;
        });
  }

  public InputTracker getTracker() {
    return tracker;
  }

  public boolean hasChunk() {
    return reader.hasChunk();
  }

  /** Takes the next chunk of any server; the caller advances the tracker over it. */
  public @Nullable FeedChunk pollChunk() {
    return countBytes(reader.pollChunk());
  }

  /** Like {@link #pollChunk}, but only from a server whose logs have not reached the offsets. */
  @Nullable FeedChunk pollChunkBelow(long[] endOffsets) {
    return countBytes(reader.pollChunkBelow(endOffsets));
  }

  /**
   * Requests the ranges of the next steps after {@code appliedStep}, so that a backlog arrives in
   * the order in which steps close it. Returns false if further steps have to be requested later.
   */
  public boolean requestSteps(ClusterMetadata metadata, Stage stage, long appliedStep) {
    if (!tracker.isSource()) {
      return true;
    }
    requestedStep = Math.max(requestedStep, Math.max(appliedStep, metadata.getTrimmedStep()));
    long lastStep = Math.min(metadata.getLastStep(), requestedStep + MAX_EXAMINED_STEPS);
    while (requestedStep < lastStep && reader.getPendingRangeCount() < MAX_PENDING_STEPS) {
      SealStep step = requireNonNull(metadata.getStep(++requestedStep));
      if (!step.isMinor() || (stage.isPrompt() && isCurrent(metadata))) {
        requestRange(tracker.getStepOffsets(step));
      }
    }
    return reader.getPendingRangeCount() < MAX_PENDING_STEPS;
  }

  /**
   * A backlog is requested by its major steps alone. The ranges of minor ones would divide nearly
   * every span that the server has cached, and the reader would never catch up.
   */
  private boolean isCurrent(ClusterMetadata metadata) {
    return requestedStep == metadata.getLastStep() && reader.getPendingRangeCount() == 0;
  }

  /** Requests the entries below {@code endOffsets} and below the limit. */
  void requestRange(long[] endOffsets) {
    long[] bounded = endOffsets;
    if (limit != null) {
      bounded = Arrays.copyOf(limit, Math.min(limit.length, endOffsets.length));
      for (int logIndex = 0; logIndex < bounded.length; logIndex++) {
        bounded[logIndex] = Math.min(bounded[logIndex], endOffsets[logIndex]);
      }
    }
    reader.requestRange(bounded);
  }

  /** Sets whether entries that lie beyond the requested ranges, and below the limit, are read. */
  public void setReadAhead(boolean isAllowed) {
    if (limit == null) {
      reader.setReadAhead(isAllowed);
    } else if (isAllowed) {
      reader.requestRange(limit);
    }
  }

  /**
   * Sets the offsets, 0 beyond the array, from which no entry is delivered; null lifts them. The
   * tracker must have been advanced over every chunk that was taken. {@link #setReadAhead} must
   * follow for the read to reach a limit.
   */
  public void setLimit(long @Nullable [] offsets) {
    if (!Arrays.equals(limit, offsets)) {
      limit = offsets;
      restart();
    }
  }

  /** Discards the requested ranges, and the chunks that have not been taken. */
  void restart() {
    reader.close();
    reader = readerFactory.apply(tracker.getPosition().offsets());
    reader.setReadAhead(limit == null);
    requestedStep = 0;
  }

  public boolean hasUnreachableLog(IntPredicate isLive) {
    return reader.hasUnreachableLog(isLive);
  }

  boolean isLagging() {
    return reader.isLagging();
  }

  /** Returns whether writers may be waiting for this read, whose owner is about to pause it. */
  boolean probeFullJournal() {
    reader.requestProbes();
    return reader.isJournalFull();
  }

  /** As {@link #probeFullJournal}, for the writers that a seal awaits. */
  boolean probeBlockedSeal() {
    reader.requestProbes();
    return reader.isSealBlocked();
  }

  /** Returns whether rows may come from a producer that has sealed ahead of others. */
  boolean probeLeadingLog() {
    return tracker.isSource() && reader.probeLeadingLog();
  }

  /**
   * Like {@link #pollChunk} without read-ahead, for the entries of the producers that have not
   * sealed ahead. Their ends are as current as the last {@link #probeLeadingLog}.
   */
  @Nullable FeedChunk pollLaggingChunk() {
    long[] endOffsets = reader.getLaggingEnds();
    if (reader.getPendingRangeCount() == 0) {
      requestRange(endOffsets);
    }
    return tracker.hasReached(endOffsets) ? null : pollChunkBelow(endOffsets);
  }

  /** Returns the encoded size of the chunks that have been taken. */
  long getReceivedBytes() {
    return receivedBytes;
  }

  public void close() {
    reader.close();
  }

  private @Nullable FeedChunk countBytes(@Nullable FeedChunk chunk) {
    receivedBytes += chunk == null ? 0 : chunk.getSizeBytes();
    return chunk;
  }
}
