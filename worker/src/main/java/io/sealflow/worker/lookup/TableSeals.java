package io.sealflow.worker.lookup;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.lookup.TableCodec;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealMapInterner;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.SinkKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How far the keys of a table are complete, as of the last step that it has applied. */
final class TableSeals {
  /**
   * The part of a snapshot that describes the seals.
   *
   * @param limitMillis see {@link TableSeals#limitMillis}
   * @param minMillis the time before which all keys are complete
   */
  record State(Map<String, SealMap> closedSources, long limitMillis, long minMillis) {}

  private final TableLayout layout;
  private final Map<String, SealMap> closedSources = new TreeMap<>();

  /**
   * Bounds the completeness between a replacement that has changed the sink's seals and its first
   * step, which may release records that have waited under the previous ones.
   */
  private long limitMillis = SealMap.CLOSED;

  private long minMillis;
  private boolean isUniform;

  TableSeals(TableLayout layout) {
    this.layout = layout;
    layout.key().seals().forEach(seal -> closedSources.put(seal.source(), SealMap.EMPTY));
    updateSummary();
  }

  void applyStep(SealStep step) {
    for (SealStep.SourceAdvance advance : step.advances()) {
      closedSources.computeIfPresent(
          layout.versions().topology().sources().get(advance.source()).name(),
          (_, closed) -> SealMapInterner.internMap(closed.union(advance.region())));
    }
    limitMillis = SealMap.CLOSED;
    updateSummary();
  }

  State getState() {
    return new State(closedSources, limitMillis, minMillis);
  }

  void restoreState(Map<String, SealMap> closed, long newLimitMillis) {
    closedSources.replaceAll((source, _) -> closed.getOrDefault(source, SealMap.EMPTY));
    limitMillis = newLimitMillis;
    updateSummary();
  }

  /** Returns the times as {@link LookupMessages.LookupReply#completeBefore} has them. */
  long[] getCompleteBefore(List<byte[]> keys) {
    if (closedSources.isEmpty()) {
      return new long[0];
    } else if (isUniform) {
      return new long[] {minMillis};
    }
    Batch keyRows = TableCodec.decodeKeys(layout.keySchema(), keys);
    long[] times = new long[keys.size()];
    Arrays.fill(times, limitMillis);
    for (SinkKey.Seal seal : layout.key().seals()) {
      SealMap closed = getClosedRegion(seal);
      List<Column> columns =
          seal.keyFields().stream()
              .map(layout.keySchema()::requireIndex)
              .map(keyRows::getColumn)
              .toList();
      for (int row = 0; row < times.length; row++) {
        times[row] =
            Math.min(times[row], seal.closing().apply(getSealedTime(closed, columns, row)));
      }
    }
    return times;
  }

  private static long getSealedTime(SealMap closed, List<Column> keyColumns, int row) {
    return keyColumns.isEmpty() || keyColumns.stream().anyMatch(column -> column.isNull(row))
        ? closed.getMinTime()
        : closed.getTime(keyColumns, row);
  }

  private void updateSummary() {
    minMillis = closedSources.isEmpty() ? SealMap.OPEN : limitMillis;
    isUniform = true;
    for (SinkKey.Seal seal : layout.key().seals()) {
      SealMap closed = getClosedRegion(seal);
      long leastMillis = seal.closing().apply(closed.getMinTime());
      minMillis = Math.min(minMillis, leastMillis);
      isUniform &=
          seal.keyFields().isEmpty() || leastMillis == seal.closing().apply(closed.getMaxTime());
    }
  }

  private SealMap getClosedRegion(SinkKey.Seal seal) {
    return requireNonNull(closedSources.get(seal.source()));
  }
}
