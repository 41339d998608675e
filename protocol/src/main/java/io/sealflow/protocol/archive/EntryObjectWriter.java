package io.sealflow.protocol.archive;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Encodes one {@link EntryObject}. */
public final class EntryObjectWriter {
  private static final RecordCodec<LogEntry> CODEC = RecordCodec.of(LogEntry.class);

  private final LogGroup group;
  private final @Nullable SealSpec seal;
  private final WireWriter payload;
  private final List<EntryObject.Range> ranges = new ArrayList<>();
  private long minTimeMillis = Long.MAX_VALUE;
  private long maxTimeMillis = Long.MIN_VALUE;

  /**
   * Starts an object in {@code buffer}, which must stay unchanged until the object is written.
   *
   * @param seal that of the source, if {@code group} is one
   */
  public EntryObjectWriter(LogGroup group, @Nullable SealSpec seal, WireWriter buffer) {
    this.group = group;
    this.seal = seal;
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
            key, payload.size(), group, List.copyOf(ranges), minTimeMillis, maxTimeMillis);
    return archive.writeObject(key, payload).thenApply(done -> object);
  }

  private void addEventTimes(LogEntry.Events events) {
    if (seal == null || !seal.isTimed()) {
      minTimeMillis = Long.MIN_VALUE;
      maxTimeMillis = Long.MAX_VALUE;
    } else {
      EncodedBatch batch = EncodedBatch.parse(events.batch());
      minTimeMillis = Math.min(minTimeMillis, batch.getLowerBound(seal.timeField()));
      if (batch.getUpperBound(seal.timeField()) > maxTimeMillis) {
        maxTimeMillis = Math.max(maxTimeMillis, batch.findMaximum(seal.timeField()));
      }
    }
  }
}
