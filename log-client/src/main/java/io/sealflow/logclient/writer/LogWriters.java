package io.sealflow.logclient.writer;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogRequests;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The log writers of one process. They share their messages and timers. */
public final class LogWriters implements LogWriter.Factory {
  private static final Duration TICK_PERIOD = Duration.ofMillis(50);

  /** Longer than a producer's linger, so that under load the next append carries the offset. */
  static final Duration COMMIT_NOTIFICATION_DELAY = Duration.ofMillis(12);

  /** The initial send window of producers, whose link may be slow. */
  private static final long PRODUCER_WINDOW_BYTES = 256 << 10;

  /** That of workers, whose steps release bursts of output that should take one round trip. */
  private static final long OUTPUT_WINDOW_BYTES = 4 << 20;

  final EventLoop loop;
  private final Network network;
  final ControllerClient controller;
  private final PeerOutbox<Append> outbox;
  private final LoopPauses pauses;
  private final Map<Long, QuorumWriter> writersById = new LinkedHashMap<>();
  private final Map<Integer, SendQueue> sendQueues = new HashMap<>();
  private final Map<LogId, Long> writtenEpochs = new HashMap<>();
  private EventLoop.@Nullable Timer ticker;
  private EventLoop.@Nullable Timer notificationTimer;
  private int pendingNotificationCount;

  /** Takes over the acknowledgements of {@code network}, so there is one for each network. */
  public LogWriters(EventLoop loop, Network network, ControllerClient controller) {
    this.loop = loop;
    this.network = network;
    this.controller = controller;
    outbox = new PeerOutbox<>(loop, LogMessages.Appends::new);
    pauses = new LoopPauses(TICK_PERIOD, loop.getMonotonicNanos());
    network.setHandler(LogMessages.Acknowledgements.class, this::handleAcknowledgements);
    network.setHandler(LogMessages.WindowProbeReply.class, this::handleProbeReply);
  }

  @Override
  public LogWriter openWriter(LogId log, LogWriter.Listener listener) {
    return new QuorumWriter(this, new LogRequests.DescribeLog(log), listener);
  }

  /** Joins a source and opens the producer's log. A refused join is reported as fencing. */
  public QuorumWriter openProducerWriter(
      LogRequests.JoinSource request, LogWriter.Listener listener) {
    return new QuorumWriter(this, request, listener);
  }

  @Override
  public long getWrittenEpoch(LogId log) {
    return writtenEpochs.getOrDefault(log, 0L);
  }

  @Override
  public long getWriterSegment(LogId log) {
    long segmentNumber = 0;
    for (QuorumWriter writer : writersById.values()) {
      segmentNumber = Math.max(segmentNumber, writer.getWriterSegment(log));
    }
    return segmentNumber;
  }

  void recordEpoch(LogId log, long epoch) {
    writtenEpochs.merge(log, epoch, Math::max);
  }

  int getFeatureLevel() {
    return network.getFeatureLevel();
  }

  SendQueue getSendQueue(int nodeId, LogId log) {
    long windowBytes =
        log.group().kind() == LogGroup.Kind.SOURCE ? PRODUCER_WINDOW_BYTES : OUTPUT_WINDOW_BYTES;
    return sendQueues.computeIfAbsent(
        nodeId,
        id -> new SendQueue(network.getPeer(id), outbox, windowBytes, loop.getMonotonicNanos()));
  }

  void addWriter(QuorumWriter writer) {
    writersById.put(writer.getWriterId(), writer);
    if (ticker == null) {
      ticker = loop.scheduleRepeating(TICK_PERIOD, this::handleTick);
    }
  }

  void removeWriter(QuorumWriter writer) {
    writersById.remove(writer.getWriterId());
    if (writersById.isEmpty() && ticker != null) {
      ticker.cancel();
      ticker = null;
    }
  }

  /** Counts a writer whose replicas have not been sent its committed offset. */
  void addPendingNotification() {
    pendingNotificationCount++;
    scheduleNotifications();
  }

  /** Cancels the timer once appends have carried every offset, so that it causes no wake-up. */
  void removePendingNotification() {
    if (--pendingNotificationCount == 0 && notificationTimer != null) {
      notificationTimer.cancel();
      notificationTimer = null;
    }
  }

  private void handleTick() {
    long nowNanos = loop.getMonotonicNanos();
    pauses.recordActivity(nowNanos);
    long wallClockMillis = loop.getWallClockMillis();
    sendQueues.values().forEach(queue -> queue.handleTick(wallClockMillis, nowNanos));
    List.copyOf(writersById.values()).forEach(QuorumWriter::handleTick);
  }

  private void scheduleNotifications() {
    if (notificationTimer == null && pendingNotificationCount > 0) {
      notificationTimer = loop.schedule(COMMIT_NOTIFICATION_DELAY, this::notifyCommits);
    }
  }

  private void notifyCommits() {
    notificationTimer = null;
    long nowNanos = loop.getMonotonicNanos();
    writersById.values().forEach(writer -> writer.notifyCommit(nowNanos));
    scheduleNotifications();
  }

  private void handleProbeReply(Peer peer, LogMessages.WindowProbeReply reply) {
    SendQueue queue = sendQueues.get(peer.getNodeId());
    if (queue != null) {
      long nowNanos = loop.getMonotonicNanos();
      pauses.recordActivity(nowNanos);
      queue.handleProbeReply(reply, pauses.sumNanosSince(reply.probe().sentNanos()), nowNanos);
    }
  }

  private void handleAcknowledgements(Peer peer, LogMessages.Acknowledgements message) {
    for (Acknowledgement acknowledgement : message.acknowledgements()) {
      QuorumWriter writer = writersById.get(acknowledgement.writerId());
      if (writer != null) {
        writer.handleAcknowledgement(peer.getNodeId(), acknowledgement);
      }
    }
  }
}
