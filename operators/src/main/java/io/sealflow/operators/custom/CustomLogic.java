package io.sealflow.operators.custom;

import io.sealflow.api.Component;
import io.sealflow.api.MergeableComponent;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Signature;
import io.sealflow.operators.SharedTable;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.collection.PageTable;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.guard.CallbackMonitor;
import io.sealflow.operators.guard.GuardedCode;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.ScratchStore;
import io.sealflow.operators.state.SlicedVisit;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TimedKeyQueue;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.EqualRecordCounts;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls a custom component, and turns a failed callback into an error without side effects. */
final class CustomLogic implements OperatorLogic {
  private static final int RESTORED_PARTITIONS_PER_SLICE = 4096;
  private static final int TIMERS_PER_SLICE = 4096;

  /** Nothing bounds the object of a callback, so a chunk has few rows: at most 32. */
  private static final long NEW_OBJECT_BYTES = 128 << 10;

  private final OperatorContext context;
  private final ComponentBinding binding;
  private final Component component;
  private final Versioned<Supplier<Component>> instances;
  private final Invocation invocation;
  private final CallbackGuard guard;
  private final SliceTimer sliceTimer;
  private final Consumer<Throwable> failureListener;
  private final boolean[] isWriter;
  private final StateLayout.Flag hasState;
  private final TimeState time;
  private final @Nullable ObjectBackup objectBackup;
  private final @Nullable StateDigest digest;
  private final List<PageTable<byte[]>> pageTables;
  private final StateView state;
  private final PartitionTable table;
  private final boolean isBorrower;

  private final SharedTable sharing;
  private final StateExpiry expiry;

  /** The instances that {@link #selectVersion} has created, by definition index. */
  private final Component[] selectedInstances;

  CustomLogic(
      ComponentBinding binding,
      Versioned<Supplier<Component>> instances,
      OperatorContext context,
      CallbackPolicy policy,
      ScratchStore scratchStore,
      Consumer<Throwable> failureListener) {
    this.context = context;
    this.binding = binding;
    this.failureListener = failureListener;
    sliceTimer = new SliceTimer(policy.clock());
    component = binding.instance;
    invocation = binding.invocation;
    this.instances = instances;
    invocation.definitionIndex = instances.endVersions().size();
    selectedInstances = new Component[instances.values().size()];
    selectedInstances[invocation.definitionIndex] = component;
    Signature signature = context.getSignature();
    isWriter = new boolean[signature.inputs().size()];
    signature.getWriters().forEach(input -> isWriter[signature.inputs().indexOf(input)] = true);
    hasState = binding.layout.addFlag("written");
    time = new TimeState(binding, context.getOptions().timerRules().maxChainLength());
    objectBackup =
        binding.mutableObjects.isEmpty() ? null : new ObjectBackup(binding, scratchStore);
    digest =
        StateDigest.isApplicable(
                signature, binding.getRules(), context.getOptions().isWriteOrderFixed())
            ? new StateDigest(binding, hasState)
            : null;

    guard =
        new CallbackGuard(
            policy,
            ComponentJars.getDefaults(component.getClass().getClassLoader()),
            signature,
            context.getGate().getSchema(),
            invocation,
            binding.getRules(),
            digest == null ? null : this::hashState,
            () -> flushOutputs(invocation.callback == Invocation.Callback.CLOSE));
    boolean hasFinalPath = signature.paths().stream().anyMatch(ComponentPath::isFinal);
    binding.layout.setPresenceFlag(hasState);
    SharedTable sharedTable = context.getOptions().sharedTable();
    table =
        sharedTable == null || !sharedTable.hasTable()
            ? context.createTable(binding.layout, hasFinalPath ? new CloseCallbacks() : null)
            : sharedTable.getTable();
    isBorrower = sharedTable != null && sharedTable.hasTable();
    sharing = sharedTable == null ? new SharedTable() : sharedTable;
    pageTables =
        binding.collections.stream()
            .map(each -> CollectionBuffer.createPageTable(context, each))
            .toList();
    state = new StateView(binding, hasState, time, pageTables);
    sharing.join(table, binding.layout, binding.getTimeToLiveMillis() > 0 && pageTables.isEmpty());
    expiry = new StateExpiry(table, sharing, time, state, invocation, !pageTables.isEmpty());
    time.createQueue(table);
    enableKeyMerge(policy);
  }

  /** {@code verify} checks {@code merge} only for commutative writes with a final output. */
  private void enableKeyMerge(CallbackPolicy policy) {
    Signature signature = context.getSignature();
    if (component instanceof MergeableComponent
        && !time.isEnabled()
        && signature.paths().stream().anyMatch(ComponentPath::isFinal)
        && signature.paths().stream()
            .allMatch(path -> path.commutative() || !path.label().isWriting())) {
      binding.layout.setMerger(
          (target, source, key) ->
              CallbackMonitor.runGuarded(
                  policy,
                  guard.getDefaults(),
                  signature.name(),
                  "merge",
                  () -> mergePartition(target, source, key)));
    }
  }

  private void mergePartition(Slots target, Slots source, Batch key) {
    StateView sourceState = new StateView(binding, hasState, time, pageTables);
    state.bindSlots(target);
    sourceState.bindSlots(source);
    invocation.key.bindRows(ComponentBinding.KEY_INPUT, Rows.of(key));
    invocation.callback = Invocation.Callback.NONE;
    mergeRow(sourceState, 0);
  }

  private void mergeRow(StateView sourceState, int row) {
    invocation.row = row;
    state.bindRow(row, true);
    sourceState.bindRow(row, false);
    ((MergeableComponent) component).merge(state, sourceState);
    sourceState.commitChanges();
    if (objectBackup != null) {
      objectBackup.discardSnapshot(state);
    }
    state.commitChanges();
  }

  @Override
  public void selectVersion(long version) {
    invocation.definitionIndex = instances.findIndex(version);
    selectedInstances[invocation.definitionIndex] = instances.getValue(version).get();
  }

  @Override
  public long getCreatedRowBytes() {
    return binding.longArrayBytes + (binding.layout.hasUserCodec() ? NEW_OBJECT_BYTES : 0);
  }

  @Override
  public void processChunk(int input, Rows rows) {
    applyRows(input, rows, false);
  }

  @Override
  public int processPrefix(int input, Rows rows) {
    return applyRows(input, rows, true);
  }

  SliceTimer getSliceTimer() {
    return sliceTimer;
  }

  /** Returns the count of applied rows: all, unless {@code mayStop} and the slice has expired. */
  private int applyRows(int input, Rows rows, boolean mayStop) {
    Rows keys = context.getGate().getKeys(input, rows);
    Slots slots = isWriter[input] ? table.findOrInsert(keys.toBatch()) : table.find(keys.toBatch());
    state.bindSlots(slots);
    state.prefetchState();
    invocation.input = input;
    invocation.record.bindRows(input, rows);
    invocation.key.bindRows(ComponentBinding.KEY_INPUT, keys);
    int appliedCount;
    if (time.isEnabled()) {
      appliedCount = processTimedRows(rows, slots, mayStop);
    } else {
      invocation.callback = Invocation.Callback.RECORD;
      appliedCount =
          invokeCallbacks(
              slots.getCount(),
              isWriter[input],
              mayStop,
              failures -> context.reportFailures(input, rows, failures));
    }
    if (state.mayHaveEmptyPartitions() || appliedCount < slots.getCount()) {
      removeEmptyPartitions(slots);
    }
    flushOutputs(false);
    if (binding.hasTimers() && time.clearObsoleteQueue(table.getPartitionCount())) {
      table.visitPartitions(this::enqueueTimers);
    }
    return appliedCount;
  }

  @Override
  public boolean advanceTime(long timeMillis) {
    for (int count = 0; count < TIMERS_PER_SLICE; count++) {
      TimedKeyQueue.Entry entry = time.pollEntry(timeMillis);
      if (entry == null) {
        return expiry.continueSweep(timeMillis);
      }
      processQueueEntry(entry, timeMillis == Long.MAX_VALUE);
      if (table.isSliceFull() || sliceTimer.isExpired()) {
        break;
      }
    }
    return false;
  }

  private void processQueueEntry(TimedKeyQueue.Entry entry, boolean isEndOfStream) {
    Slots slots = table.find(entry.key());
    state.bindSlots(slots);
    state.bindRow(0, true);
    if (!slots.isPresent(0) || !time.isCurrent(entry, state)) {
      return;
    }
    invocation.key.bindRows(ComponentBinding.KEY_INPUT, Rows.of(entry.key()));
    invocation.row = 0;
    time.clearQueuedTime(state);
    boolean isDue = time.getTimer(state) == entry.timeMillis();
    if (isDue) {
      fireTimer();
    }
    // At the end of the stream a chain without a limit might never stop.
    if (!isDue || !isEndOfStream || time.hasChainLimit()) {
      time.enqueueTimer(state, invocation.key.getRows(), 0);
    }
    if (state.mayHaveEmptyPartitions()) {
      removeEmptyPartitions(slots);
    }
    flushOutputs(false);
  }

  @Override
  public BooleanSupplier settleState(long timeMillis) {
    return binding.getTimeToLiveMillis() > 0 ? expiry.sweepPartitions(1, timeMillis) : () -> true;
  }

  @Override
  public SlicedIo onRestore() {
    time.resumeSweep();
    return binding.hasTimers()
        ? SlicedVisit.visitPartitions(table, RESTORED_PARTITIONS_PER_SLICE, this::enqueueTimers)
        : SlicedIo.DONE;
  }

  private void enqueueTimers(Slots slots, Supplier<Batch> keys) {
    Rows keyRows = Rows.of(keys.get());
    state.bindSlots(slots);
    for (int row = 0; row < slots.getCount(); row++) {
      state.bindRow(row, true);
      time.clearQueuedTime(state);
      time.enqueueTimer(state, keyRows, row);
    }
  }

  void mergeState(CustomLogic source) {
    source.table.visitPartitions(
        (sourceSlots, keySupplier) -> {
          Batch keys = keySupplier.get();
          state.bindSlots(table.findOrInsert(keys));
          source.state.bindSlots(sourceSlots);
          for (CustomLogic side : List.of(this, source)) {
            side.invocation.key.bindRows(ComponentBinding.KEY_INPUT, Rows.of(keys));
            side.invocation.callback = Invocation.Callback.NONE;
          }
          for (int row = 0; row < keys.rowCount(); row++) {
            source.invocation.row = row;
            mergeRow(source.state, row);
          }
        });
  }

  /**
   * Rows are in time order within a partition, but key ranges may run ahead of each other. So a
   * record fires only the timers of its own partition.
   */
  private int processTimedRows(Rows rows, Slots slots, boolean mayStop) {
    int input = invocation.input;
    String timeField = context.getSignature().orderBy().getFirst().field();
    Column times =
        invocation.record.convertToMillis(context.getInputSchema(input).requireIndex(timeField));
    boolean hasTimers = binding.hasTimers();
    boolean isWritable = isWriter[input];
    invocation.callback = Invocation.Callback.RECORD;
    for (int row = 0; row < slots.getCount(); row++) {
      if (mayStop && sliceTimer.isExpired()) {
        return row;
      }
      long timeMillis = times.isNull(row) ? Long.MIN_VALUE : times.values()[row];
      invocation.row = row;

      state.bindRow(row, true);
      while (hasTimers && time.getTimer(state) < timeMillis) {
        if (mayStop && sliceTimer.isExpired()) {
          // The row is applied again in the next slice, and then fires the remaining timers.
          time.enqueueTimer(state, invocation.key.getRows(), row);
          return row;
        }
        fireTimerBeforeRecord();
        invocation.callback = Invocation.Callback.RECORD;
      }
      expiry.clearIfExpired(timeMillis);
      state.setWritable(isWritable);
      invocation.timeMillis = timeMillis;
      ErrorCode code = invokeCallback();
      if (code != null) {
        context.reportFailures(input, rows.slice(row, row + 1), createSingleFailure(code));
      } else if (isWritable) {
        time.recordAccess(state, timeMillis);
        time.setChainLength(state, 0);
      }
      if (hasTimers) {
        time.enqueueTimer(state, invocation.key.getRows(), row);
      }
    }
    return slots.getCount();
  }

  /** The output gets the same record version as if {@link #advanceTime} had fired the timer. */
  private void fireTimerBeforeRecord() {
    if (!context.getOutput().hasEarlierVersion()) {
      fireTimer();
      return;
    }
    flushOutputs(false);
    context
        .getOutput()
        .emitWithCurrentVersion(
            () -> {
              fireTimer();
              flushOutputs(false);
            });
  }

  private void fireTimer() {
    long timeMillis = time.getTimer(state);
    if (expiry.clearIfExpired(timeMillis)) {
      return;
    }
    state.putWord(time.getTimerWord(), TimeState.NO_TIME);
    invocation.callback = Invocation.Callback.TIMER;
    invocation.timeMillis = timeMillis;
    long lastAccess = time.getLastAccess(state);
    long chainLength = time.getChainLength(state) + 1;
    ErrorCode code =
        time.exceedsChainLimit(chainLength) ? ErrorCode.TIMER_CHAIN_TOO_LONG : invokeCallback();
    // A timer is not an access and starts no chain, even if it clears the state and writes it
    // again.
    time.recordAccess(state, lastAccess);
    time.setChainLength(state, chainLength);
    if (code != null) {
      Batch key = invocation.key.getRows().slice(invocation.row, invocation.row + 1).toBatch();
      context.reportPartitionFailures(key, createSingleFailure(code));
    }
  }

  private final class CloseCallbacks implements PartitionCloser.Finisher {
    @Override
    public void finishPartitions(Slots slots, Batch keys) {
      closePartitions(slots, keys, false);
    }

    @Override
    public int finishPrefix(Slots slots, Batch keys) {
      return closePartitions(slots, keys, true);
    }
  }

  private int closePartitions(Slots slots, Batch keys, boolean mayStop) {
    invocation.key.bindRows(ComponentBinding.KEY_INPUT, Rows.of(keys));
    invocation.callback = Invocation.Callback.CLOSE;
    state.bindSlots(slots);
    state.prefetchState();
    int closedCount =
        invokeCallbacks(
            keys.rowCount(),
            true,
            mayStop,
            failures -> context.reportPartitionFailures(keys, failures));
    flushOutputs(true);
    return closedCount;
  }

  /** Returns the count of callbacks, as {@link #applyRows} does. */
  private int invokeCallbacks(
      int rowCount, boolean isWritable, boolean mayStop, Consumer<Failures> reporter) {
    Failures failures = new Failures(rowCount);
    int row = 0;
    try {
      for (; row < rowCount && !(mayStop && sliceTimer.isExpired()); row++) {
        invocation.row = row;
        state.bindRow(row, isWritable);
        failures.add(row, invokeCallback());
      }
    } catch (PoisonRecordException exception) {
      if (guard.hasStopped()) {
        reporter.accept(failures);
      }
      throw exception;
    }
    reporter.accept(failures);
    return row;
  }

  /** Returns the error of the callback, or null if it succeeded. */
  private @Nullable ErrorCode invokeCallback() {
    ObjectBackup backup = state.isWritable() ? objectBackup : null;
    if (backup != null) {
      backup.beginCallback(state);
    }
    if (!guard.beginCallback()) {
      state.rollBackChanges();
      return guard.getSkipError();
    }
    try {
      callComponent();
    } catch (Throwable failure) {
      // This throws for a failure that depends on the node, whose error row would differ.
      guard.endCallback(failure);
      undoCallback(state.hasExposedObject() ? backup : null);
      failureListener.accept(failure);
      sliceTimer.recordCallback();
      return failure instanceof ViolationException violation
          ? violation.getCode()
          : ErrorCode.COMPONENT_EXCEPTION;
    }
    guard.endCallback(null);
    sliceTimer.recordCallback();
    if (backup != null && state.hasPageChanges()) {
      // A replay would read later pages than its callbacks did.
      backup.discardSnapshot(state);
    }
    state.commitChanges();
    if (digest != null) {
      digest.recordCallback(state);
    }
    boolean isFlushDue = invocation.hasUsedOutput && hasFullOutput();
    endCallback(true);
    if (backup != null) {
      backup.commitCallback(state);
    }
    if (isFlushDue) {
      flushOutputs(invocation.callback == Invocation.Callback.CLOSE);
    }
    return null;
  }

  private boolean hasFullOutput() {
    for (int index = 0; index < binding.outputs.size(); index++) {
      if (binding.outputs.get(index).isFull()) {
        return true;
      }
    }
    return false;
  }

  private void callComponent() {
    if (invocation.callback == Invocation.Callback.RECORD) {
      selectedInstances[invocation.definitionIndex].onRecord(invocation.record, state);
    } else if (invocation.callback == Invocation.Callback.TIMER) {
      component.onTimer(invocation.timeMillis, state);
    } else {
      component.onClose(state);
    }
  }

  private long hashState() {
    return Objects.requireNonNull(digest).computeHash(state);
  }

  Map<Long, EqualRecordCounts> getEqualRecordCounts() {
    return guard.getEqualRecordCounts();
  }

  private void undoCallback(@Nullable ObjectBackup backup) {
    state.rollBackChanges();
    endCallback(false);
    if (backup != null) {
      GuardedCode failedCallback = guard.captureCallback();
      backup.restoreObjects(
          state,
          () -> {
            guard.replayCallback(failedCallback, this::callComponent);
            state.commitChanges();
            endCallback(false);
          });
    }
  }

  private void endCallback(boolean isSuccessful) {
    if (invocation.hasUsedOutput) {
      invocation.hasUsedOutput = false;
      for (int index = 0; index < binding.outputs.size(); index++) {
        binding.outputs.get(index).endCallback(isSuccessful);
      }
    }
  }

  private void removeEmptyPartitions(Slots slots) {
    for (int row = 0; row < slots.getCount(); row++) {
      if (!hasState.isSet(slots.getWords(row), slots.getOffset(row))
          && slots.isPresent(row)
          && !sharing.isSlotUsed(slots, row)) {
        slots.removePartition(row);
      }
    }
  }

  @Override
  public List<NamedTable> getBorrowedTables() {
    return isBorrower
        ? List.of(new NamedTable(OperatorContext.MAIN_TABLE, table, binding.layout))
        : List.of();
  }

  private void flushOutputs(boolean isFinal) {
    for (int index = 0; index < binding.outputs.size(); index++) {
      int output = index;
      binding
          .outputs
          .get(output)
          .flushRows(
              isFinal
                  ? (rows, _) -> context.emitFinalRows(output, rows)
                  : (rows, keys) -> context.emitRows(output, rows, keys));
    }
  }

  private static Failures createSingleFailure(ErrorCode code) {
    Failures failures = new Failures(1);
    failures.add(0, code);
    return failures;
  }
}
