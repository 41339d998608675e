package io.sealflow.operators.aggregate;

import io.sealflow.api.Schema;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.memory.HeapSpace;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups of a sliding aggregate by ranges of their seal key. It may also return groups
 * that no longer have state. It is a cache that exists only while key ranges are sealed, and is in
 * no snapshot.
 */
final class GroupIndex {
  /** The decoded keys, and the arrays that collect and sort them. */
  private static final int COPIED_BYTES_PER_BYTE = 2;

  private final Schema schema;
  private final List<PartitionTable> tables;
  private final PartitionTable groups;
  private final StateLayout.Flag indexedFlag;
  private final Map<List<Integer>, SortedGroups> sortedByKeyColumns = new HashMap<>();
  private BatchBuilder unsortedGroups;
  private boolean isBuilt;
  private boolean isRecentlyUsed;

  /** Beyond this count, the index is built again, without the groups that have lost their state. */
  private long maxGroupCount;

  /** Creates the index of {@code tables}, whose keys start with the fields of {@code schema}. */
  GroupIndex(Schema schema, List<PartitionTable> tables) {
    this.schema = schema;
    this.tables = tables;
    StateLayout layout = new StateLayout();
    indexedFlag = layout.addFlag("indexed");
    groups = new PartitionTable(schema.fields(), new int[0], layout);
    unsortedGroups = new BatchBuilder(schema);
  }

  long getGroupCount() {
    return groups.getPartitionCount();
  }

  /**
   * Returns the work that must precede {@link #findGroups}; it returns true when it is complete.
   */
  BooleanSupplier planBuild() {
    if (isBuilt) {
      return () -> true;
    }
    Queue<BooleanSupplier> slices = new ArrayDeque<>();
    for (PartitionTable table : tables) {
      for (Batch window : table.listWindows()) {
        slices.add(table.planVisit(window, (_, keys) -> insertGroups(keys.get())));
      }
    }
    return () -> {
      if (slices.isEmpty()) {
        isBuilt = true;
        maxGroupCount = 2 * getGroupCount() + Slots.CHUNK_ROW_COUNT;
      } else if (slices.element().getAsBoolean()) {
        slices.remove();
      }
      return isBuilt;
    };
  }

  /** Must be called with all {@code keys} that are inserted into the tables. */
  void addGroups(Batch keys) {
    if (isBuilt) {
      insertGroups(keys);
      if (getGroupCount() > maxGroupCount) {
        clearGroups();
      }
    }
  }

  /** No pool counts the index, and it cannot move to disk. */
  private static void requireHeap(long byteCount) {
    HeapSpace.requireFreeBytes(byteCount, "to index the keys of a sliding aggregate");
  }

  private void insertGroups(Batch keys) {
    requireHeap(Math.min(groups.estimateBytes(), HeapSpace.MIN_CHECKED_BYTES));
    Batch groupKeys = new Batch(keys.rowCount(), keys.columns().subList(0, schema.size()));
    int[] newRows = groups.findOrInsert(groupKeys).findFirstRows(indexedFlag);
    if (!sortedByKeyColumns.isEmpty()) {
      for (int row : newRows) {
        unsortedGroups.addRange(groupKeys, row, row + 1);
      }
    }
  }

  /**
   * Returns at least the groups whose key is sealed in one of {@code advances}, possibly with
   * duplicates; all groups if that is null.
   */
  Batch findGroups(@Nullable List<InputTimes.Term> advances) {
    isRecentlyUsed = true;
    if (advances == null || advances.stream().anyMatch(term -> term.times().isUniform())) {
      return readAllGroups();
    }
    Batch added = unsortedGroups.build();
    sortedByKeyColumns.values().forEach(sorted -> sorted.addGroups(added));
    BatchBuilder found = new BatchBuilder(schema);
    for (InputTimes.Term term : advances) {
      sortedByKeyColumns
          .computeIfAbsent(term.keyColumns(), columns -> new SortedGroups(columns, readAllGroups()))
          .findGroups(term.times(), found);
    }
    return found.build();
  }

  private Batch readAllGroups() {
    requireHeap(COPIED_BYTES_PER_BYTE * groups.estimateBytes());
    BatchBuilder all = new BatchBuilder(schema);
    groups.visitPartitions((slots, keys) -> all.addRange(keys.get(), 0, slots.getCount()));
    return all.build();
  }

  /** Frees the index at the second consecutive step that closes windows without it. */
  void recordUnusedStep() {
    if (!isRecentlyUsed) {
      clearGroups();
    }
    isRecentlyUsed = false;
  }

  /** Frees the index if it has over twice as many groups as the tables have partitions. */
  void clearIfStale() {
    if (isBuilt
        && getGroupCount()
            > 2 * tables.stream().mapToLong(PartitionTable::getPartitionCount).sum()) {
      clearGroups();
    }
  }

  private void clearGroups() {
    isBuilt = false;
    groups.clear();
    sortedByKeyColumns.clear();
    unsortedGroups = new BatchBuilder(schema);
  }
}
