package io.sealflow.engine.buffer;

import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The strings of one column of a {@link LaneBuffer}. While there are few, a row has a code into a
 * dictionary. After that, each lane has a {@link StringList}, because a dictionary would cost a
 * cache miss for each string, and would only grow.
 */
final class LaneStrings {
  private static final int MAX_DICTIONARY_SIZE = 1024;

  /** The rows of a lane are processed together, so longer strings could make too large a batch. */
  private static final int MAX_STRING_LENGTH = 256;

  private final Map<String, Integer> codes = new LinkedHashMap<>();
  private String[] dictionary = Column.NO_DICTIONARY;

  /** By lane; null while the rows have codes. */
  private StringList @Nullable [] lists;

  private long dictionaryBytes;
  private boolean hasLongStrings;

  boolean hasLongStrings() {
    return hasLongStrings;
  }

  long estimateBytes() {
    return lists == null
        ? dictionaryBytes
        : Arrays.stream(lists).mapToLong(StringList::getMemoryBytes).sum();
  }

  /**
   * Returns whether the rows must get strings of their own, with {@link #replaceCodes}, before
   * {@code source} is added.
   */
  boolean isDictionaryFull(Column source) {
    return lists == null && codes.size() + source.dictionary().length > MAX_DICTIONARY_SIZE;
  }

  /** Replaces the codes, which {@code codeReader} returns for a lane that is not empty. */
  void replaceCodes(LaneRows rows, IntFunction<long[]> codeReader) {
    StringList[] strings = new StringList[Lanes.COUNT];
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      strings[lane] = new StringList();
      if (rows.getRowCount(lane) > 0) {
        long[] laneCodes = codeReader.apply(lane);
        for (int row = 0; row < rows.getRowCount(lane); row++) {
          strings[lane].addString(dictionary[(int) laneCodes[row]]);
        }
      }
    }
    lists = strings;
    codes.clear();
    dictionary = Column.NO_DICTIONARY;
  }

  /**
   * Returns the integers that stand for the first {@code rowCount} strings of {@code source} in the
   * packed rows.
   */
  Column encode(Column source, int rowCount, ArrayArena arena) {
    if (lists != null) {
      return createConstant(0, rowCount, arena);
    }
    long[] sourceCodes = Arrays.stream(source.dictionary()).mapToLong(this::getOrAddCode).toArray();
    if (codes.size() != dictionary.length) {
      dictionary = codes.keySet().toArray(String[]::new);
    }
    long[] indexes = source.values();
    if (source.isConstant()) {
      return createConstant(sourceCodes[(int) indexes[0]], rowCount, arena);
    }
    long[] rowCodes = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      rowCodes[row] = sourceCodes[(int) indexes[row]];
    }
    return Column.of(FieldType.INT64, rowCodes);
  }

  /**
   * Appends the first {@code rowCount} strings of {@code source} to their lanes, unless they have
   * codes.
   */
  void addStrings(Column source, int rowCount, long[] lanes) {
    for (int row = 0; lists != null && row < rowCount; row++) {
      String string = source.getString(row);
      lists[(int) lanes[row]].addString(string);
      hasLongStrings |= string.length() > MAX_STRING_LENGTH;
    }
  }

  /**
   * Completes the {@code laneDictionary} that {@link #decode} has returned, for the bitmap {@code
   * rows}.
   */
  void loadStrings(int lane, String[] laneDictionary, long[] rows, int rowCount) {
    if (lists != null) {
      for (int row : Bitmaps.toIndexes(rows, rowCount)) {
        laneDictionary[row] = lists[lane].getString(row);
      }
    }
  }

  /**
   * Returns the column of a lane whose packed integers are {@code packed}. Its strings may be empty
   * before {@link #loadStrings}.
   */
  Column decode(Column packed, boolean @Nullable [] nulls, int rowCount, ArrayArena arena) {
    if (lists == null) {
      return new Column(
          FieldType.STRING,
          withoutNulls(packed.values(), nulls, rowCount, arena),
          nulls,
          dictionary,
          packed.isConstant() && nulls == null);
    }
    long[] indexes = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = row;
    }
    String[] strings = new String[rowCount];
    Arrays.fill(strings, "");
    return new Column(
        FieldType.STRING, withoutNulls(indexes, nulls, rowCount, arena), nulls, strings);
  }

  /** As {@link LaneRows#retainRows}. */
  void retainRows(int lane, int keptCount, int[] sources, int[] targets) {
    if (lists != null) {
      lists[lane].retainStrings(keptCount, sources, targets);
    }
  }

  /** Starts again with a dictionary, when no row is left. */
  void clear() {
    codes.clear();
    dictionary = Column.NO_DICTIONARY;
    lists = null;
    dictionaryBytes = 0;
    hasLongStrings = false;
  }

  static Column createConstant(long value, int rowCount, ArrayArena arena) {
    return new Column(
        FieldType.INT64, arena.getConstant(value, rowCount), null, Column.NO_DICTIONARY, true);
  }

  /** A column has the value 0 for a null. */
  private static long[] withoutNulls(
      long[] values, boolean @Nullable [] nulls, int rowCount, ArrayArena arena) {
    if (nulls == null) {
      return values;
    }
    long[] cleared = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      cleared[row] = nulls[row] ? 0 : values[row];
    }
    return cleared;
  }

  private long getOrAddCode(String string) {
    Integer code = codes.get(string);
    if (code == null) {
      code = codes.size();
      // The strings of state and of literals are interned too, so equal ones compare by reference.
      codes.put(string.length() > MAX_STRING_LENGTH ? string : string.intern(), code);
      dictionaryBytes += Batches.getMemoryBytes(string);
      hasLongStrings |= string.length() > MAX_STRING_LENGTH;
    }
    return code;
  }
}
