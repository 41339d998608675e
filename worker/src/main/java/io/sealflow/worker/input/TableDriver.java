package io.sealflow.worker.input;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drives a shard in mode TABLE: the entries of the sink's logs in the order of their arrival, and
 * each step once its markers are applied.
 */
public final class TableDriver implements InputDriver {
  /**
   * How long an entry waits after its arrival, unless a lookup needs it. The other replicas and
   * shards receive it meanwhile, so a client that has seen it finds them all able to answer at once
   * (journal/lookups.md).
   */
  private static final Duration APPLY_DELAY = Duration.ofMillis(50);

  /** The replica that the driver updates. */
  public interface Table {
    /** Does a slice of the work that precedes all input. Returns false if it must wait. */
    boolean continuePreparation();

    boolean isPrepared();

    /** Applies {@code content}. The metadata had reached {@code history} when it arrived. */
    void applyEntry(LogPosition entry, LogEntry content, HistoryPosition history);

    /** The frontier has advanced; with {@code isMetadataNew}, by a step later than its markers. */
    void onAdvance(boolean isMetadataNew);

    /** Answers the lookups that have waited for the device. */
    void answerLoadedLookups();

    /** Returns whether a lookup waits for further entries. */
    boolean hasDemand();

    void onInputClosed();
  }

  private record Arrival(long nanos, HistoryPosition history, long lastStep) {}

  private record PendingEntry(int input, LogPosition position, LogEntry content, Arrival arrival) {}

  private final ShardContext context;
  private final StepRunner steps;
  private final Table table;
  private final int windowBytes;
  private final BooleanSupplier hasSpillSpace;
  private final List<FeedInput> inputs = new ArrayList<>();
  private final List<long @Nullable []> limits = new ArrayList<>();
  private final Deque<PendingEntry> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long receivedBytes;
  private int nextInput;

  /** The last step that the metadata had when the last applied entry arrived. */
  private long knownStep;

  private boolean isWakeUpScheduled;

  public TableDriver(
      ShardContext context,
      StepRunner steps,
      Table table,
      Frontier start,
      int windowBytes,
      BooleanSupplier hasSpillSpace) {
    this.context = context;
    this.steps = steps;
    this.table = table;
    this.windowBytes = windowBytes;
    this.hasSpillSpace = hasSpillSpace;
    for (GroupPosition position : start.feeds()) {
      limits.add(null);
      inputs.add(
          new FeedInput(
              position,
              offsets ->
                  context
                      .feeds()
                      .openReader(
                          position.group(),
                          Feeds.ALL_LOGS,
                          new FeedView.Entries(),
                          offsets,
                          windowBytes,
                          context.inputBuffer(),
                          context.listener()::onReady)));
    }
  }

  @Override
  public boolean processInput(@Nullable Frontier limit) {
    if (!table.isPrepared()) {
      return hasSpillSpace.getAsBoolean() && table.continuePreparation();
    }
    table.answerLoadedLookups();
    boolean hasWorked = receiveChunks();
    // The rest of a chunk that exceeds the window would wait in the heap while other shards run.
    boolean hasApplied;
    do {
      hasApplied = applyNextEntry();
      hasWorked |= hasApplied;
    } while (hasApplied && queuedBytes > windowBytes && findReadyStep(limit) == null);
    // Lookups must not see the markers of a step without the step.
    boolean isMetadataNew = false;
    for (SealStep step; (step = findReadyStep(limit)) != null; ) {
      hasWorked = steps.beginNextStep();
      if (steps.isRunning()) {
        steps.continueStep();
        isMetadataNew |= step.number() > knownStep;
      }
    }
    if (hasWorked) {
      table.onAdvance(isMetadataNew);
    }
    return hasWorked;
  }

  /** Returns whether the next step is known and all its markers are applied. */
  public boolean hasReadyStep() {
    return findReadyStep(null) != null;
  }

  private @Nullable SealStep findReadyStep(@Nullable Frontier limit) {
    SealStep step = steps.getNextStep();
    return step != null
            && (limit == null || step.number() <= limit.step())
            && inputs.stream()
                .allMatch(input -> input.getTracker().coversStep(step, context.metadata()))
        ? step
        : null;
  }

  private boolean receiveChunks() {
    boolean hasReceived = false;
    for (int count = 0; count < inputs.size() && queuedBytes < windowBytes; count++) {
      nextInput = (nextInput + 1) % inputs.size();
      FeedChunk chunk = inputs.get(nextInput).pollChunk();
      if (chunk != null) {
        enqueueEntries(nextInput, chunk);
        hasReceived = true;
      }
    }
    return hasReceived;
  }

  private void enqueueEntries(int input, FeedChunk chunk) {
    Arrival arrival =
        new Arrival(
            context.node().loop().getMonotonicNanos(),
            HistoryPosition.getLatest(context.metadata()),
            context.metadata().getLastStep());
    Iterator<LogEntry> contents = chunk.entries().iterator();
    for (FeedChunk.Range range : chunk.ranges()) {
      LogId log = inputs.get(input).getTracker().getGroup().getLog(range.logIndex());
      for (long offset = range.fromOffset(); offset < range.toOffset(); offset++) {
        queue.add(new PendingEntry(input, new LogPosition(log, offset), contents.next(), arrival));
        queuedBytes += FeedChunk.getSizeBytes(queue.getLast().content);
      }
    }
    receivedBytes += chunk.getSizeBytes();
  }

  private boolean applyNextEntry() {
    PendingEntry entry = queue.peek();
    if (entry == null || awaitsDiskSpace()) {
      return false;
    }
    long remainingNanos =
        entry.arrival.nanos + APPLY_DELAY.toNanos() - context.node().loop().getMonotonicNanos();
    if (remainingNanos > 0 && queuedBytes < windowBytes && !table.hasDemand()) {
      scheduleWakeUp(remainingNanos);
      return false;
    }
    queue.remove();
    queuedBytes -= FeedChunk.getSizeBytes(entry.content);
    knownStep = entry.arrival.lastStep;
    table.applyEntry(entry.position, entry.content, entry.arrival.history);
    long offset = entry.position.offset();
    long completedStep = entry.content instanceof LogEntry.StepComplete marker ? marker.step() : 0;
    inputs
        .get(entry.input)
        .getTracker()
        .advance(
            new FeedChunk.Range(
                entry.position.log().index(), offset, offset + 1, completedStep, 0));
    return true;
  }

  private void scheduleWakeUp(long delayNanos) {
    if (!isWakeUpScheduled) {
      isWakeUpScheduled = true;
      context
          .node()
          .loop()
          .schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                isWakeUpScheduled = false;
                context.listener().onReady();
              });
    }
  }

  @Override
  public boolean awaitsDiskSpace() {
    PendingEntry entry = queue.peek();
    return (!table.isPrepared() || (entry != null && entry.content instanceof LogEntry.Rows))
        && !hasSpillSpace.getAsBoolean();
  }

  @Override
  public void setLimit(@Nullable List<GroupOffsets> ends) {
    setLimits(index -> GroupOffsets.findOffsets(ends, inputs.get(index).getTracker().getGroup()));
  }

  @Override
  public void setFeedLimits(@Nullable Frontier limit) {
    setLimits(index -> limit == null ? null : limit.feeds().get(index).offsets());
  }

  /** A new limit makes an input read again from its last applied entry. */
  private void setLimits(IntFunction<long @Nullable []> newLimits) {
    for (int index = 0; index < inputs.size(); index++) {
      long[] limit = newLimits.apply(index);
      if (!Arrays.equals(limits.set(index, limit), limit)) {
        int input = index;
        queue.removeIf(entry -> entry.input == input);
        inputs.get(index).setLimit(limit);
        inputs.get(index).setReadAhead(true);
      }
    }
    queuedBytes = queue.stream().mapToLong(entry -> FeedChunk.getSizeBytes(entry.content)).sum();
    context.listener().onReady();
  }

  @Override
  public boolean isLagging() {
    return inputs.stream().anyMatch(FeedInput::isLagging);
  }

  @Override
  public boolean isAtBoundary() {
    return table.isPrepared();
  }

  @Override
  public boolean hasPendingInput() {
    return !isAtBoundary()
        || !queue.isEmpty()
        || steps.getNextStep() != null
        || inputs.stream().anyMatch(FeedInput::hasChunk);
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
    return receivedBytes;
  }

  @Override
  public void close() {
    inputs.forEach(FeedInput::close);
    table.onInputClosed();
  }
}
