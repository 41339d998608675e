package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.state.BlockRestorer;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateCache;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.operators.state.TableSweep;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.Disk;
import io.sealflow.store.budget.NodeBudget;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SpilledWindowRestoreTest {
  private static final int KEY_COUNT = 200_000;
  private static final int BUCKET_COUNT = 10;

  private final StateLayout layout = new StateLayout();
  private final int valueWord = layout.addWord("value");

  /** Earlier releases stored the buckets of an interval join in a table without windows. */
  @Test
  void blockOfSeveralWindowsIsRestoredIntoSpilledWindows() throws IOException {
    NamedTable stored = createTable();
    for (long key = 0; key < KEY_COUNT; key++) {
      Slots slots = stored.table().findOrInsert(createKey(key));
      slots.getWords(0)[slots.getOffset(0) + valueWord] = key + 1;
    }
    NamedTable restored = createTable(1);
    BlockRestorer restorer = restored.createRestorer(stored.describe());
    NodeBudget budget = new NodeBudget(1);
    Batch absentKeys = createKey(-1).gather(new int[KEY_COUNT], 0, KEY_COUNT);

    try (StateCache cache =
            TestTables.createCache(List.of(restored), TestDisks.createDisk(), budget);
        TableSnapshot snapshot = stored.startSnapshot(restorer::restoreBlock)) {
      while (!snapshot.writeNextBlock()) {
        // Probes of an absent window make all others idle.
        restored.table().find(absentKeys);
        cache.evictExcess();
        assertThat(restored.table().getSpilledBytes()).isPositive();
      }

      assertThat(restored.table().getPartitionCount()).isEqualTo(KEY_COUNT);
      for (long key = 0; key < KEY_COUNT; key++) {
        Slots slots = restored.table().find(createKey(key));
        assertThat(slots.getWords(0)[slots.getOffset(0) + valueWord]).isEqualTo(key + 1);
      }
    }
  }

  /** For this size, the shares of the slices add up to less than 1. */
  @Test
  void completeSweepVisitsSpilledWindows() {
    int keyCount = 49_153;
    NamedTable named = createTable(1);
    for (long key = 0; key < keyCount; key++) {
      named.table().findOrInsert(createKey(key));
    }
    NodeBudget budget = new NodeBudget(1);
    try (StateCache cache =
        TestTables.createCache(List.of(named), TestDisks.createDisk(), budget)) {
      named.table().find(createKey(-1).gather(new int[KEY_COUNT], 0, KEY_COUNT));
      cache.evictExcess();
      assertThat(named.table().getSpilledBytes()).isPositive();

      AtomicInteger visitedCount = new AtomicInteger();
      BooleanSupplier sweep =
          new TableSweep(named.table())
              .advance(1, slots -> visitedCount.addAndGet(slots.getCount()));
      for (boolean isComplete = false; !isComplete; ) {
        isComplete = sweep.getAsBoolean();
      }
      assertThat(visitedCount).hasValue(keyCount);
    }
  }

  /** Some values have fragments. Lookups precede the snapshot, and overlap it. */
  @Test
  void snapshotHasEachObjectOfAPartlyLoadedWindowOnce() throws IOException {
    int keyCount = 300;
    int textObject = layout.addObject("text", Codec.STRING);
    NamedTable named = createTable(1);
    LongFunction<String> createText = key -> key + "x".repeat(key % 52 == 5 ? 3 << 20 : 1);
    for (long key = 0; key < keyCount; key++) {
      named.table().findOrInsert(createKey(key)).setObject(0, textObject, createText.apply(key));
    }
    NodeBudget budget = new NodeBudget(1);
    NamedTable restored = createTable(1);
    TestTables.createCache(List.of(restored), TestDisks.createDisk(), budget);
    Disk directory = TestDisks.createDisk();
    try (StateCache cache = TestTables.createCache(List.of(named), directory, budget)) {
      named.table().find(createKey(-1).gather(new int[keyCount], 0, keyCount));
      cache.evictExcess();
      for (long key = 2; key < keyCount; key += 3) {
        Slots slots = named.table().find(createKey(key));
        slots.setObject(0, textObject, slots.getObject(0, textObject) + "!");
      }
      assertThat(named.table().getSpilledBytes()).isPositive();
      try (TableSnapshot snapshot = TestTables.startCopy(named, directory, restored)) {
        for (long key = 0; !snapshot.writeNextBlock(); key++) {
          named.table().find(createKey(7 * key % keyCount)).setObject(0, textObject, "later");
        }
      }
    }

    assertThat(restored.table().getPartitionCount()).isEqualTo(keyCount);
    for (long key = 0; key < keyCount; key++) {
      assertThat(restored.table().find(createKey(key)).getObject(0, textObject))
          .isEqualTo(createText.apply(key) + (key % 3 == 2 ? "!" : ""));
    }
  }

  private NamedTable createTable(int... windowColumns) {
    List<Field> fields =
        List.of(Field.of("key", FieldType.INT64), Field.of("bucket", FieldType.INT64));
    return new NamedTable("state", new PartitionTable(fields, windowColumns, layout), layout);
  }

  private static Batch createKey(long key) {
    return Batch.of(
        1,
        Column.of(FieldType.INT64, new long[] {key}),
        Column.of(FieldType.INT64, new long[] {key % BUCKET_COUNT}));
  }
}
