package io.sealflow.engine.shard;

import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.partition.Sharding;
import io.sealflow.engine.snapshot.OlderSnapshots;
import io.sealflow.model.Component;
import io.sealflow.model.Component.JoinKind;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.SharedTable;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.ScratchStore;
import io.sealflow.operators.state.ShardKey;
import io.sealflow.operators.state.StateCache;
import io.sealflow.plan.Plan;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.Speculations;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.KeyShare;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealMapInterner;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.store.HashRange;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one stage for one shard. A step applies the closed writes in canonical order,
 * emits held output, finishes partitions, applies the closed reads, and deletes partitions.
 */
public final class ShardEngine implements StageEngine {

  private final Plan plan;
  private final Stage stage;
  private final Map<String, SealMap> sources = new TreeMap<>();
  private final List<TaskRunner> runners;
  private final StageOutputs outputs;
  private final StageInputs inputs;
  private final ShardSnapshots snapshots;
  private final OlderSnapshots olderSnapshots;
  private final List<Supplier<SlicedTask>> phases = new ArrayList<>();

  /** The indexes of the phases that only apply rows, and so hold no slot numbers between calls. */
  private final BitSet rowPhases = new BitSet();

  /** In the ordered modes, joins the rows of small entries into batches. */
  private final @Nullable Rebatcher orderedRows;

  private final StateCache cache;
  private final ScratchStore scratchStore;
  private final CallbackQueue callbackQueue;
  private int orderedShuffle;
  private int nextPhase;
  private SlicedTask work = SlicedTask.DONE;

  public ShardEngine(
      Plan plan, int stageIndex, int shard, Context context, OlderSnapshots olderSnapshots) {
    this.olderSnapshots = olderSnapshots;
    this.plan = plan;
    MemoryBudget budget = context.memoryBudget();
    stage = plan.topology().stages().get(stageIndex);
    StagePlan stagePlan = plan.stages().get(stageIndex);
    stage.stepSources().forEach(source -> sources.put(getSourceName(source), SealMap.EMPTY));
    scratchStore = new ScratchStore(context.spillDirectory(), budget);
    cache = new StateCache(context.spillDirectory(), budget, context.stateExecutors());
    callbackQueue = new CallbackQueue(scratchStore, cache);
    Emitter emitter =
        stage.mode().hasWrittenOutputs()
            ? callbackQueue.limitOutput(context.emitter())
            : context.emitter();
    outputs = new StageOutputs(plan.graph(), stagePlan, emitter);
    runners = createRunners(stagePlan, context);

    inputs =
        new StageInputs(
            stagePlan.shuffles(), runners, outputs, sources, context, () -> evictState(true));
    ShardRange keys = new ShardRange(shard, stage.shardCount());
    addTables(HashRange.of(keys));
    snapshots =
        new ShardSnapshots(
            plan.graph(),
            stagePlan,
            keys,
            sources,
            runners,
            inputs,
            cache,
            context.spillDirectory());
    orderedRows =
        stage.mode().isOrdered()
            ? new Rebatcher(rows -> inputs.accept(orderedShuffle, rows))
            : null;
    addPhases();
  }

  private void addTables(HashRange hashes) {
    List<NamedTable> tables =
        runners.stream().flatMap(runner -> runner.getTables().stream()).toList();
    findTableOwners()
        .forEach(
            (table, runner) -> {
              // The only shard of a stage can have components with unrelated keys.
              List<String> fields =
                  inputs.getShardFields(runner).stream()
                      .filter(runner.getGateFields()::contains)
                      .toList();
              cache.addTable(
                  tables.stream().filter(named -> named.table().equals(table)).toList(),
                  new ShardKey(
                      fields,
                      keys -> Sharding.computeHashes(keys, ArrayArena.HEAP),
                      runner.getTask().component().broadcastsRight() ? HashRange.ALL : hashes));
            });
  }

  /** Returns the first of the tasks that share each table. */
  private Map<PartitionTable, TaskRunner> findTableOwners() {
    Map<PartitionTable, TaskRunner> owners = new LinkedHashMap<>();
    runners.forEach(
        runner -> runner.getTables().forEach(named -> owners.putIfAbsent(named.table(), runner)));
    return owners;
  }

  private List<TaskRunner> createRunners(StagePlan stagePlan, Context context) {
    List<Task> tasks = stagePlan.tasks();
    List<OperatorFactory> factories =
        tasks.stream()
            .map(
                task ->
                    plan.catalog()
                        .createFactory(plan.graph().excludePartialWindows(task.component())))
            .map(factory -> factory.withCallbackPolicy(context.callbackPolicy()))
            .map(factory -> factory.withScratchStore(scratchStore))
            .toList();
    Speculations speculations = stagePlan.speculations();
    Map<Integer, TaskRunner> created = new TreeMap<>();
    BiConsumer<Integer, TaskRunner.Sharing> create =
        (index, sharing) -> {
          Task task = tasks.get(index);
          Integer orderOutput = stagePlan.orderOutputs().get(task.getName());
          created.put(
              index,
              new TaskRunner(
                  task,
                  stage.mode(),
                  factories.get(index),
                  sharing,
                  outputs,
                  callbackQueue,
                  orderOutput,
                  sources,
                  context));
        };
    speculations
        .tableOwners()
        .forEach(
            (index, owner) -> {
              SharedTable table = new SharedTable();
              List<String> ownerFields = tasks.get(owner).inputs().getFirst().fields();
              create.accept(index, new TaskRunner.Sharing(true, table, ownerFields));
              create.accept(owner, new TaskRunner.Sharing(false, table, List.of()));
            });
    for (List<Integer> group : findSlotGroups(stagePlan)) {
      SharedTable table = new SharedTable();
      group.forEach(index -> create.accept(index, new TaskRunner.Sharing(false, table, List.of())));
    }
    for (int index = 0; index < tasks.size(); index++) {
      if (!created.containsKey(index)) {
        boolean isSpeculative = speculations.tasks().contains(index);
        create.accept(index, new TaskRunner.Sharing(isSpeculative, null, List.of()));
      }
    }
    return List.copyOf(created.values());
  }

  /**
   * Returns the components that share their slots: those with one shuffle and one key, whose
   * partitions never close.
   */
  private List<List<Integer>> findSlotGroups(StagePlan stagePlan) {
    Map<Object, List<Integer>> groups = new LinkedHashMap<>();
    for (Shuffle shuffle : stagePlan.shuffles()) {
      for (Shuffle.Port port : shuffle.getPorts()) {
        Task task = stagePlan.tasks().get(port.task());
        Task.Input input = task.inputs().get(port.input());
        boolean isSharingBuiltIn =
            task.canShareBuiltInSlots()
                && plan.graph().getPipeline().rules().isAtLeast(RuleVersion.V4)
                && !stagePlan.speculations().tasks().contains(port.task());
        List<?> gate = task.component().signature().getEffectiveGate();
        if (task.canShareSlots() || isSharingBuiltIn) {
          Object key =
              isSharingBuiltIn
                  ? List.of(
                      shuffle, gate, plan.catalog().getHistory().getTableGeneration(task.getName()))
                  : List.of(shuffle, task.getSortIdentity(input), gate);
          groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(port.task());
        }
      }
    }
    return groups.values().stream().filter(group -> group.size() > 1).toList();
  }

  private void addPhases() {
    Map<TaskRunner, List<BufferedInput>> writes = new LinkedHashMap<>();
    List<BufferedInput> reads = new ArrayList<>();
    for (BufferedInput input : inputs.getBufferedInputs()) {
      Member member = input.getFirstMember();
      if (member.input().handling() == Task.Handling.SORT) {
        writes.computeIfAbsent(member.runner(), _ -> new ArrayList<>()).add(input);
      } else {
        reads.add(input);
      }
    }
    for (List<BufferedInput> merged : writes.values()) {
      addRowPhase(() -> merged.getFirst().prepareRelease(sources));
      addRowPhase(
          merged.size() == 1
              ? () -> merged.getFirst().deliverClosedRows(sources)
              : () -> new InputMerge(merged, sources));
      phases.add(merged.getFirst()::advanceTime);
    }
    // Output that is released by prefix does not wait for the close of a large window.
    addAction(outputs::flush);
    inputs.getFoldedLanes().forEach(lanes -> addRowPhase(() -> lanes.applyRows(sources)));

    addAction(() -> runners.forEach(TaskRunner::releaseDeferredRecords));
    getHeldOutputs().forEach(held -> phases.add(() -> held.release(sources)));
    runners.forEach(runner -> phases.add(runner::finishPartitions));
    reads.forEach(input -> addRowPhase(() -> input.deliverClosedRows(sources)));
    runners.forEach(runner -> phases.addAll(runner.getInputAdvances()));
    runners.forEach(runner -> phases.add(runner::deletePartitions));
    addAction(outputs::flush);
    addAction(this::freeLanesAtEnd);
    addAction(() -> runners.forEach(TaskRunner::retainClosedWindows));
    addAction(this::evictExcess);
  }

  /** Lanes are empty once every source has ended, and their arrays will not be used again. */
  private void freeLanesAtEnd() {
    if (sources.values().stream().allMatch(closed -> closed.getMinTime() == SealMap.CLOSED)) {
      inputs.closeUnspillableRows();
    }
  }

  private void addRowPhase(Supplier<SlicedTask> phase) {
    rowPhases.set(phases.size());
    phases.add(phase);
  }

  private void addAction(Runnable action) {
    phases.add(
        () -> {
          action.run();
          return SlicedTask.DONE;
        });
  }

  @Override
  public void acceptRows(int feed, Batch rows) {
    if (rows.rowCount() == 0) {
      return;
    }
    callbackQueue.enableQueueing();
    evictState(true);
    int shuffle = plan.feeds().get(feed).shuffle();
    if (orderedRows == null) {
      inputs.accept(shuffle, rows);
    } else {
      if (shuffle != orderedShuffle) {
        orderedRows.flush();
        orderedShuffle = shuffle;
      }
      orderedRows.add(rows);
    }
    cache.updateReservation();
  }

  @Override
  public void flush() {
    if (orderedRows != null) {
      orderedRows.flush();
    }
    callbackQueue.applyAllRows();
    outputs.flush();
  }

  @Override
  public boolean continueFlush() {
    if (orderedRows != null) {
      orderedRows.flush();
    }
    if (!callbackQueue.applySlice()) {
      return false;
    }
    outputs.flush();
    return true;
  }

  @Override
  public boolean applyQueuedRows() {
    return callbackQueue.applySlice();
  }

  @Override
  public void beginStep(SealStep step) {
    callbackQueue.enableQueueing();
    flush();
    for (SealStep.SourceAdvance advance : step.advances()) {
      sources.computeIfPresent(
          getSourceName(advance.source()),
          (_, closed) -> SealMapInterner.internMap(closed.union(advance.region())));
    }
    snapshots.onStep();
    nextPhase = 0;
    work = SlicedTask.DONE;
  }

  @Override
  public boolean continueStep() {
    evictState(nextPhase > 0 && rowPhases.get(nextPhase - 1));
    while (work.proceed()) {
      if (nextPhase == phases.size()) {
        work = SlicedTask.DONE;
        return true;
      }
      work = callbackQueue.wrapTask(phases.get(nextPhase++).get());
    }
    // Other shards may run before the next call, and must not count a loaded window as free memory.
    cache.updateReservation();
    return false;
  }

  @Override
  public Settlement settleState(Set<String> components) {
    callbackQueue.enableQueueing();
    callbackQueue.applyAllRows();
    callbackQueue.getPrefetchQueue().setEnabled(false);
    return new ShardSettlement(runners, inputs, callbackQueue, components, this::evictExcess);
  }

  @Override
  public SnapshotWriter writeSnapshot(DataOutput output) throws IOException {
    callbackQueue.applyAllRows();
    return snapshots.writeSnapshot(output);
  }

  @Override
  public SlicedIo readSnapshot(DataInput input) throws IOException {
    return reportDuring(snapshots.readSnapshot(input, olderSnapshots))
        .andThen(() -> SlicedIo.of(outputs::flush));
  }

  @Override
  public SlicedIo restoreSections(InheritedState inherited) {
    return reportDuring(
            snapshots.restoreSections(inherited, plan.catalog().getHistory().hasNegativeZeroKeys()))
        .andThen(() -> SlicedIo.of(outputs::flush));
  }

  private SlicedIo reportDuring(SlicedIo restore) {
    SlicedIo reported =
        new SlicedIo() {
          // The state at which the restore must return to the engine's thread, to evict.
          private long maxStateBytes;

          @Override
          public boolean proceed() throws IOException {
            if (!isDetachable()) {
              cache.coalesceWindows();
              runners.forEach(TaskRunner::retainClosedWindows);
              evictExcess();
              maxStateBytes = cache.reserveRestoreBytes();
            }
            return restore.proceed();
          }

          @Override
          public boolean isDetachable() {
            return restore.isDetachable() && cache.estimateBytes() <= maxStateBytes;
          }
        };
    return reported.andThen(() -> SlicedIo.of(this::evictExcess));
  }

  @Override
  public SlicedIo decodeState(DataInput input, Set<String> components) throws IOException {
    return snapshots.decodeState(input, components);
  }

  @Override
  public RetainedState retainState() {
    return snapshots.retainState();
  }

  @Override
  public List<String> getSpillFiles() {
    return Stream.concat(
            getBuffers().flatMap(buffer -> buffer.getSpillFiles().stream()),
            cache.getFileNames().stream())
        .toList();
  }

  @Override
  public boolean maintainState() {
    boolean hasWork = cache.maintainState();
    cache.updateReservation();
    return hasWork;
  }

  @Override
  public boolean isSortingOnDisk() {
    return cache.isSortingOnDisk();
  }

  @Override
  public boolean evictIntoReserve() {
    return cache.evictIntoReserve();
  }

  @Override
  public void setHandoverPending(boolean isPending) {
    cache.setHandoverPending(isPending);
  }

  @Override
  public boolean isFlushing() {
    return cache.isFlushing();
  }

  @Override
  public long getDirtyBytes() {
    return cache.estimateDirtyBytes();
  }

  @Override
  public boolean awaitsDisk() {
    return cache.isPrefetching() || cache.isBacklogged();
  }

  @Override
  public List<KeyShare> findHotKeys(String component) {
    return runners.stream()
        .filter(runner -> runner.getTask().getName().equals(component))
        .flatMap(runner -> runner.findHotKeys().stream())
        .toList();
  }

  @Override
  public Map<String, StateStatistics> getStateStatistics() {
    Map<String, StateStatistics> statistics = new TreeMap<>();
    findTableOwners()
        .forEach(
            (table, runner) ->
                statistics.merge(
                    runner.getTask().getName(),
                    table.getStatistics(),
                    StateStatistics::addStatistics));
    return statistics;
  }

  @Override
  public long getPartitionCount() {
    return runners.stream().mapToLong(TaskRunner::getPartitionCount).sum();
  }

  @Override
  public long getWindowStateBytes() {
    long byteCount = 0;
    for (TaskRunner runner : runners) {
      byteCount += runner.getWindowStateBytes();
    }
    return byteCount;
  }

  @Override
  public boolean hasWaitingRows(String component) {
    return inputs.getBufferedInputs().stream().anyMatch(input -> input.hasWaitingRows(component));
  }

  @Override
  public boolean hasUnboundedFanOut() {
    return runners.stream()
        .anyMatch(
            runner ->
                runner.getTask().component() instanceof Component.Join join
                    && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT));
  }

  @Override
  public void close() {
    cache.close();
    scratchStore.close();
    inputs.closeUnspillableRows();
    getBuffers().forEach(RowBuffer::close);
  }

  private void evictExcess() {
    evictState(false);
  }

  /** {@code maySplitWindows} must be false if a sliced task may refer to a window. */
  private void evictState(boolean maySplitWindows) {
    if (maySplitWindows) {
      cache.coalesceWindows();
      cache.splitOversizedRanges();
    }
    cache.evictExcess();
  }

  private Stream<HeldOutputBuffer> getHeldOutputs() {
    return runners.stream().flatMap(runner -> runner.getHeldOutputs().stream());
  }

  private Stream<RowBuffer> getBuffers() {
    return Stream.of(
            inputs.getBufferedInputs().stream().map(BufferedInput::getBuffer),
            getHeldOutputs().map(HeldOutputBuffer::getBuffer),
            runners.stream()
                .flatMap(runner -> runner.findHeldErrors().stream())
                .map(HeldErrors::getBuffer))
        .flatMap(buffers -> buffers);
  }

  private String getSourceName(int source) {
    return plan.topology().sources().get(source).name();
  }
}
