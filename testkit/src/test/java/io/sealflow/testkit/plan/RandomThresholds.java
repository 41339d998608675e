package io.sealflow.testkit.plan;

import java.util.Random;

/** Thresholds over the sources of {@link RandomPipelines}, with nulls, filters and overflow. */
final class RandomThresholds {
  private static final String HUGE_VALUE =
      "CASE WHEN v > 12 THEN 9223372036854775807 WHEN v < -3 THEN -9223372036854775808 ELSE v END";

  private final Random random;

  private RandomThresholds(Random random) {
    this.random = random;
  }

  /** Returns a component definition, which the analyzer may reject. */
  static String generateDefinition(Random random) {
    return new RandomThresholds(random).createDefinition();
  }

  /** As {@link #generateDefinition}, for a threshold that probably ignores some rows. */
  static String generateSelectiveDefinition(Random random) {
    return new RandomThresholds(random).createSelectiveDefinition();
  }

  private String createSelectiveDefinition() {
    return ("type: threshold, input: %s, by: %s, order_by: [ts, id], release: %s,"
            + " when: \"%s %s %s\", select: {first: \"%s\"}")
        .formatted(
            choose("a", "positive", "both"),
            choose("[k, w100]", "[s, w70]", "[k]"),
            choose("partition", "prefix"),
            createExtremeComparison(),
            choose("AND", "OR", "AND NOT"),
            choose(createExtremeComparison(), "count(*) FILTER (WHERE j = 1) >= 2"),
            choose("1", "id", "id", "max(v)", "sum(v) FILTER (WHERE j = 0)"));
  }

  private String createExtremeComparison() {
    String aggregate =
        "%s(%s)%s"
            .formatted(
                choose("min", "max"), choose("v", "o", "f"), choose("", " FILTER (WHERE j = 1)"));
    String operator = choose(" < ", " <= ", " > ", " >= ", " = ");
    int bound = random.nextInt(0, 12);
    return random.nextBoolean() ? aggregate + operator + bound : bound + operator + aggregate;
  }

  private String createDefinition() {
    return ("type: threshold, input: %s, by: %s, order_by: %s, release: %s, when: \"%s\","
            + " select: {crossing: id, first: \"%s\", second: \"%s\"}")
        .formatted(
            choose("a", "both", "positive"),
            choose("[k, w100]", "[k, w70]", "[s, w100]", "[k]", "[k, o, w100]", "[w100]"),
            choose("[ts, id]", "[ts, id]", "[ts]", "[w10, v desc]", "[id]"),
            choose("partition", "partition", "prefix"),
            createCondition(2),
            createAggregate(),
            choose(createAggregate(), "max(s)", "min(f)", "avg(o)"));
  }

  private String createCondition(int depth) {
    if (depth > 0 && random.nextInt(3) == 0) {
      return "(%s %s %s)"
          .formatted(createCondition(depth - 1), choose("AND", "OR"), createCondition(depth - 1));
    }
    return switch (random.nextInt(10)) {
      case 0 -> choose("s = 's1'", "100 / v > 9", "sum(o) IS NULL", "NOT count(*) < 4");
      case 1 -> createValue(2) + " " + choose("<", "<=") + " " + random.nextInt(-6, 2);
      case 2 -> createValue(1) + " " + choose(">", "<=", "=", "<>") + " " + createValue(1);
      default -> createValue(2) + " " + choose(">", ">=", "=") + " " + random.nextInt(3, 40);
    };
  }

  private String createValue(int depth) {
    if (depth == 0 || random.nextInt(3) > 0) {
      return random.nextInt(10) == 0 ? choose("v", "o") : createAggregate();
    }
    String operand =
        choose("+ " + createValue(0), "- " + createValue(0), "* 3", "/ 2", "* 3074457345618258602");
    return "(" + createValue(depth - 1) + " " + operand + ")";
  }

  private String createAggregate() {
    return "%s(%s)%s"
        .formatted(
            choose("sum", "sum", "sum", "count", "min", "max"),
            choose("v", "v", "v", "o", HUGE_VALUE),
            choose("", "", " FILTER (WHERE j = 1)", " FILTER (WHERE o > 0)"));
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
