package io.sealflow.worker.input;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.store.budget.NodeBudget;
import io.sealflow.worker.shard.Cycles;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.WorkerDiskSpace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives a shard in mode ARRIVAL or SEAL: rows in the order of their arrival, and each step as soon
 * as every awaited feed has been read up to it. A backlog is requested in the order of the steps.
 * While a step is pending, a shard in mode SEAL takes from a source only what that step needs.
 */
public final class UnorderedDriver implements InputDriver {
  /** No step frees memory before a barrier, so this much of the input before it is always taken. */
  private static final long BARRIER_ADMISSION_BYTES = 64 << 20;

  /**
   * Only an operator may be able to end the wait at a full journal, and any heap holds this much.
   */
  private static final long MIN_BLOCKING_STATE_BYTES = 1 << 20;

  private record Input(int feed, boolean isAwaited, boolean isFeedback, FeedInput chunks) {
    InputTracker getTracker() {
      return chunks.getTracker();
    }
  }

  /** A chunk that the engine has got in part, and the frontier before it. */
  private record OpenChunk(SlicedRows rows, Frontier start) {}

  private final ShardContext context;
  private final StageEngine engine;
  private final StepRunner steps;

  private final WorkerDiskSpace diskSpace;
  private final BooleanSupplier hasSpilledRows;
  private final NodeBudget memoryBudget;
  private final WindowStateLimit windowLimit;
  private final boolean isSealed;
  private final boolean hasUnboundedFanOut;
  private final LongSupplier emittedRowCount;
  private final List<Input> inputs = new ArrayList<>();
  private int nextInputIndex;
  private boolean isFollowing;
  private boolean awaitsOrder;

  /** The points of {@link #setOrder} that may not have been reached. */
  private final Queue<Frontier> order = new ArrayDeque<>();

  private boolean isOutOfStateMemory;

  /** Whether the output needs no seal, and the windows that exceed the memory have disk space. */
  private boolean canSpillWindows;

  private boolean isReadAheadPaused;
  private boolean isFeedbackOnly;
  private @Nullable OpenChunk openChunk;

  /** The frontier before the rows that the engine has queued, or null if it has none. */
  private @Nullable Frontier queuedRowsStart;

  /** The received bytes up to which input is taken although open windows have filled the memory. */
  private long admittedBytesEnd;

  public UnorderedDriver(
      ShardContext context,
      StageEngine engine,
      StepRunner steps,
      Frontier start,
      int windowBytes,
      NodeBudget memoryBudget,
      WindowStateLimit windowLimit,
      WorkerDiskSpace diskSpace,
      BooleanSupplier hasSpilledRows,
      LongSupplier emittedRowCount) {
    this.emittedRowCount = emittedRowCount;
    this.memoryBudget = memoryBudget;
    this.windowLimit = windowLimit;
    this.context = context;
    this.engine = engine;
    this.steps = steps;

    this.diskSpace = diskSpace;
    this.hasSpilledRows = hasSpilledRows;
    isSealed = context.getStage().mode().emitsOnlyAtSteps();
    hasUnboundedFanOut = !isSealed && engine.hasUnboundedFanOut();
    for (GroupPosition position : start.feeds()) {
      int feed = context.getStage().feeds().get(inputs.size());
      inputs.add(
          new Input(
              feed,
              context.topology().feeds().get(feed).awaited(),
              Cycles.containsFeed(context.topology(), context.topology().feeds().get(feed)),
              FeedInput.openRows(context, feed, position, windowBytes)));
    }
    requestSteps();
  }

  @Override
  public boolean beginReadyStep(@Nullable Frontier limit) {
    SealStep step = steps.getNextStep();
    return step != null
        && isAtBoundary()
        && (limit == null || step.number() <= limit.step())
        && isReady(step)
        && steps.beginNextStep();
  }

  @Override
  public boolean processInput(@Nullable Frontier limit) {
    if (queuedRowsStart != null) {
      continueAcceptedRows(this::getCompletedFrontier);
      return true;
    }
    if (openChunk != null) {
      continueChunk(openChunk);
      return true;
    }

    updateMemoryState(limit != null);
    requestSteps();
    if (beginReadyStep(limit)) {
      return true;
    }
    Frontier nextPoint = findNextPoint();
    return !awaitsOrder && processNextChunk(nextPoint == null ? limit : nextPoint);
  }

  private boolean processNextChunk(@Nullable Frontier limit) {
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

  private @Nullable Frontier findNextPoint() {
    order.removeIf(point -> isOutOfStateMemory || hasReachedOffsets(point));
    return order.peek();
  }

  private boolean hasReachedOffsets(Frontier point) {
    return IntStream.range(0, inputs.size())
        .allMatch(
            index -> inputs.get(index).getTracker().hasReached(point.feeds().get(index).offsets()));
  }

  /** A cycle must be able to read its own feeds first. */
  @Override
  public void awaitOrder() {
    awaitsOrder = inputs.stream().noneMatch(Input::isFeedback);
  }

  @Override
  public void setOrder(List<Frontier> points) {
    if (awaitsOrder) {
      awaitsOrder = false;
      order.addAll(points);
      if (findNextPoint() != null) {
        inputs.forEach(this::restartInput);
      }
      context.listener().onReady();
    }
  }

  private void cancelOrder() {
    awaitsOrder = false;
    order.clear();
  }

  /** Discards what has been read ahead, which may be in any order. */
  private void restartInput(Input input) {
    input.chunks.restart();
    if (isFollowing) {
      input.chunks.setReadAhead(false);
    }
    int index = inputs.indexOf(input);
    order.forEach(point -> input.chunks.requestRange(point.feeds().get(index).offsets()));
  }

  @Override
  public void setLimit(@Nullable List<GroupOffsets> ends) {
    if (ends != null) {
      cancelOrder();
    }
    admittedBytesEnd = ends == null ? 0 : getReceivedBytes() + BARRIER_ADMISSION_BYTES;
    for (Input input : inputs) {
      input.chunks.setLimit(GroupOffsets.findOffsets(ends, input.getTracker().getGroup()));
    }
    requestSteps();
    context.listener().onReady();
  }

  @Override
  public void setFeedLimits(@Nullable Frontier limit) {
    if (limit != null) {
      cancelOrder();
    }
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
          restartInput(input);
        }
        input.chunks.setReadAhead(!isFollowing);
      }
    }
    for (int index = 0; frontier != null && index < inputs.size(); index++) {
      inputs.get(index).chunks.requestRange(frontier.feeds().get(index).offsets());
    }
  }

  @Override
  public void requestInput(Frontier frontier) {
    if (isFollowing) {
      followWriter(frontier);
    }
  }

  @Override
  public boolean isOutOfStateMemory() {
    return isOutOfStateMemory && steps.getNextStep() == null;
  }

  @Override
  public boolean isDeferringInput() {
    return isSealed
        && isAtBoundary()
        && steps.getNextStep() == null
        && !inputs.stream().allMatch(this::hasSpaceWithoutStep);
  }

  private boolean isHeapFull() {
    return memoryBudget.isStatePoolFull()
        && engine.getWindowStateBytes() > MIN_BLOCKING_STATE_BYTES;
  }

  @Override
  public void setFeedbackOnly(boolean isFeedbackOnly) {
    this.isFeedbackOnly = isFeedbackOnly;
  }

  @Override
  public boolean isLagging() {
    return inputs.stream().anyMatch(input -> input.chunks.isLagging());
  }

  @Override
  public boolean isAtBoundary() {
    return queuedRowsStart == null && openChunk == null;
  }

  @Override
  public boolean hasPendingInput() {
    return !isAtBoundary()
        || steps.getNextStep() != null
        || inputs.stream().anyMatch(in -> in.chunks.hasChunk());
  }

  @Override
  public Frontier getFrontier() {
    return new Frontier(
        inputs.stream().map(input -> input.getTracker().getPosition()).toList(),
        0,
        steps.getAppliedStep());
  }

  @Override
  public Frontier getStartedFrontier() {
    return new Frontier(
        inputs.stream().map(input -> input.getTracker().getStartedPosition()).toList(),
        0,
        steps.getAppliedStep());
  }

  @Override
  public Frontier getCompletedFrontier() {
    if (queuedRowsStart != null) {
      return queuedRowsStart;
    }
    return openChunk == null ? getFrontier() : openChunk.start;
  }

  @Override
  public long getReceivedBytes() {
    return inputs.stream().mapToLong(input -> input.chunks.getReceivedBytes()).sum();
  }

  @Override
  public void close() {
    inputs.forEach(input -> input.chunks.close());
    if (openChunk != null) {
      openChunk.rows.discardRows();
    }
  }

  /**
   * A shard reads on for as long as its heap allows if its output needs no seal and its windows can
   * spill, or if a seal may be behind events for which a full journal has no space. Otherwise it
   * discards what it has read ahead: a server sends its logs in one stream, so a late mark would
   * arrive behind all of that.
   */
  private void updateMemoryState(boolean hasLimit) {
    boolean hasStep = steps.getNextStep() != null;
    boolean isExhausted =
        context.readsSteps()
            && windowLimit.isExhausted(engine.getWindowStateBytes())
            && getReceivedBytes() >= admittedBytesEnd;
    boolean isJournalFull =
        isExhausted
            && inputs.stream()
                .anyMatch(input -> input.isAwaited && input.chunks.probeFullJournal());
    boolean isSpilling = isExhausted && !isSealed && !isHeapFull() && diskSpace.hasSpillSpace();
    isOutOfStateMemory =
        (isExhausted && !isSpilling && (hasStep || !isJournalFull || isHeapFull()))
            || (exceedsDiskShare(isExhausted) && (hasStep || !isSealBlocked()));
    canSpillWindows = isSpilling;
    updateReadAhead(hasLimit, hasStep);
  }

  /**
   * What waits for a seal leaves half of the disk to the rows that the next steps will need. So do
   * the rows of a producer that leads, even if their output needs no seal: they could fill the disk
   * with windows that only the rows of the others can close.
   */
  private boolean exceedsDiskShare(boolean hasLargeWindows) {
    return !diskSpace.hasSpareSpace()
        && context.readsSteps()
        && getReceivedBytes() >= admittedBytesEnd
        && ((hasLargeWindows && (isSealed || hasLeadingLog())) || hasSpilledRows.getAsBoolean());
  }

  private boolean hasLeadingLog() {
    boolean hasLeadingLog = false;
    for (Input input : inputs) {
      // Each input needs its own probes for its lagging ends.
      hasLeadingLog |= input.isAwaited && input.chunks.probeLeadingLog();
    }
    return hasLeadingLog;
  }

  private boolean isSealBlocked() {
    return inputs.stream().anyMatch(input -> input.isAwaited && input.chunks.probeBlockedSeal());
  }

  private void updateReadAhead(boolean hasLimit, boolean hasStep) {
    boolean wasPaused = isReadAheadPaused;
    isReadAheadPaused = !hasLimit && !isFollowing && (isOutOfStateMemory || (wasPaused && hasStep));
    for (Input input : inputs) {
      if (!wasPaused && isReadAheadPaused(input)) {
        input.chunks.restart();
      }
    }
  }

  private boolean isReadAheadPaused(Input input) {
    return isReadAheadPaused && input.isAwaited && input.getTracker().isSource();
  }

  /** Records that are on a cycle go first, so that they do not accumulate in its logs. */
  private boolean isOutsideInputPaused() {
    boolean isPaused = isFeedbackOnly;
    for (Input input : inputs) {
      isPaused |= input.isFeedback && input.chunks.isLagging() && input.chunks.hasChunk();
    }
    return isPaused && !isFollowing;
  }

  /** In mode ARRIVAL, steps only order a backlog, until open windows have filled the memory. */
  private void requestSteps() {
    if (isFollowing) {
      return;
    }
    for (Input input : inputs) {
      boolean isComplete =
          input.chunks.requestSteps(context.metadata(), context.getStage(), steps.getAppliedStep());
      input.chunks.setReadAhead((isComplete || !isSealed) && !isReadAheadPaused(input));
    }
  }

  private boolean isReady(SealStep step) {
    if (context.getStage().skipsStep(step)) {
      return true;
    }
    for (Input input : inputs) {
      if (input.isAwaited && !input.getTracker().coversStep(step, context.metadata())) {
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
    if (!input.isFeedback && isOutsideInputPaused()) {
      return null;
    }
    SealStep step = steps.getNextStep();
    if (!(isSealed || isOutOfStateMemory) || (step != null && !input.isAwaited)) {
      return input.chunks.pollChunk();
    }
    if (step == null) {
      return pollChunkWithoutStep(input);
    }
    if (input.getTracker().isSource()) {
      return pollChunkBelow(input, input.getTracker().getStepOffsets(step));
    }
    return input.getTracker().coversStep(step, context.metadata())
        ? null
        : input.chunks.pollChunk();
  }

  /** Windows that can spill hold back only the producers that have sealed ahead. */
  private @Nullable FeedChunk pollChunkWithoutStep(Input input) {
    if (canSpillWindows && isReadAheadPaused(input) && !hasSpilledRows.getAsBoolean()) {
      return input.chunks.pollLaggingChunk();
    }
    return hasSpaceWithoutStep(input) ? input.chunks.pollChunk() : null;
  }

  /** An input that no step awaits opens no window. */
  private boolean hasSpaceWithoutStep(Input input) {
    return !(isOutOfStateMemory && input.isAwaited)
        && (diskSpace.hasSpillSpace() || (diskSpace.hasMinReadAheadSpace() && isSealBlocked()));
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
    input.getTracker().beginChunks(merged.getChunks());
    Batch rows = hasUnboundedFanOut ? merged.decodeRows(ArrayArena.HEAP) : merged.decodeRows();
    if (rows != null && openChunk != null) {
      openChunk.rows.appendRows(rows);
    } else if (rows != null && hasUnboundedFanOut) {
      openChunk =
          new OpenChunk(new SlicedRows(input.feed, rows, context.inputBuffer()), getFrontier());
      continueChunk(openChunk);
    } else if (rows != null) {
      engine.acceptRows(input.feed, rows);
      continueAcceptedRows(this::getCompletedFrontier);
    }
    input.getTracker().finishChunks();
  }

  private void continueAcceptedRows(Supplier<Frontier> start) {
    boolean isComplete =
        steps.countSlice(isSealed ? engine.applyQueuedRows() : engine.continueFlush());
    queuedRowsStart = isComplete ? null : start.get();
  }

  private void continueChunk(OpenChunk chunk) {
    if (steps.countSlice(chunk.rows.applySlices(engine, emittedRowCount))) {
      openChunk = null;
    }
  }
}
