package io.sealflow.operators.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size, the encoding and the restore of the objects in a table. */
class StoredObjectTest {
  private static final List<Field> KEY_FIELDS =
      List.of(Field.of("hour", FieldType.TIMESTAMP), Field.of("key", FieldType.STRING));
  private static final List<Field> ROW_FIELDS = KEY_FIELDS.subList(1, 2);
  private static final String CUT_EMOJI = "\uD83D";

  /** Fails to write the text "write" and to read the text "read". */
  private static final Codec<StringBuilder> BUILDER_CODEC =
      new Codec<>() {
        @Override
        public void write(StringBuilder value, DataOutput output) throws IOException {
          Codec.STRING.write(requireOtherText(value.toString(), "write"), output);
        }

        @Override
        public StringBuilder read(DataInput input) throws IOException {
          return new StringBuilder(requireOtherText(Codec.STRING.read(input), "read"));
        }
      };

  private final StateLayout layout = new StateLayout();
  private final int listIndex = layout.addRowList("rows", ROW_FIELDS);
  private final int builderIndex = layout.addObject("builder", BUILDER_CODEC);
  private final int stringIndex = layout.addPooledString("text").object();
  private final NamedTable source = createTable();
  private final NamedTable target = createTable();

  @ParameterizedTest
  @ValueSource(strings = {"", "\uDE00", "\uDE00\uDE00", CUT_EMOJI, "x"})
  void stringWithSurrogatesIsRestoredExactly(String suffix) throws IOException {
    String text = "a" + CUT_EMOJI + suffix;
    findSlot(source, "a").setObject(0, stringIndex, text);
    source.copyTo(target);
    assertThat(findSlot(target, "a").getObject(0, stringIndex)).isEqualTo(text);
  }

  @Test
  void poolTakesNoStringThatItsSnapshotWouldChange() {
    assertThat(layout.getStringPool().getOrAddCode(CUT_EMOJI)).isEqualTo(StringPool.NO_CODE);
    assertThat(layout.getStringPool().getOrAddCode(CUT_EMOJI + "\uDE00")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "read"})
  void codecFailureIsNoDiskError(String failingMethod) {
    findSlot(source, "a").setObject(0, builderIndex, new StringBuilder(failingMethod));
    assertThatThrownBy(() -> source.copyTo(target))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("codec", failingMethod);
  }

  @Test
  void diskErrorWithinALargeObjectStaysADiskError() {
    findSlot(source, "a").setObject(0, stringIndex, "x".repeat(3 << 20));
    UncheckedIOException diskError = new UncheckedIOException(new IOException("bad sector"));
    TableSnapshot snapshot =
        source.startSnapshot(
            _ -> {
              throw diskError;
            });
    assertThatThrownBy(snapshot::writeNextBlock).isSameAs(diskError);
  }

  @Test
  void largeObjectsAreWrittenInSmallBlocks() throws IOException {
    List<String> keys = List.of("a", "b");
    for (String key : keys) {
      Slots slot = findSlot(source, key);
      IntStream.range(0, 400_000)
          .forEach(row -> RowList.appendToSlot(slot, listIndex, createRow(key + row), 0));
      slot.setObject(0, builderIndex, new StringBuilder(key.repeat(3 << 20)));
    }
    BlockRestorer restorer = target.createRestorer(source.describe());
    List<byte[]> blocks = new ArrayList<>();
    ((SlicedIo) source.startSnapshot(blocks::add)::writeNextBlock).complete();
    for (byte[] block : blocks) {
      assertThat(block.length).isLessThan(2 << 20);
      restorer.restoreBlock(block);
    }
    for (String key : keys) {
      Slots slot = findSlot(target, key);
      Column texts =
          ((RowList) slot.getObject(0, listIndex)).toBatch(new Schema(ROW_FIELDS)).getColumn(0);
      assertThat(IntStream.range(0, 400_000))
          .allMatch(row -> texts.getString(row).equals(key + row));
      assertThat(slot.getObject(0, builderIndex)).hasToString(key.repeat(3 << 20));
    }
  }

  @Test
  void restoredStateSharesEqualStrings() throws IOException {
    for (String key : List.of("a", "b")) {
      RowList.appendToSlot(findSlot(source, key), listIndex, createRow("EUR"), 0);
      findSlot(source, key).setObject(0, stringIndex, "EUR");
    }
    source.copyTo(target);
    Object expected = findSlot(target, "a").getObject(0, stringIndex);
    RowList rows = (RowList) findSlot(target, "b").getObject(0, listIndex);
    assertThat(rows.toBatch(new Schema(ROW_FIELDS)).getColumn(0).getString(0)).isSameAs(expected);
    assertThat(findSlot(target, "b").getObject(0, stringIndex)).isSameAs(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "list", "string", "custom"})
  void estimateFollowsTheBytesOfObjects(String kind) {
    int textCount = 4000;
    int textLength = 1000;
    for (int index = 0; index < textCount; index++) {
      String text = index + "x".repeat(textLength);
      Slots slot =
          findSlot(
              source,
              switch (kind) {
                case "key" -> text;
                case "string" -> "k" + index;
                default -> "k" + index % 2000;
              });
      switch (kind) {
        case "list" -> RowList.appendToSlot(slot, listIndex, createRow(text), 0);
        case "string" -> slot.setObject(0, stringIndex, text);
        case "custom" -> appendInPlace(slot, text);
        default -> {}
      }
    }
    long textBytes = (long) textCount * textLength;
    assertThat(source.table().estimateBytes()).isBetween(textBytes, 3 * textBytes);
    source.table().clear();
    assertThat(source.table().estimateBytes()).isZero();
  }

  private void appendInPlace(Slots slot, String text) {
    if (slot.getObject(0, builderIndex) == null) {
      slot.setObject(0, builderIndex, new StringBuilder());
    }
    ((StringBuilder) slot.getObject(0, builderIndex)).append(text);
  }

  private static String requireOtherText(String text, String failingText) {
    if (text.equals(failingText)) {
      throw new UncheckedIOException(new IOException(text));
    }
    return text;
  }

  private NamedTable createTable() {
    return new NamedTable("", new PartitionTable(KEY_FIELDS, new int[] {0}, layout), layout);
  }

  private static Batch createRow(String text) {
    return Batch.of(1, Column.ofStrings(new long[1], new String[] {text}));
  }

  private static Slots findSlot(NamedTable named, String key) {
    return named
        .table()
        .findOrInsert(
            Batch.of(1, Column.of(FieldType.TIMESTAMP, new long[1]), createRow(key).getColumn(0)));
  }
}
