package io.sealflow.engine.shard;

import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.plan.Plan;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.StagePlan;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.ForwardingEngine;
import io.sealflow.protocol.engine.StageEngine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sorts input whose batches each span many windows by window, so that most windows stay idle and
 * can spill. An unordered stage accepts its rows in any order.
 */
public final class WindowSortingEngine extends ForwardingEngine {
  /** Input in time order has a current and a previous window. */
  private static final int MAX_DIRECT_WINDOW_COUNT = 2;

  /** A feed with partial results has two layouts. */
  private record Route(int feed, int columnCount) {}

  private final Plan plan;
  private final StagePlan stage;
  private final Context context;
  private final Map<Route, RowBuffer> buffers = new LinkedHashMap<>();
  private @Nullable SlicedTask release;

  public WindowSortingEngine(StageEngine engine, Plan plan, int stageIndex, Context context) {
    super(engine);
    this.plan = plan;
    this.context = context;
    stage = plan.stages().get(stageIndex);
  }

  @Override
  public boolean postponeRows(int feed, Batch rows) {
    Route route = new Route(feed, rows.columns().size());
    RowOrder order =
        new RowOrder(
            findWindowColumns(route).stream()
                .map(column -> new RowOrder.Key(column, false))
                .toList());
    if (order.keys().isEmpty() || !hasManyWindows(rows, order)) {
      return false;
    }
    buffers
        .computeIfAbsent(
            route,
            _ ->
                new RowBuffer(
                    order,
                    ClosedRegion.ofAllRows(false),
                    context.spillDirectory(),
                    context.memoryBudget()))
        .add(rows);
    return true;
  }

  @Override
  public boolean applyPostponedRows() {
    if (release == null) {
      release = SlicedTask.DONE;
      for (Map.Entry<Route, RowBuffer> entry : buffers.entrySet()) {
        release =
            release.andThen(
                SlicedTask.forEachSlice(
                    entry.getValue().release(ClosedRegion.ofAllRows(true)),
                    slice -> engine.acceptRows(entry.getKey().feed, slice.toBatch())));
      }
    }
    boolean isComplete = release.proceed();
    if (isComplete) {
      closeBuffers();
    }
    return isComplete;
  }

  @Override
  public void close() {
    closeBuffers();
    engine.close();
  }

  private void closeBuffers() {
    buffers.values().forEach(RowBuffer::close);
    buffers.clear();
    release = null;
  }

  private List<Integer> findWindowColumns(Route route) {
    Shuffle shuffle = stage.shuffles().get(plan.feeds().get(route.feed).shuffle());
    List<String> fields =
        switch (shuffle) {
          case Shuffle.Records records -> records.fields();
          case Shuffle.Partials partials ->
              route.columnCount == partials.records().fields().size()
                  ? partials.records().fields()
                  : stage.tasks().get(partials.getTask()).gate();
          case Shuffle.SinkRecords _, Shuffle.Errors _ -> List.of();
        };
    return shuffle.getPorts().stream()
        .map(port -> stage.tasks().get(port.task()))
        .flatMap(
            task ->
                task.gate().stream()
                    .filter(
                        field ->
                            task.freeTerms().stream()
                                .anyMatch(term -> term.findTimeField(field) != null)))
        .map(fields::indexOf)
        .filter(column -> column >= 0)
        .distinct()
        .toList();
  }

  private static boolean hasManyWindows(Batch rows, RowOrder order) {
    List<Integer> firstRows = new ArrayList<>();
    for (int index = 0;
        index < rows.rowCount() && firstRows.size() <= MAX_DIRECT_WINDOW_COUNT;
        index++) {
      int row = index;
      if (firstRows.stream().noneMatch(first -> order.compare(rows, first, rows, row) == 0)) {
        firstRows.add(row);
      }
    }
    return firstRows.size() > MAX_DIRECT_WINDOW_COUNT;
  }
}
