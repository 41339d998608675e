package io.sealflow.operators.relational;

import io.sealflow.api.Field;
import io.sealflow.operators.collection.PageTable;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateField;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The older rows of the keys that have many on one side of a join. They are in consecutively
 * numbered pages of another table, so one key's rows need not fit in memory. In each method, {@code
 * keys} has the key of each of {@code slots}.
 */
final class RowPages {
  /** Large enough that the lookup of a page costs little for each of its rows. */
  private static final long PAGE_BYTES = 32 << 10;

  private final PageTable<RowList> table;
  private final StateLayout.Flag hasPages;

  /** A number with the first page in its high half, and the page after the last in its low half. */
  private final int rangeObject;

  /** Adds fields to {@code layout}, whose table is keyed by the gate and {@code extraKeyFields}. */
  RowPages(
      OperatorContext context,
      StateLayout layout,
      String name,
      List<Field> columns,
      List<Field> extraKeyFields) {
    hasPages = layout.addFlag(StateField.INTERNAL_PREFIX + "pages of " + name + " exist");
    rangeObject =
        layout.addObject(StateField.INTERNAL_PREFIX + "pages of " + name, StateLayout.LONG_CODEC);
    table =
        new PageTable<>(
            context,
            name,
            extraKeyFields,
            pageLayout -> pageLayout.addRowList(name + " rows", columns));
  }

  static boolean isFull(RowList rows) {
    return rows.estimateBytes() >= PAGE_BYTES && rows.size() > 0;
  }

  boolean hasPages(Slots slots, int row) {
    return hasPages.isSet(slots.getWords(row), slots.getOffset(row));
  }

  void appendPage(Slots slots, Rows keys, int row, RowList page) {
    long range = getRange(slots, row);
    table.writePage(PageTable.copyKey(keys, row), getEndPage(range), page);
    setRange(slots, row, getFirstPage(range), Math.incrementExact(getEndPage(range)));
  }

  /** Passes the pages to {@code visitor} in order, until it returns false. */
  void visitPages(Slots slots, Rows keys, int row, Predicate<RowList> visitor) {
    Batch key = PageTable.copyKey(keys, row);
    long range = getRange(slots, row);
    for (int number = getFirstPage(range); number < getEndPage(range); number++) {
      if (!visitor.test(table.readPage(key, number))) {
        return;
      }
    }
  }

  /** Removes the leading pages that are {@code isObsolete}. */
  void removePages(Slots slots, Rows keys, int row, Predicate<RowList> isObsolete) {
    Batch key = PageTable.copyKey(keys, row);
    long range = getRange(slots, row);
    int number = getFirstPage(range);
    while (number < getEndPage(range) && isObsolete.test(table.readPage(key, number))) {
      table.writePage(key, number++, null);
    }
    setRange(slots, row, number, getEndPage(range));
  }

  /** Frees all pages. Each partition must be removed, or get {@link #forgetPages}. */
  void clear() {
    table.clear();
  }

  void forgetPages(Slots slots, int row) {
    setRange(slots, row, 0, 0);
  }

  private long getRange(Slots slots, int row) {
    return hasPages(slots, row)
        ? (Long) Objects.requireNonNull(slots.getObject(row, rangeObject))
        : 0;
  }

  private static int getEndPage(long range) {
    return (int) range;
  }

  private static int getFirstPage(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  private void setRange(Slots slots, int row, int firstPage, int endPage) {
    long[] words = slots.getWords(row);
    int index = slots.getOffset(row) + hasPages.word();
    boolean isEmpty = firstPage == endPage;
    words[index] = isEmpty ? words[index] & ~hasPages.mask() : words[index] | hasPages.mask();
    slots.setObject(
        row, rangeObject, isEmpty ? null : ((long) firstPage << Integer.SIZE) + endPage);
  }
}
