package io.sealflow.model.expression;

import java.util.ArrayList;
import java.util.List;

/**
 * A non-decreasing function on timestamps: a sequence of roundings to multiples of window sizes.
 * {@code Long.MIN_VALUE} and {@code Long.MAX_VALUE} map to themselves, and results saturate.
 */
public record TimeMapping(List<Rounding> roundings) {
  public static final TimeMapping IDENTITY = new TimeMapping(List.of());

  /** Rounds down, or {@code up}, to a multiple of {@code sizeMillis}. */
  public record Rounding(long sizeMillis, boolean up) {
    long apply(long time) {
      long remainder = Math.floorMod(time, sizeMillis);
      if (remainder == 0 || time == Long.MIN_VALUE || time == Long.MAX_VALUE) {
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

  public long apply(long time) {
    long result = time;
    for (int index = 0; index < roundings.size(); index++) {
      result = roundings.get(index).apply(result);
    }
    return result;
  }

  /** Returns this mapping followed by {@code window(_, sizeMillis)}. */
  public TimeMapping appendWindow(long sizeMillis) {
    return append(new TimeMapping(List.of(new Rounding(sizeMillis, false))));
  }

  /** Returns this mapping followed by {@code next}, without redundant roundings. */
  public TimeMapping append(TimeMapping next) {
    List<Rounding> result = new ArrayList<>(roundings);
    for (Rounding rounding : next.roundings) {
      while (!result.isEmpty()
          && result.getLast().up() == rounding.up()
          && rounding.sizeMillis() % result.getLast().sizeMillis() == 0) {
        result.removeLast();
      }
      long alignment = result.isEmpty() ? 1 : result.getLast().sizeMillis();
      if (alignment % rounding.sizeMillis() != 0) {
        result.add(rounding);
      }
    }
    return new TimeMapping(List.copyOf(result));
  }

  /**
   * For a mapping that only rounds down, returns the mapping from a value to the least timestamp
   * whose image is at least that value.
   */
  public TimeMapping invert() {
    return IDENTITY.append(
        new TimeMapping(
            roundings.reversed().stream()
                .map(rounding -> new Rounding(rounding.sizeMillis(), true))
                .toList()));
  }

  /** For a mapping that only rounds down, returns the least timestamp that does not overflow. */
  public long getMinInput() {
    long time = Long.MIN_VALUE;
    for (Rounding rounding : roundings.reversed()) {
      long remainder = Math.floorMod(time, rounding.sizeMillis());
      time += remainder == 0 ? 0 : rounding.sizeMillis() - remainder;
    }
    return time;
  }

  /** Returns the largest window size, or 1 for the identity. */
  public long getGranularityMillis() {
    long granularity = 1;
    for (Rounding rounding : roundings) {
      granularity = Math.max(granularity, rounding.sizeMillis());
    }
    return granularity;
  }
}
