package io.sealflow.operators.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a table with a map. Wide slots make pages short, so that few keys fill many pages. */
class PartitionTableTest {
  private static final List<Field> FIELDS =
      List.of(Field.of("window", FieldType.TIMESTAMP), Field.of("key", FieldType.INT64));

  private final StateLayout layout = new StateLayout();
  private final Map<List<Long>, Long> expectedCounts = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int countWord;

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, true",
    "1, 1, 20, true",
    "1, 1, 3, false",
    "500, 1, 1, true",
    "500, 1, 2, true",
    "500, 33461, 2, false",
    "500, 195025, 1, true"
  })
  void tableEqualsMap(int wordCount, long keyStride, int windowCount, boolean hasWindows)
      throws IOException {
    countWord = layout.addWords(wordCount) + wordCount - 1;
    layout.addObject(Codec.STRING);
    int[] windowColumns = hasWindows ? new int[] {0} : new int[0];
    PartitionTable table = new PartitionTable(FIELDS, windowColumns, layout);
    for (int round = 1; round <= 90; round++) {
      Batch keys = generateKeys(keyStride, windowCount);
      checkLookup(table, keys);
      addRows(table, keys);
      if (round % 20 == 0) {
        removePartitions(table, round % 40 == 0 ? 0.9 : 0.2);
      } else if (round % 25 == 0) {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        table.writeSnapshot(new DataOutputStream(snapshot)).complete();
        table = new PartitionTable(FIELDS, windowColumns, layout);
        table
            .readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())))
            .complete();
      } else if (round == 70) {
        table.clear();
        expectedCounts.clear();
      }
      assertThat(table.getPartitionCount()).isEqualTo(expectedCounts.size());
    }
  }

  @Test
  void sliceOfSnapshotOrRestoreCoversFewPartitions() throws IOException {
    PartitionTable table = new PartitionTable(FIELDS.subList(1, 2), new int[0], layout);
    table.findOrInsert(
        Batch.of(200_000, Column.of(FieldType.INT64, random.longs(200_000).toArray())));
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    SlicedIo writer = table.writeSnapshot(new DataOutputStream(snapshot));
    for (boolean isComplete = false; !isComplete; ) {
      int previousBytes = snapshot.size();
      isComplete = writer.proceed();
      assertThat(snapshot.size() - previousBytes).isLessThan(1 << 17);
    }
    PartitionTable restored = new PartitionTable(FIELDS.subList(1, 2), new int[0], layout);
    SlicedIo reader =
        restored.readSnapshot(
            new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
    for (boolean isComplete = false; !isComplete; ) {
      long previousCount = restored.getPartitionCount();
      isComplete = reader.proceed();
      assertThat(restored.getPartitionCount() - previousCount).isLessThan(10_000);
    }
    assertThat(restored.getPartitionCount()).isEqualTo(200_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 20_000, 400_000})
  void keysInLaneOrderAreFoundAndDoNotCluster(int keyCount) {
    countWord = layout.addWord();
    PartitionTable table = new PartitionTable(FIELDS, new int[] {0}, layout);
    table.expectLanes();
    long[] values = random.longs(keyCount).toArray();
    Column zeros = Column.of(FieldType.TIMESTAMP, new long[keyCount]);
    Batch keys = Batch.of(keyCount, zeros, Column.of(FieldType.INT64, values));
    long[] lanes = new long[keyCount];
    Lanes.computeLanes(FIELDS.subList(1, 2), keys.project(new int[] {1}), lanes);
    for (int pass = 1; pass <= 2; pass++) {
      for (int lane = 0; lane < Lanes.COUNT; lane++) {
        int current = lane;
        int[] rows = IntStream.range(0, keyCount).filter(row -> lanes[row] == current).toArray();
        for (int from = 0; from < rows.length; from += Slots.CHUNK_ROW_COUNT) {
          int to = Math.min(rows.length, from + Slots.CHUNK_ROW_COUNT);
          incrementCounts(table.findOrInsert(keys.gather(rows, from, to)), pass);
        }
        WindowTable window = table.getWindows().stream().findAny().orElse(null);
        if (window != null && lane % 16 == 0) {
          assertThat(findLongestCluster(window)).isLessThan(1000);
          assertThat(window.hashing.getCapacity()).isLessThan(3 * keyCount);
        }
      }
    }
    assertThat(table.getPartitionCount()).isEqualTo(keyCount);
  }

  private void incrementCounts(Slots slots, long expectedCount) {
    long[] counts = new long[slots.getCount()];
    Arrays.setAll(counts, row -> ++slots.getWords(row)[slots.getOffset(row) + countWord]);
    assertThat(counts).containsOnly(expectedCount);
  }

  private static int findLongestCluster(WindowTable window) {
    int[] slots = window.getLiveSlots(0);
    int longest = 0;
    for (int index = 0, length = 0; index < slots.length; index++) {
      length = index > 0 && slots[index] == slots[index - 1] + 1 ? length + 1 : 1;
      longest = Math.max(longest, length);
    }
    return longest;
  }

  private Batch generateKeys(long keyStride, int windowCount) {
    int rowCount = random.nextInt(1, 600);
    return Batch.of(
        rowCount,
        Column.of(FieldType.TIMESTAMP, random.longs(rowCount, 0, windowCount).toArray()),
        Column.of(
            FieldType.INT64,
            random.longs(rowCount, -100, 4000).map(key -> key * keyStride).toArray()));
  }

  private void checkLookup(PartitionTable table, Batch keys) {
    Slots slots = table.find(keys);
    for (int row = 0; row < keys.rowCount(); row++) {
      Long expected = expectedCounts.get(getKey(keys, row));
      assertThat(slots.isPresent(row)).isEqualTo(expected != null);
      if (expected != null) {
        assertThat(slots.getWords(row)[slots.getOffset(row) + countWord]).isEqualTo(expected);
        assertThat(slots.getObject(row, 0)).isEqualTo(getExpectedObject(expected));
      }
    }
  }

  private void addRows(PartitionTable table, Batch keys) {
    Slots slots = table.findOrInsert(keys);
    for (int row = 0; row < keys.rowCount(); row++) {
      long count = ++slots.getWords(row)[slots.getOffset(row) + countWord];
      assertThat(count).isEqualTo(expectedCounts.merge(getKey(keys, row), 1L, Long::sum));
      slots.setObject(row, 0, getExpectedObject(count));
    }
  }

  private void removePartitions(PartitionTable table, double fraction) {
    table.visitPartitions(
        (slots, keySupplier) -> {
          Batch keys = keySupplier.get();
          for (int row = 0; row < keys.rowCount(); row++) {
            if (random.nextDouble() < fraction) {
              assertThat(expectedCounts.remove(getKey(keys, row))).isNotNull();
              slots.removePartition(row);
            }
          }
        });
  }

  private static String getExpectedObject(long count) {
    return count % 3 == 0 ? Long.toString(count) : null;
  }

  private static List<Long> getKey(Batch keys, int row) {
    return List.of(keys.getColumn(0).values()[row], keys.getColumn(1).values()[row]);
  }
}
