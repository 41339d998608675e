package io.sealflow.engine.buffer;

import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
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
 * dictionary. After that, each lane has a reference for each row, because a dictionary would cost a
 * cache miss for each string, and would only grow.
 */
final class LaneStrings {
  private static final int MAX_DICTIONARY_SIZE = 1024;

  /** The rows of a lane are processed together, so longer strings could make too large a batch. */
  private static final int MAX_STRING_LENGTH = 256;

  private final Map<String, Integer> codes = new LinkedHashMap<>();
  private String[] dictionary = Column.NO_DICTIONARY;

  /** By lane and row; null while the rows have codes. */
  private @Nullable String @Nullable [][] references;

  private long addedCount;
  private long addedBytes;
  private boolean hasLongStrings;

  boolean hasLongStrings() {
    return hasLongStrings;
  }

  long estimateBytes(int rowCount) {
    return references == null ? addedBytes : rowCount * addedBytes / Math.max(1, addedCount);
  }

  /**
   * Returns whether the rows must get references, with {@link #replaceCodes}, before {@code source}
   * is added.
   */
  boolean isDictionaryFull(Column source) {
    return references == null && codes.size() + source.dictionary().length > MAX_DICTIONARY_SIZE;
  }

  /** Replaces the codes, which {@code codeReader} returns for a lane that is not empty. */
  void replaceCodes(LaneRows rows, IntFunction<long[]> codeReader) {
    @Nullable String[][] strings = new String[Lanes.COUNT][];
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      strings[lane] = new String[rows.getRowCount(lane)];
      if (strings[lane].length > 0) {
        long[] laneCodes = codeReader.apply(lane);
        Arrays.setAll(strings[lane], row -> dictionary[(int) laneCodes[row]]);
      }
    }
    references = strings;
    codes.clear();
    dictionary = Column.NO_DICTIONARY;
  }

  /**
   * Returns the integers that stand for the first {@code rowCount} strings of {@code source} in the
   * packed rows.
   */
  Column encode(Column source, int rowCount, ArrayArena arena) {
    if (references != null) {
      return createConstant(0, rowCount, arena);
    }
    long[] sourceCodes = new long[source.dictionary().length];
    for (int index = 0; index < sourceCodes.length; index++) {
      sourceCodes[index] = getOrAddCode(source.dictionary()[index]);
    }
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
   * Stores the first {@code rowCount} strings of {@code source}, whose rows have just been appended
   * to {@code rows}, unless they have codes.
   */
  void addReferences(Column source, int rowCount, long[] lanes, LaneRows rows) {
    @Nullable String[][] strings = references;
    if (strings == null) {
      return;
    }
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      if (strings[lane].length < rows.getRowCount(lane)) {
        strings[lane] = Arrays.copyOf(strings[lane], rows.getRowCount(lane) * 3 / 2);
      }
    }
    int[] laneRows = rows.getAppendedRows();
    for (int row = 0; row < rowCount; row++) {
      String string = source.getString(row);
      strings[(int) lanes[row]][laneRows[row]] = string;
      countString(string);
    }
  }

  /** Returns the column of a lane whose packed integers are {@code packed}. */
  Column decode(
      int lane, Column packed, boolean @Nullable [] nulls, int rowCount, ArrayArena arena) {
    if (references == null) {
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
    return new Column(
        FieldType.STRING,
        withoutNulls(indexes, nulls, rowCount, arena),
        nulls,
        Arrays.copyOf(references[lane], rowCount));
  }

  /** As {@link LaneRows#retainRows}, for a lane that has {@code rowCount} rows. */
  void retainRows(int lane, int rowCount, int keptCount, int[] sources, int[] targets) {
    if (references != null) {
      @Nullable String[] strings = references[lane];
      for (int index = 0; index < targets.length; index++) {
        strings[targets[index]] = strings[sources[index]];
      }
      Arrays.fill(strings, keptCount, rowCount, null);
    }
  }

  /** Starts again with a dictionary, when no row is left. */
  void clear() {
    codes.clear();
    dictionary = Column.NO_DICTIONARY;
    references = null;
    addedCount = 0;
    addedBytes = 0;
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
      countString(string);
    }
    return code;
  }

  private void countString(String string) {
    addedCount++;
    addedBytes += Batches.getMemoryBytes(string);
    hasLongStrings |= string.length() > MAX_STRING_LENGTH;
  }
}
