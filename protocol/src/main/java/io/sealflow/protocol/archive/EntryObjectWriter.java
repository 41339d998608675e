package io.sealflow.protocol.archive;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.wire.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes one {@link EntryObject}. */
public final class EntryObjectWriter {
  private static final RecordCodec<LogEntry> CODEC = RecordCodec.of(LogEntry.class);
  private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(1);
  private static final int MAX_UNMERGED_RANGE_COUNT = 16;

  private final LogGroup group;
  private final @Nullable SealSpec seal;
  private final WireWriter payload;
  private final List<EntryObject.Range> ranges = new ArrayList<>();
  private long minTimeMillis = Long.MAX_VALUE;
  private long maxTimeMillis = Long.MIN_VALUE;
  private final long futureMillis;

  /** The greatest time of an event up to {@link #futureMillis}. */
  private long maxPastMillis = Long.MIN_VALUE;

  private final List<TimeRange> futureTimes = new ArrayList<>();

  /**
   * Starts an object in {@code buffer}, which must stay unchanged until the object is written.
   *
   * @param seal that of the source, if {@code group} is one
   * @param nowMillis the wall clock time, which tells the future-dated events
   */
  public EntryObjectWriter(
      LogGroup group, @Nullable SealSpec seal, WireWriter buffer, long nowMillis) {
    this.group = group;
    this.seal = seal;
    futureMillis = nowMillis + MAX_CLOCK_LEAD.toMillis();
    payload = Archive.beginObject(buffer);
  }

  public void addEntry(int logIndex, long offset, long tag, LogEntry entry) {
    EntryObject.Range last = ranges.isEmpty() ? null : ranges.get(ranges.size() - 1);
    if (last != null && last.logIndex() == logIndex && last.toOffset() == offset) {
      ranges.set(ranges.size() - 1, new EntryObject.Range(logIndex, last.fromOffset(), offset + 1));
    } else {
      ranges.add(new EntryObject.Range(logIndex, offset, offset + 1));
    }
    payload.writeSigned(tag);
    CODEC.encode(entry, payload);
    if (entry instanceof LogEntry.Events events && EncodedBatch.readRowCount(events.batch()) > 0) {
      addEventTimes(events);
    }
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public int getSizeBytes() {
    return payload.size();
  }

  /** Writes the object. No entry may be added afterwards. */
  public CompletableFuture<EntryObject> writeObject(Archive archive, String key) {
    EntryObject object =
        new EntryObject(
            key,
            payload.size(),
            group,
            List.copyOf(ranges),
            minTimeMillis,
            maxTimeMillis,
            getTimeCover());
    return archive.writeObject(key, payload).thenApply(done -> object);
  }

  private void addEventTimes(LogEntry.Events events) {
    if (seal == null || !seal.isTimed()) {
      minTimeMillis = Long.MIN_VALUE;
      maxTimeMillis = Long.MAX_VALUE;
    } else {
      EncodedBatch batch = EncodedBatch.parse(events.batch());
      minTimeMillis = Math.min(minTimeMillis, batch.getLowerBound(seal.timeField()));
      if (batch.getUpperBound(seal.timeField()) > maxPastMillis) {
        addLatestTimes(batch, seal.timeField());
      }
    }
  }

  /** Decodes the times only if some are future-dated and others may not be. */
  private void addLatestTimes(EncodedBatch batch, int timeField) {
    long maxMillis = batch.findMaximum(timeField);
    maxTimeMillis = Math.max(maxTimeMillis, maxMillis);
    if (maxMillis <= futureMillis) {
      maxPastMillis = Math.max(maxPastMillis, maxMillis);
      return;
    }
    long minFutureMillis = batch.getLowerBound(timeField);
    if (minFutureMillis <= futureMillis) {
      minFutureMillis = maxMillis;
      Column times = batch.decodeColumn(timeField);
      for (int row = 0; row < batch.getRowCount(); row++) {
        long millis = times.getMillis(row);
        if (millis <= futureMillis) {
          maxPastMillis = Math.max(maxPastMillis, millis);
        } else {
          minFutureMillis = Math.min(minFutureMillis, millis);
        }
      }
    }
    futureTimes.add(new TimeRange(minFutureMillis, maxMillis));
    if (futureTimes.size() > MAX_UNMERGED_RANGE_COUNT) {
      List<TimeRange> merged = TimeRange.mergeRanges(futureTimes.stream());
      futureTimes.clear();
      futureTimes.addAll(merged);
    }
  }

  private List<TimeRange> getTimeCover() {
    return TimeRange.mergeRanges(
        Stream.concat(
            TimeRange.expandCover(List.of(), maxPastMillis).stream(), futureTimes.stream()));
  }
}
