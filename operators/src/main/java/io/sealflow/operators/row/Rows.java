package io.sealflow.operators.row;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchEncoder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lazy view of rows, with the columns of a stream's schema. Columns may be absent (pruned).
 *
 * <p>{@link #select} copies no values. A column is computed and gathered when it is first read, in
 * one pass from the batch that holds it, however many selections lie between. Not thread-safe.
 */
public final class Rows {
  private final int rowCount;
  private final @Nullable LazyColumn[] columns;
  private final ArrayArena arena;

  private Rows(int rowCount, @Nullable LazyColumn[] columns, ArrayArena arena) {
    this.arena = arena;
    this.rowCount = rowCount;
    this.columns = columns;
  }

  /** Returns a view of all columns of {@code batch}. */
  public static Rows of(Batch batch) {
    return of(batch, ArrayArena.HEAP);
  }

  /** Returns a view whose gathered and computed columns are valid until {@code arena} is reset. */
  public static Rows of(Batch batch, ArrayArena arena) {
    BitSet present = new BitSet();
    present.set(0, batch.columns().size());
    return of(batch, present, batch.columns().size(), arena);
  }

  /**
   * Returns a view of a pruned batch.
   *
   * @param present the schema indexes of the batch's columns, in ascending order
   * @param columnCount the size of the schema
   */
  public static Rows of(Batch batch, BitSet present, int columnCount) {
    return of(batch, present, columnCount, ArrayArena.HEAP);
  }

  /** Returns a view of a pruned batch that allocates from {@code arena}. */
  public static Rows of(Batch batch, BitSet present, int columnCount, ArrayArena arena) {
    @Nullable LazyColumn[] columns = new LazyColumn[columnCount];
    int position = 0;
    for (int index = present.nextSetBit(0); index >= 0; index = present.nextSetBit(index + 1)) {
      Column column = batch.getColumn(position++);
      columns[index] = new LazyColumn(() -> column, null);
    }
    return new Rows(batch.rowCount(), columns, arena);
  }

  public int getRowCount() {
    return rowCount;
  }

  public ArrayArena getArena() {
    return arena;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public boolean hasColumn(int index) {
    return columns[index] != null;
  }

  /** Returns true if none of {@code indexes} is absent. */
  public boolean hasColumns(BitSet indexes) {
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      if (columns[index] == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns the column at {@code index}, with one value for each row of this view. */
  public Column getColumn(int index) {
    return getLazyColumn(index).get();
  }

  private LazyColumn getLazyColumn(int index) {
    LazyColumn column = columns[index];
    if (column == null) {
      throw new IllegalStateException("column " + index + " is read but was pruned");
    }
    return column;
  }

  /** Returns the rows {@code indexes[0]} to {@code indexes[count - 1]}. Retains the array. */
  public Rows select(int[] indexes, int count) {
    Selection selection = new Selection(null, indexes, count, arena);
    @Nullable LazyColumn[] selected = new LazyColumn[columns.length];
    for (int index = 0; index < columns.length; index++) {
      LazyColumn column = columns[index];
      selected[index] = column == null ? null : column.select(selection);
    }
    return new Rows(count, selected, arena);
  }

  /** Returns the rows at {@code indexes}, which ascend strictly. Retains the array. */
  public Rows filter(int[] indexes) {
    return filter(indexes, indexes.length);
  }

  /** Returns the rows at the first {@code count} of {@code indexes}, which ascend strictly. */
  public Rows filter(int[] indexes, int count) {
    return count == rowCount ? this : select(indexes, count);
  }

  /** Returns the rows {@code from} to {@code to - 1}. */
  public Rows slice(int from, int to) {
    if (from == 0 && to == rowCount) {
      return this;
    }
    return slice(from, to, arena);
  }

  /** As {@link #slice(int, int)}, as a view that allocates from {@code sliceArena}. */
  public Rows slice(int from, int to, ArrayArena sliceArena) {
    @Nullable LazyColumn[] sliced = new LazyColumn[columns.length];
    for (int index = 0; index < columns.length; index++) {
      LazyColumn column = columns[index];
      sliced[index] =
          column == null ? null : new LazyColumn(() -> column.getRange(from, to, sliceArena), null);
    }
    return new Rows(to - from, sliced, sliceArena);
  }

  /** Returns a view in which all columns except {@code indexes} are absent. */
  public Rows retainColumns(BitSet indexes) {
    @Nullable LazyColumn[] retained = new LazyColumn[columns.length];
    Arrays.setAll(retained, index -> indexes.get(index) ? columns[index] : null);
    return new Rows(rowCount, retained, arena);
  }

  /** Returns a view of the columns at {@code indexes}, in that order. */
  public Rows project(int[] indexes) {
    @Nullable LazyColumn[] projected = new LazyColumn[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      projected[index] = columns[indexes[index]];
    }
    return new Rows(rowCount, projected, arena);
  }

  /** Returns a view with one more column, computed on demand; null appends an absent column. */
  public Rows appendColumn(@Nullable Supplier<Column> supplier) {
    @Nullable LazyColumn[] extended = Arrays.copyOf(columns, columns.length + 1);
    extended[columns.length] = supplier == null ? null : new LazyColumn(supplier, null);
    return new Rows(rowCount, extended, arena);
  }

  /** Returns a view in which the timestamp column {@code index} is rounded down to milliseconds. */
  public Rows roundToMillis(int index) {
    @Nullable LazyColumn[] rounded = columns.clone();
    rounded[index] =
        new LazyColumn(() -> Timestamps.roundToMillis(getColumn(index), rowCount, arena), null);
    return new Rows(rowCount, rounded, arena);
  }

  /** Materializes all columns. */
  public Batch toBatch() {
    List<Column> materialized = new ArrayList<>(columns.length);
    for (int index = 0; index < columns.length; index++) {
      materialized.add(getColumn(index));
    }
    return new Batch(rowCount, materialized);
  }

  /** Materializes the columns {@code indexes}, in ascending order. */
  public Batch toBatch(BitSet indexes) {
    return project(indexes.stream().toArray()).toBatch();
  }

  /** Encodes the rows {@code from} to {@code to - 1}, without materializing their selection. */
  public byte[] encode(int from, int to, BatchEncoder encoder) {
    encoder.beginBatch(to - from, columns.length);
    for (int index = 0; index < columns.length; index++) {
      getLazyColumn(index).writeRange(from, to, encoder);
    }
    return encoder.endBatch();
  }

  /** Returns {@code outer[inner[0]]} to {@code outer[inner[count - 1]]}. */
  public static int[] composeIndexes(int[] outer, int[] inner, int count, ArrayArena arena) {
    int[] composed = arena.allocateInts(count);
    for (int row = 0; row < count; row++) {
      composed[row] = outer[inner[row]];
    }
    return composed;
  }

  private static Column sliceColumn(Column column, int from, int to, ArrayArena arena) {
    if (from == 0 || column.isConstant()) {
      return column;
    }
    long[] values = arena.allocateLongs(to - from);
    System.arraycopy(column.values(), from, values, 0, to - from);
    boolean[] nulls = column.nulls();
    return new Column(
        column.type(),
        values,
        nulls == null ? null : Arrays.copyOfRange(nulls, from, to),
        column.dictionary());
  }

  /** Row indexes into a parent selection, composed with it on first use. */
  private static final class Selection {
    private @Nullable Selection parent;
    private int[] indexes;
    private final int count;
    private final ArrayArena arena;
    private final List<Selection> composedParents = new ArrayList<>(2);
    private final List<Selection> compositions = new ArrayList<>(2);

    Selection(@Nullable Selection parent, int[] indexes, int count, ArrayArena arena) {
      this.arena = arena;
      this.parent = parent;
      this.indexes = indexes;
      this.count = count;
    }

    /** Returns this selection applied after {@code first}, shared by all columns that need it. */
    Selection composeAfter(Selection first) {
      int position = composedParents.indexOf(first);
      if (position < 0) {
        position = compositions.size();
        composedParents.add(first);
        compositions.add(new Selection(first, indexes, count, arena));
      }
      return compositions.get(position);
    }

    int[] getIndexes() {
      if (parent != null) {
        indexes = composeIndexes(parent.getIndexes(), indexes, count, arena);
        parent = null;
      }
      return indexes;
    }
  }

  private static final class LazyColumn implements Supplier<Column> {
    private final Supplier<Column> source;
    private final @Nullable Selection selection;
    private @Nullable Column value;

    LazyColumn(Supplier<Column> source, @Nullable Selection selection) {
      this.source = source;
      this.selection = selection;
    }

    LazyColumn select(Selection next) {
      return selection == null || value != null
          ? new LazyColumn(this, next)
          : new LazyColumn(source, next.composeAfter(selection));
    }

    /** Gathers only the rows {@code from} to {@code to - 1}, unless all are gathered already. */
    Column getRange(int from, int to, ArrayArena arena) {
      return selection == null || value != null
          ? sliceColumn(get(), from, to, arena)
          : source.get().gather(selection.getIndexes(), from, to, arena);
    }

    void writeRange(int from, int to, BatchEncoder encoder) {
      if (selection == null || value != null) {
        encoder.writeColumn(sliceColumn(get(), from, to, ArrayArena.HEAP), null, 0);
      } else {
        encoder.writeColumn(source.get(), selection.getIndexes(), from);
      }
    }

    @Override
    public Column get() {
      if (value == null) {
        Column column = source.get();
        value =
            selection == null
                ? column
                : column.gather(selection.getIndexes(), 0, selection.count, selection.arena);
      }
      return value;
    }
  }
}
