package io.sealflow.worker.input;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives a shard in mode ARRIVAL or SEAL: rows in the order of their arrival, and each step as soon
 * as every awaited feed has been read up to it.
 */
public final class UnorderedDriver implements InputDriver {
  private static final ThreadLocal<ArrayArena> DECODING_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  private record Input(int feed, boolean isAwaited, InputTracker tracker, ChunkQueue chunks) {}

  private final ShardContext context;
  private final StageEngine engine;
  private final StepRunner steps;
  private final BooleanSupplier hasSpillSpace;
  private final boolean isArrival;
  private final List<Input> inputs = new ArrayList<>();
  private int nextInputIndex;

  public UnorderedDriver(
      ShardContext context,
      StageEngine engine,
      StepRunner steps,
      Frontier start,
      BooleanSupplier hasSpillSpace) {
    this.context = context;
    this.engine = engine;
    this.steps = steps;
    this.hasSpillSpace = hasSpillSpace;
    isArrival = context.getStage().mode() == Stage.Mode.ARRIVAL;
    for (GroupPosition position : start.feeds()) {
      int feed = context.getStage().feeds().get(inputs.size());
      FeedView view = new FeedView.Rows(feed, context.id().shard());
      inputs.add(
          new Input(
              feed,
              context.topology().feeds().get(feed).awaited(),
              new InputTracker(position),
              new ChunkQueue(context, position.group(), Feeds.ALL_LOGS, view, position.offsets())));
    }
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
    if (beginReadyStep(limit)) {
      return true;
    }
    SealStep step = steps.getNextStep();
    for (int turn = 0; turn < inputs.size(); turn++) {
      int index = nextInputIndex;
      nextInputIndex = (index + 1) % inputs.size();
      Input input = inputs.get(index);
      input.chunks.setAdmittedLog(chooseAdmittedLog(input, step));
      if (!input.chunks.isEmpty()
          && !isDeferred(input, step)
          && (limit == null || !input.tracker.getPosition().hasReached(limit.feeds().get(index)))) {
        processChunk(input);
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isAtBoundary() {
    return true;
  }

  @Override
  public boolean hasPendingInput() {
    return steps.getNextStep() != null || inputs.stream().anyMatch(in -> !in.chunks.isEmpty());
  }

  @Override
  public Frontier getFrontier() {
    return new Frontier(
        inputs.stream().map(input -> input.tracker.getPosition()).toList(),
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

  private boolean isReady(SealStep step) {
    for (Input input : inputs) {
      if (input.isAwaited && !input.tracker.coversStep(step, context.topology())) {
        return false;
      }
    }
    return true;
  }

  /**
   * In mode SEAL, rows that the next step does not need are better left in their log than buffered
   * or spilled. Rows that it needs are never deferred, because only the step frees the space.
   */
  private boolean isDeferred(Input input, @Nullable SealStep step) {
    if (isArrival) {
      return false;
    }
    return step == null
        ? !hasSpillSpace.getAsBoolean()
        : input.isAwaited && input.tracker.coversStep(step, context.topology());
  }

  /**
   * A replica that catches up reads only what its next step lacks. The logs of faster servers would
   * otherwise fill its buffers with the whole backlog, which every step then inspects. An upstream
   * stage's logs are all read, because the missing marker may wait for the space that this frees.
   */
  private int chooseAdmittedLog(Input input, @Nullable SealStep step) {
    return isArrival || step == null || !input.isAwaited || !input.tracker.isSource()
        ? Feeds.ALL_LOGS
        : input.tracker.findUncoveredLog(step);
  }

  private void processChunk(Input input) {
    FeedChunk chunk = input.chunks.removeChunk();
    if (chunk.batch().length > 0) {
      ArrayArena arena = DECODING_ARENA.get();
      arena.reset();
      engine.acceptRows(input.feed, BatchDecoder.decode(chunk.batch(), arena));
      if (isArrival) {
        engine.flush();
      }
    }
    chunk.ranges().forEach(input.tracker::advance);
  }
}
