package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import java.util.List;

/**
 * The input at which one pipeline version ends and the next one starts.
 *
 * @param step the last seal step of the earlier version
 * @param sourceOffsets by source id and log index, the first entry of the later version; 0 beyond
 *     the length of the list or of an array
 */
public record Barrier(long step, List<long[]> sourceOffsets) {
  /** The start of the first version. */
  public static final Barrier ORIGIN = new Barrier(0, List.of());

  /** Returns the offsets in the logs of {@code group}, which are all 0 unless it is a source. */
  public long[] getOffsets(LogGroup group) {
    return group.kind() == LogGroup.Kind.SOURCE && group.index() < sourceOffsets.size()
        ? sourceOffsets.get(group.index()).clone()
        : new long[0];
  }

  public long getOffset(LogId log) {
    LogGroup group = log.group();
    if (group.kind() != LogGroup.Kind.SOURCE || group.index() >= sourceOffsets.size()) {
      return 0;
    }
    long[] offsets = sourceOffsets.get(group.index());
    return log.index() < offsets.length ? offsets[log.index()] : 0;
  }

  /** Returns the position at which the later version starts to read {@code group}. */
  public GroupPosition getPosition(LogGroup group) {
    return new GroupPosition(group, getOffsets(group), new long[0]);
  }
}
