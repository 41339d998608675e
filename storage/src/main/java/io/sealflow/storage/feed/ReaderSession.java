package io.sealflow.storage.feed;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.Backlog;
import io.sealflow.protocol.feed.FeedMessages.Demand;
import io.sealflow.protocol.feed.FeedMessages.OpenStream;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.feed.FeedMessages.Status;
import io.sealflow.protocol.feed.FeedMessages.StreamStatus;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.TimelineId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The streams of one reader, and the chunks that wait to share a frame. */
final class ReaderSession {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** More queued data than this fills a frame by itself. */
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  private final Peer reader;
  private final Supplier<TimelineId> timelineSupplier;
  private final CommittedLogs logs;
  private final int peersPerTick;
  private final LongConsumer onBytesSent;
  private final List<Message> queuedData = new ArrayList<>();
  private final TickBudget frameBudget = new TickBudget();
  private Map<Long, ServedStream> streams = new LinkedHashMap<>();
  private @Nullable Poll unansweredPoll;
  private long lastPollNanos;
  private long queuedBytes;
  private long answerTick;
  private int serverCount;
  private int announcedPeriodMillis;

  ReaderSession(
      Peer reader,
      Supplier<TimelineId> timelineSupplier,
      CommittedLogs logs,
      int peersPerTick,
      LongConsumer onBytesSent) {
    this.onBytesSent = onBytesSent;
    this.peersPerTick = peersPerTick;
    this.reader = reader;
    this.logs = logs;
    this.timelineSupplier = timelineSupplier;
  }

  CommittedLogs getLogs() {
    return logs;
  }

  int getFeatureLevel() {
    return reader.getFeatureLevel();
  }

  TimelineId getTimeline() {
    return timelineSupplier.get();
  }

  Collection<ServedStream> getStreams() {
    return streams.values();
  }

  boolean hasStreams() {
    return !streams.isEmpty();
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - lastPollNanos > TIMEOUT_NANOS;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isWritable() {
    return reader.isWritable();
  }

  /** Returns whether the set of streams may have changed. */
  boolean onPoll(Poll poll, @Nullable CompiledPipeline pipeline, long nowNanos) {
    int previousCount = streams.size();
    serverCount = poll.serverCount();
    lastPollNanos = nowNanos;
    unansweredPoll = poll;
    for (OpenStream open : poll.opens()) {
      if (pipeline != null && isPermitted(open, pipeline)) {
        streams.putIfAbsent(
            open.streamId(),
            new ServedStream(this, open, findPredecessor(open), isDeferred(open.view(), pipeline)));
      }
    }
    Map<Long, ServedStream> listedStreams = new LinkedHashMap<>();
    for (Demand demand : poll.demands()) {
      ServedStream stream = streams.get(demand.streamId());
      if (stream != null) {
        stream.setDemand(demand);
        listedStreams.put(demand.streamId(), stream);
      }
    }
    streams = listedStreams;
    return !poll.opens().isEmpty() || streams.size() != previousCount;
  }

  /** Returns the stream that {@code open} replaces, as after a roll of one of its logs, or null. */
  private @Nullable ServedStream findPredecessor(OpenStream open) {
    return streams.values().stream()
        .filter(stream -> stream.isEquivalent(open))
        .findFirst()
        .orElse(null);
  }

  void queueData(Message data, long sizeBytes) {
    queuedData.add(data);
    onBytesSent.accept(sizeBytes);
    queuedBytes += sizeBytes;
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      sendQueuedData();
    }
  }

  /** Answers at once if the reader would otherwise time out, because it assumes another period. */
  void announcePeriod(int periodMillis) {
    if (periodMillis != announcedPeriodMillis) {
      sendQueuedData();
      answerPoll(periodMillis);
    }
  }

  /** Answers the last poll, unless chunks are queued, whose frame will carry the answer. */
  void answerIfIdle(int periodMillis) {
    if (queuedData.isEmpty()) {
      answerPoll(periodMillis);
    }
  }

  /**
   * Sends the queued chunks and the answer to the last poll; returns whether it sent a frame. An
   * answer gets a frame of its own only once in a period.
   */
  boolean flush(long tick, FrameIntervals intervals, PassKind kind) {
    if (queuedData.isEmpty()
        && (unansweredPoll == null || (tick < answerTick && !kind.includes(PassKind.PERIODIC)))) {
      return false;
    }
    int intervalTicks =
        Math.max(
            kind == PassKind.TICK ? intervals.promptTicks() : 1,
            FrameIntervals.of(serverCount, peersPerTick).promptTicks());
    boolean isLimited = intervalTicks > 1 && kind != PassKind.EARLY && !isDeferred();
    if (isLimited && !frameBudget.tryAcquire(tick, intervalTicks)) {
      return false;
    }
    sendQueuedData();
    answerPoll(intervals.getPeriodMillis());
    answerTick = tick + intervals.deferredTicks();
    return true;
  }

  /**
   * Returns the least period for this reader, which may have many servers. Deferred rows are
   * limited by the period and not at the flush, because a step may need all that a pass has
   * covered.
   */
  int getMinPeriodTicks() {
    return hasStreams() && isDeferred()
        ? FrameIntervals.of(serverCount, peersPerTick).deferredTicks()
        : 1;
  }

  private boolean isDeferred() {
    return streams.values().stream().allMatch(ServedStream::isDeferred);
  }

  private void sendQueuedData() {
    queuedData.forEach(reader::send);
    queuedData.clear();
    queuedBytes = 0;
  }

  private void answerPoll(int periodMillis) {
    if (unansweredPoll == null) {
      return;
    }
    List<StreamStatus> statuses = new ArrayList<>();
    for (Demand demand : unansweredPoll.demands()) {
      ServedStream stream = streams.get(demand.streamId());
      statuses.add(
          stream == null
              ? new StreamStatus(
                  demand.streamId(), FeedMessages.UNKNOWN_STREAM, 0, false, Backlog.NONE, false)
              : stream.getStatus());
    }
    reader.send(new Status(statuses, periodMillis));
    announcedPeriodMillis = periodMillis;
    unansweredPoll = null;
  }

  /** Forgets the streams of feeds that {@code pipeline} lacks, which belong to another version. */
  void closeForeignStreams(CompiledPipeline pipeline) {
    streams.values().removeIf(stream -> !canEvaluate(stream.getView(), pipeline));
  }

  private static boolean isDeferred(FeedView view, CompiledPipeline pipeline) {
    Topology topology = pipeline.getTopology();
    return view instanceof FeedView.Rows rows
        && topology
            .stages()
            .get(topology.feeds().get(rows.feed()).stage())
            .mode()
            .emitsOnlyAtSteps();
  }

  private static boolean canEvaluate(FeedView view, CompiledPipeline pipeline) {
    return !(view instanceof FeedView.Rows rows) || pipeline.hasFeed(rows.feed());
  }

  /** Clients may read only the entries of the sinks that their credential allows. */
  private boolean isPermitted(OpenStream open, CompiledPipeline pipeline) {
    LogGroup group = open.start().group();
    return (reader.getPrincipal().hasRole(Principal.Role.NODE)
            && canEvaluate(open.view(), pipeline))
        || (open.view() instanceof FeedView.Entries
            && group.kind() == LogGroup.Kind.OUTPUT
            && pipeline.isSinkOutput(group.index(), reader.getPrincipal()));
  }
}
