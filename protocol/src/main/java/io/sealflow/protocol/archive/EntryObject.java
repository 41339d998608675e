package io.sealflow.protocol.archive;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * An object with committed entries of the logs of one group: those of each range in turn, each as
 * its tag and its {@link LogEntry}.
 *
 * @param minTimeMillis no event is earlier, in the time field of its source's seal; {@link
 *     Long#MIN_VALUE} if there is no such field, and {@link Long#MAX_VALUE} without an event
 * @param maxTimeMillis the corresponding upper bound
 * @param times a stored cover of the events' times; see {@link TimeRange#expandCover}
 */
public record EntryObject(
    String key,
    int sizeBytes,
    LogGroup group,
    List<Range> ranges,
    long minTimeMillis,
    long maxTimeMillis,
    @SinceRevision(value = 5, isOptional = true) List<TimeRange> times) {

  /** The entries {@code fromOffset} to {@code toOffset - 1} of one log. */
  public record Range(int logIndex, long fromOffset, long toOffset) {}

  /** An entry; {@code tag} is the running hash in a computed log, and 0 in a written one. */
  public record Entry(LogId log, long offset, long tag, LogEntry entry) {}

  public List<TimeRange> getTimeCover() {
    return TimeRange.expandCover(times, maxTimeMillis);
  }

  /** Returns whether the object has an entry at or after the {@code startOffsets} of its log. */
  public boolean hasEntriesFrom(ToLongFunction<LogId> startOffsets) {
    return ranges.stream()
        .anyMatch(range -> range.toOffset > startOffsets.applyAsLong(group.getLog(range.logIndex)));
  }

  List<Entry> decodeEntries(WireReader payload) {
    RecordCodec<LogEntry> codec = RecordCodec.of(LogEntry.class);
    List<Entry> entries = new ArrayList<>();
    for (Range range : ranges) {
      LogId log = group.getLog(range.logIndex);
      for (long offset = range.fromOffset; offset < range.toOffset; offset++) {
        entries.add(new Entry(log, offset, payload.readSigned(), codec.decode(payload)));
      }
    }
    return entries;
  }
}
