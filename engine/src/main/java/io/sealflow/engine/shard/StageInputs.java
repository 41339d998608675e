package io.sealflow.engine.shard;

import io.sealflow.api.Field;
import io.sealflow.operators.RecordVersions;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Routes the rows of each shuffle to operators, buffers and outputs. */
final class StageInputs {
  private final List<Consumer<Batch>> routes = new ArrayList<>();
  private final List<BufferedInput> bufferedInputs = new ArrayList<>();
  private final List<FoldedLanes> foldedLanes = new ArrayList<>();
  private final Map<TaskRunner, List<String>> shardFields = new HashMap<>();
  private final List<TaskRunner> runners;
  private final Map<String, SealMap> sources;
  private final StageEngine.Context context;
  private final Runnable evictState;
  private final RecordVersions recordVersions;

  StageInputs(
      List<Shuffle> shuffles,
      List<TaskRunner> runners,
      StageOutputs outputs,
      Map<String, SealMap> sources,
      StageEngine.Context context,
      Runnable evictState) {
    this.runners = runners;
    this.sources = sources;
    this.context = context;
    this.evictState = evictState;
    recordVersions = outputs.getRecordVersions();
    for (Shuffle shuffle : shuffles) {
      routes.add(
          switch (shuffle) {
            case Shuffle.Records records -> createRoute(records);
            case Shuffle.Partials partials -> createRoute(partials);
            case Shuffle.SinkRecords sink -> rows -> outputs.writeOutput(sink.output(), rows);
            case Shuffle.Errors errors -> rows -> outputs.writeOutput(errors.output(), rows);
          });
    }
  }

  private Consumer<Batch> createRoute(Shuffle.Partials partials) {
    Consumer<Batch> records = createRoute(partials.records());
    TaskRunner runner = runners.get(partials.getTask());
    Consumer<Batch> merge =
        runner.createKeySamplers().createPartialRoute().andThen(runner::mergePartials);
    int recordColumnCount = partials.records().fields().size();
    return rows -> (rows.columns().size() == recordColumnCount ? records : merge).accept(rows);
  }

  private Consumer<Batch> createRoute(Shuffle.Records records) {
    Layout layout = new Layout(records.fields(), records.subsets());
    List<Consumer<Batch>> targets = new ArrayList<>();
    Map<Object, List<Member>> sharing = new LinkedHashMap<>();
    Map<List<Field>, List<Member>> folds = new LinkedHashMap<>();
    for (Shuffle.Port port : records.ports()) {
      TaskRunner runner = runners.get(port.task());
      Task task = runner.getTask();
      Task.Input input = task.inputs().get(port.input());
      Member member = new Member(runner, input);
      if (!records.isBroadcast()) {
        shardFields.put(runner, records.shardFields());
      }
      targets.add(runner.createKeySamplers().createRecordRoute(member, layout));
      List<Field> laneFields = LaneKey.findFields(List.of(member));
      if (!input.handling().isBuffered() && runner.isTableShared()) {
        // The owner of a shared table gets its rows through the task that shares it.
        continue;
      }
      if (input.handling() == Task.Handling.FOLD && !laneFields.isEmpty()) {
        folds.computeIfAbsent(laneFields, _ -> new ArrayList<>()).add(member);
      } else if (!input.handling().isBuffered()) {
        targets.add(
            new InputPort(member, layout, layout.getMaskBits(List.of(input.stream())))::deliver);
      } else {
        sharing.computeIfAbsent(task.getSortIdentity(input), _ -> new ArrayList<>()).add(member);
      }
    }
    for (List<Member> members : folds.values()) {
      foldedLanes.add(
          new FoldedLanes(members, layout, context.memoryBudget().openAccount(), evictState));
      targets.addFirst(foldedLanes.getLast()::acceptRows);
    }
    for (List<Member> members : sharing.values()) {
      bufferedInputs.add(new BufferedInput(members, layout, sources, context, evictState));
      // A buffer copies the batch before an operator's state evicts it from the CPU cache.
      targets.addFirst(
          RemovedFieldMask.createRoute(recordVersions, bufferedInputs.getLast(), layout));
    }
    return raiseVersions(records, rows -> targets.forEach(target -> target.accept(rows)));
  }

  /** Applies {@link RecordVersions#minVersions}, which is equal for all ports of a shuffle. */
  private Consumer<Batch> raiseVersions(Shuffle.Records records, Consumer<Batch> route) {
    Shuffle.Port port = records.ports().getFirst();
    long minVersion =
        recordVersions.getMinVersion(runners.get(port.task()).getTask().component(), port.input());
    int column = records.fields().indexOf(RecordVersions.FIELD.name());
    if (minVersion == 0 || column < 0) {
      return route;
    }
    return rows -> {
      long[] versions =
          Arrays.stream(rows.getColumn(column).values(), 0, rows.rowCount())
              .map(version -> Math.max(version, minVersion))
              .toArray();
      List<Column> columns = new ArrayList<>(rows.columns());
      columns.set(column, Column.of(RecordVersions.FIELD.type(), versions));
      route.accept(new Batch(rows.rowCount(), columns));
    };
  }

  void accept(int shuffle, Batch rows) {
    routes.get(shuffle).accept(rows);
  }

  void closeUnspillableRows() {
    bufferedInputs.forEach(BufferedInput::closeAuxiliaryBuffers);
    foldedLanes.forEach(FoldedLanes::close);
  }

  List<FoldedLanes> getFoldedLanes() {
    return foldedLanes;
  }

  List<BufferedInput> getBufferedInputs() {
    return bufferedInputs;
  }

  /** Returns the fields whose hash selects the shard of the task's partitions. */
  List<String> getShardFields(TaskRunner runner) {
    return Objects.requireNonNull(shardFields.get(runner));
  }

  long getInheritedVersion() {
    return recordVersions.inherited();
  }
}
