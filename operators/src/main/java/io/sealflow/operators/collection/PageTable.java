package io.sealflow.operators.collection;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbered pages of state that belongs to the partitions of another table. Each page is a partition
 * itself, so it is evicted, checkpointed, resharded and closed like any other state. A stored page
 * must not change.
 */
public final class PageTable<T> {
  private static final int ACCESSES_PER_EVICTION = 16;

  private final PartitionTable table;
  private final int pageObject;
  private long accessCount;

  /**
   * Creates the table, which closes after those that exist already.
   *
   * @param extraKeyFields those of the other table's key that follow the gate
   * @param addPageObject adds the page to a layout, and returns its index
   */
  public PageTable(
      OperatorContext context,
      String name,
      List<Field> extraKeyFields,
      ToIntFunction<StateLayout> addPageObject) {
    StateLayout layout = new StateLayout();
    pageObject = addPageObject.applyAsInt(layout);
    List<Field> fields =
        Stream.concat(extraKeyFields.stream(), Stream.of(Field.of("$page", FieldType.INT64)))
            .toList();
    table = context.createTable("pages of " + name, layout, null, fields, false);
  }

  /** Returns {@code row} of {@code keys} as the {@code key} of the other methods. */
  public static Batch copyKey(Rows keys, int row) {
    return BatchSizes.trimDictionaries(keys.slice(row, row + 1).toBatch());
  }

  @SuppressWarnings("unchecked") // Only writePage stores pages.
  public T readPage(Batch key, long number) {
    limitMemory();
    Object page = table.find(appendNumber(key, number)).getObject(0, pageObject);
    if (page == null) {
      throw new IllegalStateException("page " + number + " of a partition is missing");
    }
    return (T) page;
  }

  /** Deletes the page, if it exists, for a null {@code page}. */
  public void writePage(Batch key, long number, @Nullable T page) {
    limitMemory();
    Slots slots = table.findOrInsert(appendNumber(key, number));
    if (page == null) {
      slots.removePartition(0);
    } else {
      slots.setObject(0, pageObject, page);
    }
  }

  public void clear() {
    table.clear();
  }

  /**
   * One record can use all pages of its key, so the engine's eviction between calls is not enough.
   */
  private void limitMemory() {
    if (++accessCount % ACCESSES_PER_EVICTION == 0) {
      table.evictExcess();
    }
  }

  private static Batch appendNumber(Batch key, long number) {
    return Rows.of(key)
        .appendColumn(() -> Column.of(FieldType.INT64, new long[] {number}))
        .toBatch();
  }
}
