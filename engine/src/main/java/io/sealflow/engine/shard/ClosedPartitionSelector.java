package io.sealflow.engine.shard;

import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.progress.RegionAdvance;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tracks which of an operator's partitions a condition on the gate has closed. */
final class ClosedPartitionSelector implements PartitionSelector {
  private final ClosingCondition condition;
  private final List<String> windowFields;

  private ClosedRegion region;
  private ClosedRegion closedForAllKeys;
  private ClosedRegion closedForAnyKey;

  /** Null unless the region has key ranges. */
  private @Nullable RegionAdvance lastAdvance;

  /** Creates a closer; the layout of {@code wait} is the gate. */
  ClosedPartitionSelector(
      ClosingCondition condition, List<String> windowFields, Map<String, SealMap> sources) {
    this.condition = condition;
    this.windowFields = windowFields;

    region = condition.resolve(sources);
    closedForAllKeys = ignoreKeys(false);
    closedForAnyKey = ignoreKeys(true);
  }

  /** Returns what {@link #advance} would return. */
  boolean canAdvance(Map<String, SealMap> sources) {
    return !condition.resolve(sources).equals(region);
  }

  /** Returns whether {@code sources} close more than before. */
  boolean advance(Map<String, SealMap> sources) {
    ClosedRegion previous = region;
    region = condition.resolve(sources);
    closedForAllKeys = ignoreKeys(false);
    closedForAnyKey = ignoreKeys(true);
    lastAdvance = region.hasKeyRanges() ? new RegionAdvance(previous, region) : null;
    return !region.equals(previous);
  }

  private ClosedRegion ignoreKeys(boolean forAnyKey) {
    return region.ignoreKeys(
        forAnyKey, column -> windowFields.indexOf(condition.layout().get(column)));
  }

  /** Throws if a row with the columns of the gate belongs to a closed partition. */
  void requireOpen(Batch gateValues) {
    region.requireOpen(gateValues, region.getMinimums(gateValues));
  }

  @Override
  public Match matchWindow(Batch window) {
    if (closedForAllKeys.findClosed(window)[0]) {
      return Match.ALL;
    }
    // A null key is always closed.
    return region.hasOptionalKeys() || closedForAnyKey.findClosed(window)[0]
        ? Match.SOME
        : Match.NONE;
  }

  @Override
  public Map<List<Integer>, SealMap> findAdvancedKeys(Batch window) {
    return lastAdvance == null
        ? Map.of()
        : lastAdvance.findKeys(closedForAllKeys.getMinimums(window));
  }

  @Override
  public void matchPartitions(Batch gateValues, boolean[] isMatch) {
    System.arraycopy(region.findClosed(gateValues), 0, isMatch, 0, gateValues.rowCount());
  }
}
