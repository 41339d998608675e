package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.protocol.batch.Batch;
import java.util.List;

/**
 * Divides keys into lanes by their hash. A large table has an index and pages for each lane, so
 * rows that are applied lane by lane find their state in the cache and in the TLB
 * (journal/lanes.md). The order of output depends on the function, so it must not change.
 */
public final class Lanes {
  static final int BIT_COUNT = 6;
  public static final int COUNT = 1 << BIT_COUNT;

  private Lanes() {}

  /** Writes the lane of each row of {@code keys}, which has the columns {@code fields}. */
  public static void computeLanes(List<Field> fields, Batch keys, long[] lanes) {
    EncodedKeys.encode(fields, keys, lanes).computeHashes(keys.rowCount());
    for (int row = 0; row < keys.rowCount(); row++) {
      lanes[row] = getLane(lanes[row]);
    }
  }

  static int getLane(long hash) {
    return (int) (hash >>> -BIT_COUNT);
  }
}
