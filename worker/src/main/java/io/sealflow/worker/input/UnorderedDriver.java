package io.sealflow.worker.input;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives a shard in mode ARRIVAL or SEAL: rows in the order of their arrival, and each step as soon
 * as every awaited feed has been read up to it. A backlog is requested in the order of the steps.
 * While a step is pending, a shard in mode SEAL takes from a source only what that step needs.
 */
public final class UnorderedDriver implements InputDriver {
  /** No step frees memory before a barrier, so this much of the input before it is always taken. */
  private static final long BARRIER_ADMISSION_BYTES = 64 << 20;

  private record Input(int feed, boolean isAwaited, FeedInput chunks) {
    InputTracker getTracker() {
      return chunks.getTracker();
    }
  }

  private final ShardContext context;
  private final StageEngine engine;
  private final StepRunner steps;
  private final BooleanSupplier hasSpillSpace;
  private final MemoryBudget memoryBudget;
  private final boolean isSealed;
  private final List<Input> inputs = new ArrayList<>();
  private int nextInputIndex;
  private boolean isFollowing;
  private boolean isOutOfStateMemory;

  /** The received bytes up to which input is taken although open windows have filled the memory. */
  private long admittedBytesEnd;

  public UnorderedDriver(
      ShardContext context,
      StageEngine engine,
      StepRunner steps,
      Frontier start,
      int windowBytes,
      MemoryBudget memoryBudget,
      BooleanSupplier hasSpillSpace) {
    this.memoryBudget = memoryBudget;
    this.context = context;
    this.engine = engine;
    this.steps = steps;
    this.hasSpillSpace = hasSpillSpace;
    isSealed = context.getStage().mode().emitsOnlyAtSteps();
    for (GroupPosition position : start.feeds()) {
      int feed = context.getStage().feeds().get(inputs.size());
      inputs.add(
          new Input(
              feed,
              context.topology().feeds().get(feed).awaited(),
              FeedInput.openRows(context, feed, position, windowBytes)));
    }
    requestSteps();
  }

  @Override
  public boolean beginReadyStep(@Nullable Frontier limit) {
    SealStep step = steps.getNextStep();
    return step != null
        && (limit == null || step.number() <= limit.step())
        && isReady(step)
        && steps.beginNextStep();
  }

  @Override
  public boolean processInput(@Nullable Frontier limit) {
    requestSteps();
    if (limit != null && isFollowing) {
      followWriter(limit);
    }
    if (beginReadyStep(limit)) {
      return true;
    }
    for (int count = 0; count < inputs.size(); count++) {
      int index = nextInputIndex;
      nextInputIndex = (index + 1) % inputs.size();
      Input input = inputs.get(index);
      FeedChunk chunk =
          limit == null
              ? pollChunk(input)
              : pollChunkBelow(input, limit.feeds().get(index).offsets());
      if (chunk != null) {
        processChunks(input, chunk, limit == null);
        return true;
      }
    }
    return false;
  }

  @Override
  public void setLimit(@Nullable List<GroupOffsets> ends) {
    admittedBytesEnd = ends == null ? 0 : getReceivedBytes() + BARRIER_ADMISSION_BYTES;
    for (Input input : inputs) {
      input.chunks.setLimit(GroupOffsets.findOffsets(ends, input.getTracker().getGroup()));
    }
    requestSteps();
    context.listener().onReady();
  }

  @Override
  public void setFeedLimits(@Nullable Frontier limit) {
    for (int index = 0; index < inputs.size(); index++) {
      inputs.get(index).chunks.setLimit(limit == null ? null : limit.feeds().get(index).offsets());
    }
    requestSteps();
    context.listener().onReady();
  }

  @Override
  public void followWriter(@Nullable Frontier frontier) {
    if (isFollowing != (frontier != null)) {
      isFollowing = frontier != null;
      for (Input input : inputs) {
        if (isFollowing) {
          input.chunks.restart();
        }
        input.chunks.setReadAhead(!isFollowing);
      }
    }
    for (int index = 0; frontier != null && index < inputs.size(); index++) {
      inputs.get(index).chunks.requestRange(frontier.feeds().get(index).offsets());
    }
  }

  @Override
  public boolean isOutOfStateMemory() {
    return isOutOfStateMemory && steps.getNextStep() == null;
  }

  @Override
  public boolean isLagging() {
    return inputs.stream().anyMatch(input -> input.chunks.isLagging());
  }

  @Override
  public boolean isAtBoundary() {
    return true;
  }

  @Override
  public boolean hasPendingInput() {
    return steps.getNextStep() != null || inputs.stream().anyMatch(in -> in.chunks.hasChunk());
  }

  @Override
  public Frontier getFrontier() {
    return new Frontier(
        inputs.stream().map(input -> input.getTracker().getPosition()).toList(),
        0,
        steps.getAppliedStep());
  }

  @Override
  public long getReceivedBytes() {
    return inputs.stream().mapToLong(input -> input.chunks.getReceivedBytes()).sum();
  }

  @Override
  public void close() {
    inputs.forEach(input -> input.chunks.close());
  }

  /** In mode ARRIVAL, steps only order a backlog and never limit it. */
  private void requestSteps() {
    if (isFollowing) {
      return;
    }
    for (Input input : inputs) {
      boolean isComplete = input.chunks.requestSteps(context.metadata(), steps.getAppliedStep());
      input.chunks.setReadAhead(isComplete || !isSealed);
    }
  }

  private boolean isReady(SealStep step) {
    for (Input input : inputs) {
      if (input.isAwaited && !input.getTracker().coversStep(step, context.topology())) {
        return false;
      }
    }
    return true;
  }

  /**
   * In mode SEAL, rows that the next step does not need are better left in their log than buffered
   * or spilled, and so they are in mode ARRIVAL once open windows have filled the memory. Rows that
   * it needs are always taken, because only the step frees the space. An upstream stage's logs are
   * all read, because the missing marker may wait for the journal space that this frees.
   */
  private @Nullable FeedChunk pollChunk(Input input) {
    SealStep step = steps.getNextStep();
    isOutOfStateMemory =
        context.readsSteps()
            && memoryBudget.isWindowStateExhausted(engine.getWindowStateBytes())
            && getReceivedBytes() >= admittedBytesEnd;
    if (!(isSealed || isOutOfStateMemory) || (step != null && !input.isAwaited)) {
      return input.chunks.pollChunk();
    }
    if (step == null) {
      return !isOutOfStateMemory && hasSpillSpace.getAsBoolean() ? input.chunks.pollChunk() : null;
    }
    if (input.getTracker().isSource()) {
      return pollChunkBelow(input, input.getTracker().getStepOffsets(step));
    }
    return input.getTracker().coversStep(step, context.topology())
        ? null
        : input.chunks.pollChunk();
  }

  private static @Nullable FeedChunk pollChunkBelow(Input input, long[] endOffsets) {
    return input.getTracker().hasReached(endOffsets)
        ? null
        : input.chunks.pollChunkBelow(endOffsets);
  }

  /** Applies {@code first}, and if {@code mayMerge} the small chunks that wait behind it. */
  private void processChunks(Input input, FeedChunk first, boolean mayMerge) {
    MergedChunks merged = new MergedChunks(first);
    for (FeedChunk next; mayMerge && merged.hasSpace() && (next = pollChunk(input)) != null; ) {
      if (!merged.tryAdd(next)) {
        applyChunks(input, merged);
        merged = new MergedChunks(next);
        break;
      }
    }
    applyChunks(input, merged);
  }

  private void applyChunks(Input input, MergedChunks merged) {
    Batch rows = merged.decodeRows();
    if (rows != null) {
      engine.acceptRows(input.feed, rows);
      if (!isSealed) {
        engine.flush();
      }
    }
    merged.getChunks().forEach(input.getTracker()::advance);
  }
}
