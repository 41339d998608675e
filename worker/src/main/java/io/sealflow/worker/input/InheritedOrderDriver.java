package io.sealflow.worker.input;

import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Drives a shard in mode INHERITED_ORDER: one upstream log in order, with steps at its markers. */
public final class InheritedOrderDriver implements InputDriver {
  private final ShardContext context;
  private final StageEngine engine;
  private final StepRunner steps;
  private final int feed;
  private final InputTracker tracker;
  private final ChunkQueue chunks;
  private final Queue<ChunkEntry> entries = new ArrayDeque<>();

  public InheritedOrderDriver(
      ShardContext context, StageEngine engine, StepRunner steps, Frontier start) {
    this.context = context;
    this.engine = engine;
    this.steps = steps;
    feed = context.getStage().feeds().getFirst();
    GroupPosition position = start.feeds().getFirst();
    tracker = new InputTracker(position);
    int shard = context.id().shard();
    FeedView view = new FeedView.Rows(feed, shard);
    chunks = new ChunkQueue(context, position.group(), shard, view, position.offsets());
  }

  @Override
  public boolean processInput(@Nullable Frontier limit) {
    if (entries.isEmpty() && !chunks.isEmpty()) {
      entries.addAll(ChunkEntry.splitChunk(chunks.removeChunk()));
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
      engine.acceptRows(feed, entry.rows());
      engine.flush();
    }
    tracker.advance(entries.remove().range());
    return true;
  }

  @Override
  public boolean isAtBoundary() {
    return true;
  }

  @Override
  public boolean hasPendingInput() {
    return !entries.isEmpty() || !chunks.isEmpty();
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
  }
}
