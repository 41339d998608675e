package io.sealflow.engine.shard;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.SpilledRun;
import io.sealflow.engine.partition.Sharding;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.engine.snapshot.StoredTable;
import io.sealflow.operators.state.BlockRestorer;
import io.sealflow.operators.state.DetachedTable;
import io.sealflow.operators.state.FieldCopier;
import io.sealflow.operators.state.FileRestorer;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.TableFiles;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Restores, of the sections of one snapshot, what belongs to the components and keys of one shard.
 */
final class SectionRestorer implements SnapshotFormat.SnapshotReader {
  /** Bounds the index that is reserved in vain if a window lay in only one of many old shards. */
  private static final double MAX_SIZE_RATIO = 4;

  /**
   * Where a snapshot comes from.
   *
   * @param isRestored tests the name of a component
   * @param convertRows gives waiting and held rows the values of the present rules
   */
  record Origin(
      ShardRange keys,
      Disk spillDirectory,
      FileRestorer.Mode mode,
      Predicate<String> isRestored,
      UnaryOperator<Batch> convertRows,
      RetainedState retained) {
    /** Returns the origin of a snapshot that a replica of this shard has written. */
    static Origin ofOwnShard(ShardRange keys, Disk spillDirectory, Predicate<String> isRestored) {
      return new Origin(
          keys,
          spillDirectory,
          FileRestorer.Mode.OWN,
          isRestored,
          UnaryOperator.identity(),
          RetainedState.NONE);
    }

    /** Returns whether the spill files are this engine's own. */
    boolean isOwnShard() {
      return mode == FileRestorer.Mode.OWN;
    }
  }

  /**
   * Tasks that continue one stored task must not share its objects, so each decodes its own copy.
   */
  private record RestoreTarget(PartitionTable table, int copyNumber) {}

  /**
   * Takes the batches of a section. Those that an earlier release has spilled may have released
   * rows.
   */
  private interface RowTarget {
    void accept(Batch stored, boolean hasReleasedRows);
  }

  private final List<TaskRunner> runners;
  private final StageInputs inputs;
  private final ShardRange keys;
  private final Map<String, SealMap> sources;
  private final Origin origin;

  SectionRestorer(
      List<TaskRunner> runners,
      StageInputs inputs,
      ShardRange keys,
      Map<String, SealMap> sources,
      Origin origin) {
    this.sources = sources;
    this.runners = runners;
    this.inputs = inputs;
    this.keys = keys;
    this.origin = origin;
  }

  @Override
  public SlicedIo readSection(Section section, SnapshotFormat.Blocks blocks) {
    return switch (section) {
      case Section.WaitingRows rows -> restoreWaitingRows(rows, blocks);
      case Section.HeldRows rows when rows.stream().equals(HeldErrors.STREAM) ->
          restoreHeldErrors(rows, blocks);
      case Section.HeldRows rows -> restoreHeldRows(rows, blocks);
    };
  }

  @Override
  public SnapshotFormat.TableReader openTable(StoredTable stored) {
    return openTable(stored, origin.mode());
  }

  SnapshotFormat.TableReader openTable(StoredTable stored, FileRestorer.Mode mode) {
    Map<RestoreTarget, List<FieldCopier>> copiers = new LinkedHashMap<>();
    Map<PartitionTable, NamedTable.KeyFilter> filters = new HashMap<>();
    for (StoredTable.Member member : stored.members()) {
      Map<PartitionTable, Integer> copyCounts = new HashMap<>();
      for (TaskRunner runner : findRunners(member.owner())) {
        boolean isSkipped = runner.getTask().component().broadcastsRight() && !isBroadcastOrigin();
        for (NamedTable named : runner.getTables()) {
          if (named.name().equals(member.name()) && !isSkipped) {
            int copyNumber = copyCounts.merge(named.table(), 1, Integer::sum);
            copiers
                .computeIfAbsent(
                    new RestoreTarget(named.table(), copyNumber), _ -> new ArrayList<>())
                .add(new FieldCopier(member.description(), named));
            filters.put(named.table(), createKeyFilter(runner));
          }
        }
      }
    }

    double sizeRatio =
        Math.min(MAX_SIZE_RATIO, (double) origin.keys().shardCount() / keys.shardCount());
    List<BlockRestorer> restorers = new ArrayList<>();
    copiers.forEach(
        (target, own) ->
            restorers.add(
                new BlockRestorer(own, requireNonNull(filters.get(target.table)), sizeRatio)));
    attachRetainedTable(stored, restorers);
    TableFiles files = stored.files();
    return new SnapshotFormat.TableReader(
        files == null
            ? SlicedIo.DONE
            : SlicedIo.forEach(
                restorers,
                restorer ->
                    new FileRestorer(files, origin.spillDirectory(), restorer).restoreFiles(mode)),
        block -> {
          for (BlockRestorer restorer : restorers) {
            restorer.restoreBlock(block);
          }
        });
  }

  /** Clears {@code restorers} if the table of the only one takes the state in memory instead. */
  private void attachRetainedTable(StoredTable stored, List<BlockRestorer> restorers) {
    if (!restorers.isEmpty()
        && origin.keys().equals(keys)
        && origin.retained() instanceof RetainedTables retained) {
      DetachedTable detached = retained.takeTable(stored);
      if (detached != null
          && restorers.size() == 1
          && detached.tryAttach(restorers.getFirst(), origin.spillDirectory())) {
        restorers.clear();
      }
    }
  }

  @Override
  public boolean runsUserCode() {
    return runners.stream()
        .flatMap(runner -> runner.getTables().stream())
        .anyMatch(table -> table.layout().hasUserCodec());
  }

  private NamedTable.KeyFilter createKeyFilter(TaskRunner runner) {
    List<String> gateFields = runner.getGateFields();
    return origin.isOwnShard()
            || keys.shardCount() == 1
            || runner.getTask().component().broadcastsRight()
        ? NamedTable.KeyFilter.ALL
        : partitions -> findOwnRows(runner, partitions, gateFields);
  }

  private SlicedIo restoreWaitingRows(Section.WaitingRows section, SnapshotFormat.Blocks blocks) {
    List<RowTarget> targets = new ArrayList<>();
    List<SpilledRun> runs = section.spill().runs();
    for (BufferedInput input : inputs.getBufferedInputs()) {
      if (origin.isOwnShard() && hasEqualFormat(section, input.describe())) {
        input.getBuffer().adoptRuns(runs);
        runs = List.of();
      }
      createTarget(
              section,
              input.getColumns().getMembers(),
              input.getColumns().getLayout(),
              input.getClosingCondition(),
              rows -> {
                if (section.isApplied()) {
                  input.retractRows(rows);
                }
                Batch converted = origin.convertRows.apply(rows);
                // A record that was kept for a corrected jar waits for no seal.
                input.restoreRows(
                    origin.isOwnShard() ? input.deliverClosedReads(converted) : converted);
              })
          .ifPresent(targets::add);
    }
    for (TaskRunner runner : runners) {
      for (Task.Input input : runner.getTask().inputs()) {

        // The state of a task that no longer sorts keeps the rows that a speculation has applied.
        if (!input.handling().isBuffered() && !section.isApplied()) {
          Member member = new Member(runner, input);
          Layout layout = new Layout(input.fields(), List.of());
          createTarget(
                  section,
                  List.of(member),
                  layout,
                  ClosingCondition.of(
                      input.waitTerms(), input.fields(), List.of(member.getSchema())),
                  rows -> new InputPort(member, layout, 0).deliver(origin.convertRows.apply(rows)))
              .ifPresent(targets::add);
        }
      }
    }
    return readRows(runs, section.spill().released(), blocks, targets);
  }

  private static boolean hasEqualFormat(Section.WaitingRows stored, Section.WaitingRows own) {
    return stored.readers().equals(own.readers())
        && stored.fields().equals(own.fields())
        && stored.spill().order().equals(own.spill().order());
  }

  /**
   * Returns nothing unless some of {@code members}, whose rows have {@code layout}, read the
   * section.
   */
  private Optional<RowTarget> createTarget(
      Section.WaitingRows section,
      List<Member> members,
      Layout layout,
      ClosingCondition condition,
      Consumer<Batch> consumer) {
    Map<Integer, Long> storedBits = new LinkedHashMap<>();
    Set<String> readFields = new HashSet<>();
    for (Section.Reader stored : section.readers()) {
      for (int index = 0; index < members.size(); index++) {
        if (origin.isRestored().test(stored.owner().component())
            && members.get(index).continues(stored)) {
          storedBits.put(index, stored.maskBits());
          readFields.addAll(members.get(index).input().fields());
        }
      }
    }
    if (storedBits.isEmpty()) {
      return Optional.empty();
    }
    Schema schema = members.getFirst().getSchema();
    List<Field> fields =
        layout.fields().stream().map(name -> schema.getField(schema.requireIndex(name))).toList();
    StoredRows converter =
        new StoredRows(section.fields(), fields, readFields, inputs.getInheritedVersion());
    int[] targetBits = storedBits.keySet().stream().mapToInt(Integer::intValue).toArray();
    long[] maskBits = storedBits.values().stream().mapToLong(Long::longValue).toArray();
    ClosedRegion released = condition.resolve(sources);
    Layout storedLayout = new Layout(section.fields(), List.of());
    return Optional.of(
        (stored, hasReleasedRows) -> {
          Batch rows =
              Batches.appendColumn(
                  converter.convertFields(stored),
                  storedLayout.convertMask(stored, targetBits, maskBits, ArrayArena.HEAP));
          rows = Batches.select(rows, findOwnInput(members.getFirst(), rows, layout.fields()));
          rows =
              layout.selectRows(
                  members.size() == 1 ? Batches.removeLastColumn(rows) : rows, rows, -1);
          passRows(rows, hasReleasedRows ? released : null, consumer);
        });
  }

  private SlicedIo restoreHeldRows(Section.HeldRows section, SnapshotFormat.Blocks blocks) {
    List<RowTarget> targets = new ArrayList<>();
    List<SpilledRun> runs = section.spill().runs();
    for (TaskRunner runner : findRunners(section.owner())) {
      if (runner.getHeldOutputs().isEmpty()) {
        targets.add(createEmitter(section, runner));
      }
      for (HeldOutputBuffer held : runner.getHeldOutputs()) {
        Section.HeldRows own = held.describe();
        if (!own.stream().equals(section.stream())) {
          continue;
        }
        held.skipRowNumbers(section.nextRowNumber());
        if (origin.isOwnShard() && own.fields().equals(section.fields())) {
          held.getBuffer().adoptRuns(runs);
          runs = List.of();
        }
        StoredRows converter =
            new StoredRows(
                section.fields(),
                held.getOutput().schema().fields(),
                own.fields(),
                inputs.getInheritedVersion());
        targets.add(
            (stored, hasReleasedRows) -> {
              Batch rows =
                  Batches.appendColumn(
                      origin.convertRows.apply(converter.convertFields(stored)),
                      stored.columns().getLast());
              passRows(
                  Batches.select(rows, findOwnOutput(runner, rows, held.getCopiedFields())),
                  hasReleasedRows ? held.getBuffer().getRegion() : null,
                  held.getBuffer()::add);
            });
      }
    }
    return readRows(runs, section.spill().released(), blocks, targets);
  }

  /** Returns a target that emits the held output of a task that no longer waits. */
  private RowTarget createEmitter(Section.HeldRows section, TaskRunner runner) {
    Schema schema = runner.getTask().outputs().getFirst().schema();
    StoredRows converter =
        new StoredRows(
            section.fields(), schema.fields(), schema.getNames(), inputs.getInheritedVersion());
    return (stored, _) -> {
      Batch rows = converter.convertFields(stored);
      runner.emitRows(
          section.stream(), Batches.select(rows, findOwnOutput(runner, rows, schema.getNames())));
    };
  }

  private SlicedIo restoreHeldErrors(Section.HeldRows section, SnapshotFormat.Blocks blocks) {
    List<RowTarget> targets = new ArrayList<>();
    for (TaskRunner runner : findRunners(section.owner())) {
      HeldErrors errors = runner.findHeldErrors().orElse(null);
      if (errors == null) {
        continue;
      }
      if (origin.isOwnShard()) {
        errors.adoptSpill(section.spill());
      }
      StoredRows converter =
          new StoredRows(
              section.fields(),
              errors.getFields(),
              errors.getFieldNames(),
              inputs.getInheritedVersion());
      targets.add(
          (stored, _) -> {
            Batch rows = converter.convertFields(stored);
            errors.getBuffer().add(rows, findOwnRows(runner, rows, errors.getFieldNames()));
          });
    }
    return readRows(
        origin.isOwnShard() ? List.of() : section.spill().runs(),
        section.spill().released(),
        blocks,
        targets);
  }

  /** Passes on the rows, except those in {@code released}. */
  private static void passRows(
      Batch rows, @Nullable ClosedRegion released, Consumer<Batch> consumer) {
    Batch open =
        released == null
            ? rows
            : Batches.select(rows, Batches.findRows(released.findClosed(rows), false));
    if (open.rowCount() > 0) {
      consumer.accept(open);
    }
  }

  private List<TaskRunner> findRunners(Section.Owner stored) {
    return runners.stream()
        .filter(
            runner ->
                origin.isRestored().test(stored.component())
                    && Section.Owner.of(runner.getTask()).continues(stored))
        .toList();
  }

  /**
   * Output that does not copy its key goes to the shard that continues the start of the old shard's
   * range.
   */
  private int[] findOwnOutput(TaskRunner runner, Batch rows, List<String> copiedFields) {
    if (origin.isOwnShard() || copiedFields.containsAll(inputs.getShardFields(runner))) {
      return findOwnRows(runner, rows, copiedFields);
    }
    return Batches.getRange(0, keys.contains(origin.keys().getFirstHash()) ? rows.rowCount() : 0);
  }

  private int[] findOwnInput(Member member, Batch rows, List<String> fields) {
    return member.runner().getTask().component().broadcastsRight() && member.input().index() == 1
        ? Batches.getRange(0, isBroadcastOrigin() ? rows.rowCount() : 0)
        : findOwnRows(member.runner(), rows, fields);
  }

  /**
   * All old shards have the rows and the state of a broadcast input, so this shard takes them from
   * one.
   */
  private boolean isBroadcastOrigin() {
    return origin.keys().contains(keys.getFirstHash());
  }

  /** Returns the rows that belong to this shard; {@code fields} names the leading columns. */
  private int[] findOwnRows(TaskRunner runner, Batch rows, List<String> fields) {
    if (origin.isOwnShard() || keys.shardCount() == 1) {
      return Batches.getRange(0, rows.rowCount());
    }
    int[] columns =
        new Layout(fields, List.of())
            .getColumns(new Layout(inputs.getShardFields(runner), List.of()));
    long[] hashes = Sharding.computeHashes(rows.project(columns), ArrayArena.HEAP);
    boolean[] isOwn = new boolean[rows.rowCount()];
    for (int row = 0; row < isOwn.length; row++) {
      isOwn[row] = keys.contains(hashes[row]);
    }
    return Batches.findRows(isOwn, true);
  }

  private SlicedIo readRows(
      List<SpilledRun> runs,
      @Nullable ClosedRegion released,
      SnapshotFormat.Blocks blocks,
      List<RowTarget> targets) {
    if (targets.isEmpty()) {
      return readBlocks(blocks, List.of());
    }
    BiConsumer<Batch, Boolean> consumer =
        (batch, hasReleasedRows) ->
            targets.forEach(target -> target.accept(batch, hasReleasedRows));
    return SlicedIo.forEach(
            runs,
            run ->
                SlicedIo.forEach(
                    run.blocks(),
                    block ->
                        SlicedIo.of(
                            () ->
                                passRows(
                                    run.readBlock(origin.spillDirectory(), block),
                                    released,
                                    rows -> consumer.accept(rows, released == null)))))
        .andThen(
            () ->
                readBlocks(
                    blocks, List.of(block -> consumer.accept(BatchCodec.decode(block), false))));
  }

  private static SlicedIo readBlocks(
      SnapshotFormat.Blocks blocks, List<TableSnapshot.BlockSink> targets) {
    return () -> {
      byte[] block = blocks.readBlock();
      if (block == null) {
        return true;
      }
      for (TableSnapshot.BlockSink target : targets) {
        target.writeBlock(block);
      }
      return false;
    };
  }
}
