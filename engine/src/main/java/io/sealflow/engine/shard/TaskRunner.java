package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.SharedTable;
import io.sealflow.operators.Speculation;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.custom.CustomOperator;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.KeySampler;
import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.RecordedOrder;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.engine.EqualRecordCounts;
import io.sealflow.protocol.engine.KeyShare;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Stage;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator of one task in one shard: routes its output and closes its partitions. */
final class TaskRunner {
  /** Whether a task speculates, and the table that it shares. */
  record Sharing(boolean isSpeculative, @Nullable SharedTable table, List<String> ownerFields) {}

  /** Shorter windows are coalesced, which costs each partition a word for each window field. */
  private static final long MIN_SEPARATE_WINDOW_MILLIS = 60_000;

  private final Task task;
  private final Component component;
  private final OperatorFactory factory;
  private final StageOutputs outputs;
  private final CallbackQueue callbackQueue;
  private final VersionColumn versionColumn;
  private final @Nullable Integer orderOutput;
  private final Map<String, SealMap> sources;
  private final Map<String, HeldOutputBuffer> heldOutputs = new LinkedHashMap<>();
  private final @Nullable ClosedPartitionSelector finisher;
  private final @Nullable ClosedPartitionSelector deleter;
  private final List<InputProgress> inputProgress;
  private final List<int[]> gateColumns;
  private final List<String> windowFields;
  private final StatefulOperator operator;
  private final @Nullable HeldErrors heldErrors;
  private final Sharing sharing;
  private final KeySampler keySampler;

  private final Map<Integer, DeferredRecords> deferredRecords = new TreeMap<>();

  /** The tables whose state steps close by time, without those of another task. */
  private final List<PartitionTable> windowTables;

  private boolean isApplyingWrites;

  /**
   * Creates the operator.
   *
   * @param orderOutput the output that records the inputs, if any
   * @param sources the closed region of each source, which the engine updates
   */
  TaskRunner(
      Task task,
      Stage.Mode mode,
      OperatorFactory factory,
      Sharing sharing,
      StageOutputs outputs,
      CallbackQueue callbackQueue,
      @Nullable Integer orderOutput,
      Map<String, SealMap> sources,
      StageEngine.Context context) {
    this.task = task;
    this.factory = factory;
    this.outputs = outputs;
    this.callbackQueue = callbackQueue;
    this.orderOutput = orderOutput;
    this.sources = sources;
    component = task.component();
    keySampler = new KeySampler(context.callbackPolicy().clock());
    versionColumn = new VersionColumn(outputs.getRecordVersions(), component);
    List<String> gate = factory.getGateFields();
    windowFields = gate.stream().filter(field -> isWindow(task, field)).toList();
    List<Schema> schemas = component.getInputs().stream().map(Signature.Input::schema).toList();
    gateColumns =
        schemas.stream().map(schema -> gate.stream().mapToInt(schema::indexOf).toArray()).toList();
    // Deleting a partition also finishes it.
    finisher =
        task.finishTerms().isEmpty() || task.finishTerms().equals(task.freeTerms())
            ? null
            : new ClosedPartitionSelector(
                ClosingCondition.of(task.finishTerms(), gate, schemas), windowFields, sources);
    deleter =
        task.freeTerms().isEmpty()
            ? null
            : new ClosedPartitionSelector(
                ClosingCondition.of(task.freeTerms(), gate, schemas), windowFields, sources);
    addHeldOutputs(schemas, context);
    Set<Integer> heldInputs =
        task.inputs().stream()
            .filter(Task.Input::isOutputHeld)
            .map(Task.Input::index)
            .collect(Collectors.toSet());
    inputProgress = InputProgress.of(task);
    this.sharing = sharing;
    heldErrors = createHeldErrors(schemas, context);
    operator =
        factory.createOperator(
            new OperatorOptions(
                windowFields,
                hasShortWindows(task, windowFields),
                heldInputs,
                task.timeField(),
                task.timerRules(),
                sharing.isSpeculative,
                sharing.table,
                task.isWriteOrderFixed(mode),
                task.orderBy(),
                outputs.getGraph().getPipeline().rules()),
            new Router());
    windowTables =
        sharing.isSpeculative && sharing.table != null
            ? List.of()
            : operator.getTables().stream()
                .filter(this::isClosedByTime)
                .map(NamedTable::table)
                .toList();

    callbackQueue.addOperator(operator);
    addDeferredRecords(context.callbackPolicy().filter());
  }

  private void addDeferredRecords(CallbackFilter filter) {
    for (Task.Input input : task.inputs()) {
      DeferredRecords.create(new Member(this, input), filter, factory)
          .ifPresent(deferred -> deferredRecords.put(input.index(), deferred));
    }
  }

  /** An interval join has a table for each input, which the progress of the other input frees. */
  private boolean isClosedByTime(NamedTable table) {
    if (!windowFields.isEmpty() || component.sliding() != null) {
      return true;
    }
    return component instanceof Component.Join join
        && join.interval() != null
        && !task.inputs()
            .get(table.name().contains(component.getInputs().getFirst().name()) ? 1 : 0)
            .progressTerms()
            .isEmpty();
  }

  /** Under the first rules, a reader's errors were held too, although its partition was closed. */
  private @Nullable HeldErrors createHeldErrors(List<Schema> schemas, StageEngine.Context context) {
    List<Task.Input> held = task.inputs().stream().filter(Task.Input::isOutputHeld).toList();
    List<SealTerm> terms = finisher == null ? task.freeTerms() : task.finishTerms();
    boolean isSliding = component.sliding() != null;
    if (!(factory.canFail() || outputs.hasErrorOutput(task.getName()))
        || held.isEmpty()
        || (terms.isEmpty() && !isSliding)
        || held.stream().anyMatch(input -> input.handling() != Task.Handling.FOLD)) {
      return null;
    }
    return new HeldErrors(
        Section.Owner.of(task),
        Gate.of(component.signature()).fields(),
        isSliding ? null : windowFields,
        isSliding
            ? inputProgress.getFirst().getCondition()
            : ClosingCondition.of(terms, factory.getGateFields(), schemas),
        sources,
        context,
        new Router());
  }

  private void addHeldOutputs(List<Schema> schemas, StageEngine.Context context) {
    for (Signature.Output output : task.outputs()) {
      List<String> heldLayout = task.heldOutputs().get(output.stream());
      if (heldLayout != null) {
        Signature.Output extended = versionColumn.extendOutput(output);
        ClosingCondition condition =
            ClosingCondition.of(
                task.holdTerms(),
                extended.equals(output) ? heldLayout : RecordVersions.appendFieldName(heldLayout),
                schemas);
        heldOutputs.put(
            output.stream(),
            new HeldOutputBuffer(
                Section.Owner.of(task),
                extended,
                condition,
                sources,
                context,
                rows -> outputs.writeStream(output.stream(), rows)));
      }
    }
  }

  /** The owner of a shared table gets its rows through the speculation instead. */
  boolean foldsIntoWindows(Task.Input input) {
    return input.handling() == Task.Handling.FOLD
        && (component.sliding() != null
            || (sharing.table == null && findWindowField(input).isPresent()));
  }

  /** Returns the first window field whose close {@code input} awaits. */
  Optional<String> findWindowField(Task.Input input) {
    return input.waitTerms().stream()
        .flatMap(term -> term.timeFields().stream())
        .map(SealTerm.TimeField::name)
        .filter(windowFields::contains)
        .findFirst();
  }

  private static boolean isWindow(Task task, String field) {
    return findTimeFields(task, field).findAny().isPresent();
  }

  private static boolean hasShortWindows(Task task, List<String> windowFields) {
    return windowFields.stream()
        .flatMap(field -> findTimeFields(task, field))
        .anyMatch(field -> field.window().getGranularityMillis() < MIN_SEPARATE_WINDOW_MILLIS);
  }

  private static Stream<SealTerm.TimeField> findTimeFields(Task task, String field) {
    return Stream.concat(task.finishTerms().stream(), task.freeTerms().stream())
        .flatMap(term -> Stream.ofNullable(term.findTimeField(field)));
  }

  Task getTask() {
    return task;
  }

  Schema getSchema(Task.Input input) {
    return versionColumn.getSchema(input);
  }

  List<String> getGateFields() {
    return factory.getGateFields();
  }

  /** Returns the fields that break ties in the canonical order, in schema order. */
  List<String> getComparedFields(Task.Input input) {
    List<String> fields = comparesUnreadFields() ? input.getShippedFields() : getReadFields(input);
    return getSchema(input).getNames().stream().filter(fields::contains).toList();
  }

  boolean comparesUnreadFields() {
    return outputs.getGraph().getPipeline().rules().isAtLeast(RuleVersion.V4);
  }

  private List<String> getReadFields(Task.Input input) {
    List<String> fields = OperatorCatalog.getReadFields(component, factory, input.index());
    return versionColumn.isInputVersioned(input) ? RecordVersions.appendFieldName(fields) : fields;
  }

  /** Returns the fields that {@link #process} needs, in schema order. */
  List<String> getDeliveredFields(Task.Input input) {
    List<String> readFields = getReadFields(input);
    return input.fields().stream()
        .filter(
            field ->
                orderOutput != null || readFields.contains(field) || field.equals(task.timeField()))
        .toList();
  }

  @Nullable Speculation getSpeculation() {
    return sharing.isSpeculative ? operator.getSpeculation() : null;
  }

  boolean isTableShared() {
    return sharing.table != null;
  }

  /** Returns the fields that the task's input must carry for the owner of its shared table. */
  List<String> getOwnerFields() {
    return sharing.ownerFields;
  }

  void process(Task.Input input, Rows rows) {
    if (deleter != null && !input.handling().isBuffered()) {
      deleter.requireOpen(rows.project(gateColumns.get(input.index())).toBatch());
    }
    if (!sharing.isSpeculative && mustAwaitState(input, rows)) {
      Rows copy = CallbackQueue.copyRows(rows, 0);
      getPrefetchQueue().addRows(copy.getRowCount(), () -> submitRows(input, copy));
    } else {
      submitRows(input, rows);
    }
  }

  /**
   * Returns whether {@code rows} must go through the {@link #getPrefetchQueue}. A speculation reads
   * the state between its calls to {@link #process}, so it asks this itself, when rows arrive.
   */
  boolean mustAwaitState(Task.Input input, Rows rows) {
    return getPrefetchQueue().mustQueue(() -> operator.requestState(input.index(), rows));
  }

  PrefetchQueue getPrefetchQueue() {
    return callbackQueue.getPrefetchQueue();
  }

  private void submitRows(Task.Input input, Rows rows) {
    submitRows(rows, part -> applyPart(input, part));
  }

  private void submitRows(Rows rows, Consumer<Rows> consumer) {
    boolean isCustom = operator instanceof CustomOperator;
    if (isCustom || (operator instanceof KeyedOperator && !sharing.isSpeculative)) {
      callbackQueue.submitRows(
          rows, new CallbackQueue.Target(consumer, operator::getMaxRowCount, isCustom));
    } else {
      consumer.accept(rows);
    }
  }

  private void applyPart(Task.Input input, Rows rows) {
    versionColumn.visitRuns(input, rows, operator, run -> applyRun(input, run));
  }

  private void applyRun(Task.Input input, Rows rows) {
    if (orderOutput != null) {
      outputs.writeOutput(
          orderOutput, RecordedOrder.createRows(component, input.index(), rows.toBatch()));
    }
    DeferredRecords deferred = deferredRecords.get(input.index());
    Rows admitted = deferred == null ? rows : deferred.admitRows(rows);
    if (operator instanceof CustomOperator) {
      callbackQueue.invokeCallbacks(
          admitted, versionColumn.bindVersion(input, operator, rest -> applyPrefix(input, rest)));
    } else {
      applyPrefix(input, admitted);
    }
  }

  /** Returns the count of applied rows. Only a custom component can stop early. */
  private int applyPrefix(Task.Input input, Rows rows) {
    isApplyingWrites = input.handling() == Task.Handling.SORT;
    int appliedCount = operator.processPrefix(input.index(), rows);
    isApplyingWrites = false;
    return appliedCount;
  }

  void emitRows(String stream, Batch rows) {
    if (rows.rowCount() > 0) {
      outputs.writeStream(stream, versionColumn.appendVersion(stream, rows));
    }
  }

  void mergePartials(Batch partials) {
    if (deleter != null) {
      deleter.requireOpen(partials.project(Batches.getRange(0, factory.getGateFields().size())));
    }
    Rows rows = Rows.of(partials);
    if (getPrefetchQueue().mustQueue(() -> operator.requestPartialState(rows))) {
      Rows copy = CallbackQueue.copyRows(rows, 0);
      getPrefetchQueue()
          .addRows(copy.getRowCount(), () -> submitRows(copy, operator::mergePartials));
    } else {
      submitRows(rows, operator::mergePartials);
    }
  }

  SlicedTask advanceTime(long timeMillis) {
    return () -> operator.advanceTime(timeMillis);
  }

  SlicedTask settleState(long timeMillis) {
    return operator.settleState(timeMillis)::getAsBoolean;
  }

  Collection<DeferredRecords> getDeferredRecords() {
    return deferredRecords.values();
  }

  void releaseDeferredRecords() {
    deferredRecords.forEach(
        (input, deferred) -> deferred.releaseRows(sources, rows -> operator.process(input, rows)));
  }

  long getWindowStateBytes() {
    long byteCount = 0;
    for (PartitionTable table : windowTables) {
      byteCount += table.estimateBytes() + table.getSpilledBytes();
    }
    return byteCount;
  }

  /** Closed windows that stay for an unsealed reader are not window state: no step frees them. */
  void retainClosedWindows() {
    if (deleter == null && finisher != null) {
      for (PartitionTable table : windowTables) {
        table.retainWindows(finisher);
      }
    }
  }

  Optional<HeldErrors> findHeldErrors() {
    return Optional.ofNullable(heldErrors);
  }

  Collection<HeldOutputBuffer> getHeldOutputs() {
    return heldOutputs.values();
  }

  boolean holdsOutputForCustomCode() {
    return heldOutputs.values().stream()
        .filter(held -> !held.getBuffer().isEmpty())
        .anyMatch(held -> outputs.getGraph().reachesCustomComponent(held.getOutput().stream()));
  }

  /** Returns false if the current step closes none of the task's partitions. */
  boolean isCloseDue() {
    return (finisher != null && finisher.canAdvance(sources))
        || (deleter != null && deleter.canAdvance(sources))
        || inputProgress.stream().anyMatch(progress -> progress.canAdvance(sources));
  }

  /** Emits the final output of the partitions that are closed for writers but not for readers. */
  SlicedTask finishPartitions() {
    return closePartitions(finisher, true);
  }

  /** Emits the final output of the partitions that are closed for all inputs, and deletes them. */
  SlicedTask deletePartitions() {
    return closePartitions(deleter, false);
  }

  /**
   * Returns for each input the work of telling the operator its progress. Each must end before the
   * next is created.
   */
  List<Supplier<SlicedTask>> getInputAdvances() {
    return inputProgress.stream()
        .<Supplier<SlicedTask>>map(progress -> () -> progress.advance(operator, sources))
        .toList();
  }

  private SlicedTask closePartitions(
      @Nullable ClosedPartitionSelector closer, boolean isStateRetained) {
    if (closer == null || !closer.advance(sources)) {
      return SlicedTask.DONE;
    }
    operator.beginClose(closer, isStateRetained);
    SlicedTask errors = heldErrors == null ? SlicedTask.DONE : heldErrors.releaseErrors(sources);
    return errors.andThen(operator::continueClose);
  }

  long getPartitionCount() {
    return operator.getPartitionCount();
  }

  List<KeyShare> findHotKeys() {
    return keySampler.findHotKeys();
  }

  KeySamplers createKeySamplers() {
    return new KeySamplers(keySampler, operator, factory);
  }

  List<NamedTable> getTables() {
    return operator.getTables();
  }

  void retractRows(Rows rows) {
    operator.retractRows(rows);
  }

  /** Takes over the regions that the engine has restored, without closing anything. */
  void restoreRegions(Map<String, SealMap> processed) {
    Stream.concat(Stream.ofNullable(finisher), Stream.ofNullable(deleter))
        .forEach(closer -> closer.advance(processed));
    heldOutputs.values().forEach(held -> held.restoreRegion(processed));
    inputProgress.forEach(progress -> progress.restore(operator, processed));
  }

  List<SnapshotFormat.InputTime> getInputTimes() {
    return inputProgress.stream()
        .map(
            progress ->
                new SnapshotFormat.InputTime(
                    new Member(this, progress.getInput()).describe(0), progress.getTimes()))
        .toList();
  }

  /** Takes over {@code stored} if it is that of one of the task's inputs. */
  void restoreInputTime(SnapshotFormat.InputTime stored) {
    inputProgress.stream()
        .filter(progress -> new Member(this, progress.getInput()).continues(stored.input()))
        .forEach(progress -> progress.raiseTime(operator, stored.times()));
  }

  Stream<SnapshotFormat.SkipCount> getSkipCounts() {
    return operator instanceof CustomOperator custom
        ? custom.getEqualRecordCounts().entrySet().stream()
            .map(
                entry ->
                    new SnapshotFormat.SkipCount(
                        Section.Owner.of(task),
                        entry.getKey(),
                        entry.getValue().skipCount(),
                        entry.getValue().callbackCount()))
        : Stream.empty();
  }

  void restoreSkipCount(SnapshotFormat.SkipCount stored) {
    if (operator instanceof CustomOperator custom
        && stored.owner().equals(Section.Owner.of(task))) {
      custom.restoreEqualRecordCounts(
          stored.hash(), new EqualRecordCounts(stored.count(), stored.callbackCount()));
    }
  }

  SlicedIo finishRestore() {
    retainClosedWindows();
    return operator.finishRestore();
  }

  private final class Router implements OperatorOutput {
    @Override
    public void emit(int outputIndex, Batch emitted) {
      Signature.Output output = component.getOutputs().get(outputIndex);
      Batch rows = versionColumn.appendVersion(output.stream(), emitted);
      HeldOutputBuffer held = isApplyingWrites ? heldOutputs.get(output.stream()) : null;
      if (held != null) {
        held.add(rows);
      } else if (component.getOutputs().size() == task.outputs().size()
          || task.outputs().contains(output)) {
        outputs.writeStream(output.stream(), rows);
      }
    }

    @Override
    public boolean hasEarlierVersion() {
      return versionColumn.hasEarlierVersion();
    }

    @Override
    public void emitWithCurrentVersion(Runnable emitter) {
      versionColumn.emitWithCurrentVersion(emitter);
    }

    @Override
    public boolean holdErrors(Batch keys, Batch errors) {
      if (heldErrors != null) {
        heldErrors.addErrors(keys, errors);
      }
      return heldErrors != null;
    }

    @Override
    public BooleanSupplier releaseErrorsBefore(LongUnaryOperator firstOpenPane) {
      return (heldErrors == null
              ? SlicedTask.DONE
              : heldErrors.releasePanes(sources, firstOpenPane))
          ::proceed;
    }

    @Override
    public void emitErrors(Batch errors) {
      if (task.isPrimary()) {
        outputs.writeErrors(task.getName(), errors);
      }
    }
  }
}
