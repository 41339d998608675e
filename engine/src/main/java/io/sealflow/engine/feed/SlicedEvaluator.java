package io.sealflow.engine.feed;

import io.sealflow.api.FieldType;
import io.sealflow.engine.feed.FeedProgram.Combining;
import io.sealflow.engine.feed.FeedProgram.Output;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.CharacterLimitException;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import io.sealflow.protocol.engine.SpanTooLargeException;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a feed from a few stored rows at a time. It holds the feed's own rows, and the
 * intermediate strings of only one slice: at most {@code characterLimit} characters, or those of a
 * single row.
 */
record SlicedEvaluator(InlineProgram program, long characterLimit) {
  /** A slice that exceeds the limit is repeated with this fraction of its rows. */
  private static final int SHRINK_DIVISOR = 8;

  /**
   * Returns the rows of {@code feed}.
   *
   * @throws SpanTooLargeException if {@code limitsOutput}, and they too exceed the limit
   */
  Output evaluateFeed(FeedProgram feed, Rows stored, boolean mayCombine, boolean limitsOutput) {
    ArrayArena arena = new ArrayArena();
    OutputBuilder result = new OutputBuilder();
    int sliceRowCount = Math.ceilDiv(stored.getRowCount(), SHRINK_DIVISOR);
    for (int from = 0; from < stored.getRowCount(); ) {
      int rowCount = Math.min(sliceRowCount, stored.getRowCount() - from);
      arena.reset();
      arena.setCharacterLimit(rowCount == 1 ? Long.MAX_VALUE : characterLimit);
      try {
        Output slice =
            feed.evaluate(
                program.evaluate(stored.slice(from, from + rowCount, arena)),
                mayCombine ? Combining.WHENEVER_POSSIBLE : Combining.NEVER);
        if (!result.tryAddSlice(slice, from)) {
          return evaluateFeed(feed, stored, false, limitsOutput);
        }
        if (limitsOutput && result.characterCount > characterLimit) {
          throw new SpanTooLargeException(characterLimit);
        }
        from += rowCount;
        sliceRowCount = arena.getCharacterCount() < characterLimit / 4 ? 2 * rowCount : rowCount;
      } catch (CharacterLimitException _) {
        sliceRowCount = Math.ceilDiv(rowCount, SHRINK_DIVISOR);
      }
    }
    return result.build();
  }

  /** Concatenates the outputs of slices. */
  private static final class OutputBuilder {
    private @Nullable BatchBuilder rows;
    private int columnCount;
    private long characterCount;
    private int @Nullable [] shardColumns;
    private IntStream.@Nullable Builder storedIndexes;

    /**
     * Adds the output of the slice that starts at the stored row {@code firstIndex}. Returns false
     * if it has another layout: records and partial results differ in their column count.
     */
    boolean tryAddSlice(Output slice, int firstIndex) {
      if (slice.rows().getRowCount() == 0) {
        return true;
      }
      // This computes the lazy columns, so a CharacterLimitException precedes any change.
      Batch batch = slice.rows().toBatch();
      Supplier<int[]> indexes = slice.storedIndexes();
      if (rows == null) {
        rows = new BatchBuilder(batch.columns().stream().map(Column::type).toList());
        columnCount = batch.columns().size();
        shardColumns = slice.shardColumns();
        storedIndexes = indexes == null ? null : IntStream.builder();
      } else if (batch.columns().size() != columnCount) {
        return false;
      }
      copyRows(batch, rows);
      characterCount += BatchSizes.getCharacterCount(batch, 0, batch.rowCount());
      if (indexes != null && storedIndexes != null) {
        Arrays.stream(indexes.get(), 0, batch.rowCount())
            .map(index -> firstIndex + index)
            .forEach(storedIndexes);
      }
      return true;
    }

    Output build() {
      int[] indexes = storedIndexes == null ? null : storedIndexes.build().toArray();
      return rows == null
          ? new Output(Rows.of(Batch.of(0)), null, () -> new int[0])
          : new Output(Rows.of(rows.build()), shardColumns, indexes == null ? null : () -> indexes);
    }

    /** Unlike {@link BatchBuilder#addRange}, it keeps no unused string of a dictionary. */
    private static void copyRows(Batch batch, BatchBuilder target) {
      for (int row = 0; row < batch.rowCount(); row++) {
        for (int index = 0; index < batch.columns().size(); index++) {
          Column column = batch.getColumn(index);
          ColumnBuilder builder = target.getColumn(index);
          if (column.type() == FieldType.STRING) {
            builder.addObject(column.getObject(row));
          } else {
            builder.addRange(column, row, row + 1);
          }
        }
        target.endRow();
      }
    }
  }
}
