package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.Demand;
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
import java.util.function.Consumer;

/** A reader's streams on one server, their credit, and whether the server answers. */
final class FeedSession {
  /** The gap between two parts of a frame that still counts as one transfer. */
  private static final int TRANSFER_GAP_TICKS = 4;

  /** The interval between the polls of a server that answers, and that no reader waits for. */
  static final int MAX_POLL_INTERVAL_TICKS = 4;

  /** Each further tick in which one frame grows shows a slower link, with longer gaps. */
  private static final int SLOW_LINK_TICKS_PER_GROWTH = 8;

  private final FeedClient client;
  private final Peer server;
  private final Map<Long, ReaderStream> streams = new LinkedHashMap<>();
  private List<OpenStream> pendingOpens = new ArrayList<>();
  private final List<Probe> pendingProbes = new ArrayList<>();
  private boolean isPollDue;
  private boolean isAnswerAwaited;

  /** A first chunk may begin to arrive after the poll that opened its stream has been answered. */
  private boolean isFirstChunkAwaited;

  private int unansweredRounds;
  private int ticksSincePoll;
  private long periodMillis;
  private long partialFramePosition;
  private int remainingTransferTicks;

  /** The ticks in which a frame has grown since the server's last message. */
  private int growthTickCount;

  FeedSession(FeedClient client, Peer server) {
    this.client = client;
    this.server = server;
  }

  ReaderStream openStream(RoutedReader reader, FeedView view, Positions start) {
    long streamId = client.createId();
    ReaderStream stream = new ReaderStream(streamId, this, reader, start);
    streams.put(streamId, stream);
    pendingOpens.add(new OpenStream(streamId, view, start));
    isFirstChunkAwaited = true;
    requestPoll();
    return stream;
  }

  void removeStream(long streamId) {
    streams.remove(streamId);
  }

  boolean hasStreams() {
    return !streams.isEmpty();
  }

  int getSlowLinkTicks() {
    return client.getSlowLinkTicks();
  }

  int getUnansweredRounds() {
    return unansweredRounds;
  }

  /** Returns the period that the server last announced, or 0. */
  long getPeriodMillis() {
    return periodMillis;
  }

  /** A stream is not idle while the server's answers wait behind a frame that is arriving. */
  void countTick() {
    ticksSincePoll++;
    long position = isAnswerAwaited || isFirstChunkAwaited ? server.getPartialFramePosition() : 0;
    remainingTransferTicks =
        position > partialFramePosition
            ? TRANSFER_GAP_TICKS
            : Math.max(0, remainingTransferTicks - 1);
    if (position > partialFramePosition) {
      client.recordSlowLink(SLOW_LINK_TICKS_PER_GROWTH * growthTickCount++);
    }
    partialFramePosition = position;
    streams.values().forEach(stream -> stream.countTick(remainingTransferTicks > 0));
  }

  void sendProbe(Probe probe) {
    isAnswerAwaited = true;
    pendingProbes.add(probe);
    client.scheduleFlush();
  }

  void recordAnswer() {
    isAnswerAwaited = false;
    unansweredRounds = 0;
    growthTickCount = 0;
  }

  void onData(Data data) {
    isFirstChunkAwaited = false;
    recordAnswer();
    forStream(data.streamId(), stream -> stream.onData(data));
  }

  void onFragment(Fragment fragment) {
    isFirstChunkAwaited = false;
    recordAnswer();
    forStream(fragment.streamId(), stream -> stream.onFragment(fragment));
  }

  void onStatus(Status status) {
    recordAnswer();
    periodMillis = status.periodMillis();
    status.streams().forEach(sent -> forStream(sent.streamId(), stream -> stream.onStatus(sent)));
  }

  private void forStream(long streamId, Consumer<ReaderStream> action) {
    ReaderStream stream = streams.get(streamId);
    if (stream != null) {
      action.accept(stream);
    }
  }

  void completeRound() {
    isPollDue |= hasStreams() && !maySkipPoll();
    flushPoll();
    // The next chunk of a steady stream replaces the answer to a skipped poll.
    isAnswerAwaited |= streams.values().stream().anyMatch(ReaderStream::isSteady);
    if (isAnswerAwaited) {
      unansweredRounds++;
    }
  }

  private boolean maySkipPoll() {
    return ticksSincePoll + client.getRoundTicks() <= MAX_POLL_INTERVAL_TICKS
        && !isAnswerAwaited
        && streams.values().stream().allMatch(ReaderStream::mayPollRarely);
  }

  /** Sends the probes and the poll together, so that their answers share a frame too. */
  void flushPoll() {
    pendingProbes.forEach(server::send);
    pendingProbes.clear();
    if (!isPollDue) {
      return;
    }
    List<Demand> demands = streams.values().stream().map(ReaderStream::createDemand).toList();
    server.send(new Poll(pendingOpens, demands, client.getServerCount()));
    pendingOpens = new ArrayList<>();
    isPollDue = false;
    ticksSincePoll = 0;
    isAnswerAwaited = true;
  }

  void requestPoll() {
    isPollDue = true;
    client.scheduleFlush();
  }
}
