package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the skips of a shard to the callbacks of one replica.
 *
 * <p>Replicas that apply writes in different orders cannot agree on one of several equal records.
 * The result depends only on their number, so each decision skips one, which the replica selects:
 * one that is known to fail, or else the last that a {@link WriteCount} has found. If an earlier
 * one then fails, the skip is still unused, whatever checkpoints have been taken.
 */
final class Skips {
  private final ShardContext context;
  private final List<Decision> decisions;
  private final List<PoisonRecord> inheritedSkips;
  private final FailureFile file;

  /** By record, the number of equal writes up to its decisions' count points. */
  private final Map<PoisonRecord, Long> writeCounts = new HashMap<>();

  Skips(ShardContext context, List<Decision> allDecisions, FailureFile file) {
    this.context = context;
    this.file = file;
    inheritedSkips =
        PoisonDecisions.getInheritedSkips(
            context.metadata(), context.id().stage(), context.id().shard());
    decisions = allDecisions.stream().filter(decision -> decision.correction() == null).toList();
  }

  List<PoisonRecord> getRecords() {
    return Stream.concat(inheritedSkips.stream(), decisions.stream().map(Decision::record))
        .toList();
  }

  /** Returns the input that a run from {@code start} must count, or null if there is none. */
  @Nullable Frontier findCountLimit(Frontier start) {
    InputPoint limit =
        decisions.stream()
            .flatMap(decision -> Stream.ofNullable(decision.countPoint()))
            .reduce(start.toInputPoint(), InputPoint::merge);
    return start.toInputPoint().hasReached(limit) ? null : context.toFrontier(limit);
  }

  void countWrite(Callback callback) {
    if (callback.kind() == Callback.Kind.UNORDERED_WRITE) {
      writeCounts.put(callback.record(), callback.counts().getNextIndex() + 1);
    }
  }

  boolean isSkipped(Callback callback, Supplier<Frontier> completedFrontier) {
    if (callback.kind() != Callback.Kind.UNORDERED_WRITE
        && inheritedSkips.stream().anyMatch(callback.record()::hasSameIdentity)) {
      return true;
    }
    for (Decision decision : findDecisions(callback)) {
      InputPoint point = decision.skipPoint();
      if (!isSingleSkip(decision, callback)
          && (point == null || SkipPoints.hasReached(context, completedFrontier.get(), point))) {
        return true;
      }
    }
    long unusedCount = countUnusedSkips(callback);
    return unusedCount > 0
        && (file.getContents().failedWrites().contains(FailureFile.FailedWrite.of(callback))
            || callback.counts().getNextIndex() + unusedCount
                >= writeCounts.getOrDefault(callback.record(), 0L));
  }

  /** Records that {@code callback} has failed, and returns whether another run will skip it. */
  boolean tryMoveSkip(Callback callback) {
    List<Decision> matching = findDecisions(callback);
    if (matching.stream().noneMatch(decision -> isSingleSkip(decision, callback))
        || !file.addFailedWrite(FailureFile.FailedWrite.of(callback))) {
      return false;
    }
    if (countUnusedSkips(callback) > 0) {
      return true;
    }
    // A decision of release 25aab069 has no count point, so it has taken the first equal record.
    countWrite(callback);
    return matching.getLast().countPoint() == null
        && file.getContents().failedWrites().stream()
                .filter(write -> write.record().equals(callback.record()))
                .count()
            <= matching.size();
  }

  /**
   * Returns whether each replica selects the record of a skip among those equal to the failed one.
   */
  boolean hasSingleSkip(Failure failure) {
    return decisions.stream()
        .filter(decision -> decision.record().hasSameIdentity(failure.record()))
        .anyMatch(decision -> decision.isSingleRecord() || failure.isUnorderedWrite());
  }

  private long countUnusedSkips(Callback callback) {
    return findDecisions(callback).stream()
            .filter(decision -> isSingleSkip(decision, callback))
            .count()
        - callback.counts().skipCount();
  }

  private List<Decision> findDecisions(Callback callback) {
    return decisions.stream()
        .filter(decision -> decision.record().hasSameIdentity(callback.record()))
        .toList();
  }

  private static boolean isSingleSkip(Decision decision, Callback callback) {
    return decision.isSingleRecord() || callback.kind() == Callback.Kind.UNORDERED_WRITE;
  }
}
