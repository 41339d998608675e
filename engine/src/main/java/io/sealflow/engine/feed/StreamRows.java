package io.sealflow.engine.feed;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of an inline stream, and the rows of its input that they stem from. */
final class StreamRows {
  private final Rows rows;
  private final @Nullable StreamRows parent;
  private final int @Nullable [] parentIndexes;

  /** Creates rows; {@code parentIndexes} is null if they correspond one to one. */
  StreamRows(Rows rows, @Nullable StreamRows parent, int @Nullable [] parentIndexes) {
    this.rows = rows;
    this.parent = parent;
    this.parentIndexes = parentIndexes;
  }

  Rows rows() {
    return rows;
  }

  /**
   * Returns for each row the index of the row in {@code ancestor} that it stems from. The array may
   * be longer than the row count, and must not be modified.
   */
  @SuppressWarnings("ReferenceEquality")
  int[] getIndexesIn(StreamRows ancestor) {
    int[] indexes = null;
    for (StreamRows step = this; step != ancestor; step = Objects.requireNonNull(step.parent)) {
      if (step.parentIndexes != null) {
        indexes =
            indexes == null
                ? step.parentIndexes
                : Rows.composeIndexes(
                    step.parentIndexes, indexes, rows.getRowCount(), rows.getArena());
      }
    }
    return indexes == null ? Batches.getRange(0, rows.getRowCount()) : indexes;
  }

  /** Returns the union of {@code branches} in the order of {@code root}, then of the branches. */
  static StreamRows merge(List<StreamRows> branches, StreamRows root) {
    int rowCount = branches.stream().mapToInt(branch -> branch.rows.getRowCount()).sum();
    long[] rootAndUnionIndexes = new long[rowCount];
    int unionIndex = 0;
    for (StreamRows branch : branches) {
      int[] branchIndexes = branch.getIndexesIn(root);
      for (int row = 0; row < branch.rows.getRowCount(); row++) {
        rootAndUnionIndexes[unionIndex] = ((long) branchIndexes[row] << Integer.SIZE) | unionIndex;
        unionIndex++;
      }
    }
    Arrays.sort(rootAndUnionIndexes);
    int[] order = new int[rowCount];
    int[] rootIndexes = new int[rowCount];
    Arrays.setAll(order, row -> (int) rootAndUnionIndexes[row]);
    Arrays.setAll(rootIndexes, row -> (int) (rootAndUnionIndexes[row] >>> Integer.SIZE));
    Rows union = Rows.of(Batch.of(rowCount), root.rows.getArena());
    for (int index = 0; index < branches.getFirst().rows.getColumnCount(); index++) {
      int column = index;
      boolean isPresent = branches.stream().allMatch(branch -> branch.rows.hasColumn(column));
      union = union.appendColumn(isPresent ? () -> concatenateColumn(branches, column) : null);
    }
    return new StreamRows(union.select(order, rowCount), root, rootIndexes);
  }

  private static Column concatenateColumn(List<StreamRows> branches, int column) {
    List<Batch> parts =
        branches.stream()
            .map(branch -> Batch.of(branch.rows.getRowCount(), branch.rows.getColumn(column)))
            .toList();
    return BatchBuilder.concatenate(parts).getColumn(0);
  }
}
