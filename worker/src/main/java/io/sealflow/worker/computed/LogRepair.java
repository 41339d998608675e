package io.sealflow.worker.computed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.computed.ComputedLogMessages.HashedEntry;
import io.sealflow.worker.computed.ComputedLogMessages.RepairReply;
import io.sealflow.worker.computed.ComputedLogMessages.RepairRequest;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from peers the committed entries that the local copy of a computed log lacks: those below
 * a peer's checkpoint, and those that were lost or corrupted on disk.
 */
final class LogRepair {
  private static final long MAX_REPLY_BYTES = 1 << 20;
  private static final int MAX_REQUEST_ENTRY_COUNT = 1 << 13;

  private final ShardContext context;
  private final Journal journal;
  private final LogId log;
  private long verifiedOffset;
  private long corruptEndOffset;
  private long entryCount;
  private int peerIndex;
  private boolean hasReceivedReply;

  LogRepair(ShardContext context, Journal journal, LogId log) {
    this.context = context;
    this.journal = journal;
    this.log = log;
  }

  static @Nullable RepairReply createReply(
      RepairRequest request, CommittedLogs logs, Journal journal) {
    List<HashedEntry> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (long offset = request.fromOffset();
        offset < request.toOffset() && sizeBytes < MAX_REPLY_BYTES;
        offset++) {
      LogEntry entry = logs.readCommitted(request.log(), offset);
      if (entry == null) {
        break;
      }
      entries.add(new HashedEntry(journal.getTag(request.log(), offset, 0), entry));
      sizeBytes += FeedChunk.getSizeBytes(entry);
    }
    return entries.isEmpty() ? null : new RepairReply(request.log(), request.fromOffset(), entries);
  }

  /** Returns the lowest retained offset below {@code endOffset} without an entry, or endOffset. */
  long findMissingOffset(long endOffset) {
    verifiedOffset = Math.max(verifiedOffset, journal.getStartOffset(log));
    while (verifiedOffset < endOffset && journal.contains(log, verifiedOffset)) {
      verifiedOffset++;
    }
    return Math.min(verifiedOffset, endOffset);
  }

  long getEntryCount() {
    return entryCount;
  }

  /** Returns whether a committed entry that was found corrupt has yet to be fetched. */
  boolean hasCorruptEntry(long committedOffset) {
    long endOffset = Math.min(corruptEndOffset, committedOffset);
    return verifiedOffset < endOffset && findMissingOffset(endOffset) < endOffset;
  }

  void onCorruption(long offset) {
    corruptEndOffset = Math.max(corruptEndOffset, offset + 1);
    verifiedOffset = Math.min(verifiedOffset, offset);
  }

  void onTick(long committedOffset) {
    if (!hasReceivedReply) {
      peerIndex++;
      sendRequest(committedOffset);
    }
    hasReceivedReply = false;
  }

  void onReply(RepairReply reply, long committedOffset) {
    long offset = reply.fromOffset();
    if (offset >= committedOffset || offset != findMissingOffset(committedOffset)) {
      return;
    }
    for (HashedEntry entry : reply.entries()) {
      journal.append(log, offset++, entry.hash(), entry.entry());
    }
    entryCount += reply.entries().size();
    hasReceivedReply = true;
    sendRequest(committedOffset);
  }

  private void sendRequest(long committedOffset) {
    long fromOffset = findMissingOffset(committedOffset);
    long maxOffset = Math.min(committedOffset, fromOffset + MAX_REQUEST_ENTRY_COUNT);
    long toOffset = fromOffset;
    while (toOffset < maxOffset && !journal.contains(log, toOffset)) {
      toOffset++;
    }
    if (toOffset > fromOffset && !journal.isFull(log, fromOffset)) {
      List<Integer> peers = context.getPeerNodes();
      context.sendMessage(
          peers.get(Math.floorMod(peerIndex, peers.size())),
          new RepairRequest(log, fromOffset, toOffset));
    }
  }
}
