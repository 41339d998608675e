package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.LaneBuffer;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.model.SortKey;
import io.sealflow.operators.Speculation;
import io.sealflow.operators.expression.RadixSorter;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.Slots;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one shuffle that wait for seals. Several tasks share the buffer and its sort if they have
 * the same closing condition and the same {@code order_by}. Each task breaks ties by its own
 * fields.
 */
final class BufferedInput {

  /** A member's port, and its complete order. */
  record Reader(InputPort port, RowOrder order) {}

  /** Readers take turns after this many rows, so that they find shared slots in the cache. */
  private static final int PART_ROW_COUNT = 3 * Slots.CHUNK_ROW_COUNT;

  private final List<Member> members;
  private final Member first;
  private final SharedColumns columns;
  private final Layout layout;
  private final ClosingCondition condition;
  private final RowOrder leadingOrder;
  private final List<Reader> readers = new ArrayList<>();
  private final RowBuffer buffer;
  private final Map<String, SealMap> sources;
  private final @Nullable PreSortBuffer preSortBuffer;
  private final StageEngine.Context context;

  /** Follows each part, because the state of a lane can be many times the size of its rows. */
  private final Runnable evictState;

  private @Nullable TieSorter tieSorter;

  BufferedInput(
      List<Member> members,
      Layout shuffleLayout,
      Map<String, SealMap> sources,
      StageEngine.Context context,
      Runnable evictState) {
    this.evictState = evictState;
    this.members = members;
    this.context = context;
    this.sources = sources;
    first = members.getFirst();
    columns = new SharedColumns(members, shuffleLayout);
    layout = columns.getLayout();
    List<String> fields = layout.fields();
    condition =
        ClosingCondition.of(
            first.input().waitTerms(), fields, List.of(first.runner().getSchema(first.input())));
    leadingOrder = createLeadingOrder(first, layout);
    // Rows of different keys never interact, so ordering by key only makes ties shorter.
    boolean isShared = members.size() > 1;
    List<String> commonGate = new ArrayList<>(fields);
    members.forEach(member -> commonGate.retainAll(member.runner().getTask().gate()));
    Speculation speculation = first.runner().getSpeculation();
    boolean hasLanes = speculation == null && canUseLanes(members);
    List<RowOrder.Key> keys = new ArrayList<>(leadingOrder.appendExactTimes().keys());
    if (hasLanes) {
      keys.addFirst(new RowOrder.Key(layout.getColumnCount(), false));
    }
    RowOrder sharedOrder =
        extendOrder(new RowOrder(keys), isShared ? commonGate : List.of(), layout);
    for (Member member : members) {
      readers.add(
          new Reader(
              columns.createPort(readers.size()),
              extendOrder(sharedOrder, member.runner().getComparedFields(member.input()), layout)));
    }
    RowOrder order = isShared ? sharedOrder : readers.getFirst().order();
    buffer =
        new RowBuffer(
            order, condition.resolve(sources), context.spillDirectory(), context.memoryBudget());
    buffer.setTerms(condition.terms());
    MemoryBudget.Account budget = context.memoryBudget().openAccount();
    if (speculation != null) {
      preSortBuffer =
          new SpeculativeInput(speculation, first, shuffleLayout, layout, buffer, budget);
    } else if (hasLanes) {
      LaneBuffer lanes = LaneKey.createBuffer(members, layout, budget);
      preSortBuffer = new SortedLanes(columns, lanes, buffer, order, budget, this::deliver);
    } else {
      preSortBuffer = null;
    }
  }

  private static boolean canUseLanes(List<Member> members) {
    return members.getFirst().input().handling() == Task.Handling.SORT
        && startsWithTimestamp(members.getFirst())
        && !LaneKey.findFields(members).isEmpty();
  }

  /** Returns whether the order starts with a sealed timestamp. */
  private static boolean startsWithTimestamp(Member member) {
    List<SortKey> orderBy = member.runner().getTask().getSortKeys();
    return !orderBy.isEmpty()
        && member.input().waitTerms().stream()
            .map(term -> term.findTimeField(orderBy.getFirst().field()))
            .allMatch(
                field -> field != null && field.window().getWindowSizes().findAny().isEmpty());
  }

  /** A reader may lack the time field by which the writers are ordered by default. */
  private static RowOrder createLeadingOrder(Member member, Layout layout) {
    Schema schema = member.runner().getSchema(member.input());
    List<RowOrder.Key> keys = new ArrayList<>();
    for (SortKey key : member.runner().getTask().getSortKeys()) {
      if (schema.indexOf(key.field()) >= 0) {
        keys.add(
            new RowOrder.Key(
                layout.requireColumn(key.field()),
                key.descending(),
                member.runner().getTask().component().signature().hasMixedPrecisions(key.field())));
      }
    }
    return new RowOrder(keys);
  }

  private static RowOrder extendOrder(RowOrder order, List<String> fields, Layout layout) {
    List<RowOrder.Key> keys = new ArrayList<>(order.keys());
    for (String field : fields) {
      int column = layout.requireColumn(field);
      if (keys.stream().noneMatch(key -> key.column() == column)) {
        keys.add(new RowOrder.Key(column, false));
      }
    }
    return new RowOrder(keys);
  }

  Member getFirstMember() {
    return first;
  }

  RowBuffer getBuffer() {
    return buffer;
  }

  /** Returns the order by {@link Task#getSortKeys} alone. */
  RowOrder getLeadingOrder() {
    return leadingOrder;
  }

  /** Returns the port of the only member. */
  InputPort getPort() {
    return readers.getFirst().port();
  }

  /** Accepts a batch in the layout of the shuffle. */
  void accept(Batch shuffled) {
    if (preSortBuffer != null) {
      preSortBuffer.acceptRows(shuffled);
      return;
    }
    buffer.add(deliverClosedReads(columns.selectRows(shuffled)));
  }

  /** Delivers the rows of an unsealed reader whose wait is over, and returns the others. */
  Batch deliverClosedReads(Batch rows) {
    if (first.input().handling() != Task.Handling.UNSEALED_READ) {
      return rows;
    }
    boolean[] closed = buffer.getRegion().findClosed(rows);
    getPort().deliver(Batches.select(rows, Batches.findRows(closed, true)));
    return Batches.select(rows, Batches.findRows(closed, false));
  }

  /** Returns the work that must precede the release of what {@code sources} close. */
  SlicedTask prepareRelease(Map<String, SealMap> sources) {
    return preSortBuffer == null
        ? SlicedTask.DONE
        : preSortBuffer.prepareRelease(condition.resolve(sources));
  }

  SortedRows release(Map<String, SealMap> sources) {
    return buffer.release(condition.resolve(sources));
  }

  /** Returns the work of delivering the rows that {@code sources} close. */
  SlicedTask deliverClosedRows(Map<String, SealMap> sources) {
    if (readers.size() == 1) {
      return SlicedTask.forEachSlice(release(sources), this::deliver);
    }
    ClosedRegion previous = buffer.getRegion();
    SortedRows rows = release(sources);
    tieSorter =
        new TieSorter(
            rows,
            buffer.getOrder(),
            buffer.getRegion(),
            readers,
            order ->
                new RowBuffer(order, previous, context.spillDirectory(), context.memoryBudget()),
            this::deliver);
    // Its sort buffers would otherwise stay in the heap until the next step.
    return tieSorter.andThen(
        () -> {
          tieSorter = null;
          return true;
        });
  }

  private void deliver(SortedRows.Slice slice) {
    boolean hasOwnOrders = readers.size() > 1 && slice.hasTies();
    int[] rows = slice.rows();
    int partRowCount = hasOwnOrders ? rows.length : PART_ROW_COUNT;
    for (int from = 0; from < rows.length; from += partRowCount) {
      for (Reader reader : readers) {
        if (hasOwnOrders) {
          RadixSorter.sortRows(slice.batch(), rows, reader.order());
        }
        reader
            .port()
            .deliver(slice.batch(), rows, from, Math.min(rows.length, from + partRowCount));
      }
      evictState.run();
    }
  }

  /**
   * Returns the work of telling the members that are released by prefix how far all rows have been
   * delivered.
   */
  SlicedTask advanceTime() {
    SlicedTask work = SlicedTask.DONE;
    for (Member member : members) {
      OptionalLong closedTime = findClosedTime(member.runner());
      if (closedTime.isPresent()) {
        work = work.andThen(member.runner().advanceTime(closedTime.getAsLong()));
      }
    }
    return work;
  }

  /** Returns nothing unless {@code runner} is a member that is released by prefix. */
  OptionalLong findClosedTime(TaskRunner runner) {
    String timeField = runner.getTask().timeField();
    return timeField != null && members.stream().map(Member::runner).anyMatch(runner::equals)
        ? OptionalLong.of(condition.resolve(sources).getClosedTime(layout.requireColumn(timeField)))
        : OptionalLong.empty();
  }

  boolean hasWaitingRows(String component) {
    List<TaskRunner> runners =
        members.stream()
            .map(Member::runner)
            .filter(runner -> runner.getTask().getName().equals(component))
            .toList();
    if (runners.isEmpty()) {
      return false;
    }
    return !buffer.isEmpty()
        || runners.stream().anyMatch(TaskRunner::holdsOutputForCustomCode)
        || (preSortBuffer != null
            && Stream.concat(
                    preSortBuffer.getWaitingBatches().stream(),
                    preSortBuffer.getAppliedBatches().stream())
                .anyMatch(batch -> batch.get().rowCount() > 0));
  }

  ClosingCondition getClosingCondition() {
    return condition;
  }

  SharedColumns getColumns() {
    return columns;
  }

  Section.WaitingRows describe() {
    return columns.describe(false, Section.Spill.of(buffer));
  }

  SnapshotFormat.Contents getWaitingContents() {
    List<Supplier<Batch>> batches = new ArrayList<>(buffer.getBatches());
    batches.addAll(preSortBuffer == null ? List.of() : preSortBuffer.getWaitingBatches());
    return SnapshotFormat.Contents.ofBatches(describe(), batches);
  }

  SnapshotFormat.Contents getAppliedContents() {
    return SnapshotFormat.Contents.ofBatches(
        columns.describe(true, Section.Spill.NONE),
        preSortBuffer == null ? List.of() : preSortBuffer.getAppliedBatches());
  }

  void restoreRegion(Map<String, SealMap> sources) {
    buffer.restoreRegion(condition.resolve(sources));
  }

  /** Undoes rows in the layout of {@link #getColumns} that a speculation had applied. */
  void retractRows(Batch rows) {
    for (int index = 0; index < members.size(); index++) {
      Rows applied = readers.get(index).port().selectRows(rows);
      if (applied.getRowCount() > 0) {
        members.get(index).runner().retractRows(applied);
      }
    }
  }

  /** Accepts open rows in the layout of {@link #getColumns}. */
  void restoreRows(Batch rows) {
    if (preSortBuffer == null) {
      buffer.add(rows);
    } else {
      preSortBuffer.restoreRows(rows);
    }
  }

  /** Closes all buffers but that of {@link #getBuffer}. */
  void closeAuxiliaryBuffers() {
    if (tieSorter != null) {
      tieSorter.close();
    }
    if (preSortBuffer != null) {
      preSortBuffer.close();
    }
  }
}
