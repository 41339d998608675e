package io.sealflow.testkit.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.time.StoredZone;
import io.sealflow.columnar.time.ZonedWindows;
import io.sealflow.model.Durations;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalWindowsTest {
  private static final long HOUR = 3_600_000;

  /**
   * Around every change of every zone since 1970, and of some years that its yearly rules cover.
   */
  @ParameterizedTest
  @ValueSource(longs = {HOUR / 6, 3 * HOUR / 4, HOUR, 2 * HOUR, 24 * HOUR, 7 * 24 * HOUR})
  void storedZonesGiveTheWindowsOfTheOracle(long sizeMillis) {
    Random random = new Random(sizeMillis);
    for (String id : new TreeSet<>(ZoneId.getAvailableZoneIds())) {
      ZoneRules rules = ZoneId.of(id).getRules();
      ZonedWindows windows =
          new ZonedWindows(new StoredZone(id, StoredZone.formatRules(rules)), sizeMillis);
      LocalWindows oracle = new LocalWindows(rules, sizeMillis);
      for (ZoneOffsetTransition change = rules.nextTransition(Instant.EPOCH);
          change != null && change.getDateTimeAfter().getYear() < 2045;
          change = rules.nextTransition(change.getInstant())) {
        long time =
            change.getInstant().toEpochMilli()
                + random.nextLong(-2, 8) * HOUR / 4
                - random.nextInt(2);
        long start = windows.roundDown(time);
        long next = windows.roundUp(time + 1);
        if (start != oracle.findStart(time)
            || start != oracle.findStart(next - 1)
            || next != oracle.findStart(next)) {
          throw new AssertionError(
              "%s at %s: window from %d to %d"
                  .formatted(id, Instant.ofEpochMilli(time), start, next));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "America/New_York, 1d, 2026-03-08T12:00:00Z, 2026-03-08T05:00:00Z, 2026-03-09T04:00:00Z",
    "America/New_York, 1d, 2026-11-01T12:00:00Z, 2026-11-01T04:00:00Z, 2026-11-02T05:00:00Z",
    "America/New_York, 1h, 2026-11-01T06:30:00Z, 2026-11-01T06:00:00Z, 2026-11-01T07:00:00Z",
    "America/Havana, 1d, 2025-11-02T12:00:00Z, 2025-11-02T04:00:00Z, 2025-11-03T05:00:00Z",
    "America/Sao_Paulo, 1d, 2018-11-04T12:00:00Z, 2018-11-04T03:00:00Z, 2018-11-05T02:00:00Z",
    "+05:30, 1h, 2026-01-01T00:00:00Z, 2025-12-31T23:30:00Z, 2026-01-01T00:30:00Z"
  })
  void windowFollowsTheLocalClock(
      ZoneId zone, String size, Instant time, Instant start, Instant end) {
    ZonedWindows windows =
        new ZonedWindows(
            new StoredZone(zone.getId(), StoredZone.formatRules(zone.getRules())),
            Durations.parseMillis(size).orElseThrow());

    assertThat(windows.roundDown(time.toEpochMilli())).isEqualTo(start.toEpochMilli());
    assertThat(windows.roundUp(time.toEpochMilli())).isEqualTo(end.toEpochMilli());
  }
}
