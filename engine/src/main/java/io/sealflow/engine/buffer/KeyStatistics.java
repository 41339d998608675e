package io.sealflow.engine.buffer;

import io.sealflow.engine.progress.RegionAdvance;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range of the seal keys of one sorted run, and how often seals of key ranges have scanned the
 * run. It is in no snapshot.
 */
final class KeyStatistics {
  /** Partitioning a run by key costs about this many scans. */
  private static final int MAX_SCAN_COUNT = 4;

  private final List<Integer> keyColumns;
  private @Nullable KeyRange range;
  private int scanCount;

  /** Creates the statistics of a run whose keys are unknown. */
  KeyStatistics() {
    this(List.of());
  }

  /** All rows of the run must pass through {@link #includeRows}. */
  KeyStatistics(List<Integer> keyColumns) {
    this.keyColumns = keyColumns;
  }

  void includeRows(Batch rows) {
    List<Column> keys = keyColumns.stream().map(rows::getColumn).toList();
    for (int row = 0; row < rows.rowCount(); row++) {
      SealKey key = SealKey.ofNullableRow(keys, row);
      if (key == null) {
        continue;
      }
      if (range == null) {
        range = KeyRange.of(key);
      } else if (key.compareTo(range.first()) < 0) {
        range = new KeyRange(key, range.last());
      } else if (key.compareTo(range.last()) > 0) {
        range = new KeyRange(range.first(), key);
      }
    }
  }

  /** Returns false if {@code advance} closes no row of a part of the run with {@code minimums}. */
  boolean mayClose(RegionAdvance advance, long[] minimums) {
    return advance.mayContain(minimums, keyColumns, range);
  }

  /** Counts a scan, and returns whether the run should be partitioned by key. */
  boolean recordScan() {
    scanCount = Math.min(MAX_SCAN_COUNT, scanCount + 1);
    return scanCount == MAX_SCAN_COUNT;
  }
}
