package io.sealflow.protocol.id;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map from logs to values, in arrays indexed by kind, group and log. A lookup reads only memory
 * that all logs of a group share, where a hash map would miss the cache on its node and its key.
 */
public final class LogMap<V> {
  private static final @Nullable Object[] NO_LOGS = {};

  private final @Nullable Object[][][] values = new Object[LogGroup.Kind.values().length][0][];

  /** Returns the value of {@code log}, or null. Accepts any index, negative ones included. */
  @SuppressWarnings("unchecked")
  public @Nullable V get(LogId log) {
    @Nullable Object[][] groups = values[log.group().kind().ordinal()];
    int groupIndex = log.group().index();
    @Nullable Object[] logs =
        groupIndex >= 0 && groupIndex < groups.length ? groups[groupIndex] : NO_LOGS;
    return log.index() >= 0 && log.index() < logs.length ? (V) logs[log.index()] : null;
  }

  /** Sets the value of {@code log}, whose indexes must be dense; null removes it. */
  public void set(LogId log, @Nullable V value) {
    int kind = log.group().kind().ordinal();
    int groupIndex = log.group().index();
    int groupCount = values[kind].length;
    if (groupIndex >= groupCount) {
      values[kind] = Arrays.copyOf(values[kind], groupIndex + 1);
      Arrays.fill(values[kind], groupCount, groupIndex + 1, NO_LOGS);
    }
    @Nullable Object[][] groups = values[kind];
    if (log.index() >= groups[groupIndex].length) {
      groups[groupIndex] = Arrays.copyOf(groups[groupIndex], 2 * log.index() + 1);
    }
    groups[groupIndex][log.index()] = value;
  }

  /** Returns a copy of the values, in log order. */
  @SuppressWarnings("unchecked")
  public List<V> getValues() {
    List<V> present = new ArrayList<>();
    for (@Nullable Object[][] groups : values) {
      for (@Nullable Object[] logs : groups) {
        for (Object value : logs) {
          if (value != null) {
            present.add((V) value);
          }
        }
      }
    }
    return present;
  }
}
