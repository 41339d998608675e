package io.sealflow.logclient.feed;

import io.sealflow.logclient.feed.LogRoutes.Review;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedMessages.ProbeReply;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps one stream open on each server that its logs are routed to, and merges their chunks. */
final class RoutedReader implements FeedReader, SlowServerDetector.Reader {
  /** The probe rounds for which a report of a full journal stays valid. */
  private static final int FULL_JOURNAL_PROBE_ROUNDS = 4;

  /**
   * In one of this many probe rounds, the reader disregards that its servers are up to date. They
   * know neither of a slow link to the reader nor of a full journal on another replica.
   */
  private static final int PROBE_ROUNDS_PER_FULL_ROUND = 8;

  /** A server that is left still sends its window, so a consumer's grows with what has arrived. */
  private static final int INITIAL_CONSUMER_WINDOW_BYTES = 256 << 10;

  private final FeedClient client;
  private final long id;
  private final FeedView view;
  private final FailoverPolicy policy;
  private final LogRoutes routes;
  private final int windowBytes;
  private final ChunkBuffer buffer;
  private final ArrivalNotifier notifier;
  private final FailoverBackoff backoff = new FailoverBackoff();
  private final SlowLinkDetector linkDetector = new SlowLinkDetector();
  private final SlowServerDetector detector;
  private final Map<Integer, ReaderStream> streamsByNode = new TreeMap<>();

  /** The open streams, in round-robin order. */
  private final Deque<ReaderStream> openStreams = new ArrayDeque<>();

  /** They may hold earlier entries of any log, so their chunks are taken first. */
  private final Queue<ReaderStream> closedStreams = new ArrayDeque<>();

  /** The ends of the pending ranges; none is below an earlier one in any log. */
  private final Deque<long[]> rangeEnds = new ArrayDeque<>();

  /** The end of the last range that was pending one round ago. */
  private long[] previousRangeEnd = {};

  private boolean readsAhead = true;

  /** Whether the last request for a chunk got none. */
  private boolean isWaiting;

  /** Whether a server that reports being up to date makes the probes of its logs unnecessary. */
  private boolean trustsServers;

  private boolean areProbesRequested;
  private boolean isLeadProbeRequested;
  private int fullJournalRoundCount;
  private int blockedSealRoundCount;

  /** The requested probes that must still find no leading log. A new reader has no replies. */
  private int remainingLeadProbeCount = FULL_JOURNAL_PROBE_ROUNDS;

  /** Null before the first {@link #probeLeadingLog}. */
  private long @Nullable [] laggingEnds;

  private boolean isClosed;

  RoutedReader(
      FeedClient client,
      FeedView view,
      FailoverPolicy policy,
      LogRoutes routes,
      int windowBytes,
      ChunkBuffer buffer,
      Runnable onArrival) {
    this.client = client;
    this.view = view;
    this.policy = policy;
    this.routes = routes;
    this.windowBytes = windowBytes;
    this.buffer = buffer;
    notifier = new ArrivalNotifier(onArrival);
    id = client.createId();
    detector =
        new SlowServerDetector(
            client.getLoop(),
            routes,
            this,
            (nodeId, positions) -> sendProbe(nodeId, positions, false));
  }

  long getId() {
    return id;
  }

  @Override
  public boolean hasChunk() {
    return !closedStreams.isEmpty() || openStreams.stream().anyMatch(ReaderStream::hasChunk);
  }

  @Override
  public @Nullable FeedChunk pollChunk() {
    return pollFrom(stream -> true);
  }

  @Override
  public @Nullable FeedChunk pollChunkBelow(long[] endOffsets) {
    return pollFrom(stream -> stream.hasTakenLessThan(endOffsets));
  }

  @Override
  public void requestRange(long[] endOffsets) {
    long[] previous = rangeEnds.isEmpty() ? new long[0] : rangeEnds.getLast();
    long[] merged = Arrays.copyOf(previous, Math.max(previous.length, endOffsets.length));
    for (int logIndex = 0; logIndex < endOffsets.length; logIndex++) {
      merged[logIndex] = Math.max(merged[logIndex], endOffsets[logIndex]);
    }
    if (!routes.hasReached(merged) && !Arrays.equals(merged, previous)) {
      rangeEnds.add(merged);
      openStreams.forEach(stream -> stream.onRangeRequested(rangeEnds.size()));
    }
  }

  @Override
  public int getPendingRangeCount() {
    return rangeEnds.size();
  }

  @Override
  public void setReadAhead(boolean isAllowed) {
    if (readsAhead != isAllowed) {
      readsAhead = isAllowed;
      openStreams.forEach(ReaderStream::requestPoll);
    }
  }

  @Override
  public void deferNotifications(Predicate<FeedChunk> condition) {
    notifier.setDeferrable(condition);
  }

  @Override
  public boolean isLagging() {
    return openStreams.stream().anyMatch(ReaderStream::isLagging);
  }

  @Override
  public boolean isJournalFull() {
    return fullJournalRoundCount > 0;
  }

  @Override
  public boolean isSealBlocked() {
    return blockedSealRoundCount > 0;
  }

  @Override
  public boolean probeLeadingLog() {
    isLeadProbeRequested = true;
    laggingEnds = getLaggingEnds();
    return remainingLeadProbeCount > 0;
  }

  @Override
  public long[] getLaggingEnds() {
    return laggingEnds == null ? new long[0] : laggingEnds;
  }

  @Override
  public void requestProbes() {
    isWaiting = true;
    areProbesRequested = true;
  }

  @Override
  public boolean isExpired() {
    return routes.isExpired();
  }

  @Override
  public boolean hasUnreachableLog(IntPredicate isLive) {
    return (isWaiting || !hasChunk()) && routes.hasUnreachableLog(isLive, this::isResponsive);
  }

  @Override
  public void close() {
    isClosed = true;
    List.copyOf(openStreams).forEach(ReaderStream::close);
    closedStreams.forEach(ReaderStream::discardChunks);
    closedStreams.clear();
    client.removeReader(this);
  }

  @Override
  public boolean isStarved(int nodeId) {
    ReaderStream stream = streamsByNode.get(nodeId);
    return stream != null && !stream.hasBacklog();
  }

  @Override
  public boolean isRequested(int logIndex, long offset) {
    long[] end = rangeEnds.peekLast();
    return readsAhead || (end != null && logIndex < end.length && offset < end[logIndex]);
  }

  /** Returns whether the reader awaits no entry that is known to exist, and is no consumer. */
  boolean mayPollRarely() {
    return !policy.detectsStalls() && rangeEnds.isEmpty() && !routes.hasUnreadEntries();
  }

  Collection<long[]> getRangeEnds() {
    return rangeEnds;
  }

  boolean readsAhead() {
    return readsAhead;
  }

  ChunkBuffer getBuffer() {
    return buffer;
  }

  int getStreamShareBytes() {
    return windowBytes / openStreams.size();
  }

  /** Returns the maximum window of a stream that has received {@code receivedBytes}. */
  long getMaxWindowBytes(long receivedBytes) {
    return policy.detectsStalls() ? INITIAL_CONSUMER_WINDOW_BYTES + receivedBytes : Long.MAX_VALUE;
  }

  /** Records the arrival of {@code chunk}; returns false unless it starts at the next offsets. */
  boolean tryAdvance(FeedChunk chunk) {
    if (!routes.tryAdvance(chunk)) {
      return false;
    }
    client.recordDependencies(routes.getGroup(), chunk);
    while (!rangeEnds.isEmpty() && routes.hasReached(rangeEnds.getFirst())) {
      rangeEnds.removeFirst();
    }
    return true;
  }

  /**
   * Returns whether the next chunk is neither awaited nor behind chunks that the owner knows of.
   */
  boolean mayDeferArrival() {
    return readsAhead
        && client.allowsDeferrals()
        && rangeEnds.isEmpty()
        && (notifier.isDeferring() || !hasChunk());
  }

  ArrivalNotifier getNotifier() {
    return notifier;
  }

  void onStreamClosed(ReaderStream stream) {
    openStreams.remove(stream);
    if (stream.hasChunk()) {
      closedStreams.add(stream);
      if (notifier.isDeferring() && !isClosed) {
        // The stream is replaced only after its chunks have been taken.
        notifier.notifyOwner();
      }
    }
  }

  void onProbeReply(int nodeId, ProbeReply reply) {
    routes.recordReply(nodeId, reply);
    if (!reply.leadingLogIndexes().isEmpty()) {
      remainingLeadProbeCount = FULL_JOURNAL_PROBE_ROUNDS;
    }
    if (laggingEnds != null) {
      laggingEnds = mergeLaggingEnds(laggingEnds, reply);
    }
    if (reply.isJournalFull()) {
      fullJournalRoundCount = FULL_JOURNAL_PROBE_ROUNDS * policy.roundsPerProbe();
      if (!reply.hasSpaceForLaggingLogs()) {
        blockedSealRoundCount = fullJournalRoundCount;
      }
    }
  }

  private static long[] mergeLaggingEnds(long[] ends, ProbeReply reply) {
    int logCount = 1 + Arrays.stream(reply.logIndexes()).max().orElse(-1);
    long[] merged = Arrays.copyOf(ends, Math.max(ends.length, logCount));
    Set<Integer> leadingLogIndexes = Set.copyOf(reply.leadingLogIndexes());
    for (int slot = 0; slot < reply.logIndexes().length; slot++) {
      int logIndex = reply.logIndexes()[slot];
      if (!leadingLogIndexes.contains(logIndex)) {
        merged[logIndex] = Math.max(merged[logIndex], reply.committedOffsets()[slot]);
      }
    }
    return merged;
  }

  /** Makes the decisions that must not wait for a round, which is long with many servers. */
  void onTick() {
    notifier.countTick();
    backoff.countTick();
    if (policy.detectsStalls()) {
      linkDetector.countTick(streamsByNode);
      tryThirdReplica();
    }
    routes.getAvoidedServers().countTick();
    int roundTicks = client.getRoundTicks();
    boolean hasMovedLog = roundTicks > 1 && routes.markMovedLogs();
    boolean hasStall =
        policy.detectsStalls()
            && routes.excludeStalledServers(!hasChunk(), roundTicks, this::isChunkExpected);
    if (hasMovedLog || hasStall) {
      updateStreams(Review.MARKED);
    }
  }

  /** Two slow servers look like a slow link, which only a transfer from a third one can refute. */
  private void tryThirdReplica() {
    if (isClosed || !closedStreams.isEmpty()) {
      return;
    }
    for (Map.Entry<Integer, ReaderStream> entry : streamsByNode.entrySet()) {
      Integer targetId =
          entry.getValue().isTransferSlow()
              ? routes.moveLogs(
                  entry.getKey(),
                  nodeId -> linkDetector.allowsTrial(nodeId) && isResponsive(nodeId))
              : null;
      if (targetId != null) {
        linkDetector.recordTrial(targetId);
        replaceStreams();
        return;
      }
    }
  }

  void onRound(long round, boolean hasFullServer) {
    trustsServers = !hasFullServer && mayTrustServers(round);
    fullJournalRoundCount = Math.max(0, fullJournalRoundCount - 1);
    blockedSealRoundCount = Math.max(0, blockedSealRoundCount - 1);
    // A server that says that it lacks entries is not merely slow, so no timeout has to pass.
    boolean hasMissingEntries = openStreams.stream().anyMatch(ReaderStream::hasMissingEntries);
    boolean hasSlowServer = !policy.avoidsSlowServers() && measureServers();
    previousRangeEnd = rangeEnds.isEmpty() ? new long[0] : rangeEnds.getLast();
    boolean isProbeRound =
        round % policy.roundsPerProbe() == 0 || hasMissingEntries || hasSlowServer;
    updateStreams(isProbeRound ? Review.ALL : Review.IDLE);
    if (isProbeRound
        && !isClosed
        && (isLeadProbeRequested
            || isWaiting
            || !hasChunk()
            || hasMissingEntries
            || hasSlowServer)) {
      sendProbes();
    }
  }

  /** Returns whether a measurement has found a slow server. */
  private boolean measureServers() {
    for (int nodeId : streamsByNode.keySet()) {
      routes.getAvoidedServers().recordResponsiveness(nodeId, isResponsive(nodeId));
    }
    return detector.countRound(streamsByNode.keySet(), this::isSuspected, client.getRoundTicks());
  }

  /**
   * A consumer must leave a stalled server sooner, and a sequencer tests that it reaches a quorum.
   */
  private boolean mayTrustServers(long round) {
    return !policy.detectsStalls()
        && !(view instanceof FeedView.Offsets)
        && !areProbesRequested
        && (round / policy.roundsPerProbe()) % PROBE_ROUNDS_PER_FULL_ROUND != 0;
  }

  void sendProbes() {
    boolean isWatching = policy.detectsStalls() && client.getRoundTicks() > 1;
    boolean probesAllLogs = isLeadProbeRequested;
    isLeadProbeRequested = false;
    if (probesAllLogs) {
      remainingLeadProbeCount = Math.max(0, remainingLeadProbeCount - 1);
    }
    areProbesRequested = false;
    routes
        .beginProbeRound(this::isQueuedOn, this::isUpToDate, probesAllLogs)
        .forEach((nodeId, positions) -> sendProbe(nodeId, positions, isWatching));
  }

  private void sendProbe(int nodeId, Positions positions, boolean isWatching) {
    long avoidanceMillis =
        routes.getAvoidedServers().getRemainingTicks(nodeId) * FeedClient.TICK.toMillis();
    client.getSession(nodeId).sendProbe(new Probe(id, positions, isWatching, avoidanceMillis));
  }

  /** Replaces the streams that are broken or whose set of logs has changed. */
  void updateStreams(Review review) {
    // Each new stream comes with new credit, so replacing streams repeatedly would have no bound.
    if (isClosed || !closedStreams.isEmpty()) {
      return;
    }
    routes.addNewLogs(this::hasChunk);
    boolean hasChanged = routes.chooseServers(review, this::isResponsive, this::isChunkExpected);
    if (hasChanged || streamsByNode.size() != openStreams.size()) {
      replaceStreams();
    }
  }

  private void replaceStreams() {
    Map<Integer, Positions> positionsByNode = routes.getPositionsByServer();
    if (routes.hasUnreadEntries()
        && streamsByNode.entrySet().stream()
            .anyMatch(
                entry ->
                    !entry.getValue().hasReceivedEntries()
                        && !entry.getValue().readsLogsOf(positionsByNode.get(entry.getKey())))) {
      backoff.recordFailedStream();
    }
    streamsByNode.forEach(
        (nodeId, stream) -> {
          if (!stream.readsLogsOf(positionsByNode.get(nodeId))) {
            stream.close();
          }
        });
    streamsByNode.values().removeIf(stream -> !stream.isOpen());
    positionsByNode.forEach(
        (nodeId, positions) -> {
          if (!streamsByNode.containsKey(nodeId)) {
            openStreams.add(client.getSession(nodeId).openStream(this, view, positions));
            streamsByNode.put(nodeId, openStreams.getLast());
          }
        });
  }

  /**
   * Returns whether a server may be slow. No range tells where an output ends, and its slow replica
   * has sent all that it has, so the server of one is suspected whenever it delivers, unless it is
   * up to date and delivers too little to saturate a link.
   */
  private boolean isSuspected(int nodeId) {
    ReaderStream stream = streamsByNode.get(nodeId);
    return stream != null
        && (stream.isLagging()
            || stream.hasTakenLessThan(previousRangeEnd)
            || (routes.getGroup().kind() == LogGroup.Kind.OUTPUT
                && stream.hasRecentChunk()
                && (stream.wasRecentlySteady() || !isUpToDate(nodeId))));
  }

  private boolean isUpToDate(int nodeId) {
    ReaderStream stream = streamsByNode.get(nodeId);
    return trustsServers && stream != null && stream.isServerUpToDate();
  }

  private boolean isResponsive(int nodeId) {
    return client.getUnansweredRounds(nodeId)
        < policy.getMaxUnansweredRounds(client.getRoundTicks());
  }

  private boolean isChunkExpected(int nodeId) {
    ReaderStream stream = streamsByNode.get(nodeId);
    return policy.detectsStalls()
        && stream != null
        && stream.isChunkExpected(backoff.getTimeoutTicks(), linkDetector.isLinkSuspected(nodeId));
  }

  private boolean isQueuedOn(int nodeId) {
    ReaderStream stream = streamsByNode.get(nodeId);
    return stream != null && stream.isQueued() && isResponsive(nodeId);
  }

  private @Nullable FeedChunk pollFrom(Predicate<ReaderStream> isNeeded) {
    FeedChunk chunk = null;
    while (chunk == null && !closedStreams.isEmpty()) {
      chunk = closedStreams.element().pollChunk();
      if (!closedStreams.element().hasChunk()) {
        closedStreams.remove();
      }
    }
    for (int count = openStreams.size(); chunk == null && count > 0; count--) {
      ReaderStream stream = openStreams.removeFirst();
      openStreams.addLast(stream);
      if (stream.hasChunk() && isNeeded.test(stream)) {
        chunk = stream.pollChunk();
      }
    }
    isWaiting = chunk == null;
    if (chunk != null) {
      notifier.endDeferral();
    }
    return chunk;
  }
}
