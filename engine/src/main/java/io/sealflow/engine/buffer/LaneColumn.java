package io.sealflow.engine.buffer;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Column;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One column of a {@link LaneBuffer}: a word of each row for its values, and one for its nulls. */
final class LaneColumn {
  /** A word that rows store only while they differ in it. */
  static final class Word {
    static final int NOT_STORED = -1;

    int index = NOT_STORED;

    /** The value in all rows, if the word is not stored. */
    long constant;

    /** Prepares for new rows, which all have the value {@code newConstant} unless that is null. */
    private void prepare(@Nullable Long newConstant, LaneRows rows) {
      if (index == NOT_STORED && newConstant != null && rows.getRowCount() == 0) {
        constant = newConstant;
      } else if (index == NOT_STORED && (newConstant == null || newConstant != constant)) {
        index = rows.addWord(constant);
      }
    }
  }

  final Word values = new Word();
  final Word nulls = new Word();
  private final FieldType type;
  private final Map<String, Integer> stringIndexes = new LinkedHashMap<>();
  private String[] dictionary = Column.NO_DICTIONARY;

  LaneColumn(FieldType type) {
    this.type = type;
  }

  /** Makes room in {@code rows} for values of {@code source}; precedes the append. */
  void prepareWords(Column source, LaneRows rows) {
    Long constant = null;
    if (source.isConstant()) {
      constant = type == FieldType.STRING ? addString(source.getString(0)) : source.values()[0];
    }
    values.prepare(constant, rows);
    nulls.prepare(source.nulls() == null ? Long.valueOf(0) : null, rows);
  }

  /** Stores {@code sourceRows} of {@code source} in the rows just appended. */
  void storeValues(Column source, int[] sourceRows, LaneRows rows, long[] scratch) {
    if (values.index != Word.NOT_STORED) {
      boolean isString = type == FieldType.STRING;
      if (isString) {
        translateStrings(source, sourceRows, scratch);
      }
      rows.setWords(values.index, isString ? scratch : source.values(), sourceRows);
    }
    if (nulls.index != Word.NOT_STORED) {
      for (int row : sourceRows) {
        scratch[row] = source.isNull(row) ? 1 : 0;
      }
      rows.setWords(nulls.index, scratch, sourceRows);
    }
  }

  private void translateStrings(Column source, int[] sourceRows, long[] translated) {
    long[] indexes = new long[source.dictionary().length];
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] = addString(source.dictionary()[index]);
    }
    long[] sourceIndexes = source.values();
    for (int row : sourceRows) {
      translated[row] = source.isNull(row) ? 0 : indexes[(int) sourceIndexes[row]];
    }
  }

  private long addString(String string) {
    return stringIndexes.computeIfAbsent(string, _ -> stringIndexes.size());
  }

  String[] getDictionary() {
    if (stringIndexes.size() != dictionary.length) {
      dictionary = stringIndexes.keySet().toArray(String[]::new);
    }
    return dictionary;
  }

  /** Forgets the strings, when no row is left. */
  void clearDictionary() {
    stringIndexes.clear();
    dictionary = Column.NO_DICTIONARY;
  }

  /** Returns the column of {@code rowCount} rows whose stored words are in {@code storedWords}. */
  Column createColumn(long[][] storedWords, int rowCount, ArrayArena arena) {
    long[] columnValues = getWords(values, storedWords, rowCount, arena);
    if (nulls.index == Word.NOT_STORED && nulls.constant == 0) {
      return new Column(type, columnValues, null, getDictionary(), values.index == Word.NOT_STORED);
    }
    long[] nullWords = getWords(nulls, storedWords, rowCount, arena);
    boolean[] flags = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      flags[row] = nullWords[row] != 0;
    }
    return new Column(type, columnValues, flags, getDictionary());
  }

  private static long[] getWords(Word word, long[][] storedWords, int rowCount, ArrayArena arena) {
    return word.index == Word.NOT_STORED
        ? arena.getConstant(word.constant, rowCount)
        : storedWords[word.index];
  }
}
