package io.sealflow.worker.input;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.worker.shard.InputBuffer;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one feed that wait for their cut. A chunk is decoded only when a cut needs an
 * entry of its server, and servers send a backlog in the order of the cuts, so few entries wait.
 */
final class OrderBuffer {
  private final int feed;
  private final FeedInput input;
  private final InputBuffer buffer;
  private final long limitBytes;
  private final List<Queue<ChunkEntry>> entriesByLog = new ArrayList<>();
  private long sizeBytes;

  OrderBuffer(int feed, FeedInput input, InputBuffer buffer, long limitBytes) {
    this.buffer = buffer;
    this.feed = feed;
    this.input = input;
    this.limitBytes = limitBytes;
  }

  int getFeed() {
    return feed;
  }

  FeedInput getInput() {
    return input;
  }

  /** Returns whether so few entries wait that others may be read before a cut names them. */
  boolean hasSpace() {
    return sizeBytes < limitBytes / 2;
  }

  /** Decodes chunks until the entry at {@code offset} is here; returns whether it is. */
  boolean fetchEntry(int logIndex, long offset) {
    while (input.getTracker().getOffset(logIndex) <= offset) {
      FeedChunk chunk = input.pollChunkBelow(ShardContext.createOffsets(logIndex, offset + 1));
      if (chunk == null) {
        return false;
      }
      addChunk(chunk);
    }
    return true;
  }

  /** Removes the oldest entry of a log, which has been fetched; returns null if it has no row. */
  @Nullable Batch removeRows(int logIndex, long offset) {
    Queue<ChunkEntry> entries = getEntries(logIndex);
    ChunkEntry entry = entries.peek();
    if (entry == null || entry.range().fromOffset() != offset) {
      return null;
    }
    entries.remove();
    sizeBytes -= entry.sizeBytes();
    return requireNonNull(entry.rows()).take();
  }

  void close() {
    input.close();
    entriesByLog.forEach(entries -> entries.forEach(ChunkEntry::discardRows));
    entriesByLog.clear();
  }

  private void addChunk(FeedChunk chunk) {
    for (ChunkEntry entry : ChunkEntry.splitChunk(chunk, buffer)) {
      if (entry.rows() != null) {
        getEntries(entry.range().logIndex()).add(entry);
        sizeBytes += entry.sizeBytes();
      }
    }
    input.getTracker().advance(chunk);
  }

  private Queue<ChunkEntry> getEntries(int logIndex) {
    while (entriesByLog.size() <= logIndex) {
      entriesByLog.add(new ArrayDeque<>());
    }
    return entriesByLog.get(logIndex);
  }
}
