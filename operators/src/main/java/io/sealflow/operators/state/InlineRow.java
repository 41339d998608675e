package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row in the words of a slot. Unlike a {@link RowList}, it costs no further cache miss, and the
 * garbage collector does not copy it.
 */
public final class InlineRow {
  /** Starts the names of the state fields. */
  public static final String PREFIX = StateField.INTERNAL_PREFIX + "inline ";

  /** The strings of a larger dictionary are too many for the {@link StringPool}. */
  private static final int MAX_POOLED_DICTIONARY_SIZE = 256;

  /**
   * The position of one field.
   *
   * @param hasValue null for a required field. It is clear in state that lacked the field.
   */
  private record Cell(
      FieldType type,
      int word,
      StateLayout.@Nullable PooledString string,
      StateLayout.@Nullable Flag hasValue) {}

  private final List<Cell> cells = new ArrayList<>();
  private final StringPool pool;

  public InlineRow(StateLayout layout, String name, List<Field> fields) {
    pool = layout.getStringPool();
    for (Field field : fields) {
      String fieldName = PREFIX + name + "." + field.name();
      boolean isString = field.type() == FieldType.STRING;
      cells.add(
          new Cell(
              field.type(),
              isString ? 0 : layout.addWord(fieldName),
              isString ? layout.addPooledString(fieldName) : null,
              field.optional() ? layout.addFlag(fieldName + " is not null") : null));
    }
  }

  /**
   * Writes each of {@code rows} of {@code values} to the slot with its index; the last one wins.
   */
  public void writeRows(Slots slots, Batch values, int[] rows, int rowCount) {
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      Column column = values.getColumn(index);
      if (cell.string != null) {
        writeStrings(slots, cell.string, column, rows, rowCount);
      } else {
        writeWords(slots, cell.word, column.values(), rows, rowCount);
      }
      if (cell.hasValue != null) {
        writeFlags(slots, cell.hasValue, column, rows, rowCount);
      }
    }
  }

  /** Returns the field {@code index} of each slot. It is arbitrary where no row was written. */
  public Column readColumn(Slots slots, int index) {
    Cell cell = cells.get(index);
    long[] values = new long[slots.getCount()];
    String[] dictionary = Column.NO_DICTIONARY;
    if (cell.string != null) {
      dictionary = readStrings(slots, cell.string, values);
    } else {
      for (int row = 0; row < values.length; row++) {
        values[row] = slots.getWords(row)[slots.getOffset(row) + cell.word];
      }
    }
    boolean[] nulls = null;
    for (int row = 0; cell.hasValue != null && row < values.length; row++) {
      if (!cell.hasValue.isSet(slots.getWords(row), slots.getOffset(row))) {
        nulls = nulls == null ? new boolean[values.length] : nulls;
        nulls[row] = true;
        values[row] = 0;
      }
    }
    return new Column(cell.type, values, nulls, dictionary);
  }

  private static void writeWords(Slots slots, int word, long[] values, int[] rows, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      slots.getWords(row)[slots.getOffset(row) + word] = values[row];
    }
  }

  private static void writeFlags(
      Slots slots, StateLayout.Flag flag, Column column, int[] rows, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      long[] words = slots.getWords(row);
      int word = slots.getOffset(row) + flag.word();
      words[word] = column.isNull(row) ? words[word] & ~flag.mask() : words[word] | flag.mask();
    }
  }

  private void writeStrings(
      Slots slots, StateLayout.PooledString string, Column column, int[] rows, int rowCount) {
    boolean isPooled = column.dictionary().length <= MAX_POOLED_DICTIONARY_SIZE;
    int[] codes = new int[isPooled ? column.dictionary().length : 0];
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      int entry = (int) column.values()[row];
      if (isPooled && codes[entry] == StringPool.NO_CODE) {
        codes[entry] = pool.getOrAddCode(column.dictionary()[entry]);
      }
      int code = isPooled ? codes[entry] : StringPool.NO_CODE;
      long[] words = slots.getWords(row);
      int word = slots.getOffset(row) + string.code().word();
      words[word] = string.code().withValue(words[word], code);
      slots.setObject(
          row, string.object(), code == StringPool.NO_CODE ? column.dictionary()[entry] : null);
    }
  }

  /** Sets {@code indexes}, and returns their dictionary. */
  private String[] readStrings(Slots slots, StateLayout.PooledString string, long[] indexes) {
    List<String> dictionary = new ArrayList<>(List.of(""));
    int[] indexesByCode = new int[pool.size() + 1];
    for (int row = 0; row < indexes.length; row++) {
      int code =
          (int)
              string
                  .code()
                  .getValue(slots.getWords(row)[slots.getOffset(row) + string.code().word()]);
      if (code != StringPool.NO_CODE) {
        if (indexesByCode[code] == 0) {
          indexesByCode[code] = dictionary.size();
          dictionary.add(pool.getString(code));
        }
        indexes[row] = indexesByCode[code];
      } else if (slots.getObject(row, string.object()) instanceof String text) {
        indexes[row] = dictionary.size();
        dictionary.add(text);
      }
    }
    return dictionary.toArray(String[]::new);
  }
}
