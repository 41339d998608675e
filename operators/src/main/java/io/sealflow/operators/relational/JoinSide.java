package io.sealflow.operators.relational;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.SortKey;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.InlineRow;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a join stores for one input. Most keys have one row, which is in the slot. Later
 * rows of a key follow in {@link RowPages}, and the last ones in a list.
 */
final class JoinSide {
  /** Stands for the row in the slot, where other rows have their index in the list. */
  static final int INLINE = -1;

  /** Stands for a row of nulls. */
  static final int MISSING = -2;

  private final List<Field> fields;

  /** For each field, its index in the key, or -1. The slot has the key already. */
  private final int[] keyIndexes;

  private final int[] inlineColumns;
  private final int listObject;
  private final InlineRow inlineRow;
  private final RowPages pages;
  private final StateLayout.Flag hasInlineRow;
  private final StateLayout.Flag mayHaveList;
  private final int[] inlinedRows = new int[Slots.CHUNK_ROW_COUNT];

  /** Creates a side whose {@link RowList} with {@code fields} is {@code listObject}. */
  JoinSide(
      StateLayout layout,
      String name,
      List<Field> fields,
      Schema key,
      int listObject,
      Supplier<RowPages> pageFactory) {
    this.fields = fields;
    this.listObject = listObject;
    keyIndexes = fields.stream().mapToInt(field -> findKeyIndex(key, field)).toArray();
    inlineColumns =
        IntStream.range(0, fields.size()).filter(index -> keyIndexes[index] < 0).toArray();
    hasInlineRow = layout.addFlag(InlineRow.PREFIX + name);
    mayHaveList = layout.addFlagSetIfMissing(InlineRow.PREFIX + name + " overflow");
    inlineRow =
        new InlineRow(layout, name, Arrays.stream(inlineColumns).mapToObj(fields::get).toList());
    pages = pageFactory.get();
  }

  RowPages getPages() {
    return pages;
  }

  /** Returns -1 unless {@code key} holds {@code field} with its whole precision. */
  private static int findKeyIndex(Schema key, Field field) {
    int index = key.indexOf(field.name());
    return index >= 0 && key.getField(index).type() == field.type() ? index : -1;
  }

  /** {@code keys} has the key of each of {@code slots}. */
  void appendRows(Slots slots, Rows keys, Batch rows) {
    int inlinedCount = 0;
    for (int row = 0; row < rows.rowCount(); row++) {
      long[] words = slots.getWords(row);
      int offset = slots.getOffset(row);
      RowList list = findList(slots, row);
      if (list != null && RowPages.isFull(list)) {
        slots.setObject(row, listObject, null);
        pages.appendPage(slots, keys, row, list);
      }
      if (hasInlineRow.isSet(words, offset) || list != null) {
        appendToList(slots, rows, row);
      } else {
        hasInlineRow.setIfClear(words, offset);
        inlinedRows[inlinedCount++] = row;
      }
    }
    inlineRow.writeRows(slots, rows.project(inlineColumns), inlinedRows, inlinedCount);
  }

  void appendToList(Slots slots, Batch rows, int row) {
    mayHaveList.setIfClear(slots.getWords(row), slots.getOffset(row));
    RowList.appendToSlot(slots, listObject, rows, row);
  }

  /** Appends the rows of the one partition of {@code source} to that of {@code target}. */
  void mergeRows(Slots target, Slots source, Batch targetKey) {
    RowList list = findList(source, 0);
    int end = list == null ? 0 : list.size();
    for (int position = hasInlineRow(source, 0) ? INLINE : 0; position < end; position++) {
      appendRows(
          target,
          Rows.of(targetKey),
          new Batch(1, readRows(source, Rows.of(targetKey), new int[] {position})));
    }
  }

  /** Keeps in {@code target} the later of both rows, by {@code orderBy} and then by all fields. */
  void mergeLatestRow(Slots target, Slots source, Batch targetKey, List<SortKey> orderBy) {
    Schema schema = new Schema(fields);
    List<RowOrder.Key> keys = new ArrayList<>();
    for (SortKey key : orderBy) {
      if (schema.indexOf(key.field()) >= 0) {
        keys.add(new RowOrder.Key(schema.indexOf(key.field()), key.descending()));
      }
    }
    IntStream.range(0, fields.size()).forEach(column -> keys.add(new RowOrder.Key(column, false)));
    Batch row = readFirstRow(source, targetKey);
    if (new RowOrder(keys).compare(row, 0, readFirstRow(target, targetKey), 0) > 0) {
      replaceRows(target, row);
    }
  }

  private Batch readFirstRow(Slots slot, Batch key) {
    int position = hasInlineRow(slot, 0) ? INLINE : 0;
    return new Batch(1, readRows(slot, Rows.of(key), new int[] {position}));
  }

  /** Keeps only the last row of each key. */
  void replaceRows(Slots slots, Batch rows) {
    for (int row = 0; row < rows.rowCount(); row++) {
      removeList(slots, row);
      inlinedRows[row] = row;
    }
    slots.setFlag(hasInlineRow);
    inlineRow.writeRows(slots, rows.project(inlineColumns), inlinedRows, rows.rowCount());
  }

  /**
   * Calls {@link RowList#removeRowsBelow} on {@code list}, which is that of the slot at {@code
   * row}.
   */
  void removeRowsBelow(Slots slots, int row, RowList list, int column, long minValue) {
    // The table accounts for the size of an object when it is stored.
    slots.setObject(row, listObject, null);
    list.removeRowsBelow(column, minValue);
    slots.setObject(row, listObject, list);
  }

  void removeList(Slots slots, int row) {
    if (findList(slots, row) != null) {
      slots.setObject(row, listObject, null);
    }
  }

  /** Returns the field at {@code index}, which is not in the key, of the row in each slot. */
  Column readInlineColumn(Slots slots, int index) {
    return inlineRow.readColumn(slots, Arrays.binarySearch(inlineColumns, index));
  }

  boolean hasInlineRow(Slots slots, int row) {
    return hasInlineRow.isSet(slots.getWords(row), slots.getOffset(row));
  }

  @Nullable RowList findList(Slots slots, int row) {
    return mayHaveList.isSet(slots.getWords(row), slots.getOffset(row))
        ? (RowList) slots.getObject(row, listObject)
        : null;
  }

  /** Returns for each of {@code slots} the stored row that {@code positions} names. */
  List<Column> readRows(Slots slots, Rows keys, int[] positions) {
    return readRows(slots, keys, positions, null);
  }

  /** If {@code page} is not null, the positions refer to it instead of the lists. */
  List<Column> readRows(Slots slots, Rows keys, int[] positions, @Nullable RowList page) {
    int rowCount = slots.getCount();
    boolean[] isMissing = null;
    @Nullable RowList[] lists = null;
    for (int row = 0; row < rowCount; row++) {
      if (positions[row] == MISSING) {
        isMissing = isMissing == null ? new boolean[rowCount] : isMissing;
        isMissing[row] = true;
      } else if (positions[row] != INLINE) {
        lists = lists == null ? new RowList[rowCount] : lists;
        lists[row] = page == null ? findList(slots, row) : page;
      }
    }
    List<Column> columns = new ArrayList<>();
    int inlineIndex = 0;
    for (int index = 0; index < fields.size(); index++) {
      if (keyIndexes[index] >= 0) {
        columns.add(keys.getColumn(keyIndexes[index]));
        continue;
      }
      Column column = inlineRow.readColumn(slots, inlineIndex++);
      column = lists == null ? column : RowList.overlayCells(column, lists, positions, index);
      columns.add(isMissing == null ? column : addNulls(column, isMissing));
    }
    return columns;
  }

  /** A null must have the value 0, whatever row its slot has. */
  private static Column addNulls(Column column, boolean[] isMissing) {
    boolean[] nulls = column.nulls() == null ? isMissing : column.nulls();
    for (int row = 0; row < isMissing.length; row++) {
      nulls[row] |= isMissing[row];
      column.values()[row] = isMissing[row] ? 0 : column.values()[row];
    }
    return new Column(column.type(), column.values(), nulls, column.dictionary());
  }
}
