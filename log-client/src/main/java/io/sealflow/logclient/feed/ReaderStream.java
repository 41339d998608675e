package io.sealflow.logclient.feed;

import io.sealflow.logclient.feed.LogRoutes.Review;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.Backlog;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.Demand;
import io.sealflow.protocol.feed.FeedMessages.Fragment;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.StreamStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The reading end of a stream, with the chunks that have arrived and not been taken. */
final class ReaderStream {
  /** Bounds the size of a poll. */
  private static final int MAX_RANGES_PER_POLL = 64;

  private static final int RECENT_CHUNK_TICKS = 8;

  /** A server needs up to a second to find that a new stream lags. */
  private static final int MIN_SETTLED_TICKS = 16;

  /** The longest interval of the polls, and the time for an answer. */
  private static final int MAX_STATUS_AGE_TICKS = FeedSession.MAX_POLL_INTERVAL_TICKS + 1;

  /** Longer than the gaps between the chunks of a server that has become slow. */
  private static final int RECENTLY_STEADY_TICKS = 64;

  // A stream is steady after this many ticks without a longer gap between its chunks.
  private static final int MIN_STEADY_TICKS = 6;
  private static final int MAX_STEADY_GAP_TICKS = 2;

  // The value of transferTicks from which a transfer is slow, and its maximum.
  private static final int SLOW_TRANSFER_TICKS = 8;
  private static final int MAX_TRANSFER_TICKS = 64;

  /** {@code chunk} is null for a fragment that only holds {@code sizeBytes} of credit. */
  private record ReceivedChunk(ChunkBuffer.@Nullable Entry<FeedChunk> chunk, long sizeBytes) {}

  private final long id;
  private final FeedSession session;
  private final RoutedReader reader;
  private final StreamWindow window;
  private final int[] logIndexes;

  /** By position in {@link #logIndexes}, the end of the chunks that have been taken. */
  private final long[] takenOffsets;

  /** Likewise, the end of the chunks that have arrived. */
  private final long[] receivedOffsets;

  private final Queue<ReceivedChunk> chunks = new ArrayDeque<>();
  private @Nullable ChunkAssembler assembler;
  private long receivedCount;
  private long receivedEntryCount;
  private long receivedBytes;
  private long consumedCount;
  private long bufferedBytes;
  private long unreportedBytes;
  private int unreportedRangeCount;
  private boolean isLagging;
  private boolean isTransferring;
  private boolean isServerUpToDate;
  private long ageTicks;
  private long statusTick;
  private long steadyTick;
  private long idleTicks;
  private long activeTicks;
  private Backlog backlog = Backlog.NONE;
  private boolean isOpen = true;

  /** Rises by one in each tick in which a frame is arriving, and falls by one in any other. */
  private int transferTicks;

  ReaderStream(long id, FeedSession session, RoutedReader reader, Positions start) {
    this.id = id;
    this.session = session;
    this.reader = reader;
    window = new StreamWindow(reader.getBuffer().getSparePool());
    logIndexes = start.logIndexes();
    takenOffsets = start.offsets().clone();
    receivedOffsets = start.offsets().clone();
  }

  boolean readsLogsOf(@Nullable Positions positions) {
    return positions != null && Arrays.equals(positions.logIndexes(), logIndexes);
  }

  boolean isOpen() {
    return isOpen;
  }

  boolean isLagging() {
    return isLagging;
  }

  boolean isQueued() {
    return isOpen && backlog == Backlog.QUEUED;
  }

  boolean hasMissingEntries() {
    return backlog == Backlog.MISSING;
  }

  boolean hasReceivedEntries() {
    return receivedEntryCount > 0;
  }

  /** Returns whether a chunk has arrived since about the previous regular probe. */
  boolean hasRecentChunk() {
    return receivedCount > 0 && idleTicks < RECENT_CHUNK_TICKS;
  }

  void countTick(boolean isFrameArriving) {
    ageTicks++;
    isTransferring = isFrameArriving;
    transferTicks =
        isFrameArriving
            ? Math.min(MAX_TRANSFER_TICKS, transferTicks + 1)
            : Math.max(0, transferTicks - 1);
    idleTicks = isFrameArriving ? 0 : idleTicks + 1;
    activeTicks = idleTicks > MAX_STEADY_GAP_TICKS ? 0 : activeTicks + 1;
    steadyTick = isSteady() ? ageTicks : steadyTick;
  }

  boolean isSteady() {
    return activeTicks >= MIN_STEADY_TICKS;
  }

  private boolean isSettled() {
    return isOpen && ageTicks >= MIN_SETTLED_TICKS;
  }

  /** Also holds for a new stream, whose rate is not known yet. */
  boolean wasRecentlySteady() {
    return ageTicks - steadyTick < RECENTLY_STEADY_TICKS;
  }

  boolean isServerUpToDate() {
    return isServerUpToDate && isSettled() && ageTicks - statusTick <= MAX_STATUS_AGE_TICKS;
  }

  boolean isTransferSlow() {
    return transferTicks >= SLOW_TRANSFER_TICKS;
  }

  /** A new stream is neither slow nor fast. */
  boolean isTransferFast() {
    return ageTicks >= SLOW_TRANSFER_TICKS && transferTicks < SLOW_TRANSFER_TICKS / 2;
  }

  /**
   * Returns whether a chunk may be on its way, given that it can take {@code timeoutTicks}. A slow
   * transfer counts only if {@code isLinkSuspected}.
   */
  boolean isChunkExpected(int timeoutTicks, boolean isLinkSuspected) {
    if (!isOpen || hasMissingEntries()) {
      return false;
    }
    return isLinkSuspected
        ? isTransferring || idleTicks < Math.max(timeoutTicks, session.getSlowLinkTicks())
        : !isTransferSlow() && (isTransferring || idleTicks < timeoutTicks);
  }

  boolean hasChunk() {
    return !chunks.isEmpty();
  }

  /** Returns whether chunks wait although the reader's owner has been notified of them. */
  boolean hasBacklog() {
    return hasChunk() && !reader.getNotifier().isDeferring();
  }

  /** Returns whether the taken chunks end below {@code offsets} in a log of this stream. */
  boolean hasTakenLessThan(long[] offsets) {
    return isBelow(takenOffsets, offsets);
  }

  /** {@code streamOffsets} are by position in {@link #logIndexes}, and {@code offsets} by log. */
  private boolean isBelow(long[] streamOffsets, long[] offsets) {
    for (int slot = 0; slot < logIndexes.length && logIndexes[slot] < offsets.length; slot++) {
      if (streamOffsets[slot] < offsets[logIndexes[slot]]) {
        return true;
      }
    }
    return false;
  }

  /**
   * Takes the next complete chunk, if there is one, and returns the credit for what precedes it.
   */
  @Nullable FeedChunk pollChunk() {
    FeedChunk chunk = null;
    while (chunk == null && !chunks.isEmpty()) {
      ReceivedChunk received = chunks.remove();
      chunk = received.chunk == null ? null : received.chunk.take();
      consumedCount++;
      unreportedBytes += received.sizeBytes;
      bufferedBytes -= received.sizeBytes;
    }
    if (chunk != null) {
      advanceOffsets(takenOffsets, chunk);
    }
    if (isOpen && unreportedBytes >= getWindowBytes() / 4) {
      requestPoll();
    }
    return chunk;
  }

  /** Polls before the server runs out of ranges: when it knows at most half of the pending ones. */
  void onRangeRequested(int pendingRangeCount) {
    if (2 * ++unreportedRangeCount >= Math.min(pendingRangeCount, MAX_RANGES_PER_POLL)
        && !reader.readsAhead()) {
      requestPoll();
    }
  }

  void requestPoll() {
    session.requestPoll();
  }

  /** Returns this stream's part of the next poll. */
  Demand createDemand() {
    window.resizeWindow(reader.getStreamShareBytes(), unreportedBytes, bufferedBytes);
    unreportedBytes = 0;
    unreportedRangeCount = 0;
    return new Demand(id, consumedCount, getWindowBytes(), selectRanges(), reader.readsAhead());
  }

  /** If not all pending ranges fit a poll, it omits those that add nothing to this stream. */
  private List<long[]> selectRanges() {
    boolean isTruncated = reader.getRangeEnds().size() > MAX_RANGES_PER_POLL;
    List<long[]> selected = new ArrayList<>();
    long[] previousEnd = receivedOffsets;
    for (long[] rangeEnd : reader.getRangeEnds()) {
      if (!isTruncated || isBelow(previousEnd, rangeEnd)) {
        previousEnd = selectLogs(rangeEnd);
        selected.add(previousEnd);
      }
      if (selected.size() == MAX_RANGES_PER_POLL) {
        break;
      }
    }
    return selected;
  }

  private int getWindowBytes() {
    return (int)
        Math.min(
            window.getBytes(reader.getStreamShareBytes()), reader.getMaxWindowBytes(receivedBytes));
  }

  void onData(Data data) {
    if (acceptChunkNumber(data.chunkNumber())) {
      acceptChunk(data.chunk(), data.chunk().getSizeBytes());
    }
  }

  void onFragment(Fragment fragment) {
    if (!acceptChunkNumber(fragment.chunkNumber())) {
      return;
    }
    if (fragment.position() == 0) {
      assembler = new ChunkAssembler(fragment);
    }
    if (assembler == null || !assembler.tryAddFragment(fragment)) {
      replace();
    } else {
      acceptChunk(assembler.decodeChunk(), fragment.bytes().length);
    }
  }

  /** After a loss, the reader's next round opens a replacement. */
  void onStatus(StreamStatus status) {
    isLagging = status.isLagging();
    isServerUpToDate = status.isServerUpToDate();
    statusTick = ageTicks;
    backlog = status.backlog();
    if (status.entryCount() == FeedMessages.UNKNOWN_STREAM
        || status.entryCount() > receivedEntryCount
        || status.chunkCount() > receivedCount) {
      remove();
    }
  }

  /** Stops receiving. The chunks that have arrived can still be taken. */
  void close() {
    if (isOpen) {
      remove();
      requestPoll();
    }
  }

  void discardChunks() {
    for (ReceivedChunk received; (received = chunks.poll()) != null; ) {
      if (received.chunk != null) {
        received.chunk.discard();
      }
    }
  }

  private void advanceOffsets(long[] streamOffsets, FeedChunk chunk) {
    for (FeedChunk.Range range : chunk.ranges()) {
      streamOffsets[Arrays.binarySearch(logIndexes, range.logIndex())] = range.toOffset();
    }
  }

  private long[] selectLogs(long[] offsets) {
    long[] selected = new long[logIndexes.length];
    for (int slot = 0; slot < logIndexes.length && logIndexes[slot] < offsets.length; slot++) {
      selected[slot] = offsets[logIndexes[slot]];
    }
    return selected;
  }

  /** Returns whether {@code chunkNumber} is the next one. A gap replaces the stream. */
  private boolean acceptChunkNumber(long chunkNumber) {
    if (chunkNumber > receivedCount) {
      replace();
    }
    if (chunkNumber != receivedCount) {
      return false;
    }
    receivedCount++;
    idleTicks = 0;
    return true;
  }

  private void acceptChunk(@Nullable FeedChunk chunk, long sizeBytes) {
    boolean mayDefer =
        bufferedBytes + unreportedBytes + sizeBytes < getWindowBytes() / 2
            && reader.mayDeferArrival();
    if (chunk != null) {
      if (!reader.tryAdvance(chunk)) {
        close();
        return;
      }
      assembler = null;
      advanceOffsets(receivedOffsets, chunk);
      receivedEntryCount += chunk.getEntryCount();
    }
    chunks.add(
        new ReceivedChunk(chunk == null ? null : reader.getBuffer().addChunk(chunk), sizeBytes));
    bufferedBytes += sizeBytes;
    receivedBytes += sizeBytes;
    if (chunk == null || !mayDefer || !reader.getNotifier().tryDefer(chunk, sizeBytes)) {
      reader.getNotifier().notifyOwner();
    }
  }

  private void replace() {
    close();
    reader.updateStreams(Review.IDLE);
  }

  private void remove() {
    assembler = null;
    isOpen = false;
    window.close();
    session.removeStream(id);
    reader.onStreamClosed(this);
  }

  boolean mayPollRarely() {
    return !hasBacklog()
        && !isLagging()
        && backlog == Backlog.NONE
        && isSettled()
        && reader.mayPollRarely();
  }
}
