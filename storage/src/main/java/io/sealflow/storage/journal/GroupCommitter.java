package io.sealflow.storage.journal;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.RecordCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Writes queued records in order, with one write and one fsync in flight at a time. */
final class GroupCommitter {
  static final RecordCodec<LogEntry> ENTRY_CODEC = RecordCodec.of(LogEntry.class);
  private static final int MAX_GROUP_BYTES = 4 << 20;
  private static final int MAX_UNREQUESTED_BYTES = 1 << 20;

  private record Waiter(long recordCount, Runnable onDurable) {}

  private final EventLoop loop;
  private final JournalFiles files;
  private final long minSyncIntervalNanos;
  private final List<JournalRecord> queue = new ArrayList<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final WireWriter recordWriter = new WireWriter();
  private final WriteBuffer buffer;
  private final ObjLongConsumer<JournalRecord> onWritten;
  private long queuedBytes;
  private long enqueuedCount;
  private long durableCount;
  private long nextCommitNanos;
  private long syncCount;
  private long writtenBytes;
  private boolean isSyncExpected;

  /** Whether a group commit is scheduled or in flight. */
  private boolean busy = true;

  /**
   * {@code onWritten} receives each record that has reached its file, and its previous location.
   */
  GroupCommitter(
      EventLoop loop,
      JournalFiles files,
      WriteBuffer buffer,
      Duration minSyncInterval,
      ObjLongConsumer<JournalRecord> onWritten) {
    this.buffer = buffer;
    this.onWritten = onWritten;
    this.loop = loop;
    this.files = files;
    minSyncIntervalNanos = minSyncInterval.toNanos();
    nextCommitNanos = loop.getMonotonicNanos();
    files.syncExistingFiles(() -> finishCommit(0));
  }

  /** Queues {@code record} and sets its location. */
  void enqueue(JournalRecord record) {
    record.location = Locations.ofQueue(enqueuedCount);
    queue.add(record);
    queuedBytes += record.getSize();
    enqueuedCount++;
    scheduleCommit();
  }

  JournalRecord getQueuedRecord(long location) {
    return queue.get((int) (Locations.getSequence(location) - enqueuedCount + queue.size()));
  }

  void sync(Runnable onDurable) {
    waiters.add(new Waiter(enqueuedCount, onDurable));
    scheduleCommit();
  }

  /**
   * Sets whether calls of {@link #sync} are frequent. Records that nobody waits for then join the
   * next requested group commit, instead of causing an fsync of their own.
   */
  void setSyncExpected(boolean expected) {
    isSyncExpected = expected;
    scheduleCommit();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  long getSyncCount() {
    return syncCount;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  private void scheduleCommit() {
    boolean canWait = queue.isEmpty() || (isSyncExpected && queuedBytes < MAX_UNREQUESTED_BYTES);
    if (busy || (waiters.isEmpty() && canWait)) {
      return;
    }
    busy = true;
    long delayNanos = nextCommitNanos - loop.getMonotonicNanos();
    if (delayNanos > 0 && !queue.isEmpty()) {
      loop.schedule(Duration.ofNanos(delayNanos), this::commitGroup);
    } else {
      loop.execute(this::commitGroup);
    }
  }

  private void commitGroup() {
    if (queue.isEmpty()) {
      finishCommit(0);
      return;
    }
    encodePayload(queue.getFirst());
    JournalFile file = files.getFileFor(queue.getFirst().getSize());
    int groupPosition = file.writePosition;
    int recordCount = writeRecords(file);
    queue.subList(0, recordCount).clear();
    int groupBytes = file.writePosition - groupPosition;
    files.preallocateBlocks(file, groupBytes);
    queuedBytes -= groupBytes;
    writtenBytes += groupBytes;
    syncCount++;
    nextCommitNanos = loop.getMonotonicNanos() + (queue.isEmpty() ? minSyncIntervalNanos : 0);
    files.syncFile(file, () -> finishCommit(recordCount));
  }

  /** Writes the first queued records, of which one is already encoded, and returns their count. */
  private int writeRecords(JournalFile file) {
    int groupPosition = file.writePosition;
    int recordCount = 0;
    do {
      writeRecord(queue.get(recordCount++), file, groupPosition);
      if (recordCount == queue.size() || file.writePosition - groupPosition >= MAX_GROUP_BYTES) {
        break;
      }
      encodePayload(queue.get(recordCount));
    } while (files.hasCapacity(file, queue.get(recordCount).getSize()));
    buffer.flushBytes(file);
    return recordCount;
  }

  /** Fills {@link #recordWriter} with room for the header, and the payload. */
  private void encodePayload(JournalRecord record) {
    recordWriter.reset();
    recordWriter.reserve(RecordFormat.HEADER_BYTES);
    if (record.pendingEntry == null) {
      byte[] payload = requireNonNull(record.pendingPayload);
      int position = recordWriter.reserve(payload.length);
      System.arraycopy(payload, 0, recordWriter.getBuffer(), position, payload.length);
    } else {
      ENTRY_CODEC.encode(record.pendingEntry, recordWriter);
    }
    queuedBytes += recordWriter.size() - record.getSize();
    record.payloadLength = recordWriter.size() - RecordFormat.HEADER_BYTES;
  }

  private void writeRecord(JournalRecord record, JournalFile file, int groupPosition) {
    long queueLocation = record.location;
    record.location = Locations.ofFile(file.generation, file.writePosition);
    RecordFormat.writeHeader(recordWriter.getBuffer(), record, file.salt, groupPosition);
    buffer.addRecord(file, recordWriter.getBuffer(), record.getSize());
    file.listRecord(record.log, record.getKey());
    onWritten.accept(record, queueLocation);
  }

  private void finishCommit(int recordCount) {
    durableCount += recordCount;
    for (int remaining = waiters.size();
        remaining > 0 && waiters.getFirst().recordCount() <= durableCount;
        remaining--) {
      waiters.removeFirst().onDurable().run();
    }
    busy = false;
    scheduleCommit();
  }
}
