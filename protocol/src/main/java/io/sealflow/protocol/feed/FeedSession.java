package io.sealflow.protocol.feed;

import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages.ChunkCount;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.EntryCount;
import io.sealflow.protocol.feed.FeedMessages.OpenStream;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedMessages.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A reader's streams on one server, their credit, and whether the server answers. */
final class FeedSession {
  /** The reading end of a stream. */
  final class Stream {
    private final long id = client.createId();
    private final FeedSubscription subscription;
    private final int[] logIndexes;
    private long receivedCount;
    private long receivedEntryCount;
    private long consumedCount;
    private long unreportedBytes;
    private boolean isOpen = true;

    private Stream(FeedSubscription subscription, int[] logIndexes) {
      this.subscription = subscription;
      this.logIndexes = logIndexes;
    }

    int[] getLogIndexes() {
      return logIndexes;
    }

    boolean isOpen() {
      return isOpen;
    }

    void recordConsumed(FeedChunk chunk) {
      consumedCount++;
      unreportedBytes += chunk.getSizeBytes();
      if (unreportedBytes >= FeedMessages.WINDOW_BYTES / 2) {
        requestPoll();
      }
    }

    void close() {
      if (isOpen) {
        remove();
        requestPoll();
      }
    }

    private void remove() {
      isOpen = false;
      streams.remove(id);
    }
  }

  private final FeedClient client;
  private final Peer server;
  private final Map<Long, Stream> streams = new LinkedHashMap<>();
  private List<OpenStream> pendingOpens = new ArrayList<>();
  private boolean isPollDue;
  private boolean isAnswerAwaited;
  private int unansweredRounds;
  private long periodMillis;

  FeedSession(FeedClient client, Peer server) {
    this.client = client;
    this.server = server;
  }

  Stream openStream(FeedSubscription subscription, FeedView view, Positions start) {
    Stream stream = new Stream(subscription, start.logIndexes());
    streams.put(stream.id, stream);
    pendingOpens.add(new OpenStream(stream.id, view, start));
    requestPoll();
    return stream;
  }

  boolean hasStreams() {
    return !streams.isEmpty();
  }

  int getUnansweredRounds() {
    return unansweredRounds;
  }

  /** Returns the period that the server last announced, or 0. */
  long getPeriodMillis() {
    return periodMillis;
  }

  void sendProbe(Probe probe) {
    isAnswerAwaited = true;
    server.send(probe);
  }

  void recordAnswer() {
    isAnswerAwaited = false;
    unansweredRounds = 0;
  }

  void onData(Data data) {
    recordAnswer();
    Stream stream = streams.get(data.streamId());
    if (stream == null || data.chunkNumber() < stream.receivedCount) {
      return;
    }
    if (data.chunkNumber() > stream.receivedCount) {
      stream.close();
      stream.subscription.updateStreams(false);
    } else {
      stream.receivedCount++;
      stream.receivedEntryCount += data.chunk().getEntryCount();
      stream.subscription.onChunk(stream, data.chunk());
    }
  }

  void onStatus(Status status) {
    recordAnswer();
    periodMillis = status.periodMillis();
    for (EntryCount sent : status.sent()) {
      Stream stream = streams.get(sent.streamId());
      if (stream != null
          && (sent.count() == FeedMessages.UNKNOWN_STREAM
              || sent.count() > stream.receivedEntryCount)) {
        // The next round opens a replacement.
        stream.remove();
      }
    }
  }

  void completeRound() {
    isPollDue |= hasStreams();
    flushPoll();
    if (isAnswerAwaited) {
      unansweredRounds++;
    }
  }

  void flushPoll() {
    if (!isPollDue) {
      return;
    }
    List<ChunkCount> consumed = new ArrayList<>(streams.size());
    for (Stream stream : streams.values()) {
      consumed.add(new ChunkCount(stream.id, stream.consumedCount));
      stream.unreportedBytes = 0;
    }
    server.send(new Poll(pendingOpens, consumed, client.getServerCount()));
    pendingOpens = new ArrayList<>();
    isPollDue = false;
    isAnswerAwaited = true;
  }

  private void requestPoll() {
    isPollDue = true;
    client.scheduleFlush();
  }
}
