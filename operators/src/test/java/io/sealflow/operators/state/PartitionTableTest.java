package io.sealflow.operators.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
    "500, 195025, 1, true",
    "40, 3, 1, true",
    "40, 4611686018427387904, 1, true"
  })
  void tableEqualsMap(int wordCount, long keyStride, int windowCount, boolean hasWindows)
      throws IOException {
    countWord = layout.addWords("count", wordCount) + wordCount - 1;
    layout.addObject("text", Codec.STRING);
    int[] windowColumns = hasWindows ? new int[] {0} : new int[0];
    PartitionTable table = new PartitionTable(FIELDS, windowColumns, layout);
    for (int round = 1; round <= 90; round++) {
      Batch keys = generateKeys(keyStride, windowCount);
      checkLookup(table, keys);
      addRows(table, keys);
      if (round % 20 == 0) {
        removePartitions(table, round % 40 == 0 ? 0.9 : 0.2);
      } else if (round % 25 == 0) {
        PartitionTable restored = new PartitionTable(FIELDS, windowColumns, layout);
        new NamedTable("", table, layout).copyTo(new NamedTable("", restored, layout));
        table = restored;
      } else if (round == 70) {
        table.clear();
        expectedCounts.clear();
      }
      assertThat(table.getPartitionCount()).isEqualTo(expectedCounts.size());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 33461, 20", "40, 3, 2", "500, 1, 1", "500, 195025, 3"})
  void snapshotHoldsTheStateOfItsStartWhileTheTableChanges(
      int wordCount, long keyStride, int windowCount) throws IOException {
    countWord = layout.addWords("count", wordCount) + wordCount - 1;
    layout.addObject("text", Codec.STRING);
    PartitionTable table = new PartitionTable(FIELDS, new int[] {0}, layout);
    NamedTable named = new NamedTable("", table, layout);
    for (int round = 0; round < 12; round++) {
      for (int batch = 0; batch < 20; batch++) {
        addRows(table, generateKeys(keyStride, windowCount));
      }
      Map<List<Long>, Long> startCounts = Map.copyOf(expectedCounts);
      PartitionTable restored = new PartitionTable(FIELDS, new int[] {0}, layout);
      BlockRestorer restorer =
          new NamedTable("", restored, layout).createRestorer(named.describe());
      TableSnapshot snapshot = named.startSnapshot(restorer::restoreBlock);
      do {
        addRows(table, generateKeys(keyStride, windowCount));
        switch (random.nextInt(12)) {
          case 0 -> removePartitions(table, random.nextDouble());
          case 1 -> {
            table.clear();
            expectedCounts.clear();
          }
          default -> checkLookup(table, generateKeys(keyStride, windowCount));
        }
      } while (!snapshot.writeNextBlock());
      assertThat(readCounts(restored)).isEqualTo(startCounts);
      assertThat(readCounts(table)).isEqualTo(expectedCounts);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void stringKeysOfAnyLengthSurviveRemovalsAndRestores(int wordCount) throws IOException {
    List<Field> fields =
        List.of(
            Field.of("name", FieldType.STRING).withOptional(true),
            Field.of("tag", FieldType.STRING));
    int word = layout.addWords("count", wordCount);
    PartitionTable table = new PartitionTable(fields, new int[0], layout);
    Map<List<?>, Long> expected = new HashMap<>();
    for (int round = 1; round <= 60; round++) {
      BatchBuilder builder = new BatchBuilder(List.of(FieldType.STRING, FieldType.STRING));
      for (int count = random.nextInt(1, Slots.CHUNK_ROW_COUNT); count > 0; count--) {
        builder.addRow(
            Arrays.asList(random.nextInt(50) == 0 ? null : generateString(300), generateString(3)));
      }
      Batch keys = builder.build();
      Slots slots = table.findOrInsert(keys);
      for (int row = 0; row < keys.rowCount(); row++) {
        assertThat(++slots.getWords(row)[slots.getOffset(row) + word])
            .isEqualTo(expected.merge(keys.getRow(row), 1L, Long::sum));
      }
      double removedFraction = round % 20 == 0 ? 0.95 : 0.05;
      Map<List<?>, Long> stored = new HashMap<>();
      Map<List<?>, Long> before = new HashMap<>(expected);
      table.visitPartitions(
          (visited, keySupplier) -> {
            Batch visitedKeys = keySupplier.get();
            for (int row = 0; row < visited.getCount(); row++) {
              stored.put(
                  visitedKeys.getRow(row), visited.getWords(row)[visited.getOffset(row) + word]);
              if (random.nextDouble() < removedFraction) {
                expected.remove(visitedKeys.getRow(row));
                visited.removePartition(row);
              }
            }
          });
      assertThat(stored.equals(before)).as("the keys of round %d", round).isTrue();
      if (round % 25 == 0) {
        PartitionTable restored = new PartitionTable(fields, new int[0], layout);
        new NamedTable("", table, layout).copyTo(new NamedTable("", restored, layout));
        table = restored;
      }
    }
  }

  /** "Aa" and "BB" have one hash code, and so have strings that differ only in leading NULs. */
  private String generateString(int variantCount) {
    String prefix =
        List.of("", "\0", "Aa", "BB", "AaBB", "BBAa", "\u00e9\ud83d\ude00").get(random.nextInt(7));
    return prefix + "x".repeat(random.nextInt(variantCount));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void snapshotHoldsTheStateOfItsStartWhilePartitionsClose(boolean hasFinisher, boolean isRetained)
      throws IOException {
    countWord = layout.addWord("count");
    layout.addObject("text", Codec.STRING);
    PartitionTable table = new PartitionTable(FIELDS, new int[] {0}, layout);
    addRows(table, generateKeys(1, 2));
    PartitionTable restored = new PartitionTable(FIELDS, new int[] {0}, layout);
    NamedTable named = new NamedTable("", table, layout);
    BlockRestorer restorer = new NamedTable("", restored, layout).createRestorer(named.describe());
    SlicedIo snapshot = named.startSnapshot(restorer::restoreBlock)::writeNextBlock;
    PartitionSelector evenKeys =
        new PartitionSelector() {
          @Override
          public Match matchWindow(Batch window) {
            return Match.SOME;
          }

          @Override
          public void matchPartitions(Batch gateValues, boolean[] isMatch) {
            for (int row = 0; row < gateValues.rowCount(); row++) {
              isMatch[row] = gateValues.getColumn(1).values()[row] % 2 == 0;
            }
          }
        };
    PartitionCloser.Finisher finisher = hasFinisher ? (_, _) -> {} : null;

    ((SlicedIo) new PartitionCloser(table, 2, finisher, evenKeys, isRetained)::continueClose)
        .complete();
    snapshot.complete();

    assertThat(readCounts(restored)).isEqualTo(expectedCounts);
    assertThat(restored.getWindows())
        .allMatch(
            window -> window.getLiveSlots(StateLayout.FINISHED).length == window.getLiveCount());
  }

  @Test
  void closeWritesOneBlockOfItsWindowToASnapshotInEachSlice() throws IOException {
    countWord = layout.addWord("count");
    layout.addObject("text", Codec.STRING);
    PartitionTable table = new PartitionTable(FIELDS, new int[] {0}, layout);
    for (long firstKey = 0; firstKey < 50_000; firstKey += 1000) {
      long[] keys = LongStream.range(firstKey, firstKey + 1000).toArray();
      addRows(
          table,
          Batch.of(
              keys.length,
              Column.of(FieldType.TIMESTAMP, new long[keys.length]),
              Column.of(FieldType.INT64, keys)));
    }
    NamedTable named = new NamedTable("", table, layout);
    List<byte[]> blocks = new ArrayList<>();
    SlicedIo snapshot = named.startSnapshot(blocks::add)::writeNextBlock;

    PartitionCloser closer = new PartitionCloser(table, 2, null, PartitionSelector.ALL, false);
    for (int sliceCount = 1; !closer.continueClose(); sliceCount++) {
      assertThat(blocks).hasSizeLessThanOrEqualTo(sliceCount);
    }

    assertThat(table.getPartitionCount()).isZero();
    assertThat(blocks).hasSizeGreaterThan(3);
    snapshot.complete();
    PartitionTable restored = new PartitionTable(FIELDS, new int[] {0}, layout);
    BlockRestorer restorer = new NamedTable("", restored, layout).createRestorer(named.describe());
    for (byte[] block : blocks) {
      restorer.restoreBlock(block);
    }
    assertThat(readCounts(restored)).isEqualTo(expectedCounts);
  }

  @Test
  void failedWriteDuringAnAccessFailsOnlyTheSnapshot() {
    countWord = layout.addWord("count");
    layout.addObject("text", Codec.STRING);
    PartitionTable table = new PartitionTable(FIELDS, new int[] {0}, layout);
    Batch keys = generateKeys(1, 1);
    addRows(table, keys);
    TableSnapshot snapshot =
        new NamedTable("", table, layout)
            .startSnapshot(
                _ -> {
                  throw new IOException("the disk is full");
                });

    addRows(table, keys);

    assertThat(readCounts(table)).isEqualTo(expectedCounts);
    assertThatThrownBy(snapshot::writeNextBlock).hasMessage("the disk is full");
  }

  private Map<List<Long>, Long> readCounts(PartitionTable table) {
    Map<List<Long>, Long> counts = new HashMap<>();
    table.visitPartitions(
        (slots, keySupplier) -> {
          Batch keys = keySupplier.get();
          for (int row = 0; row < keys.rowCount(); row++) {
            long count = slots.getWords(row)[slots.getOffset(row) + countWord];
            assertThat(slots.getObject(row, 0)).isEqualTo(getExpectedObject(count));
            counts.put(getKey(keys, row), count);
          }
        });
    return counts;
  }

  @Test
  void blockOfSnapshotIsSmall() throws IOException {
    int text = layout.addObject("text", Codec.STRING);
    PartitionTable table = new PartitionTable(FIELDS.subList(1, 2), new int[0], layout);
    Slots slots =
        table.findOrInsert(
            Batch.of(200_000, Column.of(FieldType.INT64, random.longs(200_000).toArray())));
    IntStream.range(0, 100).forEach(row -> slots.setObject(row, text, "x".repeat(100_000)));
    NamedTable source = new NamedTable("", table, layout);
    PartitionTable restored = new PartitionTable(FIELDS.subList(1, 2), new int[0], layout);
    BlockRestorer restorer = new NamedTable("", restored, layout).createRestorer(source.describe());
    for (byte[] block : encodeBlocks(source)) {
      long previousCount = restored.getPartitionCount();
      restorer.restoreBlock(block);
      assertThat(block.length).isLessThan(1_300_000);
      assertThat(restored.getPartitionCount() - previousCount).isLessThan(10_000);
    }
    assertThat(restored.getPartitionCount()).isEqualTo(200_000);
  }

  @Test
  void fieldsAreRestoredByNameAndStringPoolsAreMerged() throws IOException {
    int newWord = layout.addWord("new");
    StateLayout.Flag isUnknown = layout.addFlagSetIfMissing("unknown");
    StateLayout.PooledString name = layout.addPooledString("name");
    countWord = layout.addWord("count");
    PartitionTable table = new PartitionTable(FIELDS.subList(1, 2), new int[0], layout);
    for (int shard = 0; shard < 2; shard++) {
      createNamedState(1000 * shard).copyTo(new NamedTable("", table, layout));
    }

    Slots slots =
        table.find(Batch.of(2000, Column.of(FieldType.INT64, LongStream.range(0, 2000).toArray())));
    for (int key = 0; key < 2000; key++) {
      long[] words = slots.getWords(key);
      int offset = slots.getOffset(key);
      int code = (int) name.code().getValue(words[offset + name.code().word()]);
      assertThat(
              code == StringPool.NO_CODE
                  ? slots.getObject(key, name.object())
                  : layout.getStringPool().getString(code))
          .isEqualTo("name " + key);
      assertThat(words[offset + countWord]).isEqualTo(key);
      assertThat(words[offset + newWord]).isZero();
      assertThat(isUnknown.isSet(words, offset)).isTrue();
    }
  }

  /** Returns 1,000 partitions, which nearly fill a string pool. */
  private static NamedTable createNamedState(int firstKey) {
    StateLayout old = new StateLayout();
    int count = old.addWord("count");
    int removed = old.addObject("removed", Codec.STRING);
    StateLayout.BitField code = old.addPooledString("name").code();
    PartitionTable table = new PartitionTable(FIELDS.subList(1, 2), new int[0], old);
    Slots slots =
        table.findOrInsert(
            Batch.of(
                1000,
                Column.of(FieldType.INT64, LongStream.range(firstKey, firstKey + 1000).toArray())));
    for (int row = 0; row < 1000; row++) {
      slots.getWords(row)[slots.getOffset(row) + count] = firstKey + row;
      slots.getWords(row)[slots.getOffset(row) + code.word()] |=
          code.withValue(0, old.getStringPool().getOrAddCode("name " + (firstKey + row)));
      slots.setObject(row, removed, "removed");
    }
    return new NamedTable("", table, old);
  }

  private static List<byte[]> encodeBlocks(NamedTable table) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    ((SlicedIo) table.startSnapshot(blocks::add)::writeNextBlock).complete();
    return blocks;
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 20_000, 400_000})
  void keysInLaneOrderAreFoundInDensePages(int keyCount) {
    countWord = layout.addWord("count");
    PartitionTable table = new PartitionTable(FIELDS, new int[] {0}, layout);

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
      }
    }
    assertThat(table.getPartitionCount()).isEqualTo(keyCount);
    assertThat(table.getWindows().getFirst().getCapacity())
        .isLessThanOrEqualTo(keyCount + (Lanes.COUNT << table.getStore().pageShift));
  }

  private void incrementCounts(Slots slots, long expectedCount) {
    long[] counts = new long[slots.getCount()];
    Arrays.setAll(counts, row -> ++slots.getWords(row)[slots.getOffset(row) + countWord]);
    assertThat(counts).containsOnly(expectedCount);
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
