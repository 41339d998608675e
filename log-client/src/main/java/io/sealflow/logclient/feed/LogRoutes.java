package io.sealflow.logclient.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.ProbeReply;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The next offset of each log of a reader, and the server that it is read from: the first replica
 * in the locator's order that answers and that lags no other by a whole probe round. Unless {@code
 * avoidsSlowServers} is set, a replica may lag as long as it is ahead of the reader, and is not
 * among the {@link AvoidedServers}.
 */
final class LogRoutes {
  /** A server gets one to two ticks to deliver an entry that another replica has reported. */
  private static final int STALL_TICK_COUNT = 2;

  /** The logs for which a server is chosen again. Each includes the previous. */
  enum Review {
    MARKED,
    /** Those without progress since the last such review. */
    IDLE,
    ALL
  }

  private static final class Route {
    final LogId log;
    long offset;
    long maxReportedOffset;
    boolean hasProgressed;
    long probeRoundOffset = -1;
    boolean isProbed;
    boolean isMarked;

    // Whether the log's last segment has other replicas, as of this version of the locator.
    boolean isLeaving;
    long placementVersion = -1;

    // The ticks since the last progress, and those of them in which a replica was known to be
    // ahead.
    int idleTicks;
    int stalledTicks;

    // The replicas are valid below this offset, at this version of the locator.
    long lookupEndOffset;
    long lookupVersion;

    List<Integer> server = List.of();
    List<Integer> replicas = List.of();
    // By position in replicas: the committed offset of the last reply, and of the round before.
    long[] latestOffsets = {};
    long[] previousOffsets = {};

    Route(LogId log, long offset) {
      this.log = log;
      this.offset = offset;
    }
  }

  private final LogLocator locator;
  private final LogGroup group;
  private final int onlyLogIndex;
  private final long[] startOffsets;
  private final boolean avoidsSlowServers;

  private final AvoidedServers avoidedServers = new AvoidedServers();

  /** By log index, or only the route of {@code onlyLogIndex}. */
  private final List<Route> routes = new ArrayList<>();

  LogRoutes(
      LogLocator locator,
      LogGroup group,
      int onlyLogIndex,
      long[] startOffsets,
      boolean avoidsSlowServers) {
    this.avoidsSlowServers = avoidsSlowServers;
    this.locator = locator;
    this.group = group;
    this.onlyLogIndex = onlyLogIndex;
    this.startOffsets = startOffsets.clone();
    if (onlyLogIndex != Feeds.ALL_LOGS) {
      addRoute(onlyLogIndex);
    }
  }

  /** Advances over {@code chunk}, or returns false if it does not start at the next offsets. */
  boolean tryAdvance(FeedChunk chunk) {
    int previousLogIndex = -1;
    for (FeedChunk.Range range : chunk.ranges()) {
      if (range.logIndex() != previousLogIndex
          && range.fromOffset() != getRoute(range.logIndex()).offset) {
        return false;
      }
      previousLogIndex = range.logIndex();
    }
    for (FeedChunk.Range range : chunk.ranges()) {
      Route route = getRoute(range.logIndex());
      route.offset = range.toOffset();
      route.hasProgressed = true;
      route.idleTicks = 0;
      route.stalledTicks = 0;
    }
    return true;
  }

  /** Returns whether no log that is read has its next offset below {@code offsets}. */
  boolean hasReached(long[] offsets) {
    for (int logIndex = 0; logIndex < offsets.length; logIndex++) {
      Route route = findRoute(logIndex);
      if ((route != null || onlyLogIndex == Feeds.ALL_LOGS)
          && (route == null ? getStartOffset(logIndex) : route.offset) < offsets[logIndex]) {
        return false;
      }
    }
    return true;
  }

  LogGroup getGroup() {
    return group;
  }

  AvoidedServers getAvoidedServers() {
    return avoidedServers;
  }

  long getOffset(int logIndex) {
    return getRoute(logIndex).offset;
  }

  long getMaxReportedOffset(int logIndex) {
    return getRoute(logIndex).maxReportedOffset;
  }

  boolean isServedBy(int logIndex, int nodeId) {
    return getRoute(logIndex).server.contains(nodeId);
  }

  /** Returns whether a replica other than the log's server accepts it. */
  boolean hasAcceptingReplica(int logIndex) {
    Route route = getRoute(logIndex);
    return route.replicas.stream()
        .anyMatch(nodeId -> !route.server.contains(nodeId) && avoidedServers.isAccepting(nodeId));
  }

  /** Returns the indexes of the server's logs that have advanced most since the last probe. */
  List<Integer> findBusiestLogs(int nodeId, int maxCount) {
    return routes.stream()
        .filter(route -> route.server.contains(nodeId))
        .sorted(Comparator.comparingLong(route -> route.probeRoundOffset - route.offset))
        .limit(maxCount)
        .map(route -> route.log.index())
        .toList();
  }

  /**
   * Returns the positions of {@code logIndexes}, possibly none, on each other replica of any log
   * that {@code serverIds} serve.
   */
  Map<Integer, Positions> getPositionsOnAlternatives(
      Set<Integer> serverIds, Set<Integer> logIndexes) {
    Function<Route, List<Integer>> getAlternatives =
        route -> route.replicas.stream().filter(nodeId -> !route.server.contains(nodeId)).toList();
    Map<Integer, Positions> positionsByNode =
        groupPositions(
            route ->
                logIndexes.contains(route.log.index()) ? getAlternatives.apply(route) : List.of());
    Positions none = new Positions(group, new int[0], new long[0]);
    for (Route route : routes) {
      if (!route.server.isEmpty() && serverIds.contains(route.server.get(0))) {
        getAlternatives.apply(route).forEach(nodeId -> positionsByNode.putIfAbsent(nodeId, none));
      }
    }
    return positionsByNode;
  }

  boolean isExpired() {
    return routes.stream().anyMatch(route -> route.offset < locator.getTruncationOffset(route.log));
  }

  boolean hasUnreachableLog(IntPredicate isLive, IntPredicate isResponsive) {
    return routes.stream()
        .anyMatch(
            route ->
                countReplicas(route, isResponsive)
                    < Math.min(Replication.QUORUM, countReplicas(route, isLive)));
  }

  /** Returns whether a replica has reported an entry that has not arrived. */
  boolean hasUnreadEntries() {
    return routes.stream().anyMatch(route -> route.maxReportedOffset > route.offset);
  }

  /**
   * Starts to read the logs that have been added. Those of a resharding's children follow when
   * their parents' logs have been taken to their ends.
   *
   * @param hasChunk whether a chunk has arrived and has not been taken
   */
  void addNewLogs(BooleanSupplier hasChunk) {
    while (onlyLogIndex == Feeds.ALL_LOGS && routes.size() < locator.getLogCount(group)) {
      boolean hasParents =
          !routes.isEmpty() && locator.findEndOffset(routes.get(routes.size() - 1).log).isPresent();
      if (hasParents
          && (hasChunk.getAsBoolean()
              || routes.stream()
                  .anyMatch(
                      route -> route.offset < locator.findEndOffset(route.log).orElseThrow()))) {
        return;
      }
      IntStream.range(routes.size(), locator.getGenerationEnd(group, routes.size()))
          .forEach(this::addRoute);
    }
  }

  /**
   * Returns whether the server of any log has changed.
   *
   * @param isChunkExpected by node, whether its logs stay on it as long as it is their replica
   */
  boolean chooseServers(Review review, IntPredicate isResponsive, IntPredicate isChunkExpected) {

    boolean hasChanged = false;
    for (Route route : routes) {
      if (review == Review.ALL
          || route.isMarked
          || (review == Review.IDLE && !route.hasProgressed && !isSettled(route, isResponsive))) {
        updateReplicas(route);
        List<Integer> server =
            isPinned(route, isChunkExpected) ? route.server : chooseServer(route, isResponsive);
        hasChanged |= !server.equals(route.server);
        route.server = server;
      }
      route.isMarked = false;
      route.hasProgressed &= review == Review.MARKED;
    }
    return hasChanged;
  }

  /**
   * Marks each log whose next entry has other replicas, as after a roll; returns whether any has.
   */
  boolean markMovedLogs() {
    boolean hasMovedLog = false;
    for (Route route : routes) {
      long placementVersion = locator.getPlacementVersion(route.log);
      if (placementVersion != route.placementVersion) {
        route.placementVersion = placementVersion;
        route.isLeaving = hasMoved(route, Long.MAX_VALUE - 1);
      }
      route.isMarked |= route.isLeaving && hasMoved(route, route.offset);
      hasMovedLog |= route.isMarked;
    }
    return hasMovedLog;
  }

  /**
   * Counts a tick, and marks each log whose server has not delivered what another replica has.
   * Returns whether there is one.
   *
   * @param isWaiting whether the reader has taken all chunks, so that every server has credit
   * @param roundTicks the length of a round; servers send at least two frames in one
   */
  boolean excludeStalledServers(boolean isWaiting, int roundTicks, IntPredicate isChunkExpected) {
    boolean hasStall = false;
    for (Route route : routes) {
      int serverIndex = route.server.isEmpty() ? -1 : route.replicas.indexOf(route.server.get(0));
      boolean isBehind = false;
      for (int index = 0; index < route.latestOffsets.length; index++) {
        isBehind |= index != serverIndex && route.latestOffsets[index] > route.offset;
      }
      route.idleTicks = Math.min(route.idleTicks + 1, roundTicks + STALL_TICK_COUNT);
      route.stalledTicks = isWaiting && isBehind ? route.stalledTicks + 1 : 0;
      if (serverIndex >= 0
          && route.stalledTicks >= STALL_TICK_COUNT
          && route.idleTicks >= roundTicks / 2 + STALL_TICK_COUNT
          && !isPinned(route, isChunkExpected)) {
        route.latestOffsets[serverIndex] = FeedMessages.UNAVAILABLE;
        route.previousOffsets = route.latestOffsets.clone();
        route.isMarked = true;
        route.idleTicks = 0;
        hasStall = true;
      }
    }
    return hasStall;
  }

  /**
   * Moves the logs of {@code serverId} to one replica that {@code isEligible}, as far as that has
   * reported their next entries. Returns that replica, or null if no log has moved.
   */
  @Nullable Integer moveLogs(int serverId, IntPredicate isEligible) {
    Integer targetId = null;
    for (Route route : routes) {
      for (int index = 0; index < route.replicas.size(); index++) {
        int nodeId = route.replicas.get(index);
        if (route.server.contains(serverId)
            && route.latestOffsets[index] > route.offset
            && (targetId == null ? isEligible.test(nodeId) : targetId == nodeId)) {
          targetId = nodeId;
          route.server = List.of(nodeId);
        }
      }
    }
    return targetId;
  }

  Map<Integer, Positions> getPositionsByServer() {
    return groupPositions(route -> route.server);
  }

  /**
   * Returns the positions to probe on each node. Unless slow servers are avoided, the logs that are
   * advancing on their preferred replica are not probed, nor those that only wait for that
   * replica's scheduler, as {@code isQueued} tells by node. No log is probed whose preferred
   * replica {@code isUpToDate}, unless another has reported an entry that has not arrived.
   *
   * @param probesAllLogs whether the other logs are probed too, but only on their servers
   */
  Map<Integer, Positions> beginProbeRound(
      IntPredicate isQueued, IntPredicate isUpToDate, boolean probesAllLogs) {
    for (Route route : routes) {
      boolean isConfirmed =
          isServedByFirstReplica(route)
              && route.maxReportedOffset <= route.offset
              && isUpToDate.test(route.server.get(0));
      route.isProbed =
          !isConfirmed
              && (avoidsSlowServers
                  || (route.offset == route.probeRoundOffset
                      && (route.server.isEmpty() || !isQueued.test(route.server.get(0))))
                  || !(route.replicas.isEmpty() || isServedByFirstReplica(route)));
      route.probeRoundOffset = route.offset;
      if (!route.isProbed) {
        Arrays.fill(route.latestOffsets, FeedMessages.UNAVAILABLE);
      }
      System.arraycopy(route.latestOffsets, 0, route.previousOffsets, 0, route.replicas.size());
    }
    return groupPositions(
        route -> route.isProbed ? route.replicas : probesAllLogs ? route.server : List.of());
  }

  void recordReply(int nodeId, ProbeReply reply) {
    avoidedServers.recordReply(nodeId, reply.acceptsStreams());
    for (int index = 0; index < reply.logIndexes().length; index++) {
      Route route = findRoute(reply.logIndexes()[index]);
      if (route != null && route.replicas.contains(nodeId)) {
        // A measurement does not ask the server, which would then seem to lack these entries.
        if (route.isProbed) {
          route.latestOffsets[route.replicas.indexOf(nodeId)] = reply.committedOffsets()[index];
        }
        route.maxReportedOffset =
            Math.max(route.maxReportedOffset, reply.committedOffsets()[index]);
      }
    }
  }

  private static long countReplicas(Route route, IntPredicate condition) {
    return route.replicas.stream().filter(condition::test).count();
  }

  private static boolean isPinned(Route route, IntPredicate isChunkExpected) {
    return !route.server.isEmpty()
        && isChunkExpected.test(route.server.get(0))
        && route.replicas.containsAll(route.server);
  }

  private boolean hasMoved(Route route, long offset) {
    List<Integer> replicas = getReplicaNodes(route, offset);
    return !replicas.isEmpty() && !replicas.equals(route.replicas);
  }

  /** A log that has been read to its end needs no server. */
  private List<Integer> getReplicaNodes(Route route, long offset) {
    return route.offset < locator.findEndOffset(route.log).orElse(Long.MAX_VALUE)
        ? locator.getReplicaNodes(route.log, offset)
        : List.of();
  }

  private Route getRoute(int logIndex) {
    return Objects.requireNonNull(findRoute(logIndex));
  }

  private @Nullable Route findRoute(int logIndex) {
    int index = onlyLogIndex == Feeds.ALL_LOGS ? logIndex : logIndex - onlyLogIndex;
    return index >= 0 && index < routes.size() ? routes.get(index) : null;
  }

  private void addRoute(int logIndex) {
    routes.add(new Route(group.getLog(logIndex), getStartOffset(logIndex)));
  }

  private long getStartOffset(int logIndex) {
    return logIndex < startOffsets.length ? startOffsets[logIndex] : 0;
  }

  /**
   * Returns whether the log is read to its known end on its preferred replica, and has not moved.
   * An idle reader of many logs would otherwise choose the server of each in every round.
   */
  private boolean isSettled(Route route, IntPredicate isResponsive) {
    return route.maxReportedOffset <= route.offset
        && isServedByFirstReplica(route)
        && hasCurrentReplicas(route)
        && isResponsive.test(route.server.get(0));
  }

  private static boolean isServedByFirstReplica(Route route) {
    return !route.server.isEmpty()
        && !route.replicas.isEmpty()
        && route.server.get(0).equals(route.replicas.get(0));
  }

  private boolean hasCurrentReplicas(Route route) {
    return route.lookupVersion != 0
        && route.offset < route.lookupEndOffset
        && route.lookupVersion == locator.getPlacementVersion(route.log)
        && locator.findEndOffset(route.log).isEmpty();
  }

  private void updateReplicas(Route route) {
    // The replicas of an output also depend on the pipeline version. Only sources have many logs.
    if (group.kind() == LogGroup.Kind.SOURCE && hasCurrentReplicas(route)) {
      return;
    }
    route.lookupVersion = locator.getPlacementVersion(route.log);
    route.lookupEndOffset = locator.getPlacementEnd(route.log, route.offset);
    List<Integer> replicas = getReplicaNodes(route, route.offset);
    if (!replicas.equals(route.replicas)) {
      route.replicas = replicas;
      route.placementVersion = -1;
      route.latestOffsets = new long[replicas.size()];
      Arrays.fill(route.latestOffsets, FeedMessages.UNAVAILABLE);
      route.previousOffsets = route.latestOffsets.clone();
    }
  }

  /** Returns a list with the chosen node, or an empty list if the log has no replica. */
  private List<Integer> chooseServer(Route route, IntPredicate isResponsive) {
    long requiredOffset = FeedMessages.UNAVAILABLE;
    for (int index = 0; index < route.replicas.size(); index++) {
      if (isResponsive.test(route.replicas.get(index))) {
        requiredOffset =
            Math.max(
                requiredOffset, Math.min(route.previousOffsets[index], route.latestOffsets[index]));
      }
    }
    if (!avoidsSlowServers && route.probeRoundOffset >= 0) {
      requiredOffset = Math.min(requiredOffset, route.probeRoundOffset + 1);
    }
    if (isServedByFirstReplica(route)
        && route.latestOffsets[0] >= requiredOffset
        && isResponsive.test(route.server.get(0))
        && !avoidedServers.isAvoided(route.server.get(0))) {
      return route.server;
    }
    List<Integer> candidates = new ArrayList<>(route.replicas.size());
    for (int index = 0; index < route.replicas.size(); index++) {
      int nodeId = route.replicas.get(index);
      if (route.latestOffsets[index] >= requiredOffset && isResponsive.test(nodeId)) {
        candidates.add(nodeId);
      }
    }
    if (!candidates.isEmpty()) {
      return List.of(chooseCandidate(route, candidates));
    }
    boolean isServerValid = !route.server.isEmpty() && route.replicas.containsAll(route.server);
    return isServerValid ? route.server : route.replicas.stream().limit(1).toList();
  }

  /**
   * The logs of an avoided server are divided among the replicas that accept them. The log index
   * decides, so all readers of a zone choose alike and share the evaluation.
   */
  private int chooseCandidate(Route route, List<Integer> candidates) {
    if (!avoidedServers.isAvoided(route.replicas.get(0))
        && !avoidedServers.isAvoided(candidates.get(0))) {
      return candidates.get(0);
    }
    int presentId =
        !route.server.isEmpty() && candidates.containsAll(route.server)
            ? route.server.get(0)
            : candidates.get(0);
    List<Integer> targets = candidates.stream().filter(avoidedServers::isAccepting).toList();
    return !avoidedServers.isAvoided(presentId) || targets.isEmpty()
        ? presentId
        : targets.get(route.log.index() % targets.size());
  }

  private Map<Integer, Positions> groupPositions(Function<Route, List<Integer>> getNodes) {
    Map<Integer, List<Route>> routesByNode = new TreeMap<>();
    for (Route route : routes) {
      for (Integer nodeId : getNodes.apply(route)) {
        routesByNode.computeIfAbsent(nodeId, unused -> new ArrayList<>()).add(route);
      }
    }
    Map<Integer, Positions> positionsByNode = new TreeMap<>();
    routesByNode.forEach(
        (nodeId, nodeRoutes) ->
            positionsByNode.put(
                nodeId,
                new Positions(
                    group,
                    nodeRoutes.stream().mapToInt(route -> route.log.index()).toArray(),
                    nodeRoutes.stream().mapToLong(route -> route.offset).toArray())));
    return positionsByNode;
  }
}
