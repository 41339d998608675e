package io.sealflow.columnar.time;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A non-decreasing function on timestamps: a sequence of roundings and shifts. {@code
 * Long.MIN_VALUE} and {@code Long.MAX_VALUE} map to themselves, and results saturate.
 */
public record TimeMapping(List<Step> steps) {
  public static final TimeMapping IDENTITY = new TimeMapping(List.of());

  /**
   * Maps every finite time to {@code Long.MIN_VALUE}: nothing closes before the end of the stream.
   */
  public static final TimeMapping END_OF_STREAM = new TimeMapping(List.of(new EndOfStream()));

  /** Every offset and transition of a time zone is a whole number of seconds. */
  private static final long ZONE_RESOLUTION_MILLIS = 1000;

  /** A non-decreasing function on finite times. */
  public sealed interface Step {
    long apply(long time);
  }

  /** Rounds down, or {@code up}, to a multiple of {@code sizeMillis}. */
  public record Rounding(long sizeMillis, boolean up) implements Step {
    @Override
    public long apply(long time) {
      long remainder = Math.floorMod(time, sizeMillis);
      if (remainder == 0) {
        return time;
      }
      if (up) {
        long result = time + (sizeMillis - remainder);
        return result < time ? Long.MAX_VALUE : result;
      }
      long result = time - remainder;
      return result > time ? Long.MIN_VALUE : result;
    }
  }

  /** Rounds down, or {@code up}, to the start of a window of local time. */
  public record ZonedRounding(long sizeMillis, boolean up, StoredZone zone) implements Step {
    @Override
    public long apply(long time) {
      ZonedWindows windows = new ZonedWindows(zone, sizeMillis);
      return up ? windows.roundUp(time) : windows.roundDown(time);
    }
  }

  /** Adds {@code millis}. A finite time never becomes the end of the stream. */
  public record Shift(long millis) implements Step {
    @Override
    public long apply(long time) {
      if (millis > 0) {
        return Math.min(time, Long.MAX_VALUE - 1 - millis) + millis;
      }
      return Math.max(time, Long.MIN_VALUE - millis) + millis;
    }
  }

  /** See {@link #END_OF_STREAM}. */
  public record EndOfStream() implements Step {
    @Override
    public long apply(long time) {
      return Long.MIN_VALUE;
    }
  }

  public long apply(long time) {
    long result = time;
    for (int index = 0;
        index < steps.size() && result != Long.MIN_VALUE && result != Long.MAX_VALUE;
        index++) {
      result = steps.get(index).apply(result);
    }
    return result;
  }

  /**
   * Returns the least time that maps to more than {@code value}, or else {@code Long.MAX_VALUE}.
   */
  public long findFirstTimeAbove(long value) {
    long low = Long.MIN_VALUE;
    long high = Long.MAX_VALUE;
    while (low < high) {
      long middle = low + ((high - low) >>> 1);
      if (value < apply(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns this mapping followed by {@code window(_, sizeMillis)}. */
  public TimeMapping appendWindow(long sizeMillis) {
    return append(new Rounding(sizeMillis, false));
  }

  /** Returns this mapping followed by the addition of {@code millis}. */
  public TimeMapping appendShift(long millis) {
    return append(new Shift(millis));
  }

  public TimeMapping append(Step next) {
    return append(new TimeMapping(List.of(next)));
  }

  /** Returns this mapping followed by {@code next}, without redundant steps. */
  public TimeMapping append(TimeMapping next) {
    if (equals(END_OF_STREAM) || next.equals(END_OF_STREAM)) {
      return END_OF_STREAM;
    }
    List<Step> result = new ArrayList<>(steps);
    for (Step step : next.steps) {
      if (step instanceof Rounding rounding) {
        addRounding(result, rounding);
      } else if (step instanceof Shift shift) {
        addShift(result, shift.millis());
      } else if (!(step instanceof ZonedRounding rounding
          && !result.isEmpty()
          && result.get(result.size() - 1) instanceof ZonedRounding last
          && last.sizeMillis() == rounding.sizeMillis()
          && last.zone().equals(rounding.zone()))) {
        result.add(step);
      }
    }
    return new TimeMapping(List.copyOf(result));
  }

  private static void addRounding(List<Step> steps, Rounding rounding) {
    while (!steps.isEmpty()
        && steps.get(steps.size() - 1) instanceof Rounding last
        && last.up() == rounding.up()
        && rounding.sizeMillis() % last.sizeMillis() == 0) {
      steps.remove(steps.size() - 1);
    }
    if (getAlignmentMillis(reverseSteps(steps)) % rounding.sizeMillis() != 0) {
      steps.add(rounding);
    }
  }

  private static void addShift(List<Step> steps, long millis) {
    long total = millis;
    if (!steps.isEmpty()
        && steps.get(steps.size() - 1) instanceof Shift previous
        && BigInteger.valueOf(previous.millis()).add(BigInteger.valueOf(millis)).abs().bitLength()
            < Long.SIZE) {
      steps.remove(steps.size() - 1);
      total += previous.millis();
    }
    if (total != 0) {
      steps.add(new Shift(total));
    }
  }

  /**
   * Returns a divisor of the boundaries of the first rounding, as seen through the shifts before
   * it.
   */
  private static long getAlignmentMillis(List<Step> steps) {
    if (steps.isEmpty()) {
      return 1;
    }
    Step first = steps.get(0);
    if (first instanceof Shift shift) {
      return findCommonDivisor(shift.millis(), getAlignmentMillis(steps.subList(1, steps.size())));
    }
    if (first instanceof ZonedRounding rounding) {
      return findCommonDivisor(rounding.sizeMillis(), ZONE_RESOLUTION_MILLIS);
    }
    return first instanceof Rounding rounding ? rounding.sizeMillis() : 1;
  }

  private static List<Step> reverseSteps(List<Step> steps) {
    List<Step> reversed = new ArrayList<>(steps);
    Collections.reverse(reversed);
    return reversed;
  }

  private static long findCommonDivisor(long first, long second) {
    return BigInteger.valueOf(first).gcd(BigInteger.valueOf(second)).longValueExact();
  }

  /** Returns a period such that the value changes only at its multiples; 0 if it never does. */
  public long getPeriodMillis() {
    Step first = steps.stream().filter(step -> !(step instanceof Shift)).findFirst().orElse(null);
    if (first instanceof EndOfStream) {
      return 0;
    }
    boolean roundsDown =
        (first instanceof Rounding utc && !utc.up())
            || (first instanceof ZonedRounding zoned && !zoned.up());
    return roundsDown ? getAlignmentMillis(steps) : 1;
  }

  /**
   * For a mapping that only shifts and rounds down, returns the mapping from a value to the least
   * timestamp whose image is at least that value.
   */
  public TimeMapping invert() {
    return IDENTITY.append(
        new TimeMapping(reverseSteps(steps).stream().map(TimeMapping::invertStep).toList()));
  }

  private static Step invertStep(Step step) {
    if (step instanceof Rounding rounding) {
      return new Rounding(rounding.sizeMillis(), true);
    }
    if (step instanceof ZonedRounding rounding) {
      return new ZonedRounding(rounding.sizeMillis(), true, rounding.zone());
    }
    if (step instanceof Shift shift) {
      return new Shift(-shift.millis());
    }
    throw new IllegalStateException("the end of the stream has no inverse");
  }

  /**
   * For a mapping that only rounds down in UTC, returns the least timestamp that does not overflow.
   */
  public long getMinInput() {
    long time = Long.MIN_VALUE;
    for (Step step : reverseSteps(steps)) {
      time = new Rounding(((Rounding) step).sizeMillis(), true).apply(time);
    }
    return time;
  }

  /** Returns whether any step rounds up. */
  public boolean hasUpwardRounding() {
    return steps.stream()
        .anyMatch(
            step ->
                (step instanceof Rounding utc && utc.up())
                    || (step instanceof ZonedRounding zoned && zoned.up()));
  }

  /** Returns the size of each rounding. */
  public LongStream getWindowSizes() {
    return steps.stream()
        .flatMapToLong(
            step -> {
              if (step instanceof Rounding rounding) {
                return LongStream.of(rounding.sizeMillis());
              }
              return step instanceof ZonedRounding rounding
                  ? LongStream.of(rounding.sizeMillis())
                  : LongStream.empty();
            });
  }

  /** Returns the largest window size, or 1 if there is no window. */
  public long getGranularityMillis() {
    return getWindowSizes().max().orElse(1);
  }

  /** Returns the shifts of this mapping, without its roundings. */
  public TimeMapping retainShifts() {
    return IDENTITY.append(
        new TimeMapping(steps.stream().filter(Shift.class::isInstance).toList()));
  }
}
