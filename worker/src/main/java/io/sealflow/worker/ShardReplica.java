package io.sealflow.worker;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogId;
import io.sealflow.store.budget.NodeBudget;
import io.sealflow.worker.arrival.ArrivalLogs;
import io.sealflow.worker.arrival.OutputComparison;
import io.sealflow.worker.arrival.OutputDifference;
import io.sealflow.worker.arrival.ReadOnlyArrivalLog;
import io.sealflow.worker.arrival.SpilledOutput;
import io.sealflow.worker.arrival.UnmatchedLogRows;
import io.sealflow.worker.checkpoint.CheckpointPermits;
import io.sealflow.worker.computed.SpilledEntries;
import io.sealflow.worker.handover.ReshardingParticipant;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.input.StepRunner;
import io.sealflow.worker.poison.ReplicaRun;
import io.sealflow.worker.poison.ShardProgram;
import io.sealflow.worker.sequencer.CycleCreditSender;
import io.sealflow.worker.shard.DiscardingLog;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import io.sealflow.worker.shard.WorkerDiskSpace;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a shard replica, from a checkpoint on: its input driver, engine and output logs. */
final class ShardReplica
    implements ReshardingParticipant.Target, OutputComparison.Replica, ReplicaRun {
  /** Lets the hashes of all outputs' unmatched rows take about a quarter of the memory budget. */
  private static final int BUDGET_BYTES_PER_UNMATCHED_ROW = 128;

  private final ShardContext context;
  private final int maxPendingRows;
  private final long unmatchedRowLimit;
  private final NodeBudget memoryBudget;
  private final WorkerMemory.Buffers buffers;
  private final Disk directory;
  private final WorkerDiskSpace diskSpace;
  private final boolean holdsOutput;
  private final ArrivalLogs arrivalLogs;
  private final StageEngine engine;
  private final SpillSpaceCheck spillSpace;
  private final StepRunner steps;
  private final InputDriver driver;
  private final List<OutputLog> outputs = new ArrayList<>();
  private final List<UnmatchedLogRows> unmatchedLogRows = new ArrayList<>();
  private final CommittedInput committedInput =
      new CommittedInput(this::getFrontier, () -> joinBarriers(OutputLog::createCommitBarrier));
  private final OutputComparison comparison;
  private final CycleCreditSender cycleCredits;
  private @Nullable Frontier inputLimit;
  private @Nullable List<GroupOffsets> sourceLimits;
  private long emittedRowCount;
  private final Map<Integer, Long> emittedRowCounts = new HashMap<>();
  private boolean isStopped;
  private boolean awaitsCheckpoint;

  /**
   * Creates a replica with empty state; {@link #readState} must follow unless it is at the start.
   *
   * @param comparedEnds see {@link Probe#getComparedEnds}
   */
  ShardReplica(
      ShardContext context,
      WorkerResources resources,
      CompiledPipeline pipeline,
      Disk directory,
      Frontier start,
      List<OutputPosition> outputPositions,
      @Nullable List<OutputPosition> comparedEnds,
      CallbackPolicy callbackPolicy,
      ReplacedLogs replacedLogs) {
    this.context = context;
    memoryBudget = resources.memory().budget();
    long outputBudgetBytes = resources.settings().getOutputBudgetBytes(context);
    maxPendingRows = resources.arrivalLogs().getMaxPendingRows(outputBudgetBytes);
    unmatchedRowLimit =
        Math.max(
            outputBudgetBytes / BUDGET_BYTES_PER_UNMATCHED_ROW,
            ArrivalLogs.getMinUnmatchedRowLimit(maxPendingRows));
    this.directory = directory;
    diskSpace = resources.diskSpace();
    holdsOutput =
        context.getStage().mode().hasWrittenOutputs()
            && !ShardProgram.findCustomComponents(context, pipeline).isEmpty();
    arrivalLogs = resources.arrivalLogs();
    engine =
        resources.createEngine(
            context,
            pipeline,
            resources.createEngineContext(context, this::emitRows, directory, callbackPolicy));
    spillSpace = new SpillSpaceCheck(memoryBudget, diskSpace, directory, engine);
    steps = new StepRunner(context, engine, start.step(), this::emitMarkers);
    driver =
        resources.createDriver(context, engine, steps, start, directory, this::getEmittedRowCount);
    for (LogId log : context.getOutputLogs()) {
      OutputPosition position = outputPositions.get(outputs.size());
      OutputLog replaced = replacedLogs.openLog(outputs.size(), position, directory);
      if (replaced != null) {
        outputs.add(replaced);
      } else if (comparedEnds != null) {
        outputs.add(openReadOnlyLog(log, position, comparedEnds.get(outputs.size())));
      } else if (context.getStage().mode().hasWrittenOutputs()) {
        outputs.add(openArrivalLog(log, position));
      } else {
        SpilledEntries spilled = new SpilledEntries(directory, log, memoryBudget);
        outputs.add(resources.computedLogs().openLog(context, log, position, spilled));
      }
    }
    comparison = arrivalLogs.openComparison(context, this);
    if (comparedEnds != null) {
      arrivalLogs.closeComparison(context.id());
    }
    cycleCredits = resources.cycleCredits().openSender(context, driver, outputs);
    buffers = resources.reserveBuffers(context);
  }

  private UnmatchedLogRows createUnmatchedRows(LogId log) {
    unmatchedLogRows.add(
        new UnmatchedLogRows(
            directory, log.group().index(), unmatchedRowLimit, diskSpace::hasSpillSpace));
    return unmatchedLogRows.getLast();
  }

  private OutputLog openReadOnlyLog(LogId log, OutputPosition position, OutputPosition end) {
    return context.getStage().mode().hasWrittenOutputs()
        ? new ReadOnlyArrivalLog(
            context,
            log,
            position,
            steps.getAppliedStep(),
            end.offset(),
            createUnmatchedRows(log),
            new SpilledOutput(directory, log, diskSpace::hasSpillSpace))
        : new DiscardingLog(position);
  }

  private OutputLog openArrivalLog(LogId log, OutputPosition position) {
    OutputDifference difference = new OutputDifference(position, createUnmatchedRows(log));
    return arrivalLogs.openLog(
        context,
        log,
        difference,
        driver,
        this::getStartedFrontier,
        new SpilledOutput(directory, log, diskSpace::hasSpillSpace),
        holdsOutput,
        maxPendingRows);
  }

  @Override
  public boolean processInput() {
    unmatchedLogRows.forEach(UnmatchedLogRows::throwIfCorrupt);
    buffers.windows().setBytes(engine.getWindowStateBytes());
    diskSpace.refreshClaim(memoryBudget);
    boolean isAtBoundary = isAtBoundary();
    if (isAtBoundary) {
      committedInput.onBoundary();
      comparison.onBoundary();
      cycleCredits.onBoundary();
    }
    if (matchesAnyOutput(OutputLog::loadSpilledOutput)) {
      return true;
    }
    if (isAtInputLimit() || matchesAnyOutput(OutputLog::hasQueuedEntries)) {
      return false;
    }
    boolean hasCredit = true;
    boolean isCycleFull = false;
    for (OutputLog output : outputs) {
      hasCredit &= isAtBoundary ? output.allowsNextInput() : hasReserve(output);
      isCycleFull |= output.isCycleFull();
    }
    driver.setFeedbackOnly(isCycleFull);
    Frontier target = comparison.getTarget();
    if (target != null) {
      return outputs.stream().allMatch(OutputLog::canExceedCredit) && processInputTo(target);
    }
    boolean mayRead = hasCredit && !(isAtBoundary && defersNextInput());
    return (mayRead && processInput(inputLimit))
        || ((!mayRead || isCycleFull) && processRequiredInput());
  }

  private boolean defersNextInput() {
    return awaitsCheckpoint || comparison.isRequesting();
  }

  /** Held output gets no credit before its chunk or step ends, so the rest of it spills. */
  private boolean hasReserve(OutputLog output) {
    return output.hasReserve() || (holdsOutput && diskSpace.hasSpillSpace());
  }

  void onTick() {
    comparison.onTick();
    cycleCredits.onTick();
    spillSpace.onTick(isInStepOrChunk());
  }

  @Override
  public boolean isInputPaused() {
    return awaitsCheckpoint
        || driver.isOutOfStateMemory()
        || outputs.stream()
            .anyMatch(
                output ->
                    !output.hasCredit() || output.isCycleFull() || output.isFollowingWriter());
  }

  @Override
  public boolean allowsTarget(Frontier target) {
    return inputLimit == null
        && target.feeds().stream()
            .allMatch(
                feed -> {
                  long[] limit = GroupOffsets.findOffsets(sourceLimits, feed.group());
                  return limit == null
                      || new GroupPosition(feed.group(), limit, new long[0]).hasReached(feed);
                });
  }

  @Override
  public void setTargetLimits(@Nullable Frontier target) {
    if (target != null) {
      driver.setFeedLimits(target);
    } else {
      // The new readers read ahead, until the writer's next frontier makes them follow it again.
      driver.followWriter(null);
      driver.setLimit(sourceLimits);
    }
  }

  private boolean processRequiredInput() {
    for (OutputLog output : outputs) {
      Frontier required = output.getRequiredFrontier();
      if (required != null && processInputTo(limitStep(required))) {
        return true;
      }
    }
    return false;
  }

  /** The feeds enforce the offsets of the input limit, but not its step. */
  private Frontier limitStep(Frontier required) {
    return inputLimit == null || required.step() <= inputLimit.step()
        ? required
        : new Frontier(required.feeds(), required.cutOffset(), inputLimit.step());
  }

  /** A peer waits for {@code target}. An input limit, in contrast, keeps the writer's order. */
  private boolean processInputTo(Frontier target) {
    driver.requestInput(target);
    return processInput(target);
  }

  private boolean isInStepOrChunk() {
    return steps.isRunning() || !driver.isAtBoundary();
  }

  private boolean processInput(@Nullable Frontier limit) {
    if (spillSpace.updateOutOfSpace(isInStepOrChunk())) {
      return isInStepOrChunk() ? engine.evictIntoReserve() : driver.beginReadyStep(limit);
    }
    if (engine.awaitsDisk()) {
      return false;
    }
    if (steps.isRunning()) {
      steps.continueStep();
      return true;
    }
    return driver.processInput(limit);
  }

  @Override
  public void setInputLimit(@Nullable Frontier limit) {
    comparison.cancelTarget();
    inputLimit = limit;
    driver.setFeedLimits(limit);
  }

  @Override
  public boolean isAtInputLimit() {
    return inputLimit != null && isAtBoundary() && context.hasReached(getFrontier(), inputLimit);
  }

  /** Returns the number of the step that is being applied, or {@link ShardScheduler#NO_STEP}. */
  long getRunningStep() {
    return steps.isRunning() ? steps.getAppliedStep() + 1 : ShardScheduler.NO_STEP;
  }

  /** Returns whether a checkpoint can be taken. */
  @Override
  public boolean isAtBoundary() {
    return !steps.isRunning()
        && driver.isAtBoundary()
        && !matchesAnyOutput(OutputLog::hasQueuedEntries);
  }

  private boolean matchesAnyOutput(Predicate<OutputLog> predicate) {
    for (OutputLog output : outputs) {
      if (predicate.test(output)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the replica can take no rows, for lack of memory and disk space. */
  boolean isOutOfSpillSpace() {
    return spillSpace.isStalled() || driver.awaitsDiskSpace();
  }

  boolean awaitsRestoreSpace() {
    return memoryBudget.awaitsEvictionSpaceInRestore(directory);
  }

  boolean isOutputAwaitingDiskSpace() {
    return matchesAnyOutput(OutputLog::awaitsDiskSpace);
  }

  boolean isOutOfStateMemory() {
    return driver.isOutOfStateMemory();
  }

  @Override
  public Frontier getCompletedFrontier() {
    return driver.getCompletedFrontier();
  }

  /**
   * See {@link OutputLog#endUnit}. A unit that ends within a chunk or step has a frontier that
   * includes all its records, so that happens only if the rest lacks disk space.
   */
  void endOutputUnit() {
    if (holdsOutput
        && (isAtBoundary()
            || spillSpace.isOutOfSpace()
            || matchesAnyOutput(output -> !hasReserve(output)))) {
      outputs.forEach(output -> output.endUnit(this::getStartedFrontier));
    }
  }

  boolean hasPendingWork() {
    return driver.hasPendingInput() || hasPendingOutput();
  }

  long getStepSliceCount() {
    return steps.getSliceCount();
  }

  boolean isDeferringInput() {
    return driver.isDeferringInput() && !hasPendingOutput();
  }

  private boolean hasPendingOutput() {
    return steps.isRunning()
        || !isOutputComplete()
        || !joinBarriers(OutputLog::createCommitBarrier).getAsBoolean();
  }

  /** Returns input whose whole output is committed, or null. The engine must not have failed. */
  @Nullable Frontier pollCommittedInput() {
    return committedInput.pollFrontier(isAtBoundary());
  }

  boolean isOutputComplete() {
    return outputs.stream().allMatch(OutputLog::isComplete);
  }

  /** Returns whether a server of an unordered input has had a backlog for a while. */
  boolean isLagging() {
    return driver.isLagging();
  }

  /** A replica at the limit confirms no output until it has copied a checkpoint. */
  void setUnmatchedRowsLimited(boolean isLimited) {
    outputs.forEach(
        log -> log.setUnmatchedRowLimit(isLimited ? unmatchedRowLimit : Long.MAX_VALUE));
  }

  void liftLogRowLimits() {
    unmatchedLogRows.forEach(UnmatchedLogRows::liftLimit);
  }

  @Override
  public boolean isAtUnmatchedRowLimit() {
    return matchesAnyOutput(OutputLog::isAtUnmatchedRowLimit);
  }

  List<Integer> getUnconfirmedWriters() {
    return outputs.stream().flatMap(log -> Stream.ofNullable(log.findUnconfirmedWriter())).toList();
  }

  boolean hasInputLimit() {
    return inputLimit != null;
  }

  @Override
  public boolean isRecomputing() {
    return outputs.stream().anyMatch(OutputLog::isRecomputing);
  }

  long getRepairedEntryCount() {
    return outputs.stream().mapToLong(OutputLog::getRepairedEntryCount).sum();
  }

  boolean hasUnresolvedMismatch() {
    return outputs.stream().anyMatch(OutputLog::hasUnresolvedMismatch);
  }

  long[] getCommittedOffsets() {
    return outputs.stream().mapToLong(OutputLog::getCommittedOffset).toArray();
  }

  long getEmittedRowCount() {
    return emittedRowCount;
  }

  long getOutputRowCount(int output) {
    return emittedRowCounts.getOrDefault(output, 0L);
  }

  @Override
  public Frontier getFrontier() {
    return driver.getFrontier();
  }

  @Override
  public List<OutputPosition> getOutputPositions() {
    return outputs.stream().map(OutputLog::getPosition).toList();
  }

  @Override
  public StageEngine getEngine() {
    return engine;
  }

  @Override
  public CheckpointPermits.Permit getCheckpointPermit() {
    return buffers.checkpoint();
  }

  @Override
  public void setAwaitingCheckpoint(boolean isAwaiting) {
    awaitsCheckpoint = isAwaiting;
  }

  @Override
  public List<String> getSpillFiles() {
    return Stream.concat(
            engine.getSpillFiles().stream(),
            outputs.stream().flatMap(log -> log.getSpillFiles().stream()))
        .toList();
  }

  @Override
  public BooleanSupplier createCommitBarrier() {
    return joinBarriers(OutputLog::createCheckpointBarrier);
  }

  private BooleanSupplier joinBarriers(Function<OutputLog, BooleanSupplier> createBarrier) {
    List<BooleanSupplier> barriers = outputs.stream().map(createBarrier).toList();
    return () -> barriers.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  @Override
  public long getReceivedBytes() {
    return driver.getReceivedBytes();
  }

  @Override
  public Settlement settleState(List<String> components) {
    return engine.settleState(Set.copyOf(components));
  }

  @Override
  public SnapshotWriter writeState(DataOutput output) throws IOException {
    for (OutputLog log : outputs) {
      log.writeState(output);
    }
    return engine.writeSnapshot(output);
  }

  SlicedIo readState(DataInput input, List<String> fileNames) throws IOException {
    for (OutputLog log : outputs) {
      log.readState(input);
      log.adoptSpillFiles(fileNames);
    }
    return engine.readSnapshot(input);
  }

  /** Starts with the state of the previous pipeline version instead of a checkpoint. */
  SlicedIo inheritState(InheritedState inherited) throws IOException {
    setInheriting(true);
    return engine.restoreSections(inherited).andThen(() -> SlicedIo.of(() -> setInheriting(false)));
  }

  private void setInheriting(boolean isInheriting) {
    context.getOutputLogs().forEach(log -> arrivalLogs.setInheriting(log, isInheriting));
  }

  @Override
  public void setSourceLimits(@Nullable List<GroupOffsets> limits) {
    comparison.cancelTarget();
    sourceLimits = limits;
    driver.setLimit(limits);
  }

  @Override
  public boolean hasWaitingRows(String component) {
    return engine.hasWaitingRows(component);
  }

  @Override
  public boolean isOutputSettled() {
    return isAtBoundary() && outputs.stream().allMatch(OutputLog::isSettled);
  }

  /** Stops computing. Committed output stays readable. Not called from within the engine. */
  void stop() {
    if (!isStopped) {
      isStopped = true;
      driver.close();
      cycleCredits.close();
      outputs.forEach(OutputLog::stop);
      engine.close();
      buffers.close();
    }
  }

  @Override
  public List<OutputLog> getOutputs() {
    return outputs;
  }

  @Override
  public boolean isInStep() {
    return steps.isRunning();
  }

  void close() {
    stop();
    arrivalLogs.closeComparison(context.id());
    outputs.forEach(OutputLog::close);
    unmatchedLogRows.forEach(UnmatchedLogRows::close);
  }

  @Override
  public Frontier getStartedFrontier() {
    Frontier applied = driver.getStartedFrontier();
    return steps.isRunning()
        ? new Frontier(applied.feeds(), applied.cutOffset(), applied.step() + 1)
        : applied;
  }

  private void emitRows(int output, Batch batch) {
    OutputLog log = outputs.get(context.getStage().outputs().indexOf(output));
    for (int from = 0, to; from < batch.rowCount(); from = to) {
      int limit = Math.min(batch.rowCount(), from + OutputLog.MAX_ENTRY_ROW_COUNT);
      to = BatchSizes.findEnd(batch, from, limit, BatchSizes.MAX_BYTES);
      log.appendRows(batch.slice(from, to));
    }
    emittedRowCount += batch.rowCount();
    emittedRowCounts.merge(output, (long) batch.rowCount(), Long::sum);
  }

  private void emitMarkers(long step) {
    List<Integer> outputIndexes = context.getStage().outputs();
    for (int index = 0; index < outputs.size(); index++) {
      if (context.topology().outputs().get(outputIndexes.get(index)).marksSteps()) {
        outputs.get(index).appendMarker(step);
      }
    }
  }
}
