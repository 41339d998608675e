package io.sealflow.operators.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DerivedColumnsTest {
  private static final List<Field> FIELDS = List.of(Field.of("key", FieldType.INT64));
  private static final int KEY_COUNT = 10_000;
  private static final int WORD_COUNT = 4;
  private static final Batch KEYS =
      Batch.of(KEY_COUNT, Column.of(FieldType.INT64, LongStream.range(0, KEY_COUNT).toArray()));

  private final SplittableRandom random = new SplittableRandom(1);

  /** The time takes 32 bits, the flags 4, the count 8 and the key up to 14. */
  @Test
  void repeatedTimeIsStoredOnce() throws IOException {
    List<byte[]> blocks = encodeAndRestore(DerivedColumns.FEATURE_LEVEL, this::createTimeWords);

    assertThat(blocks.stream().mapToInt(block -> block.length).sum())
        .isLessThan(KEY_COUNT * 60 / Byte.SIZE);
  }

  @Test
  void blocksOfTheEarlierLevelHaveNoPrefix() throws IOException {
    assertThat(encodeAndRestore(DerivedColumns.FEATURE_LEVEL - 1, this::createTimeWords))
        .allMatch(block -> ByteBuffer.wrap(block).getInt() == KEY_COUNT);
  }

  /** The words overflow, derive from a derived one, and deviate in some blocks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 40, 63})
  void wordsOfAnyRangeAreRestored(int shift) throws IOException {
    encodeAndRestore(
        DerivedColumns.FEATURE_LEVEL,
        () -> {
          long word = random.nextLong();
          long deviation = random.nextInt(3000) == 0 ? 1 : 0;
          return new long[] {
            word, (word >> shift) + Long.MAX_VALUE, (word >> shift) - 3, (word >> 9) + deviation
          };
        });
  }

  private long[] createTimeWords() {
    long time = 1_767_225_600_000L + random.nextLong(1L << 32);
    return new long[] {(time << 4) | random.nextInt(16), random.nextInt(256), time, time + 1000};
  }

  /** Checks that the restored table has the same words, and returns the blocks. */
  private static List<byte[]> encodeAndRestore(int featureLevel, Supplier<long[]> wordSupplier)
      throws IOException {
    StateLayout layout = new StateLayout();
    int firstWord = layout.addWords("words", WORD_COUNT);
    NamedTable stored = new NamedTable("", new PartitionTable(FIELDS, new int[0], layout), layout);
    Slots slots = stored.table().findOrInsert(KEYS);
    List<long[]> expectedWords = new ArrayList<>();
    for (int row = 0; row < KEY_COUNT; row++) {
      expectedWords.add(wordSupplier.get());
      int offset = slots.getOffset(row) + firstWord;
      System.arraycopy(expectedWords.getLast(), 0, slots.getWords(row), offset, WORD_COUNT);
    }
    List<byte[]> blocks = new ArrayList<>();
    ((SlicedIo) new TableSnapshot(List.of(stored), featureLevel, blocks::add)::writeNextBlock)
        .complete();

    PartitionTable restored = new PartitionTable(FIELDS, new int[0], layout);
    BlockRestorer restorer = new NamedTable("", restored, layout).createRestorer(stored.describe());
    for (byte[] block : blocks) {
      restorer.restoreBlock(block);
    }
    Slots found = restored.find(KEYS);
    for (int row = 0; row < KEY_COUNT; row++) {
      int offset = found.getOffset(row) + firstWord;
      assertThat(Arrays.copyOfRange(found.getWords(row), offset, offset + WORD_COUNT))
          .isEqualTo(expectedWords.get(row));
    }
    return blocks;
  }
}
