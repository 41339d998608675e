package io.sealflow.storage.feed;

import static io.sealflow.storage.feed.FrameIntervals.TICK_MILLIS;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages.GetLogEnds;
import io.sealflow.protocol.feed.FeedMessages.OpenStream;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.TimelineId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pushes a node's committed entries to its readers. In each period it makes one pass over the new
 * entries and then sends each reader one frame, however many chunks the pass has produced. A poll
 * that may unblock a backlog starts a further pass at once, and so does a {@link ReleaseTrigger}.
 */
public final class FeedServer {
  /** A node with more peers exchanges frames with each less often; see {@link FrameIntervals}. */
  public static final int DEFAULT_PEERS_PER_TICK = 20;

  private static final int MAX_FRAMES_PER_SLICE = 20;

  /** Encrypting and sending this much takes about as long as the shortest slice. */
  private static final int MAX_FLUSHED_BYTES_PER_SLICE = 64 << 10;

  /** An acknowledgement waits for up to three slices: before the read, the write and the reply. */
  private static final long MIN_SLICE_NANOS = Duration.ofNanos(300_000).toNanos();

  private static final long MAX_SLICE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_SHORT_SLICES_NANOS = Duration.ofMillis(TICK_MILLIS).toNanos();

  /** Bounds a slice under a simulated clock, which stands still during a task. */
  private static final int MAX_READS_PER_SLICE = 64;

  /** The pause between two slices of a pass, in which appends are served. */
  private static final Duration YIELD_DELAY = Duration.ofNanos(20_000);

  private final EventLoop loop;
  private final CommittedLogs logs;
  private final ClusterMetadata metadata;
  private final Map<LogGroup, StepBoundaries> stepBoundaries = new HashMap<>();
  private final Supplier<@Nullable CompiledPipeline> pipelineSupplier;
  private final Supplier<TimelineId> timelineSupplier;
  private final int peersPerTick;
  private final ChunkSender sender;
  private final Map<Peer, ReaderSession> sessions = new LinkedHashMap<>();
  private final ReadScheduler scheduler;
  private final FeedLoad load;
  private final ProbeResponder probes;
  private final ReleaseTrigger releases;
  private final Queue<ReaderSession> unflushedSessions = new ArrayDeque<>();
  private @Nullable CompiledPipeline servedPipeline;

  /** The sender of the last probe. The answer to its poll can share the frame of the reply. */
  private @Nullable Peer probingReader;

  private long tick;
  private long promptTick;
  private long periodTick;
  private long releaseTick;
  private long yieldNanos;

  /** When the server last had no pass to continue. */
  private long lastIdleNanos;

  private FrameIntervals intervals = new FrameIntervals(1, 1);
  private PassKind passKind = PassKind.PERIODIC;
  private long sentBytes;
  private long passCount;
  private long flushedPassCount;
  private boolean hasUnflushedChunks;
  private boolean hasStreamChanges;
  private boolean hasCopiedStream;
  private boolean isPassDue;
  private boolean isPassLate;
  private boolean isPassRunning;
  private boolean isSliceScheduled;
  private boolean isCommitCheckScheduled;
  private boolean hasPromptOutput;

  /** The readers of a log that has moved arrive within a few ticks, and share their passes. */
  private boolean hasAwaitedOpening;

  /**
   * Starts serving.
   *
   * @param pipelineSupplier returns the active pipeline version, or null while there is none
   * @param peersPerTick {@link #DEFAULT_PEERS_PER_TICK}, or fewer to simulate a wide cluster
   * @param backgroundExecutor evaluates backlogs; in a simulation, the loop
   */
  public FeedServer(
      NodeContext context,
      CommittedLogs logs,
      Supplier<@Nullable CompiledPipeline> pipelineSupplier,
      ClusterMetadata metadata,
      int peersPerTick,
      Executor backgroundExecutor) {
    this.logs = logs;
    this.metadata = metadata;
    this.peersPerTick = peersPerTick;
    timelineSupplier = () -> Timeline.getLatestId(metadata);
    this.pipelineSupplier = pipelineSupplier;
    loop = context.loop();
    SpanCache cache = new SpanCache(context.disk());
    load = new FeedLoad(loop, sessions);
    sender =
        new ChunkSender(
            logs,
            cache,
            load.measureTasks(backgroundExecutor),
            () -> loop.execute(this::resumePass));
    scheduler = new ReadScheduler(logs, cache, sender);
    probes = new ProbeResponder(logs, load);
    releases = new ReleaseTrigger(metadata, logs);
    metadata.addListener(this::onMetadataChange);
    logs.addCommitListener(this::onCommit);
    context.network().setHandler(Poll.class, this::onPoll);
    context
        .network()
        .setHandler(
            Probe.class,
            (reader, probe) -> {
              probingReader = reader;
              probes.onProbe(reader, probe, loop.getMonotonicNanos());
            });
    context
        .network()
        .setHandler(
            GetLogEnds.class,
            new LogEndResponder(context.node().id(), logs, metadata)::handleQuery);
    context.metrics().addCollector(sender::collectMetrics);
    context.metrics().addCollector(cache::collectMetrics);
    context
        .metrics()
        .addCollector(
            samples -> samples.add("sealflow_feed_sent_bytes_total", Map.of(), (double) sentBytes));
    loop.scheduleRepeating(Duration.ofMillis(TICK_MILLIS), this::onTick);
  }

  /** Returns whether most readers of rows wait for this server, or have left it for that reason. */
  public boolean isDelayingReaders() {
    return load.isDelayingReaders();
  }

  private void onPoll(Peer reader, Poll poll) {
    ReaderSession session =
        sessions.computeIfAbsent(
            reader,
            _ ->
                new ReaderSession(
                    reader, timelineSupplier, logs, peersPerTick, bytes -> sentBytes += bytes));
    hasStreamChanges |= session.onPoll(poll, pipelineSupplier.get(), loop.getMonotonicNanos());
    for (OpenStream open : poll.opens()) {
      hasAwaitedOpening |= intervals.deferredTicks() > 1 && releases.isAwaited(open.start());
    }
    session.announcePeriod(intervals.getPeriodMillis());
    if (reader.equals(probingReader) && poll.opens().isEmpty()) {
      session.answerIfIdle(intervals.getPeriodMillis());
    }
    probingReader = null;
    if (scheduler.onDemandChanged(session.getStreams())) {
      resumePass();
    }
  }

  private void resumePass() {
    if (!isPassRunning) {
      isPassRunning = true;
      lastIdleNanos = loop.getMonotonicNanos();
      scheduleSlice();
    }
  }

  private void onMetadataChange(MetadataChange change) {
    stepBoundaries.values().forEach(StepBoundaries::removeTrimmedSteps);
    if (releases.recordChange(change) && releases.tryAcquirePass(tick, intervals, true)) {
      requestReleasePass();
    }
  }

  private void onCommit(LogId log) {
    boolean isSource = log.group().kind() == LogGroup.Kind.SOURCE;
    if ((isSource && isCommitCheckScheduled) || !releases.isPrompt(log)) {
      return;
    }
    hasPromptOutput |= !isSource;
    if (!isCommitCheckScheduled) {
      isCommitCheckScheduled = true;
      loop.execute(this::checkPromptCommits);
    }
  }

  /** A step can name offsets whose commit another replica has reported first. */
  private void checkPromptCommits() {
    isCommitCheckScheduled = false;
    if (hasPromptOutput && releases.tryAcquireBudget(tick, intervals)) {
      requestPass(PassKind.EARLY);
    } else if (releases.tryAcquirePass(tick, intervals, true)) {
      requestReleasePass();
    }
    hasPromptOutput = false;
  }

  /** While steps follow each other closely, their passes replace those of the ticks. */
  private void requestReleasePass() {
    boolean isFrequent = tick - releaseTick <= 1;
    releaseTick = tick;
    requestPass(PassKind.EARLY);
    if (isFrequent) {
      periodTick++;
      promptTick++;
    }
  }

  private void onTick() {
    probes.checkWatches(loop.getMonotonicNanos());
    tick++;
    if (hasAwaitedOpening || releases.tryAcquirePass(tick, intervals, false)) {
      hasAwaitedOpening = false;
      requestPass(PassKind.EARLY);
    } else if (tick - periodTick >= intervals.deferredTicks()) {
      requestPass(PassKind.PERIODIC);
    } else if (tick - promptTick >= intervals.promptTicks()) {
      requestPass(PassKind.PROMPT);
    } else if (hasCopiedStream && !isPassRunning) {
      requestPass(PassKind.TICK);
    }
  }

  private void requestPass(PassKind kind) {
    passKind = isPassDue && passKind.includes(kind) ? passKind : kind;
    promptTick = kind.includes(PassKind.PROMPT) ? tick : promptTick;
    periodTick = kind.includes(PassKind.PERIODIC) ? tick : periodTick;
    isPassLate = isPassRunning || flushedPassCount != passCount;
    passCount++;
    long nowNanos = loop.getMonotonicNanos();
    hasStreamChanges |= sessions.values().removeIf(session -> session.isExpired(nowNanos));
    if (isPassLate) {
      requestFlush();
    }
    isPassDue = true;
    isPassRunning = true;
    if (!isSliceScheduled) {
      yieldNanos = nowNanos;
      lastIdleNanos = nowNanos;
      runSlice();
    }
  }

  private void updateStreams() {
    List<ServedStream> streams = new ArrayList<>();
    sessions.values().forEach(session -> streams.addAll(session.getStreams()));
    alignWithSealedStreams(streams);
    scheduler.setStreams(streams);
    releases.setStreams(streams);
    hasCopiedStream =
        streams.stream().anyMatch(stream -> !(stream.getView() instanceof FeedView.Rows));
    hasStreamChanges = false;
  }

  /** Makes other streams of rows read the spans that those of SEAL stages can take whole. */
  private void alignWithSealedStreams(List<ServedStream> streams) {
    Set<LogGroup> sealedGroups = new HashSet<>();
    for (ServedStream stream : streams) {
      LogGroup group = stream.getPositions().group();
      if (stream.isDeferred() && group.kind() == LogGroup.Kind.SOURCE) {
        sealedGroups.add(group);
        stepBoundaries.computeIfAbsent(group, _ -> new StepBoundaries(metadata, group));
      }
    }
    stepBoundaries.keySet().retainAll(sealedGroups);
    for (ServedStream stream : streams) {
      if (!stream.isDeferred() && stream.getView() instanceof FeedView.Rows) {
        stream.getCursor().setStepBoundaries(stepBoundaries.get(stream.getPositions().group()));
      }
    }
  }

  private void updateIntervals() {
    int readerCount = 0;
    int periodTicks = 1;
    for (ReaderSession session : sessions.values()) {
      readerCount += session.hasStreams() ? 1 : 0;
      periodTicks = Math.max(periodTicks, session.getMinPeriodTicks());
    }
    FrameIntervals own = FrameIntervals.of(readerCount, peersPerTick);
    intervals = new FrameIntervals(Math.max(periodTicks, own.deferredTicks()), own.promptTicks());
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
      if (session.flush(tick, intervals, passKind)) {
        frameCount++;
        byteCount += queuedBytes;
      }
    }
    return true;
  }

  /**
   * Serves streams for one slice; returns whether the pass has ended. After a whole tick of slices,
   * a slice lasts as long as the pause before it, so a saturated node cannot spend all its time on
   * accepting entries that it never serves.
   */
  private boolean continuePass() {
    long startNanos = loop.getMonotonicNanos();
    long sliceNanos =
        startNanos - lastIdleNanos >= MAX_SHORT_SLICES_NANOS
            ? Math.clamp(startNanos - yieldNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS)
            : MIN_SLICE_NANOS;
    long nowNanos = startNanos;
    for (int readCount = 0; isPassRunning; ) {
      if (readCount == MAX_READS_PER_SLICE || nowNanos - startNanos > sliceNanos) {
        return false;
      }
      if (scheduler.isDelivering()) {
        scheduler.continueDelivery();
      } else {
        beginRead();
        readCount++;
      }
      nowNanos = loop.getMonotonicNanos();
    }
    return true;
  }

  /** Begins the next read or ends the pass. The scheduler's streams change only between reads. */
  private void beginRead() {
    CompiledPipeline pipeline = pipelineSupplier.get();
    if (pipeline != null && !pipeline.equals(servedPipeline)) {
      servedPipeline = pipeline;
      sender.setPipeline(pipeline);
      sessions.values().forEach(session -> session.closeForeignStreams(pipeline));
      hasStreamChanges = true;
      isPassDue = true;
    }
    if (isPassDue) {
      isPassDue = false;
      if (hasStreamChanges) {
        updateStreams();
      }
      if (passKind.includes(PassKind.PERIODIC)) {
        releases.recordPass();
        updateIntervals();
      }
      scheduler.beginPeriod(tick * TICK_MILLIS, passKind, isPassUrgent());
    }
    boolean hadCurrentReads = scheduler.hasCurrentReads();
    isPassRunning = pipeline != null && scheduler.serveNextStream();
    // A read that has just begun may be the last one of the current streams.
    boolean hasCurrentReads =
        isPassRunning ? hadCurrentReads : pipeline != null && scheduler.hasCurrentReads();
    if ((flushedPassCount != passCount && !hasCurrentReads)
        || (!isPassRunning && hasUnflushedChunks && sender.getBackgroundSpanCount() == 0)) {
      flushedPassCount = passCount;
      requestFlush();
    }
    hasUnflushedChunks |= isPassRunning;
  }

  private boolean isPassUrgent() {
    return isPassLate || (servedPipeline != null && servedPipeline.getTopology().hasMinorSteps());
  }
}
