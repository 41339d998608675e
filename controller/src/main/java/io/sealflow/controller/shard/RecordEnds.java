package io.sealflow.controller.shard;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.RecordEnd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The prefixes of output logs whose {@link RecordEnd} is known in one round of truncation. */
final class RecordEnds {
  private record Prefix(long endOffset, RecordEnd recordEnd) {}

  private final Map<LogId, List<Prefix>> prefixesByLog = new HashMap<>();

  void addPrefix(LogId log, long endOffset, RecordEnd recordEnd) {
    prefixesByLog
        .computeIfAbsent(log, _ -> new ArrayList<>())
        .add(new Prefix(endOffset, recordEnd));
  }

  void addStatus(ShardStatus status) {
    for (int index = 0; index < status.recordEnds().size(); index++) {
      LogPosition end = status.outputs().get(index);
      addPrefix(end.log(), end.offset(), status.recordEnds().get(index));
    }
  }

  /** Returns where the records below {@code endOffset} end. */
  RecordEnd getRecordEnd(LogId log, long endOffset) {
    RecordEnd end = findPrefixEnd(log, endOffset);
    // A shorter prefix may be known more precisely.
    return end.checksum() == 0 && end.offset() < endOffset ? getRecordEnd(log, end.offset()) : end;
  }

  private RecordEnd findPrefixEnd(LogId log, long endOffset) {
    return prefixesByLog.getOrDefault(log, List.of()).stream()
        .filter(prefix -> prefix.recordEnd.offset() <= endOffset && endOffset <= prefix.endOffset)
        .map(Prefix::recordEnd)
        .min(RecordEnd.BY_PRECISION)
        .orElse(RecordEnd.ofUnknownPrefix(endOffset));
  }
}
