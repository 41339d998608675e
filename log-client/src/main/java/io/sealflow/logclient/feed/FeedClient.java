package io.sealflow.logclient.feed;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.feed.LogRoutes.Review;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.Fragment;
import io.sealflow.protocol.feed.FeedMessages.ProbeReply;
import io.sealflow.protocol.feed.FeedMessages.Status;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.TimelineId;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Timeline;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reading side of the feed protocol; one for each {@link Network}. Timeouts are counted in poll
 * rounds, so a pause of the reader's own process does not make it suspect its servers.
 */
public final class FeedClient implements Feeds {
  static final Duration TICK = Duration.ofMillis(80);

  /** With more servers, rounds become longer, which bounds the message rate. */
  private static final int SERVERS_PER_TICK = 16;

  /** A round lasts at least this many periods of each server, which bounds that server's polls. */
  private static final int PERIODS_PER_ROUND = 2;

  /** Well below the timeout after which a server drops the streams of a silent reader. */
  private static final long MAX_ROUND_MILLIS = 3_000;

  private static final int SUSPENSION_TICKS = 13;

  /** It falls by one in each tick, so a silent server is left after 20 s at most. */
  private static final int MAX_SLOW_LINK_TICKS = 512;

  private static final int SUBSCRIPTION_WINDOW_BYTES = 4 << 20;

  private final EventLoop loop;
  private final Network network;
  private final LogLocator locator;
  private final Map<Integer, FeedSession> sessions = new TreeMap<>();
  private final Map<Long, RoutedReader> readers = new LinkedHashMap<>();
  private final FailoverPolicy entriesPolicy;
  private final LogEndQueries endQueries;

  /** By log index. */
  private final Map<LogGroup, long[]> receivedEpochs = new HashMap<>();

  private final Map<LogId, LogDependency> receivedCuts = new HashMap<>();

  private long nextId;
  private int roundTicks = 1;
  private int ticksSinceRound;
  private int remainingSuspensionTicks;
  private int slowLinkTicks;
  private int serverCount;
  private long roundCount;
  private boolean isFlushScheduled;

  /** Creates a client that cannot ask the leader to confirm the end of a log. */
  public FeedClient(EventLoop loop, Network network, LogLocator locator) {
    this(loop, network, locator, null);
  }

  /** Creates the client of a node. */
  public FeedClient(
      EventLoop loop, Network network, LogLocator locator, @Nullable ControllerClient controller) {
    this(loop, network, locator, controller, FailoverPolicy.ENTRIES, timeline -> true);
  }

  private FeedClient(
      EventLoop loop,
      Network network,
      LogLocator locator,
      @Nullable ControllerClient controller,
      FailoverPolicy entriesPolicy,
      Predicate<TimelineId> isKnown) {
    this.entriesPolicy = entriesPolicy;
    this.loop = loop;
    this.network = network;
    this.locator = locator;
    endQueries = new LogEndQueries(loop, network, locator, controller);
    // A server may still hold streams of this node's previous process.
    nextId = loop.getRandom().nextLong(1L << 48);
    network.setHandler(
        Data.class,
        (peer, data) -> {
          if (isKnown.test(data.timeline())) {
            getSession(peer.getNodeId()).onData(data);
          }
        });
    network.setHandler(
        Fragment.class,
        (peer, fragment) -> {
          if (isKnown.test(fragment.timeline())) {
            getSession(peer.getNodeId()).onFragment(fragment);
          }
        });
    network.setHandler(
        Status.class, (peer, status) -> getSession(peer.getNodeId()).onStatus(status));
    network.setHandler(ProbeReply.class, this::onProbeReply);
    loop.scheduleRepeating(TICK, this::onTick);
  }

  /**
   * Creates a client that leaves a lagging replica sooner, at the cost of more messages. It can
   * outlive a restore of the cluster, so it reads only from timelines that {@code metadata} has.
   */
  public static FeedClient createForConsumers(
      EventLoop loop, Network network, ClusterMetadata metadata, ControllerClient controller) {
    return new FeedClient(
        loop,
        network,
        metadata.createLogLocator(null),
        controller,
        FailoverPolicy.CONSUMER,
        timeline -> Timeline.isKnown(metadata, timeline));
  }

  @Override
  public boolean hasFullServer() {
    return readers.values().stream().anyMatch(RoutedReader::isJournalFull);
  }

  @Override
  public Subscription subscribe(
      LogGroup group,
      int logIndex,
      FeedView view,
      long[] startOffsets,
      ChunkBuffer buffer,
      Consumer<FeedChunk> listener) {
    return new ListenerSubscription(
        loop,
        startOffsets,
        buffer,
        (offsets, chunks, onArrival) ->
            openReader(
                group, logIndex, view, offsets, SUBSCRIPTION_WINDOW_BYTES, chunks, onArrival),
        listener);
  }

  @Override
  public FeedReader openReader(
      LogGroup group,
      int logIndex,
      FeedView view,
      long[] startOffsets,
      int windowBytes,
      ChunkBuffer buffer,
      Runnable onArrival) {
    FailoverPolicy policy = view instanceof FeedView.Rows ? FailoverPolicy.ROWS : entriesPolicy;
    LogRoutes routes =
        new LogRoutes(locator, group, logIndex, startOffsets, policy.avoidsSlowServers());
    RoutedReader reader =
        new RoutedReader(this, view, policy, routes, windowBytes, buffer, onArrival);
    readers.put(reader.getId(), reader);
    reader.updateStreams(Review.ALL);
    reader.sendProbes();
    return reader;
  }

  @Override
  public EventLoop.Timer queryEnds(LogGroup group, Consumer<long[]> onEnds) {
    return endQueries.startQuery(createId(), group, false, onEnds);
  }

  @Override
  public EventLoop.Timer queryEndsIncludingStopped(LogGroup group, Consumer<long[]> onEnds) {
    return endQueries.startQuery(createId(), group, true, onEnds);
  }

  @Override
  public long getReceivedEpoch(LogId log) {
    long[] epochs = receivedEpochs.get(log.group());
    return epochs == null || log.index() >= epochs.length ? 0 : epochs[log.index()];
  }

  @Override
  public @Nullable LogDependency getReceivedCuts(LogId cutLog) {
    return receivedCuts.get(cutLog);
  }

  void recordDependencies(LogGroup group, FeedChunk chunk) {
    if (chunk.cuts() != null) {
      receivedCuts.merge(chunk.cuts().log(), chunk.cuts(), LogDependency::selectLater);
    }
    long[] epochs = receivedEpochs.computeIfAbsent(group, unused -> new long[0]);
    for (int index = chunk.epochs().length - 1; index >= 0; index--) {
      int logIndex = chunk.ranges().get(index).logIndex();
      if (logIndex >= epochs.length) {
        epochs = Arrays.copyOf(epochs, logIndex + 1);
        receivedEpochs.put(group, epochs);
      }
      epochs[logIndex] = Math.max(epochs[logIndex], chunk.epochs()[index]);
    }
  }

  long createId() {
    return nextId++;
  }

  EventLoop getLoop() {
    return loop;
  }

  int getServerCount() {
    return serverCount;
  }

  /** Returns the length of a poll round. */
  int getRoundTicks() {
    return roundTicks;
  }

  /**
   * Returns for how long a stream may be idle because the link is slow. All servers share it, and
   * one that is left still sends its window, which slows the next.
   */
  int getSlowLinkTicks() {
    return slowLinkTicks;
  }

  void recordSlowLink(int timeoutTicks) {
    slowLinkTicks = Math.max(slowLinkTicks, Math.min(MAX_SLOW_LINK_TICKS, timeoutTicks));
  }

  FeedSession getSession(int nodeId) {
    return sessions.computeIfAbsent(nodeId, id -> new FeedSession(this, network.getPeer(id)));
  }

  int getUnansweredRounds(int nodeId) {
    FeedSession session = sessions.get(nodeId);
    return session == null ? 0 : session.getUnansweredRounds();
  }

  void removeReader(RoutedReader reader) {
    readers.remove(reader.getId());
  }

  /** Sends the polls that cannot wait for the next round, at the end of this loop iteration. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(
          () -> {
            isFlushScheduled = false;
            sessions.values().forEach(FeedSession::flushPoll);
          });
    }
  }

  private void onProbeReply(Peer peer, ProbeReply reply) {
    getSession(peer.getNodeId()).recordAnswer();
    RoutedReader reader = readers.get(reply.subscriptionId());
    if (reader != null) {
      reader.onProbeReply(peer.getNodeId(), reply);
    }
  }

  @Override
  public void suspendDeferrals() {
    remainingSuspensionTicks = SUSPENSION_TICKS;
    for (RoutedReader reader : List.copyOf(readers.values())) {
      if (reader.getNotifier().isDeferring()) {
        reader.getNotifier().notifyOwner();
      }
    }
  }

  boolean allowsDeferrals() {
    return remainingSuspensionTicks == 0;
  }

  private void onTick() {
    remainingSuspensionTicks = Math.max(0, remainingSuspensionTicks - 1);
    slowLinkTicks = Math.max(0, slowLinkTicks - 1);
    serverCount = 0;
    long minRoundMillis = 0;
    for (FeedSession session : sessions.values()) {
      if (session.hasStreams()) {
        session.countTick();
        serverCount++;
        minRoundMillis = Math.max(minRoundMillis, PERIODS_PER_ROUND * session.getPeriodMillis());
      }
    }
    roundTicks =
        Math.max(
            1 + serverCount / SERVERS_PER_TICK,
            (int) Math.ceil((double) Math.min(minRoundMillis, MAX_ROUND_MILLIS) / TICK.toMillis()));
    List.copyOf(readers.values()).forEach(RoutedReader::onTick);
    if (++ticksSinceRound < roundTicks) {
      return;
    }
    ticksSinceRound = 0;
    roundCount++;
    boolean hasFullServer = hasFullServer();
    List.copyOf(readers.values()).forEach(reader -> reader.onRound(roundCount, hasFullServer));
    sessions.values().forEach(FeedSession::completeRound);
  }
}
