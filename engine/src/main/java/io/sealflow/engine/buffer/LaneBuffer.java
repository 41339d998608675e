package io.sealflow.engine.buffer;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds rows in the {@link Lanes} of their keys, unsorted and packed, in arrays that it reuses. It
 * cannot spill; its owner empties it instead.
 */
public final class LaneBuffer implements AutoCloseable {
  /** All buffers of a thread use the same few arrays, which therefore stay in the cache. */
  private static final ThreadLocal<ArrayArena> WRITE_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  private static final ThreadLocal<ArrayArena> READ_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  private final List<Field> keyFields;
  private final int[] keyColumns;
  private final List<FieldType> types;
  private final MemoryBudget.Account budget;
  private final LaneRows rows = new LaneRows();

  /** For each column its values, and then its null flags. */
  private final PackedLanes packed;

  private final Map<Integer, LaneStrings> strings = new TreeMap<>();
  private long reportedBytes;

  /**
   * Creates a buffer for batches with columns of {@code types}, whose {@code keyColumns} are {@code
   * keyFields}.
   */
  public LaneBuffer(
      List<FieldType> types, List<Field> keyFields, int[] keyColumns, MemoryBudget.Account budget) {
    this.types = types;
    this.keyFields = keyFields;
    this.keyColumns = keyColumns;
    this.budget = budget;
    packed = new PackedLanes(rows, 2 * types.size());
    IntStream.range(0, types.size())
        .filter(column -> types.get(column) == FieldType.STRING)
        .forEach(column -> strings.put(column, new LaneStrings()));
  }

  /** Returns the lane of each row, in an array of {@code arena}. */
  public long[] computeLanes(Batch batch, ArrayArena arena) {
    long[] lanes = arena.allocateLongs(batch.rowCount());
    Lanes.computeLanes(keyFields, batch.project(keyColumns), lanes);
    return lanes;
  }

  /** Copies the rows of {@code batch}. */
  public void addRows(Batch batch) {
    if (batch.rowCount() == 0) {
      return;
    }
    ArrayArena arena = WRITE_ARENA.get();
    arena.reset();
    long[] lanes = computeLanes(batch, arena);
    List<Column> integers = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      Column column = batch.getColumn(index);
      integers.add(
          column.type() == FieldType.STRING
              ? encodeStrings(index, column, batch.rowCount(), arena)
              : column);
      integers.add(encodeNulls(column.nulls(), batch.rowCount(), arena));
    }
    packed.appendRows(new Batch(batch.rowCount(), integers), lanes);
    strings.forEach(
        (index, column) ->
            column.addReferences(batch.getColumn(index), batch.rowCount(), lanes, rows));
    reportMemory();
  }

  private Column encodeStrings(int index, Column source, int rowCount, ArrayArena arena) {
    LaneStrings column = Objects.requireNonNull(strings.get(index));
    if (column.isDictionaryFull(source)) {
      column.replaceCodes(
          rows, lane -> packed.readLane(lane, ArrayArena.HEAP).getColumn(2 * index).values());
    }
    return column.encode(source, rowCount, arena);
  }

  private static Column encodeNulls(boolean @Nullable [] nulls, int rowCount, ArrayArena arena) {
    if (nulls == null) {
      return LaneStrings.createConstant(0, rowCount, arena);
    }
    long[] flags = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      flags[row] = nulls[row] ? 1 : 0;
    }
    return Column.of(FieldType.INT64, flags);
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  public int getRowCount(int lane) {
    return rows.getRowCount(lane);
  }

  /** Returns whether the owner should remove all rows, before a lane becomes too large a batch. */
  public boolean hasLongStrings() {
    for (LaneStrings column : strings.values()) {
      if (column.hasLongStrings()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the rows of a lane that is not empty, in arrays that the next call to any buffer of the
   * thread overwrites.
   */
  public Batch getLane(int lane) {
    ArrayArena arena = READ_ARENA.get();
    arena.reset();
    Batch integers = packed.readLane(lane, arena);
    int rowCount = integers.rowCount();
    List<Column> columns = new ArrayList<>(types.size());
    for (int index = 0; index < types.size(); index++) {
      Column values = integers.getColumn(2 * index);
      boolean[] nulls = decodeNulls(integers.getColumn(2 * index + 1), rowCount);
      LaneStrings stringColumn = strings.get(index);
      columns.add(
          stringColumn != null
              ? stringColumn.decode(lane, values, nulls, rowCount, arena)
              : new Column(
                  types.get(index),
                  values.values(),
                  nulls,
                  Column.NO_DICTIONARY,
                  values.isConstant() && nulls == null));
    }
    return new Batch(rowCount, columns);
  }

  private static boolean @Nullable [] decodeNulls(Column flags, int rowCount) {
    long[] values = flags.values();
    if (flags.isConstant() && values[0] == 0) {
      return null;
    }
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = values[row] != 0;
    }
    return nulls;
  }

  /** Removes the rows in the bitmap {@code removed} from {@code lane}. */
  public void removeRows(int lane, long[] removed) {
    int rowCount = rows.getRowCount(lane);
    int keptCount = rowCount - Bitmaps.countRows(removed, rowCount);
    // The last kept rows fill the gaps before the new end, so the others do not move.
    int[] gaps =
        Bitmaps.toIndexes(Arrays.copyOf(removed, Math.ceilDiv(keptCount, Long.SIZE)), keptCount);
    int[] keptRows =
        Bitmaps.toIndexes(Bitmaps.subtract(Bitmaps.createFull(rowCount), removed), rowCount);
    retainRows(
        lane, keptCount, Arrays.copyOfRange(keptRows, keptCount - gaps.length, keptCount), gaps);
  }

  public void clearLane(int lane) {
    retainRows(lane, 0, new int[0], new int[0]);
  }

  private void retainRows(int lane, int keptCount, int[] sources, int[] targets) {
    strings
        .values()
        .forEach(
            column -> column.retainRows(lane, rows.getRowCount(lane), keptCount, sources, targets));
    rows.retainRows(lane, keptCount, sources, targets);
  }

  /** After a round of removals, frees what recent rounds have not needed. */
  public void trimMemory() {
    rows.trimMemory(!budget.allowsMoreRows());
    if (rows.getRowCount() == 0) {
      strings.values().forEach(LaneStrings::clear);
    }
    reportMemory();
  }

  /** Returns all rows. Each batch is valid as that of {@link #getLane} is. */
  public List<Supplier<Batch>> getBatches() {
    return IntStream.range(0, Lanes.COUNT)
        .filter(lane -> getRowCount(lane) > 0)
        .<Supplier<Batch>>mapToObj(lane -> () -> getLane(lane))
        .toList();
  }

  private void reportMemory() {
    long byteCount = rows.getMemoryBytes();
    for (LaneStrings column : strings.values()) {
      byteCount += column.estimateBytes(rows.getRowCount());
    }
    budget.addUsage(byteCount - reportedBytes);
    reportedBytes = byteCount;
  }

  /** Drops all rows and frees their memory. The buffer can be used again. */
  @Override
  public void close() {
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      clearLane(lane);
    }
    rows.trimMemory(true);
    trimMemory();
  }
}
