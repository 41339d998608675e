package io.sealflow.operators.state;

import io.sealflow.api.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The columns in which a block stores the words of one component: one for each word of a slot in
 * which it has a field, with only its own bits.
 */
final class StoredWords {
  private final NamedTable named;
  private final int firstColumn;

  /** The component's bits, by word of the slot. */
  private final TreeMap<Integer, Long> masks = new TreeMap<>();

  private StoredWords(NamedTable named, int firstColumn) {
    this.named = named;
    this.firstColumn = firstColumn;
    for (StateField field : named.layout().getFields()) {
      if (field.kind() == StateField.Kind.WORDS) {
        for (int word = 0; word < field.size(); word++) {
          addBits(field.index() + word, -1);
        }
      } else if (field.kind() != StateField.Kind.OBJECT) {
        addBits(field.index(), field.getBits().mask());
      }
    }
    StateLayout.Flag presence = getPresenceFlag();
    if (presence != null) {
      addBits(presence.word(), presence.mask());
    }
  }

  /** Assigns consecutive columns to the components that share one table. */
  static List<StoredWords> assignColumns(List<NamedTable> sharers) {
    List<StoredWords> all = new ArrayList<>();
    int columnCount = 0;
    for (NamedTable sharer : sharers) {
      all.add(new StoredWords(sharer, columnCount));
      columnCount += all.getLast().masks.size();
    }
    return all;
  }

  /** Returns the bits of each column, by word of the slot. */
  SortedMap<Integer, Long> getMasks() {
    return masks;
  }

  StateLayout.@Nullable Flag getPresenceFlag() {
    return named.layout().getPresenceFlag();
  }

  NamedTable.Description describe() {
    StateLayout.Flag presence = getPresenceFlag();
    return new NamedTable.Description(
        named.table().getFields().stream().map(Field::name).toList(),
        named.layout().getFields().stream().map(this::describeField).toList(),
        presence == null
            ? null
            : new StateLayout.Flag(getColumn(presence.word()), presence.mask()));
  }

  private StateField describeField(StateField field) {
    return switch (field.kind()) {
      case WORDS, BITS -> field.withIndex(getColumn(field.index()));
      case STRING_CODE ->
          field
              .withIndex(getColumn(field.index()))
              .withLabels(named.layout().getStringPool().getStrings());
      case OBJECT -> field;
    };
  }

  private int getColumn(int word) {
    return firstColumn + masks.headMap(word).size();
  }

  private void addBits(int word, long mask) {
    masks.merge(word, mask, (first, second) -> first | second);
  }
}
