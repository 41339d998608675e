package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies stored partitions into a {@link NamedTable}, field by field, by name. */
public final class BlockRestorer {
  /** A stored field, and the field of the layout that has its name. */
  private record Match(StateField stored, StateField target) {}

  private final PartitionTable table;
  private final StateLayout layout;
  private final NamedTable.Description description;
  private final NamedTable.KeyFilter filter;
  private final int[] keyColumns;
  private final List<Match> matches = new ArrayList<>();
  private final List<StateLayout.Flag> setFlags = new ArrayList<>();

  BlockRestorer(NamedTable named, NamedTable.Description description, NamedTable.KeyFilter filter) {
    this.description = description;
    this.filter = filter;
    table = named.table();
    layout = named.layout();
    List<String> keyFields = table.getFields().stream().map(Field::name).toList();
    if (!Set.copyOf(keyFields).equals(Set.copyOf(description.keyFields()))) {
      throw new IllegalArgumentException(
          "the stored state has the key " + description.keyFields() + "; expected " + keyFields);
    }
    keyColumns = keyFields.stream().mapToInt(description.keyFields()::indexOf).toArray();
    for (StateField stored : description.fields()) {
      StateField target = layout.findField(stored.name());
      if (target != null && target.size() != stored.size()) {
        throw new IllegalArgumentException(
            "the stored state field '%s' has size %d; expected %d"
                .formatted(stored.name(), stored.size(), target.size()));
      } else if (target != null) {
        matches.add(new Match(stored, target));
      }
    }
    for (StateField field : layout.getFields()) {
      if (layout.isSetIfMissing(field)
          && matches.stream().noneMatch(match -> match.target.equals(field))) {
        setFlags.add(new StateLayout.Flag(field.index(), field.getBits().mask()));
      }
    }
    Stream.ofNullable(layout.getPresenceFlag()).forEach(setFlags::add);
  }

  /** Restores a block of {@link NamedTable#encodeBlocks}. */
  public void restoreBlock(byte[] bytes) throws IOException {
    ByteBuffer block = ByteBuffer.wrap(bytes);
    Batch batch = BatchCodec.decode(readPart(block));
    List<@Nullable Object @Nullable []> objects = new ArrayList<>();
    for (StateField stored : description.fields()) {
      if (stored.kind() == StateField.Kind.OBJECT) {
        objects.add(
            decodeObjects(readPart(block), layout.findField(stored.name()), batch.rowCount()));
      }
    }
    List<Column> words = batch.columns().subList(keyColumns.length, batch.columns().size());
    restoreBlock(
        new StateBlock(batch.project(keyColumns), new Batch(batch.rowCount(), words), objects));
  }

  public void restoreBlock(StateBlock block) {
    int[] rows = filter.findRows(block.keys());
    if (rows.length == 0) {
      return;
    }
    Slots slots = table.findOrInsert(Rows.of(block.keys()).filter(rows).toBatch());
    setFlags.forEach(slots::setFlag);
    for (Match match : matches) {
      switch (match.stored.kind()) {
        case WORDS -> copyWords(match, block.words(), rows, slots);
        case BITS -> copyBits(match, block.words(), rows, slots);
        case STRING_CODE -> copyStringCodes(match, block.words(), rows, slots);
        case OBJECT -> copyObjects(match, block.objects().get(match.stored.index()), rows, slots);
      }
    }
  }

  private static byte[] readPart(ByteBuffer block) {
    byte[] part = new byte[block.getInt()];
    block.get(part);
    return part;
  }

  private @Nullable Object @Nullable [] decodeObjects(
      byte[] bytes, @Nullable StateField target, int rowCount) throws IOException {
    if (target == null || bytes.length == 0) {
      return null;
    }
    @Nullable Object[] values = new Object[rowCount];
    for (ByteBuffer entries = ByteBuffer.wrap(bytes); entries.hasRemaining(); ) {
      int row = entries.getInt();
      ByteArrayInputStream value = new ByteArrayInputStream(readPart(entries));
      values[row] = layout.getCodec(target).read(new DataInputStream(value));
      if (value.available() > 0) {
        throw new IOException(
            "the codec of the "
                + target.name()
                + " wrote "
                + value.available()
                + " more bytes than it read");
      }
    }
    return values;
  }

  private static void copyWords(Match match, Batch words, int[] rows, Slots slots) {
    for (int word = 0; word < match.stored.size(); word++) {
      long[] values = words.getColumn(match.stored.index() + word).values();
      int target = match.target.index() + word;
      for (int row = 0; row < rows.length; row++) {
        slots.getWords(row)[slots.getOffset(row) + target] = values[rows[row]];
      }
    }
  }

  private static void copyBits(Match match, Batch words, int[] rows, Slots slots) {
    StateLayout.BitField source = match.stored.getBits();
    StateLayout.BitField target = match.target.getBits();
    long[] values = words.getColumn(source.word()).values();
    for (int row = 0; row < rows.length; row++) {
      slots.getWords(row)[slots.getOffset(row) + target.word()] |=
          source.getValue(values[rows[row]]) << target.shift();
    }
  }

  /** Each shard has its own pool, and the pools of several may not fit into one. */
  private void copyStringCodes(Match match, Batch words, int[] rows, Slots slots) {
    StateLayout.BitField source = match.stored.getBits();
    StateLayout.PooledString target = layout.getPooledString(match.target);
    List<String> strings = match.stored.labels();
    int[] newCodes = strings.stream().mapToInt(layout.getStringPool()::getOrAddCode).toArray();
    long[] values = words.getColumn(source.word()).values();
    for (int row = 0; row < rows.length; row++) {
      int index = (int) source.getValue(values[rows[row]]) - 1;
      if (index >= 0 && newCodes[index] == StringPool.NO_CODE) {
        slots.setObject(row, target.object(), strings.get(index));
      } else if (index >= 0) {
        slots.getWords(row)[slots.getOffset(row) + target.code().word()] |=
            (long) newCodes[index] << target.code().shift();
      }
    }
  }

  private void copyObjects(
      Match match, @Nullable Object @Nullable [] values, int[] rows, Slots slots) {
    if (values == null) {
      return;
    }
    int[] columns =
        match.stored.labels().equals(match.target.labels()) ? null : findStoredColumns(match);
    for (int row = 0; row < rows.length; row++) {
      Object value = values[rows[row]];
      if (value != null) {
        slots.setObject(
            row,
            match.target.index(),
            columns == null ? value : ((RowList) value).selectColumns(columns));
      }
    }
  }

  private int[] findStoredColumns(Match match) {
    List<Field> columns = layout.getColumns(match.target);
    for (Field column : columns) {
      if (!column.optional() && !match.stored.labels().contains(column.name())) {
        throw new IllegalArgumentException(
            "the stored '%s' lack the required field '%s'"
                .formatted(match.stored.name(), column.name()));
      }
    }
    return columns.stream().map(Field::name).mapToInt(match.stored.labels()::indexOf).toArray();
  }
}
