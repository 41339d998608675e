package io.sealflow.operators.aggregate;

import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Groups in runs that are sorted by one seal key. Groups with a null in that key are omitted. */
final class SortedGroups {
  private final int[] keyColumns;

  /** Each has over twice the rows of the next, so their number is logarithmic. */
  private final List<Batch> runs = new ArrayList<>();

  SortedGroups(List<Integer> keyColumns, Batch groups) {
    this.keyColumns = keyColumns.stream().mapToInt(Integer::intValue).toArray();
    addGroups(groups);
  }

  void addGroups(Batch groups) {
    List<Column> keys = groups.project(keyColumns).columns();
    int[] rows =
        IntStream.range(0, groups.rowCount())
            .filter(row -> keys.stream().noneMatch(key -> key.isNull(row)))
            .toArray();
    if (rows.length == 0) {
      return;
    }
    Batch run = groups.gather(rows, 0, rows.length);
    while (!runs.isEmpty() && runs.getLast().rowCount() <= 2L * run.rowCount()) {
      run = BatchBuilder.concatenate(List.of(runs.removeLast(), run));
    }
    runs.add(run.gather(CanonicalOrder.sortRows(run.project(keyColumns)), 0, run.rowCount()));
  }

  /** Appends to {@code found} the groups whose key is sealed in {@code region}. */
  void findGroups(SealMap region, BatchBuilder found) {
    runs.forEach(run -> searchRows(run, 0, run.rowCount(), region, found));
  }

  private void searchRows(Batch run, int from, int to, SealMap region, BatchBuilder found) {
    List<Column> keys = run.project(keyColumns).columns();
    SealKey first = SealKey.ofRow(keys, from);
    if (!region.isUniformBetween(first, SealKey.ofRow(keys, to - 1))) {
      int middle = (from + to) >>> 1;
      searchRows(run, from, middle, region, found);
      searchRows(run, middle, to, region, found);
    } else if (region.getTime(first) != SealMap.OPEN) {
      found.addRange(run, from, to);
    }
  }
}
