package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.columnar.time.TimeMapping.Rounding;
import io.sealflow.columnar.time.TimeMapping.Shift;
import io.sealflow.columnar.time.TimeMapping.Step;
import io.sealflow.columnar.time.TimeMapping.ZonedRounding;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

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

    /** Returns whether each window of this step lies within one window of {@code outer}. */
    boolean isNestedIn(OffsetStep outer) {
      long sizeMillis = getSizeMillis();
      if (!roundsDown() || !outer.roundsDown() || outer.getSizeMillis() % sizeMillis != 0) {
        return false;
      }
      if (step instanceof ZonedRounding own
          && outer.step instanceof ZonedRounding other
          && own.zone().equals(other.zone())
          && offsetMillis.equals(outer.offsetMillis)) {
        return true;
      }
      return Stream.concat(getClockOffsets(), outer.getClockOffsets())
              .map(offset -> offset.mod(BigInteger.valueOf(sizeMillis)))
              .distinct()
              .count()
          == 1;
    }

    private long getSizeMillis() {
      return new TimeMapping(List.of(step)).getGranularityMillis();
    }

    /** Returns {@code offsetMillis} plus each offset of the step's time zone since 1970. */
    private Stream<BigInteger> getClockOffsets() {
      if (!(step instanceof ZonedRounding zoned)) {
        return Stream.of(offsetMillis);
      }
      ZoneRules rules = zoned.zone().getZoneRules();
      List<ZoneOffset> offsets = new ArrayList<>(List.of(rules.getOffset(Instant.EPOCH)));
      rules.getTransitions().stream()
          .filter(transition -> transition.toEpochSecond() > 0)
          .forEach(transition -> offsets.add(transition.getOffsetAfter()));
      rules.getTransitionRules().forEach(rule -> offsets.add(rule.getOffsetAfter()));
      return offsets.stream()
          .map(offset -> offsetMillis.add(BigInteger.valueOf(offset.getTotalSeconds() * 1000L)));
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

  /**
   * Returns true only if times that agree under {@code first} also agree under {@code second}.
   * Offsets that a time zone had only before 1970, such as local mean time, are ignored.
   */
  public static boolean determinesWindow(TimeMapping first, TimeMapping second) {
    List<OffsetStep> inner = new TimeMappingOrder(first).steps;
    List<OffsetStep> outer = new TimeMappingOrder(second).steps;
    while (!inner.isEmpty() && !outer.isEmpty() && inner.getFirst().equals(outer.getFirst())) {
      inner.removeFirst();
      outer.removeFirst();
    }
    return inner.stream().allMatch(step -> !outer.isEmpty() && step.isNestedIn(outer.getFirst()));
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
