package io.sealflow.controller.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Rising positions, with the time at which each became known. They turn a reader's position into a
 * delay without any clock of another machine. Old ones are thinned out, so memory is bounded.
 */
public final class TimedTargets<T> {
  private static final int MAX_COUNT = 256;

  private record Target<T>(T position, long nanos) {}

  private final List<Target<T>> targets = new ArrayList<>();

  public void addTarget(T position, long nowNanos) {
    targets.add(new Target<>(position, nowNanos));
    if (targets.size() > MAX_COUNT) {
      targets.remove(findDensestIndex(nowNanos));
    }
  }

  /** Returns false until a target is known, and the reader has reached the first one. */
  public boolean hasReachedFirst(Predicate<T> isReached) {
    return !targets.isEmpty() && isReached.test(targets.getFirst().position());
  }

  /** Returns the age of the oldest target that the reader has not reached, or 0. */
  public long getDelayMillis(Predicate<T> isReached, long nowNanos) {
    int low = 0;
    int high = targets.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isReached.test(targets.get(middle).position())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == targets.size()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(nowNanos - targets.get(low).nanos());
  }

  /** Returns the target whose removal changes a delay by the least fraction. */
  private int findDensestIndex(long nowNanos) {
    int densestIndex = 1;
    double minError = Double.MAX_VALUE;
    for (int index = 1; index < targets.size() - 1; index++) {
      double gapNanos = (double) (targets.get(index + 1).nanos() - targets.get(index - 1).nanos());
      double error = gapNanos / (double) (nowNanos - targets.get(index).nanos() + 1);
      if (error < minError) {
        minError = error;
        densestIndex = index;
      }
    }
    return densestIndex;
  }
}
