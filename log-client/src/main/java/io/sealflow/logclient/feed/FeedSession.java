package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.ChunkCount;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.EntryCount;
import io.sealflow.protocol.feed.FeedMessages.Fragment;
import io.sealflow.protocol.feed.FeedMessages.OpenStream;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedMessages.Status;
import io.sealflow.protocol.feed.FeedView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A reader's streams on one server, their credit, and whether the server answers. */
final class FeedSession {
  /** The reading end of a stream. */
  final class Stream {
    private final long id = client.createId();
    private final FeedSubscription subscription;
    private final int[] logIndexes;
    private @Nullable ChunkAssembler assembler;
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

    void recordConsumed(long sizeBytes) {
      consumedCount++;
      unreportedBytes += sizeBytes;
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

    private void acceptFragment(Fragment fragment) {
      if (fragment.position() == 0) {
        assembler = new ChunkAssembler(fragment);
      }
      if (assembler == null || !assembler.tryAddFragment(fragment)) {
        replace();
        return;
      }
      FeedChunk chunk = assembler.decodeChunk();
      if (chunk == null) {
        subscription.onChunk(this, null, fragment.bytes().length);
      } else {
        acceptChunk(chunk, fragment.bytes().length);
      }
    }

    private void acceptChunk(FeedChunk chunk, long sizeBytes) {
      assembler = null;
      receivedEntryCount += chunk.getEntryCount();
      subscription.onChunk(this, chunk, sizeBytes);
    }

    private void replace() {
      close();
      subscription.updateStreams(false);
    }

    private void remove() {
      assembler = null;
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
    Stream stream = acceptChunkNumber(data.streamId(), data.chunkNumber());
    if (stream != null) {
      stream.acceptChunk(data.chunk(), data.chunk().getSizeBytes());
    }
  }

  void onFragment(Fragment fragment) {
    Stream stream = acceptChunkNumber(fragment.streamId(), fragment.chunkNumber());
    if (stream != null) {
      stream.acceptFragment(fragment);
    }
  }

  /** Returns the stream if {@code chunkNumber} is its next one. A gap replaces the stream. */
  private @Nullable Stream acceptChunkNumber(long streamId, long chunkNumber) {
    recordAnswer();
    Stream stream = streams.get(streamId);
    if (stream == null || chunkNumber < stream.receivedCount) {
      return null;
    }
    if (chunkNumber > stream.receivedCount) {
      stream.replace();
      return null;
    }
    stream.receivedCount++;
    return stream;
  }

  void onStatus(Status status) {
    recordAnswer();
    periodMillis = status.periodMillis();
    for (EntryCount sent : status.sent()) {
      Stream stream = streams.get(sent.streamId());
      if (stream != null
          && (sent.count() == FeedMessages.UNKNOWN_STREAM
              || sent.count() > stream.receivedEntryCount
              || sent.chunkCount() > stream.receivedCount)) {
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
