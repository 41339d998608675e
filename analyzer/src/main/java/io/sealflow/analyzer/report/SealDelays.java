package io.sealflow.analyzer.report;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Pipeline;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Source;
import java.math.BigInteger;
import java.time.Instant;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Computes how long after a record's event time a seal term closes for it, at most. */
public final class SealDelays {
  /** Window sizes that repeat only after more windows than this get an upper bound instead. */
  private static final int MAX_WINDOW_COUNT = 2048;

  /**
   * A zone's changes of offset are sampled in the year after this time, which its current rules
   * govern.
   */
  private static final Instant SAMPLED_YEAR = Instant.parse("2040-01-01T00:00:00Z");

  /** A field's value, and its least open value, as functions of event time and sealed time. */
  private record Mappings(TimeMapping window, TimeMapping closing) {
    LongStream getWindowSizes() {
      return LongStream.concat(window.getWindowSizes(), closing.getWindowSizes());
    }
  }

  private final Map<String, Long> markGranularities = new HashMap<>();
  private final Map<Mappings, Long> delays = new HashMap<>();

  public SealDelays(Pipeline pipeline) {
    for (Source source : pipeline.sources()) {
      Optional.ofNullable(source.seal())
          .map(Source.Seal::time)
          .ifPresent(time -> markGranularities.put(source.name(), time.getGranularityMillis()));
    }
  }

  /** Returns the delay, or a constant of {@link Wait} if no clock bounds it. */
  public long getDelayMillis(SealTerm term) {
    if (term.awaitsEndOfStream()) {
      return Wait.UNTIL_END_OF_STREAM;
    }
    TimeMapping marks =
        TimeMapping.IDENTITY.appendWindow(markGranularities.getOrDefault(term.source(), 1L));
    return term.timeFields().stream()
        .mapToLong(
            field ->
                delays.computeIfAbsent(
                    new Mappings(field.window(), marks.append(field.closing())),
                    SealDelays::computeDelay))
        .min()
        .orElse(Wait.UNTIL_KEY_IS_SEALED);
  }

  /** The delays repeat with the least common multiple of all sizes, apart from a zone's changes. */
  private static long computeDelay(Mappings field) {
    BigInteger period =
        field
            .getWindowSizes()
            .mapToObj(BigInteger::valueOf)
            .reduce(
                BigInteger.ONE,
                (first, second) -> first.multiply(second).divide(first.gcd(second)));
    long largestSize = field.getWindowSizes().max().orElse(1);
    long delay;
    if (period.compareTo(
                BigInteger.valueOf(largestSize).multiply(BigInteger.valueOf(MAX_WINDOW_COUNT)))
            > 0
        || period.bitLength() > Long.SIZE - 4) {
      delay = getUpperBound(field);
    } else {
      delay =
          LongStream.concat(
                  LongStream.of(0),
                  findTransitions(field.closing().append(field.window().invert())))
              .map(
                  time ->
                      findLongestDelay(
                          field,
                          new TimeMapping.Shift(-period.longValue() - largestSize).apply(time),
                          new TimeMapping.Shift(period.longValue() + largestSize).apply(time)))
              .max()
              .orElseThrow();
    }
    return Math.clamp(delay, 1, Wait.UNTIL_KEY_IS_SEALED - 1);
  }

  /** Follows the earliest open record from one close to the next, between two sealed times. */
  private static long findLongestDelay(Mappings field, long fromTime, long toTime) {
    TimeMapping firstOpenTime = field.closing().append(field.window().invert());
    long longest = 0;
    for (long sealedTime = fromTime; sealedTime <= toTime; ) {
      long eventTime = firstOpenTime.apply(sealedTime);
      sealedTime =
          Math.max(
              sealedTime + 1, field.closing().findFirstTimeAbove(field.window().apply(eventTime)));
      longest = Math.max(longest, (long) ((double) sealedTime - (double) eventTime));
    }
    return longest;
  }

  /** Each rounding holds a time back by less than its size. */
  private static long getUpperBound(Mappings field) {
    double shiftMillis =
        (double) field.window().retainShifts().apply(0)
            - (double) field.closing().retainShifts().apply(0);
    return (long) (field.closing().getWindowSizes().asDoubleStream().sum() + shiftMillis);
  }

  /** Returns the inputs of {@code mapping} at which one of its zones changes its offset. */
  private static LongStream findTransitions(TimeMapping mapping) {
    LongStream.Builder times = LongStream.builder();
    TimeMapping inverseShifts = TimeMapping.IDENTITY;
    for (TimeMapping.Step step : mapping.steps()) {
      if (step instanceof TimeMapping.Shift shift) {
        inverseShifts = inverseShifts.appendShift(-shift.millis());
      } else if (step instanceof TimeMapping.ZonedRounding rounding) {
        sampleTransitions(rounding.zone().getZoneRules()).map(inverseShifts::apply).forEach(times);
      }
    }
    return times.build().distinct();
  }

  private static LongStream sampleTransitions(ZoneRules rules) {
    return Stream.iterate(
            rules.nextTransition(SAMPLED_YEAR),
            Objects::nonNull,
            last -> rules.nextTransition(last.getInstant()))
        .limit(2)
        .mapToLong(transition -> transition.getInstant().toEpochMilli());
  }
}
