package io.sealflow.columnar.time;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A time zone with its rules. Those change between JDKs, so a deployment stores them, and all its
 * replicas compute the same windows.
 *
 * @param rules the first offset in seconds, then a line for each transition and each yearly rule
 */
public record StoredZone(String id, String rules) {
  private static final String TRANSITION = "transition";
  private static final String YEARLY = "yearly";
  private static final String ANY_DAY = "ANY";
  private static final Map<String, ZoneRules> PARSED_RULES = new ConcurrentHashMap<>();

  /** Returns the text form of {@code rules}. */
  public static String formatRules(ZoneRules rules) {
    List<ZoneOffsetTransition> transitions = rules.getTransitions();
    List<String> lines = new ArrayList<>();
    lines.add(
        joinWords(
            transitions.isEmpty()
                ? rules.getOffset(Instant.EPOCH).getTotalSeconds()
                : transitions.get(0).getOffsetBefore().getTotalSeconds()));
    for (ZoneOffsetTransition transition : transitions) {
      lines.add(
          joinWords(
              TRANSITION,
              transition.toEpochSecond(),
              transition.getOffsetAfter().getTotalSeconds()));
    }
    for (ZoneOffsetTransitionRule rule : rules.getTransitionRules()) {
      lines.add(
          joinWords(
              YEARLY,
              rule.getMonth(),
              rule.getDayOfMonthIndicator(),
              Objects.toString(rule.getDayOfWeek(), ANY_DAY),
              rule.getLocalTime(),
              rule.isMidnightEndOfDay(),
              rule.getTimeDefinition(),
              rule.getStandardOffset().getTotalSeconds(),
              rule.getOffsetBefore().getTotalSeconds(),
              rule.getOffsetAfter().getTotalSeconds()));
    }
    return String.join("\n", lines);
  }

  public ZoneRules getZoneRules() {
    return PARSED_RULES.computeIfAbsent(rules, StoredZone::parseRules);
  }

  @Override
  public String toString() {
    return id;
  }

  private static String joinWords(Object... words) {
    return Stream.of(words).map(Object::toString).collect(Collectors.joining(" "));
  }

  private static ZoneRules parseRules(String text) {
    List<String> lines = text.lines().toList();
    ZoneOffset first = parseOffset(lines.get(0));
    ZoneOffset current = first;
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    List<ZoneOffsetTransitionRule> yearlyRules = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      String[] words = line.split(" ", -1);
      if (words[0].equals(TRANSITION)) {
        transitions.add(
            ZoneOffsetTransition.of(
                LocalDateTime.ofEpochSecond(Long.parseLong(words[1]), 0, current),
                current,
                parseOffset(words[2])));
        current = transitions.get(transitions.size() - 1).getOffsetAfter();
      } else {
        yearlyRules.add(
            ZoneOffsetTransitionRule.of(
                Month.valueOf(words[1]),
                Integer.parseInt(words[2]),
                words[3].equals(ANY_DAY) ? null : DayOfWeek.valueOf(words[3]),
                LocalTime.parse(words[4]),
                Boolean.parseBoolean(words[5]),
                ZoneOffsetTransitionRule.TimeDefinition.valueOf(words[6]),
                parseOffset(words[7]),
                parseOffset(words[8]),
                parseOffset(words[9])));
      }
    }
    return ZoneRules.of(first, first, List.of(), transitions, yearlyRules);
  }

  private static ZoneOffset parseOffset(String seconds) {
    return ZoneOffset.ofTotalSeconds(Integer.parseInt(seconds));
  }
}
