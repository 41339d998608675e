package io.sealflow.protocol.topology;

import io.sealflow.columnar.time.TimeMapping;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What relates a sink's records, for the table that it has or that a replacement gives it.
 *
 * @param shardCopies records that agree in one field of each list are in one log; null if no fields
 *     ensure that
 * @param timeField the finest sealed time, or null
 * @param timeWindow computes {@code timeField} from the event time
 */
public record SinkOrder(
    @Nullable List<List<String>> shardCopies, @Nullable String timeField, TimeMapping timeWindow) {
  /** Returns whether one log holds all records of each value of {@code key}. */
  public boolean holdsKey(List<String> key) {
    return shardCopies != null
        && shardCopies.stream().noneMatch(copies -> Collections.disjoint(copies, key));
  }
}
