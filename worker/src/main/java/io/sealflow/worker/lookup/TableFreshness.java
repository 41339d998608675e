package io.sealflow.worker.lookup;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.lookup.LookupMessages.TableProbe;
import io.sealflow.protocol.lookup.LookupMessages.TableProbeReply;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.lookup.TablePosition;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a replica of a table is within a second of its peers. Silence proves nothing, as
 * the replica may be cut off or have been paused. It must have reached a position that a peer, or
 * else the end of the sink's logs, had at some time in the last second of its own clock.
 */
final class TableFreshness {
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(1).toNanos();

  /** The ends of the logs are queried when no peer has confirmed the replica for this long. */
  private static final long END_QUERY_NANOS = MAX_LAG_NANOS * 2 / 5;

  /** A peer may have had a position for one probe period before it reported it. */
  private static final long MAX_PENDING_NANOS = MAX_LAG_NANOS - LookupServer.TICK.toNanos();

  /** Holds the observations of several seconds, so dropping the oldest changes no decision. */
  private static final int MAX_OBSERVATION_COUNT = 64;

  /** A position that a peer or the logs had at or after {@code askedNanos}. */
  private record Observation(long askedNanos, TablePosition position, boolean isOfPeer) {}

  private final ShardContext context;
  private final TableLayout layout;
  private final long runId;
  private final Deque<Observation> unreached = new ArrayDeque<>();
  private final List<EventLoop.Timer> endQueries = new ArrayList<>();
  private boolean hasCaughtUp;
  private long confirmedNanos;

  TableFreshness(ShardContext context, TableLayout layout) {
    this.context = context;
    this.layout = layout;
    runId = context.node().loop().getRandom().nextLong();
  }

  /** Returns whether the replica has once been current. Only then may it confirm its peers. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  boolean isFresh() {
    long nowNanos = context.node().loop().getMonotonicNanos();
    for (Observation observation : unreached) {
      if (observation.isOfPeer && nowNanos - observation.askedNanos > MAX_PENDING_NANOS) {
        return false;
      }
    }
    return hasCaughtUp && nowNanos - confirmedNanos < MAX_LAG_NANOS;
  }

  /** Asks for further observations, and calls {@code onEnds} after one of the logs. */
  void sendProbes(Runnable onEnds) {
    long nowNanos = context.node().loop().getMonotonicNanos();
    TableProbe probe = new TableProbe(context.id().stage(), context.id().shard(), runId, nowNanos);
    context.getPeerNodes().forEach(nodeId -> context.sendMessage(nodeId, probe));
    if (endQueries.isEmpty() && (!hasCaughtUp || nowNanos - confirmedNanos > END_QUERY_NANOS)) {
      queryEnds(nowNanos, onEnds);
    }
  }

  private void queryEnds(long askedNanos, Runnable onEnds) {
    List<Integer> outputs = layout.sink().outputs();
    Map<Integer, long[]> ends = new HashMap<>();
    for (int output : outputs) {
      endQueries.add(
          context
              .feeds()
              .queryEnds(
                  new LogGroup(LogGroup.Kind.OUTPUT, output),
                  offsets -> {
                    ends.put(output, offsets);
                    if (ends.size() == outputs.size()) {
                      endQueries.clear();
                      addObservation(
                          new Observation(
                              askedNanos,
                              new TablePosition(
                                  HistoryPosition.UNKNOWN,
                                  layout.getVersion(),
                                  outputs.stream().map(ends::get).toList()),
                              false));
                      onEnds.run();
                    }
                  }));
    }
    if (outputs.isEmpty()) {
      addObservation(new Observation(askedNanos, TablePosition.START, false));
      onEnds.run();
    }
  }

  void onProbeReply(TableProbeReply reply) {
    if (reply.probe().runId() == runId) {
      addObservation(new Observation(reply.probe().sentNanos(), reply.position(), true));
    }
  }

  private void addObservation(Observation observation) {
    if (unreached.size() == MAX_OBSERVATION_COUNT) {
      unreached.remove();
    }
    unreached.add(observation);
  }

  /** Takes the observations that the replica, now at {@code position}, has reached. */
  void updatePosition(TablePosition position) {
    for (Iterator<Observation> iterator = unreached.iterator(); iterator.hasNext(); ) {
      Observation observation = iterator.next();
      if (position.hasEntriesOf(observation.position)) {
        iterator.remove();
        if (!hasCaughtUp || observation.askedNanos - confirmedNanos > 0) {
          confirmedNanos = observation.askedNanos;
        }
        hasCaughtUp = true;
      }
    }
  }

  void cancelQueries() {
    endQueries.forEach(EventLoop.Timer::cancel);
    endQueries.clear();
  }
}
