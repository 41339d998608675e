package io.sealflow.operators.relational;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.SortKey;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSweep;
import io.sealflow.operators.state.ZeroKeyMerger;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.memory.HeapSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The built-in {@code top}. A group collects up to twice its limit and is then cut back to the
 * limit; after the first cut, its last retained row rejects most rows with one comparison. Ties in
 * {@code order_by} are broken by all fields, so the result does not depend on the input order.
 */
public final class TopLogic implements OperatorLogic {
  private static final int MAX_INSERTION_SORT_SIZE = 32;

  /** A boxed index, and its elements in the arrays of the sort. */
  private static final long SORT_BYTES_PER_ROW = 32;

  private final OperatorContext context;
  private final Schema schema;
  private final int limit;
  private final int[] sortColumns;
  private final int[] sortSigns;
  private final FieldType[] sortTypes;
  private final int rowsObject;
  private final StateLayout.Flag hasCutoff;
  private final PartitionTable table;

  public TopLogic(OperatorContext context, long limit) {
    this.context = context;
    this.limit = (int) Math.min(limit, Integer.MAX_VALUE);
    schema = context.getInputSchema(0);
    List<SortKey> keys = new ArrayList<>(context.getSignature().orderBy());
    schema.getNames().forEach(name -> keys.add(new SortKey(name, false)));
    sortColumns = keys.stream().mapToInt(key -> schema.requireIndex(key.field())).toArray();
    sortSigns = keys.stream().mapToInt(key -> key.descending() ? -1 : 1).toArray();
    sortTypes =
        Arrays.stream(sortColumns)
            .mapToObj(column -> schema.getField(column).type())
            .toArray(FieldType[]::new);
    StateLayout layout = new StateLayout();
    rowsObject = layout.addRowList("candidates", schema.fields());
    hasCutoff = layout.addFlag("cut to " + limit + " rows");
    layout.setMerger((target, source, _) -> mergeCandidates(target, source));
    table = context.createTable(layout, new RankEmitter());
  }

  @Override
  public void processChunk(int input, Rows rows) {
    Slots slots = table.findOrInsert(context.getGate().getKeys(0, rows).toBatch());
    slots.prefetchRowLists(rowsObject);
    Batch batch = rows.toBatch();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (hasCutoff.isSet(slots.getWords(row), slots.getOffset(row))
          && !precedesCutoff(getRows(slots, row), batch, row)) {
        continue;
      }
      RowList candidates = RowList.appendToSlot(slots, rowsObject, batch, row);
      if (candidates.size() >= 2L * limit) {
        slots.setObject(row, rowsObject, selectBestRows(candidates));
        hasCutoff.setIfClear(slots.getWords(row), slots.getOffset(row));
      }
    }
  }

  /** The surplus candidates depend on the input order, and the cutoff on how ties are broken. */
  @Override
  public BooleanSupplier settleState(long timeMillis) {
    return new TableSweep(table)
        .advance(
            1,
            slots -> {
              for (int row = 0; row < slots.getCount(); row++) {
                slots.setObject(row, rowsObject, selectBestRows(getRows(slots, row)));
                slots.getWords(row)[slots.getOffset(row) + hasCutoff.word()] &= ~hasCutoff.mask();
              }
            });
  }

  private void mergeCandidates(Slots target, Slots source) {
    Batch rows = ZeroKeyMerger.normalizeZeros(getRows(source, 0).toBatch(schema));
    for (int row = 0; row < rows.rowCount(); row++) {
      RowList.appendToSlot(target, rowsObject, rows.gather(new int[] {row}, 0, 1), 0);
    }
  }

  private RowList getRows(Slots slots, int row) {
    return (RowList) Objects.requireNonNull(slots.getObject(row, rowsObject));
  }

  private boolean precedesCutoff(RowList candidates, Batch batch, int row) {
    for (int key = 0; key < sortColumns.length; key++) {
      int column = sortColumns[key];
      int comparison = candidates.compareCell(limit - 1, column, batch.getColumn(column), row);
      if (comparison != 0) {
        return sortSigns[key] * comparison > 0;
      }
    }
    return false;
  }

  private RowList selectBestRows(RowList candidates) {
    return candidates.selectRows(sortRows(candidates), Math.min(limit, candidates.size()));
  }

  /** Returns the indexes of {@code rows} in the order of their ranks. */
  private int[] sortRows(RowList rows) {
    if (rows.size() > MAX_INSERTION_SORT_SIZE) {
      HeapSpace.requireFreeBytes(SORT_BYTES_PER_ROW * rows.size(), "to be sorted");
      return IntStream.range(0, rows.size())
          .boxed()
          .sorted((left, right) -> compareRows(rows, left, right))
          .mapToInt(Integer::intValue)
          .toArray();
    }
    int[] order = new int[rows.size()];
    for (int row = 1; row < order.length; row++) {
      int target = row;
      for (; target > 0 && compareRows(rows, order[target - 1], row) > 0; target--) {
        order[target] = order[target - 1];
      }
      order[target] = row;
    }
    return order;
  }

  private int compareRows(RowList rows, int left, int right) {
    int result = 0;
    for (int key = 0; result == 0 && key < sortColumns.length; key++) {
      result = sortSigns[key] * rows.compareCells(left, right, sortColumns[key], sortTypes[key]);
    }
    return result;
  }

  private final class RankEmitter implements PartitionCloser.Finisher {
    /** Empty between chunks. */
    private final BatchBuilder output =
        new BatchBuilder(context.getSignature().outputs().getFirst().schema());

    @Override
    public void finishPartitions(Slots slots, Batch keys) {
      slots.prefetchRowLists(rowsObject);
      for (int row = 0; row < slots.getCount(); row++) {
        RowList candidates = getRows(slots, row);
        int[] order = sortRows(candidates);
        for (int index = 0; index < Math.min(limit, order.length); index++) {
          output.getColumn(schema.size()).addLong(index + 1L);
          candidates.copyRow(order[index], output);
          if (output.getRowCount() == Slots.CHUNK_ROW_COUNT) {
            context.emitFinalRows(0, output.build());
          }
        }
      }
      context.emitFinalRows(0, output.build());
    }
  }
}
