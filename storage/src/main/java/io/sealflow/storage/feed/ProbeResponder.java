package io.sealflow.storage.feed;

import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedMessages.ProbeReply;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Answers probes, and answers a watching probe again when one of its logs gets an entry. */
final class ProbeResponder {
  /** Longer than a reader's round, after which its next probe replaces the watch. */
  private static final long WATCH_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  /** Bounds the memory that clients can take. A reader without a watch fails over more slowly. */
  private static final int MAX_WATCH_COUNT = 1024;

  private record Subscriber(Peer reader, long subscriptionId) {}

  /** The logs in which this node had no entry at the probed offset. */
  private record Watch(Positions positions, long startNanos) {}

  private final CommittedLogs logs;
  private final FeedLoad load;
  private final Map<Subscriber, Watch> watches = new LinkedHashMap<>();

  ProbeResponder(CommittedLogs logs, FeedLoad load) {
    this.load = load;
    this.logs = logs;
  }

  void onProbe(Peer reader, Probe probe, long nowNanos) {
    // A replica of an output may be slow on a node that is not.
    if (probe.avoidanceMillis() > 0
        && probe.positions().group().kind() == LogGroup.Kind.SOURCE
        && reader.getPrincipal().hasRole(Principal.Role.NODE)) {
      load.recordAvoidance(reader, probe.avoidanceMillis());
    }
    Subscriber subscriber = new Subscriber(reader, probe.subscriptionId());
    sendReply(subscriber, probe.positions());
    watches.remove(subscriber);
    if (probe.isWatching() && watches.size() < MAX_WATCH_COUNT) {
      watches.put(subscriber, new Watch(selectLogs(probe.positions(), false), nowNanos));
    }
  }

  /** Reports the watched logs that have advanced, each of them once. */
  void checkWatches(long nowNanos) {
    watches
        .values()
        .removeIf(
            watch ->
                watch.positions.offsets().length == 0
                    || nowNanos - watch.startNanos > WATCH_TIMEOUT_NANOS);
    watches.replaceAll(
        (subscriber, watch) -> {
          Positions advanced = selectLogs(watch.positions, true);
          if (advanced.offsets().length == 0) {
            return watch;
          }
          sendReply(subscriber, advanced);
          return new Watch(selectLogs(watch.positions, false), watch.startNanos);
        });
  }

  private Positions selectLogs(Positions positions, boolean hasEntry) {
    IntPredicate isSelected =
        slot ->
            hasEntry
                == (logs.getCommittedOffset(getLog(positions, slot)) > positions.offsets()[slot]);
    int[] slots = IntStream.range(0, positions.offsets().length).filter(isSelected).toArray();
    return new Positions(
        positions.group(),
        Arrays.stream(slots).map(slot -> positions.logIndexes()[slot]).toArray(),
        Arrays.stream(slots).mapToLong(slot -> positions.offsets()[slot]).toArray());
  }

  private void sendReply(Subscriber subscriber, Positions positions) {
    long[] committedOffsets = new long[positions.offsets().length];
    Arrays.setAll(
        committedOffsets,
        slot -> getAvailableOffset(getLog(positions, slot), positions.offsets()[slot]));
    List<Integer> leadingLogIndexes =
        Arrays.stream(positions.logIndexes())
            .filter(logIndex -> mayLead(positions.group().getLog(logIndex)))
            .boxed()
            .toList();
    subscriber.reader.send(
        new ProbeReply(
            subscriber.subscriptionId,
            positions.logIndexes(),
            committedOffsets,
            logs.isJournalFull(),
            load.acceptsStreams(),
            logs.hasSpaceForLaggingLogs(),
            leadingLogIndexes));
  }

  /** A recovering replica knows neither the seals nor the end of its log. */
  private boolean mayLead(LogId log) {
    return log.group().kind() == LogGroup.Kind.SOURCE
        && (logs.isRecovering(log) || logs.leadsWithinSource(log));
  }

  /** A recovering replica never reports an offset that a reader could take for the log's end. */
  private long getAvailableOffset(LogId log, long offset) {
    long committedOffset = logs.getCommittedOffset(log);
    if (committedOffset <= offset) {
      return logs.isRecovering(log) ? FeedMessages.UNAVAILABLE : committedOffset;
    }
    if (!logs.containsCommitted(log, offset)) {
      return FeedMessages.UNAVAILABLE;
    }
    return logs.isRecovering(log) ? committedOffset + 1 : committedOffset;
  }

  private static LogId getLog(Positions positions, int slot) {
    return positions.group().getLog(positions.logIndexes()[slot]);
  }
}
