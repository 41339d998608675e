package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.BusyMeter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * Finds the servers that deliver a reader's rows too slowly, whatever the cause. It asks the other
 * replicas for the ends of a few logs of a suspected server, waits, and compares those with what
 * has arrived. See journal/slow-nodes.md.
 */
final class SlowServerDetector {
  /** A slow server delays all its logs, and a probe reads one entry of each. */
  private static final int SAMPLED_LOG_COUNT = 4;

  /** The time that a server has to deliver an entry after another replica has reported it. */
  private static final int DELIVERY_TICKS = 4;

  /** A server sends at least two frames in a round. */
  private static final int MIN_DELIVERY_ROUNDS = 2;

  /** Bounds the rate of probes while all servers are overloaded. */
  private static final int ROUNDS_PER_MEASUREMENT = 8;

  /** A late server that delivers this much faster than its logs grow is catching up. */
  private static final double MIN_CATCH_UP_RATIO = 1.25;

  /** A reader whose event loop is busier than this reads its sockets late, and blames no server. */
  private static final double MAX_READER_BUSY_SHARE = 0.9;

  /** In units of what the logs grow during one measurement: about 2 s. */
  private static final int MAX_SHORT_BACKLOG = 6;

  /** A longer backlog arrives in bursts, and a wrong move would have it evaluated twice. */
  private static final int LONG_BACKLOG_MEASUREMENT_COUNT = 5;

  /** The sums of consecutive measurements in which a server was late. */
  private record Streak(int length, long deliveredCount, long appendedCount) {}

  /** The offsets of one sampled log when the measurement began. */
  private static final class Sample {
    final int logIndex;
    final long startOffset;
    long startEndOffset;
    long deliveredCount;

    Sample(int logIndex, long startOffset) {
      this.logIndex = logIndex;
      this.startOffset = startOffset;
    }
  }

  private static final class Measurement {
    final List<Sample> samples = new ArrayList<>();

    /** The rounds in which the reader had taken all chunks, less those in which it had not. */
    int starvationBalance;
  }

  /** What the detector asks its reader. */
  interface Reader {
    /** Returns whether the reader has taken all chunks of the server, which thus has credit. */
    boolean isStarved(int nodeId);

    /** Returns whether the server of a log may send the entry at {@code offset}. */
    boolean isRequested(int logIndex, long offset);
  }

  private final LogRoutes routes;
  private final Reader reader;
  private final BiConsumer<Integer, Positions> sendProbe;
  private final Map<Integer, Measurement> measurements = new TreeMap<>();
  private final BusyMeter busyMeter;
  private Map<Integer, Streak> streaks = new TreeMap<>();
  private int roundCount = ROUNDS_PER_MEASUREMENT;
  private int deliveryRounds;

  SlowServerDetector(
      EventLoop loop, LogRoutes routes, Reader reader, BiConsumer<Integer, Positions> sendProbe) {
    this.routes = routes;
    busyMeter = new BusyMeter(loop);
    this.reader = reader;
    this.sendProbe = sendProbe;
  }

  /** Advances the measurement, or begins one; returns whether it has found a slow server. */
  boolean countRound(Set<Integer> serverIds, IntPredicate isSuspected, int roundTicks) {
    if (++roundCount >= ROUNDS_PER_MEASUREMENT) {
      beginMeasurements(serverIds, isSuspected, roundTicks);
      return false;
    }
    measurements.forEach(
        (nodeId, measurement) ->
            measurement.starvationBalance += reader.isStarved(nodeId) ? 1 : -1);
    if (roundCount == deliveryRounds) {
      boolean isReaderBusy = busyMeter.pollBusyShare() > MAX_READER_BUSY_SHARE;
      measurements
          .entrySet()
          .removeIf(entry -> isReaderBusy || !isLate(entry.getKey(), entry.getValue()));
      probeReplicas();
    }
    return roundCount == deliveryRounds + 1 && avoidSlowServers();
  }

  private void beginMeasurements(Set<Integer> serverIds, IntPredicate isSuspected, int roundTicks) {
    roundCount = ROUNDS_PER_MEASUREMENT;
    for (int nodeId : serverIds) {
      if (reader.isStarved(nodeId) && isSuspected.test(nodeId)) {
        Measurement measurement = new Measurement();
        for (int logIndex : routes.findBusiestLogs(nodeId, SAMPLED_LOG_COUNT)) {
          measurement.samples.add(new Sample(logIndex, routes.getOffset(logIndex)));
        }
        measurements.put(nodeId, measurement);
      }
    }
    streaks.keySet().retainAll(measurements.keySet());
    if (!measurements.isEmpty()) {
      roundCount = 0;
      busyMeter.pollBusyShare();
      deliveryRounds = Math.max(MIN_DELIVERY_ROUNDS, DELIVERY_TICKS / roundTicks);
      probeReplicas();
    }
  }

  private boolean isLate(int nodeId, Measurement measurement) {
    measurement.samples.removeIf(sample -> !routes.isServedBy(sample.logIndex, nodeId));
    boolean isLate = false;
    for (Sample sample : measurement.samples) {
      long offset = routes.getOffset(sample.logIndex);
      sample.startEndOffset = routes.getMaxReportedOffset(sample.logIndex);
      sample.deliveredCount = offset - sample.startOffset;
      isLate |= offset < sample.startEndOffset && reader.isRequested(sample.logIndex, offset);
    }
    return isLate && measurement.starvationBalance >= 0;
  }

  private boolean avoidSlowServers() {
    boolean hasSlowServer = false;
    Map<Integer, Streak> previousStreaks = streaks;
    streaks = new TreeMap<>();
    for (Map.Entry<Integer, Measurement> entry : measurements.entrySet()) {
      long deliveredCount = 0;
      long appendedCount = 0;
      long missingCount = 0;
      boolean hasTarget = false;
      for (Sample sample : entry.getValue().samples) {
        deliveredCount += sample.deliveredCount;
        appendedCount += routes.getMaxReportedOffset(sample.logIndex) - sample.startEndOffset;
        missingCount += sample.startEndOffset - sample.startOffset - sample.deliveredCount;
        hasTarget |= routes.hasAcceptingReplica(sample.logIndex);
      }
      Streak streak = previousStreaks.getOrDefault(entry.getKey(), new Streak(0, 0, 0));
      streak =
          new Streak(
              streak.length + 1,
              streak.deliveredCount + deliveredCount,
              streak.appendedCount + appendedCount);
      boolean isLongBacklog =
          missingCount > MAX_SHORT_BACKLOG * Math.max(appendedCount, SAMPLED_LOG_COUNT);
      if (isLongBacklog && streak.length < LONG_BACKLOG_MEASUREMENT_COUNT) {
        streaks.put(entry.getKey(), streak);
      } else if (hasTarget
          && (double) streak.deliveredCount <= MIN_CATCH_UP_RATIO * (double) streak.appendedCount) {
        routes.getAvoidedServers().avoidServer(entry.getKey());
        hasSlowServer = true;
      }
    }
    measurements.clear();
    return hasSlowServer;
  }

  /** Every replica of a suspected server's logs is asked, because its reply also accepts them. */
  private void probeReplicas() {
    if (measurements.isEmpty()) {
      return;
    }
    Set<Integer> sampledLogs = new TreeSet<>();
    measurements
        .values()
        .forEach(measured -> measured.samples.forEach(sample -> sampledLogs.add(sample.logIndex)));
    Map<Integer, Positions> probes =
        routes.getPositionsOnAlternatives(measurements.keySet(), sampledLogs);
    probes.keySet().forEach(routes.getAvoidedServers()::discardReply);
    probes.forEach(sendProbe);
  }
}
