package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.OpenStream;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedView;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The sending end of a stream. A duplicated or delayed {@code OpenStream} can start a stream again
 * with other chunk boundaries; the reader detects that from the offsets.
 */
final class ServedStream {
  private final ReaderSession session;
  private final long id;
  private final FeedView view;
  private final Queue<Long> unconsumedSizes = new ArrayDeque<>();
  private final Positions positions;
  private long sentCount;
  private long sentEntryCount;
  private long unconsumedBytes;
  private long lastTurn;

  ServedStream(ReaderSession session, OpenStream open) {
    this.session = session;
    id = open.streamId();
    view = open.view();
    Positions start = open.start();
    positions = new Positions(start.group(), start.logIndexes(), start.offsets().clone());
  }

  FeedView getView() {
    return view;
  }

  Positions getPositions() {
    return positions;
  }

  long getSentEntryCount() {
    return sentEntryCount;
  }

  long getLastTurn() {
    return lastTurn;
  }

  void setLastTurn(long turn) {
    lastTurn = turn;
  }

  boolean hasCredit() {
    return unconsumedBytes < FeedMessages.WINDOW_BYTES && session.isWritable();
  }

  void recordConsumed(long consumedCount) {
    while (!unconsumedSizes.isEmpty() && sentCount - unconsumedSizes.size() < consumedCount) {
      unconsumedBytes -= unconsumedSizes.remove();
    }
  }

  /** Sends a chunk that advances some of the stream's logs to {@code end}. */
  void sendChunk(FeedChunk chunk, Positions end) {
    int slot = 0;
    for (int index = 0; index < end.offsets().length; index++) {
      while (positions.logIndexes()[slot] != end.logIndexes()[index]) {
        slot++;
      }
      positions.offsets()[slot] = end.offsets()[index];
    }
    sentEntryCount += chunk.getEntryCount();
    long sizeBytes = chunk.getSizeBytes();
    unconsumedSizes.add(sizeBytes);
    unconsumedBytes += sizeBytes;
    session.queueData(new Data(id, sentCount++, chunk), sizeBytes);
  }
}
