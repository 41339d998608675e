package io.sealflow.operators.keyed;

import io.sealflow.operators.InputTimes;
import io.sealflow.operators.Speculation;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.ChunkLimiter;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides input into chunks, and closes the tables of an {@link OperatorLogic}. */
public class KeyedOperator implements StatefulOperator {

  /** All operators of a thread use the same few arrays, which therefore stay in the cache. */
  private static final ThreadLocal<ArrayArena> CHUNK_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  private final OperatorContext context;
  private final List<BitSet> readColumns;
  private final OperatorLogic logic;

  /** Created late, because the owner of a borrowed table may follow this operator. */
  private @Nullable ChunkLimiter limiter;

  private boolean isSpeculative;
  private BooleanSupplier close = () -> true;

  /** Creates an operator. Errors show only {@code readColumns}, whatever else the rows carry. */
  public KeyedOperator(OperatorContext context, List<BitSet> readColumns, OperatorLogic logic) {
    this.context = context;
    this.readColumns = readColumns;
    this.logic = logic;
  }

  /**
   * Calls {@code consumer} with consecutive chunks of {@code rows}. A chunk, and what is computed
   * from it, is valid only during that call, which must not visit chunks itself.
   */
  public static void visitChunks(Rows rows, Consumer<Rows> consumer) {
    ArrayArena arena = CHUNK_ARENA.get();
    for (int from = 0; from < rows.getRowCount(); from += Slots.CHUNK_ROW_COUNT) {
      arena.reset();
      int to = Math.min(rows.getRowCount(), from + Slots.CHUNK_ROW_COUNT);
      consumer.accept(rows.slice(from, to, arena));
    }
  }

  @Override
  public void process(int input, Rows rows) {
    context.selectInput(input);
    Rows readRows = rows.retainColumns(readColumns.get(input));
    if (isSpeculative) {
      // A speculation reads the state between its calls, and its partitions are small.
      visitChunks(readRows, chunk -> logic.processChunk(input, chunk));
      return;
    }
    visitLimitedChunks(readRows, chunk -> logic.processChunk(input, chunk));
  }

  /** As {@link #process}, until the logic stops. Returns the count of applied rows. */
  protected int processUntilStop(int input, Rows rows) {
    context.selectInput(input);
    return visitLimitedPrefix(
        rows.retainColumns(readColumns.get(input)), chunk -> logic.processPrefix(input, chunk));
  }

  /** As {@link #visitChunks}, but bounds the growth of each chunk, and evicts between them. */
  private void visitLimitedChunks(Rows rows, Consumer<Rows> consumer) {
    visitLimitedPrefix(
        rows,
        chunk -> {
          consumer.accept(chunk);
          return chunk.getRowCount();
        });
  }

  /** Returns the count of applied rows, after the first chunk that is applied only in part. */
  private int visitLimitedPrefix(Rows rows, ToIntFunction<Rows> applyChunk) {
    ArrayArena arena = CHUNK_ARENA.get();
    for (int from = 0, to; from < rows.getRowCount(); from = to) {
      to = Math.min(rows.getRowCount(), from + getLimiter().beginChunk(logic.getCreatedRowBytes()));
      arena.reset();
      int appliedCount = applyChunk.applyAsInt(rows.slice(from, to, arena));
      getLimiter().endChunk(Math.max(1, appliedCount));
      if (appliedCount < to - from) {
        return from + appliedCount;
      }
    }
    return rows.getRowCount();
  }

  private ChunkLimiter getLimiter() {
    if (limiter == null) {
      limiter = new ChunkLimiter(getTables().stream().map(NamedTable::table).toList());
    }
    return limiter;
  }

  @Override
  public int getMaxRowCount() {
    return getLimiter().getMaxRowCount(logic.getCreatedRowBytes());
  }

  @Override
  public boolean requestState(int input, Rows rows) {
    // The logic of a sliding aggregate appends its window fields itself.
    return context.getGate().getColumns(input).stream()
            .allMatch(column -> column < rows.getColumnCount() && rows.hasColumn(column))
        && requestKeys(context.getGate().getKeys(input, rows));
  }

  @Override
  public boolean requestPartialState(Rows partials) {
    return requestKeys(
        partials.project(IntStream.range(0, context.getGate().fields().size()).toArray()));
  }

  /** Only the logic knows the keys of the tables that have more fields than the gate. */
  private boolean requestKeys(Rows keys) {
    boolean isRequested = false;
    for (NamedTable named : getTables()) {
      if (named.table().isCold() && named.table().getFields().equals(context.getGate().fields())) {
        isRequested |= named.table().requestKeys(keys.toBatch());
      }
    }
    return isRequested;
  }

  @Override
  public void selectVersion(long version) {
    logic.selectVersion(version);
  }

  @Override
  public void mergePartials(Rows partials) {
    context.selectInput(0);
    visitLimitedChunks(partials, logic::mergeChunk);
  }

  @Override
  public Speculation getSpeculation() {
    isSpeculative = true;
    return logic.getSpeculation();
  }

  @Override
  public void beginClose(PartitionSelector selector, boolean isStateRetained) {
    close = context.closePartitions(selector, isStateRetained);
  }

  @Override
  public boolean continueClose() {
    return close.getAsBoolean();
  }

  @Override
  public boolean advanceTime(long timeMillis) {
    return logic.advanceTime(timeMillis);
  }

  @Override
  public BooleanSupplier advanceInput(int input, InputTimes previous, InputTimes times) {
    return logic.advanceInput(input, previous, times);
  }

  @Override
  public BooleanSupplier settleState(long timeMillis) {
    return logic.settleState(timeMillis);
  }

  @Override
  public void retractRows(Rows rows) {
    visitChunks(rows, logic::retractChunk);
  }

  @Override
  public String formatKey(int input, Rows rows) {
    return context.getGate().formatKey(input, rows, 0);
  }

  @Override
  public String formatPartialKey(Rows partials, int row) {
    return context.getGate().formatKey(partials, row);
  }

  @Override
  public List<NamedTable> getTables() {
    return Stream.concat(
            context.getTables().stream().map(OperatorContext.RegisteredTable::named),
            Stream.concat(context.getBorrowedTables().stream(), logic.getBorrowedTables().stream()))
        .toList();
  }

  @Override
  public SlicedIo finishRestore() {
    context.onRestore();
    return logic.onRestore();
  }

  @Override
  public long getPartitionCount() {
    long totalCount = 0;
    for (OperatorContext.RegisteredTable each : context.getTables()) {
      long count = each.named().table().getPartitionCount();
      if (each.named().name().equals(OperatorContext.MAIN_TABLE)) {
        return count;
      }
      totalCount += count;
    }
    // An interval join has a table for each side, and a sliding aggregate one of panes or windows.
    return totalCount;
  }
}
