package io.sealflow.worker.arrival;

import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2LongCounterMap;

/**
 * For each peer, a lower bound of the copies of each row that it has produced beyond those in the
 * log. A writer whose bound is too low asks again, and the peer starts a new stream.
 */
final class ConfirmedRows {
  /** How long an entry is remembered for a stream that starts before it; 1 s. */
  private static final int ENTRY_RETENTION_TICKS = 25;

  /** The time after which the stream of a silent peer that is behind the log is dropped; 2 s. */
  private static final int SILENCE_TICKS = 50;

  private record Entry(long offset, long[] hashes, long tick) {}

  private static final class PeerStream {
    final long id;
    final long startOffset;
    final Long2LongCounterMap surplusCounts = new Long2LongCounterMap(0);
    long lastSequence = -1;
    long lastTick;

    /** The rows of the log since {@link #startOffset}, less the confirmed ones. */
    long lagRowCount;

    PeerStream(long id, long startOffset) {
      this.id = id;
      this.startOffset = startOffset;
    }

    void subtractRow(long hash) {
      surplusCounts.decrementAndGet(hash);
      lagRowCount++;
    }

    void subtractEntry(Entry entry) {
      if (entry.offset >= startOffset) {
        Arrays.stream(entry.hashes).forEach(this::subtractRow);
      }
    }
  }

  private final int maxRowCount;
  private final Map<Integer, PeerStream> streamsByPeer = new TreeMap<>();
  private final Deque<Entry> recentEntries = new ArrayDeque<>();
  private long recentRowCount;
  private long recentStartOffset;
  private long tick;

  ConfirmedRows(int maxRowCount, long logOffset) {
    this.maxRowCount = maxRowCount;
    recentStartOffset = logOffset;
  }

  /** A duplicated or overtaken message is ignored, which only lowers the bounds. */
  void addConfirmation(int nodeId, Confirmation confirmation) {
    PeerStream stream = streamsByPeer.get(nodeId);
    if (stream == null || stream.id != confirmation.streamId()) {
      ArrivalMessages.StreamStart start = confirmation.start();
      if (start == null || start.logOffset() < recentStartOffset) {
        return;
      }
      stream = new PeerStream(confirmation.streamId(), start.logOffset());
      for (int index = 0; index < start.counts().length; index++) {
        stream.surplusCounts.put(start.loggedHashes()[index], -start.counts()[index]);
      }
      recentEntries.forEach(stream::subtractEntry);
      streamsByPeer.put(nodeId, stream);
    }
    if (confirmation.sequence() > stream.lastSequence) {
      stream.lastSequence = confirmation.sequence();
      stream.lastTick = tick;
      LongBuffer hashes = ByteBuffer.wrap(confirmation.hashes()).asLongBuffer();
      stream.lagRowCount -= hashes.remaining();
      while (hashes.hasRemaining()) {
        stream.surplusCounts.incrementAndGet(hashes.get());
      }
    }
  }

  /** Returns whether a peer has produced a further copy of a row, which then counts as appended. */
  boolean takeRow(long hash) {
    for (PeerStream stream : streamsByPeer.values()) {
      if (stream.surplusCounts.get(hash) > 0) {
        streamsByPeer.values().forEach(each -> each.subtractRow(hash));
        return true;
      }
    }
    return false;
  }

  /** Records an entry whose rows have passed {@link #takeRow}. */
  void addAppendedEntry(long offset, PendingOutput rows) {
    recentEntries.add(
        new Entry(offset, Arrays.copyOfRange(rows.hashes(), rows.from(), rows.to()), tick));
    recentRowCount += rows.to() - rows.from();
    while (recentRowCount > maxRowCount && recentEntries.size() > 1) {
      removeOldestEntry();
    }
  }

  /** Records an entry that another writer has appended. */
  void addReadEntry(long offset, PendingOutput rows) {
    addAppendedEntry(offset, rows);
    streamsByPeer.values().forEach(stream -> stream.subtractEntry(recentEntries.getLast()));
  }

  /** Forgets everything, because the entries from {@code logOffset} on may not be in the log. */
  void resetAt(long logOffset) {
    streamsByPeer.clear();
    recentEntries.clear();
    recentRowCount = 0;
    recentStartOffset = logOffset;
  }

  void onTick() {
    tick++;
    while (!recentEntries.isEmpty()
        && tick - recentEntries.getFirst().tick > ENTRY_RETENTION_TICKS) {
      removeOldestEntry();
    }
    streamsByPeer
        .values()
        .removeIf(
            stream ->
                stream.lagRowCount > (tick - stream.lastTick > SILENCE_TICKS ? 0 : maxRowCount));
  }

  private void removeOldestEntry() {
    Entry entry = recentEntries.remove();
    recentRowCount -= entry.hashes.length;
    recentStartOffset = entry.offset + 1;
  }
}
