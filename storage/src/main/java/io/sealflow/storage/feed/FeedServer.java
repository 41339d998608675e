package io.sealflow.storage.feed;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedMessages.ProbeReply;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.TimelineId;
import io.sealflow.protocol.log.CommittedLogs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pushes a node's committed entries to its readers. In each period it makes one pass over the new
 * entries and then sends each reader one frame, however many chunks the pass has produced. A poll
 * that may unblock a backlog starts a further pass at once.
 */
public final class FeedServer {
  private static final int TICK_MILLIS = 40;

  /** With more readers, a period has more ticks, which bounds the message rate. */
  private static final int READERS_PER_TICK = 20;

  private static final int MAX_FRAMES_PER_SLICE = 20;

  /** Encrypting and sending this much takes about as long as the shortest slice. */
  private static final int MAX_FLUSHED_BYTES_PER_SLICE = 64 << 10;

  /** An acknowledgement waits for up to three slices: before the read, the write and the reply. */
  private static final long MIN_SLICE_NANOS = Duration.ofNanos(300_000).toNanos();

  private static final long MAX_SLICE_NANOS = Duration.ofMillis(10).toNanos();

  /** Bounds a slice under a simulated clock, which stands still during a task. */
  private static final int MAX_READS_PER_SLICE = 64;

  /** The pause between two slices of a pass, in which appends are served. */
  private static final Duration YIELD_DELAY = Duration.ofNanos(20_000);

  private final EventLoop loop;
  private final CommittedLogs logs;
  private final Supplier<@Nullable CompiledPipeline> pipelineSupplier;
  private final Supplier<TimelineId> timelineSupplier;
  private final ChunkSender sender;
  private final Map<Peer, ReaderSession> sessions = new LinkedHashMap<>();
  private final ReadScheduler scheduler;
  private final Queue<ReaderSession> unflushedSessions = new ArrayDeque<>();
  private @Nullable CompiledPipeline servedPipeline;
  private long tick;
  private long passTick;
  private long yieldNanos;
  private int periodMillis = TICK_MILLIS;
  private ChunkSender.@Nullable Delivery delivery;
  private long deliveryNanos;
  private long flushTick;
  private boolean hasUnflushedChunks;
  private boolean hasStreamChanges;
  private boolean isPassDue;
  private boolean isPassRunning;
  private boolean isSliceScheduled;

  /**
   * Starts serving.
   *
   * @param pipelineSupplier returns the active pipeline version, or null while there is none
   * @param timelineSupplier returns the latest timeline that this node knows
   */
  public FeedServer(
      NodeContext context,
      CommittedLogs logs,
      Supplier<@Nullable CompiledPipeline> pipelineSupplier,
      Supplier<TimelineId> timelineSupplier) {
    this.timelineSupplier = timelineSupplier;
    this.logs = logs;
    this.pipelineSupplier = pipelineSupplier;
    loop = context.loop();
    sender = new ChunkSender(logs);
    scheduler = new ReadScheduler(logs);
    context.network().setHandler(Poll.class, this::onPoll);
    context.network().setHandler(Probe.class, this::onProbe);
    context.metrics().addCollector(sender::collectMetrics);
    loop.scheduleRepeating(Duration.ofMillis(TICK_MILLIS), this::onTick);
  }

  private void onPoll(Peer reader, Poll poll) {
    ReaderSession session =
        sessions.computeIfAbsent(reader, _ -> new ReaderSession(reader, timelineSupplier));
    hasStreamChanges |= session.onPoll(poll, pipelineSupplier.get(), loop.getMonotonicNanos());
    session.announcePeriod(periodMillis);
    if (scheduler.onDemandChanged() && !isPassRunning) {
      isPassRunning = true;
      scheduleSlice();
    }
  }

  private void onProbe(Peer reader, Probe probe) {
    Positions positions = probe.positions();
    long[] committedOffsets = new long[positions.offsets().length];
    for (int index = 0; index < committedOffsets.length; index++) {
      LogId log = positions.group().getLog(positions.logIndexes()[index]);
      committedOffsets[index] = getAvailableOffset(log, positions.offsets()[index]);
    }
    reader.send(new ProbeReply(probe.subscriptionId(), positions.logIndexes(), committedOffsets));
  }

  /** A recovering replica never reports an offset that a reader could take for the log's end. */
  private long getAvailableOffset(LogId log, long offset) {
    long committedOffset = logs.getCommittedOffset(log);
    if (committedOffset <= offset) {
      return logs.isRecovering(log) ? FeedMessages.UNAVAILABLE : committedOffset;
    }
    if (logs.readCommitted(log, offset) == null) {
      return FeedMessages.UNAVAILABLE;
    }
    return logs.isRecovering(log) ? committedOffset + 1 : committedOffset;
  }

  private void onTick() {
    if (++tick - passTick < periodMillis / TICK_MILLIS) {
      return;
    }
    passTick = tick;
    long nowNanos = loop.getMonotonicNanos();
    hasStreamChanges |= sessions.values().removeIf(session -> session.isExpired(nowNanos));
    if (isPassRunning) {
      requestFlush();
    }
    isPassDue = true;
    isPassRunning = true;
    if (!isSliceScheduled) {
      yieldNanos = nowNanos;
      runSlice();
    }
  }

  private void updateStreams() {
    List<ServedStream> streams = new ArrayList<>();
    sessions.values().forEach(session -> streams.addAll(session.getStreams()));
    scheduler.setStreams(streams);
    int readerCount = (int) sessions.values().stream().filter(ReaderSession::hasStreams).count();
    periodMillis = TICK_MILLIS * Math.max(1, readerCount / READERS_PER_TICK);
    hasStreamChanges = false;
  }

  private void requestFlush() {
    hasUnflushedChunks = false;
    if (unflushedSessions.isEmpty()) {
      unflushedSessions.addAll(sessions.values());
    }
  }

  private void runSlice() {
    isSliceScheduled = false;
    if (!(flushSessions() && continuePass() && flushSessions())) {
      scheduleSlice();
    }
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      yieldNanos = loop.getMonotonicNanos();
      loop.schedule(YIELD_DELAY, this::runSlice);
    }
  }

  /** Sends a bounded number of frames; returns whether all requested sessions are flushed. */
  private boolean flushSessions() {
    int frameCount = 0;
    long byteCount = 0;
    while (!unflushedSessions.isEmpty()) {
      if (frameCount == MAX_FRAMES_PER_SLICE || byteCount >= MAX_FLUSHED_BYTES_PER_SLICE) {
        return false;
      }
      ReaderSession session = unflushedSessions.remove();
      long queuedBytes = session.getQueuedBytes();
      if (session.flush(tick, periodMillis)) {
        frameCount++;
        byteCount += queuedBytes;
      }
    }
    return true;
  }

  /**
   * Serves streams for one slice; returns whether the pass has ended. The slice lasts as long as
   * the pause before it, so a saturated node cannot spend all its time on accepting entries that it
   * never serves.
   */
  private boolean continuePass() {
    long startNanos = loop.getMonotonicNanos();
    long sliceNanos = Math.clamp(startNanos - yieldNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
    long nowNanos = startNanos;
    for (int readCount = 0; isPassRunning; ) {
      if (readCount == MAX_READS_PER_SLICE || nowNanos - startNanos > sliceNanos) {
        return false;
      }
      if (delivery == null) {
        deliveryNanos = 0;
        beginDelivery();
      } else if (delivery.isComplete()) {
        scheduler.completeRead(delivery.getRead(), delivery.getSpan(), deliveryNanos);
        delivery = null;
        readCount++;
      } else {
        delivery.sendNextChunk();
      }
      long previousNanos = nowNanos;
      nowNanos = loop.getMonotonicNanos();
      deliveryNanos += nowNanos - previousNanos;
    }
    return true;
  }

  /** Begins the next read or ends the pass. The scheduler's streams change only between reads. */
  private void beginDelivery() {
    CompiledPipeline pipeline = pipelineSupplier.get();
    if (pipeline != null && !pipeline.equals(servedPipeline)) {
      servedPipeline = pipeline;
      sessions.values().forEach(session -> session.closeForeignStreams(pipeline));
      hasStreamChanges = true;
      isPassDue = true;
    }
    if (isPassDue) {
      isPassDue = false;
      if (hasStreamChanges) {
        updateStreams();
      }
      scheduler.beginPeriod(tick * TICK_MILLIS);
    }
    SharedRead read = scheduler.selectRead();
    isPassRunning = pipeline != null && read != null;
    if ((flushTick != passTick && !scheduler.hasCurrentReads())
        || (!isPassRunning && hasUnflushedChunks)) {
      flushTick = passTick;
      requestFlush();
    }
    if (pipeline != null && read != null) {
      delivery = sender.beginDelivery(pipeline, read);
      hasUnflushedChunks = true;
    }
  }
}
