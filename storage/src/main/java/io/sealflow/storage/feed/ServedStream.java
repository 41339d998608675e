package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.Backlog;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.Demand;
import io.sealflow.protocol.feed.FeedMessages.Fragment;
import io.sealflow.protocol.feed.FeedMessages.OpenStream;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.StreamStatus;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.TimelineId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a stream. A duplicated or delayed {@code OpenStream} can start a stream again
 * with other chunk boundaries; the reader detects that from the offsets.
 */
final class ServedStream {
  private static final int FRAGMENT_BYTES = FeedMessages.MAX_CHUNK_BYTES / 4;

  /** Bounds what a client can ask for. */
  private static final int MAX_WINDOW_BYTES = 64 << 20;

  /** A stream lags if it has not reached the end of its logs for this long. */
  private static final long MIN_LAG_MILLIS = 1_000;

  /** A stream that lags keeps its priority for as long as it was current, up to this. */
  private static final long MAX_PRIORITY_MILLIS = 10_000;

  /** A chunk that is sent in fragments. */
  private record LargeChunk(ByteBuffer unsent, long id, long entryCount) {}

  private final ReaderSession session;
  private @Nullable TimelineId timeline;
  private final long id;
  private final FeedView view;
  private final boolean isDeferred;
  private final Queue<Long> unconsumedSizes = new ArrayDeque<>();
  private final Positions positions;
  private final StreamCursor cursor;
  private Demand demand;
  private Backlog backlog = Backlog.NONE;
  private @Nullable LargeChunk largeChunk;
  private long backlogAgeMillis;
  private long priorityMillis;
  private long lastChunkBytes;
  private long sentCount;
  private long sentEntryCount;
  private long unconsumedBytes;

  /** Creates a stream that continues the lag of {@code predecessor}, which may be null. */
  ServedStream(
      ReaderSession session,
      OpenStream open,
      @Nullable ServedStream predecessor,
      boolean isDeferred) {
    this.isDeferred = isDeferred;
    this.session = session;
    priorityMillis = predecessor == null ? 0 : predecessor.priorityMillis;
    backlogAgeMillis = predecessor == null ? 0 : predecessor.backlogAgeMillis;
    id = open.streamId();
    demand = new Demand(id, 0, 0, List.of(), false);
    view = open.view();
    Positions start = open.start();
    positions = new Positions(start.group(), start.logIndexes(), start.offsets().clone());
    cursor = new StreamCursor(this, positions);
  }

  FeedView getView() {
    return view;
  }

  /** Returns whether the stream's rows cause no output before a seal step closes them. */
  boolean isDeferred() {
    return isDeferred;
  }

  Positions getPositions() {
    return positions;
  }

  StreamCursor getCursor() {
    return cursor;
  }

  boolean isLagging() {
    return backlogAgeMillis >= MIN_LAG_MILLIS;
  }

  /** Returns whether entries waited only for the scheduler at the end of the last period. */
  boolean isQueued() {
    return backlog == Backlog.QUEUED;
  }

  /** A short delay must not put a current stream behind those that replay a long backlog. */
  boolean hasPriority() {
    return !isLagging() || priorityMillis > 0;
  }

  long getLastChunkBytes() {
    return lastChunkBytes;
  }

  Demand getDemand() {
    return demand;
  }

  /** Records the end of a period; {@code hasBacklog} tells whether entries of it remain. */
  void recordPeriod(long periodMillis, boolean hasBacklog, Backlog newBacklog) {
    backlogAgeMillis = hasBacklog ? backlogAgeMillis + periodMillis : 0;
    priorityMillis =
        Math.clamp(
            priorityMillis + (hasBacklog ? -periodMillis : periodMillis), 0, MAX_PRIORITY_MILLIS);
    backlog = newBacklog;
  }

  /** A stream that starts with more than a span to read lags at once. */
  void recordFullSpan() {
    backlogAgeMillis =
        priorityMillis > 0 ? backlogAgeMillis : Math.max(backlogAgeMillis, MIN_LAG_MILLIS);
  }

  StreamStatus getStatus() {
    return new StreamStatus(id, sentEntryCount, sentCount, isLagging(), backlog, isUpToDate());
  }

  /** A reader learns of a full journal only from probes, so such a server must not prevent them. */
  private boolean isUpToDate() {
    CommittedLogs logs = session.getLogs();
    for (int logIndex : positions.logIndexes()) {
      if (!logs.isUpToDate(positions.group().getLog(logIndex))) {
        return false;
      }
    }
    return !isLagging() && backlog != Backlog.MISSING && !logs.isJournalFull();
  }

  /** Returns whether {@code open} reads the same group in the same view, as a replacement does. */
  boolean isEquivalent(OpenStream open) {
    return view.equals(open.view()) && positions.group().equals(open.start().group());
  }

  boolean hasCredit() {
    return largeChunk == null && canSend();
  }

  private boolean canSend() {
    return unconsumedBytes < Math.min(demand.windowBytes(), MAX_WINDOW_BYTES)
        && session.isWritable();
  }

  /** Ignores a demand whose ranges do not match the stream's logs. */
  void setDemand(Demand newDemand) {
    if (newDemand.rangeEnds().stream().anyMatch(end -> end.length != positions.offsets().length)) {
      return;
    }
    demand = newDemand;
    while (!unconsumedSizes.isEmpty()
        && sentCount - unconsumedSizes.size() < demand.consumedCount()) {
      unconsumedBytes -= unconsumedSizes.remove();
    }
    sendFragments();
  }

  /** Called by the cursor, which has advanced the positions. */
  void sendChunk(FeedChunk content) {
    CommittedLogs logs = session.getLogs();
    long[] epochs = new long[content.ranges().size()];
    for (int index = 0; index < epochs.length; index++) {
      epochs[index] =
          logs.getEpoch(positions.group().getLog(content.ranges().get(index).logIndex()));
    }
    FeedChunk chunk =
        new FeedChunk(
            content.ranges(),
            content.batch(),
            content.entries(),
            epochs,
            logs.findCuts(positions.group()));
    long sizeBytes = chunk.getSizeBytes();
    lastChunkBytes = sizeBytes;
    if (sizeBytes <= FeedMessages.MAX_CHUNK_BYTES) {
      sentEntryCount += chunk.getEntryCount();
      sendMessage(new Data(id, sentCount, chunk, getTimeline()), sizeBytes);
    } else {
      byte[] encoded =
          RecordCodec.of(FeedChunk.class).encodeWithLevel(chunk, session.getFeatureLevel());
      largeChunk =
          new LargeChunk(
              ByteBuffer.wrap(encoded), Fragment.createChunkId(encoded), chunk.getEntryCount());
      sendFragments();
    }
  }

  private void sendFragments() {
    while (largeChunk != null && canSend()) {
      LargeChunk chunk = largeChunk;
      int position = chunk.unsent.position();
      byte[] bytes = new byte[Math.min(FRAGMENT_BYTES, chunk.unsent.remaining())];
      chunk.unsent.get(bytes);
      if (!chunk.unsent.hasRemaining()) {
        sentEntryCount += chunk.entryCount;
        largeChunk = null;
      }
      sendMessage(
          new Fragment(id, sentCount, chunk.id, position, bytes, getTimeline()), bytes.length);
    }
  }

  private void sendMessage(Message message, long sizeBytes) {
    sentCount++;
    unconsumedSizes.add(sizeBytes);
    unconsumedBytes += sizeBytes;
    session.queueData(message, sizeBytes);
  }

  /** A stream keeps its first timeline, so that a change of the leader does not interrupt it. */
  private TimelineId getTimeline() {
    timeline = timeline == null ? session.getTimeline() : timeline;
    return timeline;
  }
}
