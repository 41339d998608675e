package io.sealflow.controller.poison;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.protocol.control.ShardStatus.PoisonStop;
import io.sealflow.protocol.control.ShardStatus.SkipMode;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.topology.Stage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the decision that skips a record from the stops of a shard's replicas.
 *
 * @param decisions the shard's earlier decisions
 */
record SkipPlanner(Stage.Mode mode, int shard, List<Decision> decisions) {
  /** Returns null unless a quorum permits the skip. {@code stops} are those at one id, by node. */
  @Nullable Decision createSkip(Map<Integer, PoisonStop> stops) {
    // The other replicas may have delivered an equal record of an earlier step, cut or entry.
    PoisonStop last =
        stops.values().stream()
            .filter(PoisonStop::isSkippable)
            .max(Comparator.comparingLong(this::getOrderOffset))
            .orElse(null);
    if (last == null) {
      return null;
    }
    Predicate<PoisonStop> isAtLast =
        stop ->
            stop.isSkippable()
                && stop.record().equals(last.record())
                && getOrderOffset(stop) == getOrderOffset(last);
    List<PoisonStop> skippable = stops.values().stream().filter(isAtLast).toList();
    List<Integer> nodes =
        stops.entrySet().stream()
            .filter(
                entry ->
                    isAtLast.test(entry.getValue())
                        || isAtEarlierEqualRecord(entry.getValue(), skippable))
            .map(Map.Entry::getKey)
            .toList();
    return nodes.size() < QUORUM ? null : createDecision(last, nodes, skippable);
  }

  /** Returns whether a peer has processed all input that {@code stop} knows to be committed. */
  private boolean isAtEarlierEqualRecord(PoisonStop stop, List<PoisonStop> skippable) {
    return mode.hasWrittenOutputs()
        && skippable.stream()
            .anyMatch(
                peer ->
                    peer.record().equals(stop.record())
                        && peer.skipMode() != SkipMode.ONE_RECORD
                        && peer.point().hasReached(stop.point()));
  }

  /**
   * Replicas that take rows in the order of arrival may have stopped at different equal records. So
   * the skip begins after all their points. If that input includes the record, each replica instead
   * skips one equal record, which gives all of them the same multiset of output.
   */
  private Decision createDecision(PoisonStop last, List<Integer> nodes, List<PoisonStop> stops) {
    InputPoint point =
        stops.stream().map(PoisonStop::point).reduce(last.point(), InputPoint::merge);
    InputPoint countPoint =
        stops.stream()
            .flatMap(stop -> Stream.ofNullable(stop.countPoint()))
            .reduce(InputPoint::merge)
            .orElse(null);
    boolean isSingleSkip =
        countPoint != null
            || (mode.hasWrittenOutputs()
                && stops.stream().anyMatch(stop -> includesRecord(point, stop)));
    boolean hasSkipPoint =
        !isSingleSkip && (mode.isOrdered() || last.skipMode() != SkipMode.FROM_CHECKPOINT);
    return new Decision(
        last.record(),
        nodes,
        null,
        hasSkipPoint ? point : null,
        isSingleSkip,
        isSingleSkip ? Objects.requireNonNullElse(countPoint, point) : null,
        false,
        stops.stream().flatMap(stop -> stop.outputEnds().stream()).distinct().toList());
  }

  private boolean includesRecord(InputPoint point, PoisonStop stop) {
    return stop.isIncludedIn(point)
        // A record that stops the shard again lies before its own skip point.
        || decisions.stream()
            .anyMatch(
                old -> old.skipPoint() != null && old.record().hasSameIdentity(stop.record()));
  }

  /** Returns the step, cut or entry of the record, or 0 if replicas do not agree on one. */
  private long getOrderOffset(PoisonStop stop) {
    if (mode.readsOneLog()) {
      return stop.point().feedOffsets().stream()
          .flatMapToLong(offsets -> Arrays.stream(offsets).skip(shard))
          .findFirst()
          .orElse(0);
    }
    return mode.emitsOnlyAtSteps() && stop.skipMode() == SkipMode.FROM_STEP
        ? stop.point().step()
        : stop.point().cutOffset();
  }
}
