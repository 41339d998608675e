package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.protocol.batch.ArrayArena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the stored fields of one component into its slots, by name. It drops the stored fields
 * that the layout lacks; fields that are not stored start as in a new partition.
 */
public final class FieldCopier {
  /** A stored field, and the field of the layout that has its name. */
  private record Match(StateField stored, StateField target) {}

  /** A stored word, and the distance by which some of its bits move to the left. */
  private record Source(int word, int rotation) implements Comparable<Source> {
    @Override
    public int compareTo(Source other) {
      return word != other.word ? word - other.word : rotation - other.rotation;
    }
  }

  /** What one word of a slot receives: the masked bits of stored words, and constant bits. */
  private static final class WordCopy {
    final Map<Source, Long> masks = new TreeMap<>();
    long setBits;
  }

  /** A string code that differs between the pools; {@code newCodes} starts with that of code 1. */
  private record CodeTranslation(Match match, int[] newCodes) {}

  private final PartitionTable table;
  private final StateLayout layout;
  private final NamedTable.Description description;
  private final int[] keyColumns;
  private final Map<Integer, Long> ownBits;
  private final Map<Integer, WordCopy> wordCopies = new TreeMap<>();
  private final List<CodeTranslation> translations = new ArrayList<>();
  private final List<Match> objects = new ArrayList<>();

  /**
   * Matches the fields.
   *
   * @throws IllegalArgumentException if the key or the size of a field differs
   */
  public FieldCopier(NamedTable.Description description, NamedTable named) {
    this.description = description;
    table = named.table();
    layout = named.layout();
    ownBits = StoredWords.assignColumns(List.of(named)).getFirst().getMasks();
    List<String> keyFields = table.getFields().stream().map(Field::name).toList();
    if (!Set.copyOf(keyFields).equals(Set.copyOf(description.keyFields()))) {
      throw new IllegalArgumentException(
          "the stored state has the key " + description.keyFields() + "; expected " + keyFields);
    }
    keyColumns = keyFields.stream().mapToInt(description.keyFields()::indexOf).toArray();
    for (StateField stored : description.fields()) {
      StateField target = layout.findField(stored.name());
      if (target != null) {
        addMatch(new Match(stored, target));
      }
    }
    for (StateField field : layout.getFields()) {
      if (description.fields().stream().noneMatch(each -> each.name().equals(field.name()))) {
        initializeMissingField(field);
      }
    }
    Stream.ofNullable(layout.getPresenceFlag())
        .forEach(flag -> getWordCopy(flag.word()).setBits |= flag.mask());
  }

  private void initializeMissingField(StateField field) {
    if (layout.isSetIfMissing(field)) {
      getWordCopy(field.index()).setBits |= field.getBits().mask();
    }
    String originalName = field.getOriginalName();
    description.fields().stream()
        .filter(stored -> stored.name().equals(originalName))
        .forEach(stored -> addMatch(new Match(stored, field)));
  }

  public PartitionTable getTable() {
    return table;
  }

  /** Returns the stored column of each key field of the table. */
  int[] getKeyColumns() {
    return keyColumns;
  }

  StateLayout.@Nullable Flag getStoredPresenceFlag() {
    return description.presenceFlag();
  }

  /** Returns the field that takes the stored object {@code index}, or null. */
  @Nullable StateField findObjectTarget(int index) {
    for (Match match : objects) {
      if (match.stored.index() == index) {
        return match.target;
      }
    }
    return null;
  }

  List<String> getStoredKeyFields() {
    return description.keyFields();
  }

  /**
   * Returns whether this writes to {@code target}, which stores its state as {@code expected} too.
   */
  boolean isIdentity(NamedTable target, NamedTable.Description expected) {
    return layout.equals(target.layout())
        && translations.isEmpty()
        && removeStringCodes(description).equals(removeStringCodes(expected));
  }

  private static NamedTable.Description removeStringCodes(NamedTable.Description original) {
    return new NamedTable.Description(
        original.keyFields(),
        original.fields().stream()
            .map(
                field ->
                    field.kind() == StateField.Kind.STRING_CODE
                        ? field.withLabels(List.of())
                        : field)
            .toList(),
        original.presenceFlag());
  }

  /** Resets the component's fields in those of {@code slots} that are present. */
  void clearFields(Slots slots) {
    Slots present =
        slots.select(IntStream.range(0, slots.getCount()).filter(slots::isPresent).toArray());
    ownBits.forEach(
        (word, mask) -> {
          // The components of a slot share its flag FINISHED.
          long keptBits = ~mask | (word == 0 ? StateLayout.FINISHED : 0);
          for (int row = 0; row < present.getCount(); row++) {
            present.getWords(row)[present.getOffset(row) + word] &= keptBits;
          }
        });
    for (StateField field : layout.getFields()) {
      for (int row = 0; field.kind() == StateField.Kind.OBJECT && row < present.getCount(); row++) {
        present.setObject(row, field.index(), null);
      }
    }
  }

  Codec<Object> getCodec(StateField target) {
    return layout.getCodec(target);
  }

  /** Copies the rows in which the component has a partition. Their fields must still be zero. */
  void copyFields(StateBlock block, Slots slots, ArrayArena arena) {
    int rowCount = slots.getCount();
    long[] presence = computePresenceMasks(block, arena);
    long[] values = arena.allocateLongs(rowCount);
    wordCopies.forEach(
        (word, copy) -> {
          Arrays.fill(values, 0, rowCount, copy.setBits);
          copy.masks.forEach(
              (source, mask) -> {
                long[] stored = block.words().getColumn(source.word).values();
                addBits(stored, mask, source.rotation, values, rowCount);
              });
          slots.mergeWord(word, values, presence);
        });
    translations.forEach(translation -> copyStringCodes(translation, block, presence, slots));
    objects.forEach(match -> copyObjects(match, block, presence, slots));
  }

  private void addMatch(Match match) {
    StateField stored = match.stored;
    if (match.target.size() != stored.size()) {
      throw new IllegalArgumentException(
          "the stored state field '%s' has size %d; expected %d"
              .formatted(stored.name(), stored.size(), match.target.size()));
    }
    switch (stored.kind()) {
      case WORDS -> {
        for (int word = 0; word < stored.size(); word++) {
          getWordCopy(match.target.index() + word)
              .masks
              .put(new Source(stored.index() + word, 0), -1L);
        }
      }
      case BITS -> addBitsCopy(match);
      case STRING_CODE -> addStringCode(match);
      case OBJECT -> objects.add(match);
    }
  }

  private void addBitsCopy(Match match) {
    Source source = new Source(match.stored.index(), match.target.shift() - match.stored.shift());
    getWordCopy(match.target.index())
        .masks
        .merge(source, match.stored.getBits().mask(), (first, second) -> first | second);
  }

  /** Each shard has its own pool, and the pools of several may not fit into one. */
  private void addStringCode(Match match) {
    int[] newCodes =
        match.stored.labels().stream().mapToInt(layout.getStringPool()::getOrAddCode).toArray();
    if (IntStream.range(0, newCodes.length).allMatch(index -> newCodes[index] == index + 1)) {
      addBitsCopy(match);
    } else {
      translations.add(new CodeTranslation(match, newCodes));
    }
  }

  private WordCopy getWordCopy(int word) {
    return wordCopies.computeIfAbsent(word, _ -> new WordCopy());
  }

  /** Returns -1 for each row in which the component has a partition, and 0 for the others. */
  private long[] computePresenceMasks(StateBlock block, ArrayArena arena) {
    int rowCount = block.keys().rowCount();
    StateLayout.Flag flag = description.presenceFlag();
    if (flag == null) {
      return arena.getConstant(-1, rowCount);
    }
    long[] masks = arena.allocateLongs(rowCount);
    flag.computeMasks(block.words().getColumn(flag.word()).values(), masks, rowCount);

    return masks;
  }

  private static void addBits(long[] stored, long mask, int rotation, long[] values, int count) {
    for (int row = 0; row < count; row++) {
      values[row] |= Long.rotateLeft(stored[row] & mask, rotation);
    }
  }

  private void copyStringCodes(
      CodeTranslation translation, StateBlock block, long[] presence, Slots slots) {
    StateField stored = translation.match.stored;
    StateLayout.BitField source = stored.getBits();
    StateLayout.PooledString target = layout.getPooledString(translation.match.target);
    long[] words = block.words().getColumn(source.word()).values();
    for (int row = 0; row < slots.getCount(); row++) {
      int index = (int) source.getValue(words[row] & presence[row]) - 1;
      if (index >= 0 && translation.newCodes[index] == StringPool.NO_CODE) {
        slots.setObject(row, target.object(), stored.labels().get(index));
      } else if (index >= 0) {
        slots.getWords(row)[slots.getOffset(row) + target.code().word()] |=
            (long) translation.newCodes[index] << target.code().shift();
      }
    }
  }

  private void copyObjects(Match match, StateBlock block, long[] presence, Slots slots) {
    @Nullable Object[] values = block.objects().get(match.stored.index());
    if (values == null) {
      return;
    }
    int[] columns =
        match.stored.labels().equals(match.target.labels()) ? null : findStoredColumns(match);
    for (int row = 0; row < slots.getCount(); row++) {
      Object value = values[row];
      if (value != null && presence[row] != 0) {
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
