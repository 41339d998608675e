package io.sealflow.engine.progress;

import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that are closed in one {@link ClosedRegion} and open in an earlier one. */
public final class RegionAdvance {
  /** The new times of the keys that one bound has advanced. */
  private record BoundAdvance(List<Integer> keyColumns, SealMap times, long previousMinTime) {}

  private final ClosedRegion region;
  private final boolean hasSameCondition;
  private final List<BoundAdvance> advances = new ArrayList<>();

  public RegionAdvance(ClosedRegion previous, ClosedRegion region) {
    this.region = region;
    // A region from a snapshot may have another condition.
    hasSameCondition = region.limitTimes(SealMap.OPEN).equals(previous.limitTimes(SealMap.OPEN));
    for (int partIndex = 0; hasSameCondition && partIndex < region.parts().size(); partIndex++) {
      ClosedRegion.Part part = region.parts().get(partIndex);
      for (int index = 0; index < part.bounds().size(); index++) {
        SealMap previousTimes = previous.parts().get(partIndex).bounds().get(index).times();
        SealMap times = part.bounds().get(index).times().getAdvanceOver(previousTimes);
        advances.add(new BoundAdvance(part.keyColumns(), times, previousTimes.getMinTime()));
      }
    }
  }

  /** Returns the columns of a seal key of which only some ranges have advanced, or none. */
  public List<Integer> findRangeColumns() {
    return advances.stream()
        .filter(advance -> !advance.times.isUniform())
        .max(Comparator.comparingInt(advance -> advance.times.getIntervalCount()))
        .map(BoundAdvance::keyColumns)
        .orElse(List.of());
  }

  /**
   * Returns false if no row of a batch is newly closed.
   *
   * @param minimums as by {@link ClosedRegion#getMinimums}
   * @param keys includes the batch's values of {@code keyColumns} without a null; null if unknown
   */
  public boolean mayContain(long[] minimums, List<Integer> keyColumns, @Nullable KeyRange keys) {
    boolean hasAdvanced = !hasSameCondition;
    for (int index = 0; !hasAdvanced && index < advances.size(); index++) {
      SealMap times = advances.get(index).times;
      long time =
          keys != null
                  && advances.get(index).keyColumns.equals(keyColumns)
                  && times.isUniformBetween(keys.first(), keys.last())
              ? times.getTime(keys.first())
              : times.getMaxTime();
      hasAdvanced = SealMap.isSealed(minimums[index], time);
    }
    return hasAdvanced && region.mayContain(minimums);
  }

  /**
   * Returns sets of keys, by their columns. Each newly closed row that has {@code rowTimes}, one
   * for each bound, is in one of the sets.
   */
  public Map<List<Integer>, SealMap> findKeys(long[] rowTimes) {
    Map<List<Integer>, SealMap> keys = new LinkedHashMap<>();
    for (int index = 0; index < advances.size(); index++) {
      BoundAdvance advance = advances.get(index);
      long rowTime = rowTimes[index];
      keys.merge(
          advance.keyColumns,
          SealMap.isSealed(rowTime, advance.previousMinTime)
              ? SealMap.EMPTY
              : advance.times.mapTimes(
                  time -> SealMap.isSealed(rowTime, time) ? SealMap.CLOSED : SealMap.OPEN),
          SealMap::union);
    }
    return keys;
  }
}
