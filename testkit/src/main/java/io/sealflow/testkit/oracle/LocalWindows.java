package io.sealflow.testkit.oracle;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The windows of a time zone, from the instants that each local start has. */
record LocalWindows(ZoneRules rules, long sizeMillis) {
  /** Returns the latest start up to {@code time}. */
  long findStart(long time) {
    // If the clock was set back, the last start may be one that it showed before that.
    ZoneOffsetTransition transition =
        rules.previousTransition(Instant.ofEpochMilli(time).plusMillis(1));
    return LongStream.of(
            time, transition == null ? time : transition.getInstant().toEpochMilli() - 1)
        .mapToObj(this::getLocalStart)
        .flatMap(this::getInstants)
        .mapToLong(Instant::toEpochMilli)
        .filter(start -> start <= time)
        .max()
        .orElseThrow();
  }

  private LocalDateTime getLocalStart(long time) {
    long local =
        Math.addExact(time, rules.getOffset(Instant.ofEpochMilli(time)).getTotalSeconds() * 1000L);
    return LocalDateTime.ofInstant(
        Instant.ofEpochMilli(Math.subtractExact(local, Math.floorMod(local, sizeMillis))),
        ZoneOffset.UTC);
  }

  private Stream<Instant> getInstants(LocalDateTime start) {
    ZoneOffsetTransition transition = rules.getTransition(start);
    if (transition != null && transition.isGap()) {
      return Stream.of(transition.getInstant());
    }
    boolean isRepeated =
        transition != null && sizeMillis <= transition.getDuration().abs().toMillis();
    return rules.getValidOffsets(start).stream().limit(isRepeated ? 2 : 1).map(start::toInstant);
  }
}
