package io.sealflow.engine.buffer;

import io.sealflow.api.Field;
import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Holds rows in the {@link Lanes} of their keys, unsorted, in arrays that it reuses. It cannot
 * spill; its owner empties it instead.
 */
public final class LaneBuffer implements AutoCloseable {
  /** Beyond this, strings are too diverse for a dictionary that only grows. */
  private static final int MAX_DICTIONARY_SIZE = 1024;

  private final List<Field> keyFields;
  private final int[] keyColumns;
  private final MemoryBudget.Account budget;
  private final LaneRows rows = new LaneRows();
  private final List<LaneColumn> columns = new ArrayList<>();
  private final List<LaneColumn.Word> words = new ArrayList<>();
  private final ArrayArena constants = new ArrayArena();

  /** The columns of the last lane that was read. */
  private long[][] readWords = {};

  private long[] scratch = {};
  private long reportedBytes;
  private long dictionaryBytes;

  /** Creates a buffer for batches whose {@code keyColumns} are {@code keyFields}. */
  public LaneBuffer(List<Field> keyFields, int[] keyColumns, MemoryBudget.Account budget) {
    this.keyFields = keyFields;
    this.keyColumns = keyColumns;
    this.budget = budget;
  }

  /** Returns the lane of each row, in an array that is valid until the next call. */
  public long[] computeLanes(Batch batch) {
    if (scratch.length < batch.rowCount()) {
      scratch = new long[batch.rowCount() + batch.rowCount() / 4];
    }
    Lanes.computeLanes(keyFields, batch.project(keyColumns), scratch);
    return scratch;
  }

  /** Copies {@code batchRows} of {@code batch}. */
  public void addRows(Batch batch, int[] batchRows) {
    if (batchRows.length == 0) {
      return;
    }
    for (int index = 0; index < batch.columns().size(); index++) {
      if (index == columns.size()) {
        columns.add(new LaneColumn(batch.getColumn(index).type()));
        Collections.addAll(words, columns.getLast().values, columns.getLast().nulls);
      }
      columns.get(index).prepareWords(batch.getColumn(index), rows);
    }
    rows.appendRows(computeLanes(batch), batchRows);
    for (int index = 0; index < columns.size(); index++) {
      columns.get(index).storeValues(batch.getColumn(index), batchRows, rows, scratch);
    }
    reportMemory();
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  public int getRowCount(int lane) {
    return rows.getRowCount(lane);
  }

  /** Returns whether the owner should remove all rows, so that the dictionaries start again. */
  public boolean hasLargeDictionary() {
    for (LaneColumn column : columns) {
      if (column.getDictionary().length > MAX_DICTIONARY_SIZE) {
        return true;
      }
    }
    return dictionaryBytes > BatchSizes.MAX_BYTES;
  }

  /** Returns the rows of a lane that is not empty, in arrays that the next call overwrites. */
  public Batch getLane(int lane) {
    int rowCount = rows.getRowCount(lane);
    if (readWords.length < words.size()) {
      readWords = new long[words.size()][0];
    }
    for (LaneColumn.Word word : words) {
      if (word.index != LaneColumn.Word.NOT_STORED && readWords[word.index].length < rowCount) {
        readWords[word.index] = new long[rowCount + rowCount / 4];
      }
    }
    rows.readColumns(lane, readWords);
    List<Column> laneColumns = new ArrayList<>(columns.size());
    for (LaneColumn column : columns) {
      laneColumns.add(column.createColumn(readWords, rowCount, constants));
    }
    return new Batch(rowCount, laneColumns);
  }

  /** Removes all rows of {@code lane} except {@code keptRows}, which ascend. */
  public void retainRows(int lane, int[] keptRows) {
    rows.retainRows(lane, keptRows);
  }

  public void clearLane(int lane) {
    rows.retainRows(lane, new int[0]);
  }

  /** After a round of removals, stops storing what the remaining rows do not need. */
  public void trimMemory() {
    rows.trimMemory(!budget.allowsMoreRows());
    words.forEach(this::dropIfConstant);
    if (rows.getRowCount() == 0) {
      columns.forEach(LaneColumn::clearDictionary);
    }
    reportMemory();
  }

  private void dropIfConstant(LaneColumn.Word word) {
    int index = word.index;
    if (index == LaneColumn.Word.NOT_STORED) {
      return;
    }
    word.constant = rows.getRowCount() == 0 ? 0 : rows.getAnyWord(index);
    if (rows.isWordConstant(index, word.constant)) {
      rows.removeWord(index);
      word.index = LaneColumn.Word.NOT_STORED;
      words.forEach(other -> other.index -= other.index > index ? 1 : 0);
    }
  }

  /** Returns all rows. Each batch is valid until the next one is requested. */
  public List<Supplier<Batch>> getBatches() {
    return IntStream.range(0, Lanes.COUNT)
        .filter(lane -> getRowCount(lane) > 0)
        .<Supplier<Batch>>mapToObj(lane -> () -> getLane(lane))
        .toList();
  }

  private void reportMemory() {
    dictionaryBytes = 0;
    for (LaneColumn column : columns) {
      dictionaryBytes += Batches.getMemoryBytes(column.getDictionary());
    }
    long byteCount = rows.getMemoryBytes() + dictionaryBytes;
    budget.addUsage(byteCount - reportedBytes);
    reportedBytes = byteCount;
  }

  /** Drops all rows and frees their memory. The buffer can be used again. */
  @Override
  public void close() {
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      clearLane(lane);
    }
    rows.trimMemory(true);
    trimMemory();
  }
}
