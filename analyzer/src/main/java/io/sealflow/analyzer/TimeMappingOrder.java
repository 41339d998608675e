package io.sealflow.analyzer;

import io.sealflow.protocol.time.TimeMapping;
import io.sealflow.protocol.time.TimeMapping.Rounding;
import io.sealflow.protocol.time.TimeMapping.Shift;
import io.sealflow.protocol.time.TimeMapping.Step;
import io.sealflow.protocol.time.TimeMapping.ZonedRounding;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares time mappings by their steps. Every step is non-decreasing, so a mapping that rounds
 * down more often than another one, and otherwise equals it, is never greater.
 */
public final class TimeMappingOrder {
  /** A step other than a shift, and the sum of the shifts before it. */
  private record OffsetStep(Step step, BigInteger offsetMillis) {
    boolean roundsDown() {
      return (step instanceof Rounding utc && !utc.up())
          || (step instanceof ZonedRounding zoned && !zoned.up());
    }

    /** Returns whether this step is {@code other}, or rounds down to some of its boundaries. */
    boolean includesStep(OffsetStep other) {
      if (step instanceof Rounding own
          && other.step instanceof Rounding finer
          && !own.up()
          && !finer.up()) {
        return own.sizeMillis() % finer.sizeMillis() == 0
            && offsetMillis
                    .subtract(other.offsetMillis)
                    .mod(BigInteger.valueOf(finer.sizeMillis()))
                    .signum()
                == 0;
      }
      return equals(other);
    }
  }

  private final List<OffsetStep> steps = new ArrayList<>();
  private BigInteger shiftMillis = BigInteger.ZERO;

  private TimeMappingOrder(TimeMapping mapping) {
    for (Step step : mapping.steps()) {
      if (step instanceof Shift(long millis)) {
        shiftMillis = shiftMillis.add(BigInteger.valueOf(millis));
      } else {
        steps.add(new OffsetStep(step, shiftMillis));
      }
    }
  }

  /** Returns true only if {@code first} is at most {@code second} wherever neither saturates. */
  public static boolean isAtMost(TimeMapping first, TimeMapping second) {
    TimeMappingOrder lower = new TimeMappingOrder(first);
    TimeMappingOrder upper = new TimeMappingOrder(second);
    return lower.shiftMillis.equals(upper.shiftMillis) && lower.includesSteps(upper.steps);
  }

  /** Returns whether the steps include {@code others} in order, and all the rest round down. */
  private boolean includesSteps(List<OffsetStep> others) {
    int matchedCount = 0;
    for (OffsetStep step : steps) {
      int previousCount = matchedCount;
      // A rounding is idempotent, so it may stand for several steps.
      while (matchedCount < others.size() && step.includesStep(others.get(matchedCount))) {
        matchedCount++;
      }
      if (matchedCount == previousCount && !step.roundsDown()) {
        return false;
      }
    }
    return matchedCount == others.size();
  }
}
