package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.model.SlidingWindow;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Keeps a fold from opening ever more windows while no step closes any. Once the node's window
 * state is full, the rows of all but the two earliest windows wait in a buffer, which can spill,
 * until the step that closes them. A fold is commutative and emits only at the close, so its output
 * is the same.
 */
final class PostponedFold {
  /** The window that closes next, and the one that disordered rows have already opened. */
  private static final int FOLDED_WINDOW_COUNT = 2;

  private final Member member;
  private final Layout layout;
  private final int[] inputColumns;
  private final InputPort port;
  private final ClosingCondition condition;
  private final PartitionTable table;
  private final int foldedWindowCount;

  /** Returns the greatest time of a row in the window with the given values. */
  private final ToLongFunction<Batch> lastTimeOfWindow;

  private final int timeColumn;
  private final MemoryBudget budget;
  private final RowBuffer buffer;

  /** Creates the buffer of {@code member}, whose finest window field is {@code field}. */
  static PostponedFold ofWindows(
      Member member,
      List<String> windowFields,
      String field,
      Map<String, SealMap> sources,
      StageEngine.Context context) {
    int column = windowFields.indexOf(field);
    return new PostponedFold(
        member,
        field,
        FOLDED_WINDOW_COUNT,
        window -> window.getColumn(column).getMillis(0),
        sources,
        context);
  }

  /**
   * Creates the buffer of a sliding aggregate, whose table numbers its panes and keeps the closed
   * ones of a window.
   */
  static PostponedFold ofPanes(
      Member member,
      SlidingWindow sliding,
      Map<String, SealMap> sources,
      StageEngine.Context context) {
    return new PostponedFold(
        member,
        sliding.timeField(),
        sliding.getPaneCount() + FOLDED_WINDOW_COUNT,
        pane -> (pane.getColumn(0).values()[0] + 1) * sliding.everyMillis() - 1,
        sources,
        context);
  }

  private PostponedFold(
      Member member,
      String timeField,
      int foldedWindowCount,
      ToLongFunction<Batch> lastTimeOfWindow,
      Map<String, SealMap> sources,
      StageEngine.Context context) {
    this.member = member;
    this.foldedWindowCount = foldedWindowCount;
    this.lastTimeOfWindow = lastTimeOfWindow;
    List<String> fields = member.runner().getDeliveredFields(member.input());
    layout = new Layout(fields, List.of());
    inputColumns = fields.stream().mapToInt(member.getSchema()::requireIndex).toArray();
    port = new InputPort(member, layout, 0);
    condition =
        ClosingCondition.of(member.input().waitTerms(), fields, List.of(member.getSchema()));
    table = member.runner().getTables().getLast().table();
    timeColumn = layout.requireColumn(timeField);
    budget = context.memoryBudget();

    RowOrder order =
        new RowOrder(
            IntStream.concat(IntStream.of(timeColumn), IntStream.range(0, fields.size()))
                .distinct()
                .mapToObj(column -> new RowOrder.Key(column, false))
                .toList());
    buffer = new RowBuffer(order, condition.resolve(sources), context.spillDirectory(), budget);
  }

  /**
   * Returns those of {@code rows}, which have the input's schema, that are to be folded now, and
   * keeps the others.
   */
  Rows admitRows(Rows rows) {
    List<Batch> windows =
        budget.isWindowStateFull() ? table.getFirstWindows(foldedWindowCount) : List.of();
    if (windows.size() < foldedWindowCount) {
      return rows;
    }
    long lastTime = lastTimeOfWindow.applyAsLong(windows.getLast());
    Batch batch = rows.project(inputColumns).toBatch();
    Column times = batch.getColumn(timeColumn);
    boolean[] isAdmitted = buffer.getRegion().findClosed(batch);
    for (int row = 0; row < isAdmitted.length; row++) {
      isAdmitted[row] |= times.getMillis(row) <= lastTime;
    }
    buffer.add(batch, Batches.findRows(isAdmitted, false));
    return rows.filter(Batches.findRows(isAdmitted, true));
  }

  /** Returns the work of folding the rows that {@code sources} close. */
  SlicedTask release(Map<String, SealMap> sources) {
    return SlicedTask.forEachSlice(
        buffer.release(condition.resolve(sources)),
        slice -> member.runner().applyRows(member.input(), port.selectRows(slice.toBatch())));
  }

  /** Folds some rows before their close. The buffer must not be empty. */
  void foldBatch() {
    table.splitOversizedRanges();
    member.runner().applyRows(member.input(), port.selectRows(buffer.removeBatch()));
  }

  RowBuffer getBuffer() {
    return buffer;
  }

  Section.WaitingRows describe() {
    return new Section.WaitingRows(
        List.of(member.describe(0)), layout.fields(), false, Section.Spill.of(buffer));
  }

  SnapshotFormat.Contents getContents() {
    return SnapshotFormat.Contents.ofBatches(describe(), buffer.getBatches());
  }

  void restoreRegion(Map<String, SealMap> sources) {
    buffer.restoreRegion(condition.resolve(sources));
  }
}
