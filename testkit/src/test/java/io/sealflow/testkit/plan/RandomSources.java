package io.sealflow.testkit.plan;

import java.util.List;
import java.util.Random;

/**
 * Sources with the same fields, so that any two can be united or joined, but with different seals,
 * optional keys, and time fields that are derived in different ways.
 */
final class RandomSources {
  /** Changes of New York's offset in 2026, to which the times of a workload are shifted. */
  private static final long SPRING_FORWARD = 1_772_953_200_000L;

  private static final long FALL_BACK = 1_793_512_800_000L;

  /** A source of timestamps in milliseconds, with windows that do not all nest. */
  private static final TimeFields MILLISECONDS =
      new TimeFields(
          "ts: timestamp",
          "w10: \"window(ts, '10ms')\", w70: \"window(ts, '70ms')\", w100: \"window(ts, '100ms')\"");

  private static final TimeFields SENT_WINDOW =
      new TimeFields("w100: timestamp", "ts: w100, w10: w100, w70: \"window(w100, '70ms')\"");

  private static final List<TimeFields> OTHER_TIME_FIELDS =
      List.of(
          new TimeFields(
              "ts: timestamp",
              "w10: \"window(ts + 3, '10ms')\", w70: \"ts - 35\", w100: \"window(ts - 30, '100ms') + 30\""),
          new TimeFields(
              "ts: timestamp",
              "w10: \"window(ts, '10ms')\", w70: \"%s\", w100: \"%s\""
                  .formatted(
                      formatLocalWindow(70, SPRING_FORWARD), formatLocalWindow(110, FALL_BACK))),
          SENT_WINDOW,
          new TimeFields(
              "w10: timestamp",
              "ts: w10, w70: \"window(ts, '70ms')\", w100: \"window(ts, '100ms')\""),
          new TimeFields(
              "ts: timestamp",
              "w10: \"window(ts, '30ms')\", w70: \"window(w10, '70ms')\", w100: \"window(w70, '100ms')\""),
          new TimeFields(
              "ts: timestamp, w70: timestamp",
              "w10: \"window(ts, '10ms')\", w100: \"window(ts, '50ms')\""));

  private static final List<String> SEALS =
      List.of(
          "[k, w10]",
          "[k, w10]",
          "[k, ts]",
          "[k, ts]",
          "[ts]",
          "[ts]",
          "[w10]",
          "[s, w100]",
          "[k, s, ts]",
          "[w70]",
          "[k]",
          "[]",
          "[]",
          "");

  private record TimeFields(String sent, String derived) {}

  private RandomSources() {}

  /** Returns the entry of a random source in {@code sources}. */
  static String generateSource(Random random, String name) {
    return generateSource(random, name, SEALS.get(random.nextInt(SEALS.size())));
  }

  /** Returns the entry of a random source with {@code seal}. */
  static String generateSource(Random random, String name, String seal) {
    TimeFields times =
        random.nextBoolean()
            ? MILLISECONDS
            : OTHER_TIME_FIELDS.get(random.nextInt(OTHER_TIME_FIELDS.size()));
    return formatSource(name, seal, times, !seal.contains("k") && random.nextBoolean())
        .replace(
            "timestamp", random.nextInt(3) == 0 ? "{type: timestamp, precision: ms}" : "timestamp");
  }

  /** Returns the entry of a source that sends only the window w100, and is sealed by it. */
  static String formatWindowSource(String name) {
    return formatSource(name, "[w100]", SENT_WINDOW, false);
  }

  /** Returns the entry of a source with timestamps in milliseconds and a required key. */
  static String formatSource(String name, String seal) {
    return formatSource(name, seal, MILLISECONDS, false);
  }

  private static String formatLocalWindow(int sizeMillis, long transition) {
    return "window(ts + %1$d, '%2$dms', 'America/New_York') - %1$d"
        .formatted(transition - 100, sizeMillis);
  }

  private static String formatSource(
      String name, String seal, TimeFields times, boolean isKeyOptional) {
    return """
          %s:
            fields: {id: int64, %s, k: {type: int64, optional: %s}, j: int64, u: {type: int64, unique: %s}, v: int64, s: string, f: float64, o: {type: int64, optional: true}}
            derived: {%s}
            %s
        """
        .formatted(
            name,
            times.sent(),
            isKeyOptional,
            name.equals("a"),
            times.derived(),
            seal.isEmpty() ? "" : "seal: " + seal);
  }
}
