package io.sealflow.worker.input;

import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drives a shard in mode INHERITED_ORDER: one upstream log in order, with steps at its markers. */
public final class InheritedOrderDriver implements InputDriver {
  private final ShardContext context;
  private final StageEngine engine;
  private final StepRunner steps;
  private final int feed;
  private final InputTracker tracker;
  private final FeedInput chunks;
  private final Deque<ChunkEntry> entries = new ArrayDeque<>();

  /** Whether the engine has the rows of the first entry, but has not emitted all their output. */
  private boolean isFlushing;

  public InheritedOrderDriver(
      ShardContext context, StageEngine engine, StepRunner steps, Frontier start, int windowBytes) {
    this.context = context;
    this.engine = engine;
    this.steps = steps;
    feed = context.getStage().feeds().getFirst();
    GroupPosition position = start.feeds().getFirst();
    chunks = FeedInput.openRows(context, feed, position, windowBytes);
    tracker = chunks.getTracker();
  }

  @Override
  public boolean processInput(@Nullable Frontier limit) {
    FeedChunk chunk = entries.isEmpty() ? chunks.pollChunk() : null;
    if (chunk != null) {
      entries.addAll(ChunkEntry.splitChunk(chunk, context.inputBuffer()));
    }
    ChunkEntry entry = entries.peek();
    if (entry == null) {
      // A step of other sources may get no marker, and must not keep the steps from being trimmed.
      SealStep step = steps.getNextStep();
      return step != null && !steps.isRelevant(step) && steps.beginNextStep();
    }
    if (context.readsSteps() && entry.range().completedStep() > steps.getAppliedStep()) {
      return steps.beginNextStep();
    }
    if (entry.rows() != null) {
      entries.remove();
      entries.addFirst(new ChunkEntry(entry.range(), null, 0));
      engine.acceptRows(feed, entry.rows().take());
      isFlushing = true;
    }
    if (isFlushing) {
      isFlushing = !steps.countSlice(engine.continueFlush());
      if (isFlushing) {
        return true;
      }
    }
    tracker.advance(entries.remove().range());
    return true;
  }

  @Override
  public boolean isAtBoundary() {
    return !isFlushing;
  }

  @Override
  public boolean hasPendingInput() {
    return !entries.isEmpty() || chunks.hasChunk();
  }

  @Override
  public Frontier getFrontier() {
    return new Frontier(List.of(tracker.getPosition()), 0, steps.getAppliedStep());
  }

  @Override
  public long getReceivedBytes() {
    return chunks.getReceivedBytes();
  }

  @Override
  public void close() {
    chunks.close();
    entries.forEach(ChunkEntry::discardRows);
    entries.clear();
  }
}
