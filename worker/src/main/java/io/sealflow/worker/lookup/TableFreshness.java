package io.sealflow.worker.lookup;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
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
 * Decides whether a replica of a table is within a second of its sink. It must have reached the
 * ends that the sink's logs had at some time in the last second of its own clock. Neither silence
 * nor a peer proves that: all replicas may be paused, cut off or overloaded together.
 */
final class TableFreshness {
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(1).toNanos();

  /** Holds the observations of several seconds, so dropping the oldest changes no decision. */
  private static final int MAX_OBSERVATION_COUNT = 64;

  /** The ends that the logs had at or after {@code askedNanos}. */
  private record Observation(long askedNanos, TablePosition position) {}

  private final ShardContext context;
  private final TableLayout layout;
  private final Deque<Observation> unreached = new ArrayDeque<>();
  private final List<EventLoop.Timer> endQueries = new ArrayList<>();
  private boolean hasCaughtUp;
  private long confirmedNanos;

  TableFreshness(ShardContext context, TableLayout layout) {
    this.context = context;
    this.layout = layout;
  }

  /** Returns whether the replica has once been current. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  boolean isFresh() {
    long nowNanos = context.node().loop().getMonotonicNanos();
    return hasCaughtUp && nowNanos - confirmedNanos < MAX_LAG_NANOS;
  }

  /** Asks for the ends of the logs, unless a query is pending, and then calls {@code onEnds}. */
  void queryEnds(Runnable onEnds) {
    if (!endQueries.isEmpty()) {
      return;
    }
    long askedNanos = context.node().loop().getMonotonicNanos();
    List<Integer> outputs = layout.sink().outputs();
    Map<Integer, long[]> ends = new HashMap<>();
    for (int output : outputs) {
      endQueries.add(
          context
              .feeds()
              .queryEndsIncludingStopped(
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
                                  outputs.stream().map(ends::get).toList())));
                      onEnds.run();
                    }
                  }));
    }
    if (outputs.isEmpty()) {
      addObservation(new Observation(askedNanos, TablePosition.START));
      onEnds.run();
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
