package io.sealflow.engine.shard;

import io.sealflow.engine.snapshot.OlderSnapshots;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotEncoder;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.model.Source;
import io.sealflow.operators.state.FileRestorer;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.StateCache;
import io.sealflow.operators.state.ZeroKeyMerger;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.StreamGraph;
import io.sealflow.plan.Task;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Writes the sections of one engine, and restores it from sections. */
final class ShardSnapshots {
  private final StreamGraph graph;
  private final StagePlan plan;
  private final ShardRange keys;
  private final Map<String, SealMap> sources;
  private final List<TaskRunner> runners;
  private final StageInputs inputs;
  private final StateCache cache;
  private final Disk spillDirectory;
  private boolean awaitsFirstStep;

  /** Creates the snapshots of an engine; a restore updates its {@code sources}. */
  ShardSnapshots(
      StreamGraph graph,
      StagePlan plan,
      ShardRange keys,
      Map<String, SealMap> sources,
      List<TaskRunner> runners,
      StageInputs inputs,
      StateCache cache,
      Disk spillDirectory) {
    this.cache = cache;
    this.graph = graph;
    this.plan = plan;
    this.keys = keys;
    this.sources = sources;
    this.runners = runners;
    this.inputs = inputs;
    this.spillDirectory = spillDirectory;
  }

  SnapshotWriter writeSnapshot(DataOutput output) throws IOException {
    List<SnapshotEncoder.OwnedTable> tables = new ArrayList<>();
    for (TaskRunner runner : runners) {
      Section.Owner owner = Section.Owner.of(runner.getTask());
      runner.getTables().forEach(table -> tables.add(new SnapshotEncoder.OwnedTable(owner, table)));
    }
    List<Supplier<SnapshotFormat.Contents>> sections = new ArrayList<>();

    for (BufferedInput input : inputs.getBufferedInputs()) {
      sections.add(input::getWaitingContents);
      sections.add(input::getAppliedContents);
    }
    inputs.getFoldedLanes().forEach(lanes -> sections.add(lanes::getContents));

    runners.forEach(
        runner -> runner.getHeldOutputs().forEach(held -> sections.add(held::getContents)));
    runners.forEach(
        runner ->
            runner.getDeferredRecords().forEach(deferred -> sections.add(deferred::getContents)));
    runners.forEach(
        runner -> runner.findHeldErrors().ifPresent(errors -> sections.add(errors::getContents)));
    List<SnapshotFormat.InputTime> inputTimes =
        runners.stream().flatMap(runner -> runner.getInputTimes().stream()).toList();
    return new SnapshotEncoder(
        new SnapshotFormat.Header(
            keys,
            sources,
            inputTimes,
            awaitsFirstStep,
            runners.stream().flatMap(TaskRunner::getSkipCounts).toList()),
        sections,
        tables,
        cache,
        spillDirectory.getFeatureLevel(),
        output);
  }

  RetainedState retainState() {
    return new RetainedTables(runners, cache.openReservation());
  }

  void onStep() {
    awaitsFirstStep = false;
  }

  SlicedIo readSnapshot(DataInput input, OlderSnapshots olderSnapshots) throws IOException {
    SectionRestorer restorer =
        createRestorer(SectionRestorer.Origin.ofOwnShard(keys, spillDirectory, _ -> true));
    int version = input.readInt();
    if (!SnapshotFormat.isReadable(version)) {
      return olderSnapshots
          .readSnapshot(version, input, new UpgradeTarget(restorer))
          .andThen(this::finishRestore);
    }
    SnapshotFormat.Header header = SnapshotFormat.readHeader(input, version);
    awaitsFirstStep = header.awaitsFirstStep();
    restoreSources(header.closedSources());
    restoreInputTimes(header, _ -> true);
    runners.forEach(runner -> header.skipCounts().forEach(runner::restoreSkipCount));
    return SnapshotFormat.readContents(input, version, restorer).andThen(this::finishRestore);
  }

  SlicedIo restoreSections(InheritedState inherited, boolean convertsZeroKeys) {
    boolean hasNegativeZeroKeys = convertsZeroKeys && !inherited.isSamePlan();
    if (!inherited.isSamePlan()) {
      awaitsFirstStep = true;
      restoreSources(inherited.closedSources());
    }
    return SlicedIo.forEach(
            inherited.snapshots(),
            snapshot -> {
              int version = snapshot.input().readInt();
              SnapshotFormat.requireVersion(version);
              SnapshotFormat.Header header = SnapshotFormat.readHeader(snapshot.input(), version);
              // All parents of a shard have applied the same steps.
              if (inherited.isSamePlan() && snapshot.equals(inherited.snapshots().getFirst())) {
                awaitsFirstStep = header.awaitsFirstStep();
                restoreSources(header.closedSources());
              }
              restoreInputTimes(header, inherited::isRestored);
              var origin =
                  new SectionRestorer.Origin(
                      header.keys(),
                      snapshot.spillDirectory(),
                      inherited.isSamePlan()
                          ? FileRestorer.Mode.RESHARDED
                          : FileRestorer.Mode.INHERITED,
                      inherited::isRestored,
                      hasNegativeZeroKeys
                          ? ZeroKeyMerger::normalizeZeros
                          : UnaryOperator.identity(),
                      snapshot.retained());
              return SnapshotFormat.readInheritedContents(
                      snapshot.input(), version, createRestorer(origin))
                  .onCorruption(snapshot.onCorruption());
            })
        .andThen(() -> hasNegativeZeroKeys ? mergeZeroKeys() : SlicedIo.DONE)
        .andThen(this::finishRestore);
  }

  private SlicedIo mergeZeroKeys() {
    List<NamedTable> tables =
        runners.stream().flatMap(runner -> runner.getTables().stream()).toList();
    Map<PartitionTable, ZeroKeyMerger> mergers = new LinkedHashMap<>();
    for (TaskRunner runner : runners) {
      // The last table of an operator has the groups, and is merged first.
      for (NamedTable named : runner.getTables().reversed()) {
        List<NamedTable> sharers =
            tables.stream().filter(each -> each.table().equals(named.table())).toList();
        mergers.putIfAbsent(named.table(), new ZeroKeyMerger(sharers, runner.getTask().gate()));
      }
    }
    return SlicedIo.forEach(List.copyOf(mergers.values()), ZeroKeyMerger::mergeKeys);
  }

  SlicedIo decodeState(DataInput input, Set<String> components) throws IOException {
    int version = input.readInt();
    SnapshotFormat.requireVersion(version);
    SnapshotFormat.readHeader(input, version);
    SectionRestorer restorer =
        createRestorer(
            SectionRestorer.Origin.ofOwnShard(keys, spillDirectory, components::contains));
    return SnapshotFormat.readContents(input, version, new DiscardingReader(restorer, runners));
  }

  private SectionRestorer createRestorer(SectionRestorer.Origin origin) {
    return new SectionRestorer(runners, inputs, keys, sources, origin);
  }

  private void restoreSources(Map<String, SealMap> closedSources) {
    sources.replaceAll(closedSources::getOrDefault);
    Map<String, SealMap> released = new TreeMap<>(sources);
    if (awaitsFirstStep) {
      released.replaceAll((_, _) -> SealMap.EMPTY);
    }
    for (BufferedInput input : inputs.getBufferedInputs()) {
      input.restoreRegion(
          input.getFirstMember().input().handling() == Task.Handling.SORT
              ? released
              : getProcessedSources(
                  input.getColumns().getMembers().stream().map(Member::runner).toList()));
    }
    runners.forEach(runner -> runner.restoreRegions(getProcessedSources(List.of(runner))));
  }

  /** Returns the regions that {@code readers} have processed; the first step closes the rest. */
  private Map<String, SealMap> getProcessedSources(List<TaskRunner> readers) {
    Map<String, SealMap> processed = new TreeMap<>(sources);
    if (awaitsFirstStep
        && !sources.values().stream().allMatch(SealMap::isUniform)
        && readers.stream().map(TaskRunner::getTask).anyMatch(graph::awaitsKeyedTimeRange)) {
      processed.replaceAll(
          (source, closed) -> isTimed(source) ? SealMap.ofAllKeys(closed.getMinTime()) : closed);
    }
    return processed;
  }

  private boolean isTimed(String source) {
    Source.Seal seal = graph.getPipeline().getSource(source).seal();
    return seal != null && seal.time() != null;
  }

  private void restoreInputTimes(SnapshotFormat.Header header, Predicate<String> isRestored) {
    for (TaskRunner runner : runners) {
      if (isRestored.test(runner.getTask().getName())) {
        header.inputTimes().forEach(runner::restoreInputTime);
      }
    }
  }

  private SlicedIo finishRestore() {
    return SlicedIo.forEach(runners, TaskRunner::finishRestore);
  }

  private final class UpgradeTarget implements OlderSnapshots.Target {
    private final SectionRestorer restorer;

    UpgradeTarget(SectionRestorer restorer) {
      this.restorer = restorer;
    }

    @Override
    public StagePlan getPlan() {
      return plan;
    }

    @Override
    public List<NamedTable> getTables(int task) {
      return runners.get(task).getTables();
    }

    @Override
    public boolean isSpeculative(int task) {
      return runners.get(task).getSpeculation() != null;
    }

    @Override
    public void setClosedSources(Map<String, SealMap> closedSources) {
      restoreSources(closedSources);
    }

    @Override
    public SlicedIo readSection(Section section, SnapshotFormat.Blocks blocks) {
      return restorer.readSection(section, blocks);
    }
  }
}
