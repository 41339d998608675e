package io.sealflow.testkit.plan;

import java.util.Random;

/** Conditions of thresholds on both sides of the boundary between confluent and order-sensitive. */
record RandomConditions(Random random) {
  /** Returns a threshold without {@code select}, whose groups have few records each. */
  static String generateDefinition(Random random) {
    RandomConditions conditions = new RandomConditions(random);
    return "type: threshold, input: %s, by: %s, order_by: [ts], when: \"%s\""
        .formatted(
            conditions.choose("a", "positive", "positive"),
            conditions.choose("[k, j, w100]", "[k, j, o, w70]", "[s, j, w10]"),
            conditions.createCondition(2));
  }

  private String createCondition(int depth) {
    if (depth > 0 && random.nextInt(3) == 0) {
      return "%s(%s %s %s)"
          .formatted(
              choose("", "", "NOT "),
              createCondition(depth - 1),
              choose("AND", "OR"),
              createCondition(depth - 1));
    }
    String operator = choose(">", ">=", ">=", "<", "<=", "=", "<>");
    return switch (random.nextInt(8)) {
      case 0 ->
          choose(
              "j = 1",
              "v > 9",
              "o IS NULL",
              "10 / j > 5",
              "10 / v > 5",
              "v % 4 = 1",
              "sum(o) IS NULL",
              "max(o) IS NOT NULL",
              "max(v > 9)");
      case 1, 2 ->
          "%s %s %d"
              .formatted(
                  choose(
                      "count(*)",
                      "count(o)",
                      "count(distinct v)",
                      "count(*) FILTER (WHERE v > 5)",
                      "count(*) % 3"),
                  operator,
                  random.nextInt(4));
      default ->
          "%s %s %s"
              .formatted(
                  createValue(2),
                  operator,
                  choose("0", "3", "12", "-4", "j", "20 / j", createAggregate()));
    };
  }

  private String createValue(int depth) {
    if (depth == 0 || random.nextBoolean()) {
      return createAggregate();
    }
    return choose(
            "(%s + %s)",
            "(%s - %s)",
            "(%s * %s)",
            "(%s / %s)",
            "(-%s)",
            "least(%s, %s)",
            "greatest(%s, %s)",
            "coalesce(%s, %s)",
            "abs(%s)")
        .formatted(
            createValue(depth - 1),
            choose("0", "2", "5", "-2", "j", "3074457345618258602", createAggregate()));
  }

  private String createAggregate() {
    String argument =
        choose(
            "v",
            "v",
            "o",
            "-v",
            "abs(v)",
            "v + 5",
            "v - 1",
            "v * v",
            "v % 3",
            "v / 2",
            "least(v, 0)",
            "greatest(v, 0)",
            "CASE WHEN v > 0 THEN v ELSE 0 END",
            "CASE WHEN v < 0 THEN 1 ELSE v END",
            "CASE WHEN o > 1 THEN v ELSE 0 END",
            "CAST(v > 3 AS int64)");
    return "%s(%s)%s"
        .formatted(
            choose("sum", "sum", "sum", "count", "min", "max"),
            argument,
            choose(
                "",
                "",
                "",
                " FILTER (WHERE v > -1)",
                " FILTER (WHERE v > -2)",
                " FILTER (WHERE v IN (2, 4) OR v > 7.5)",
                " FILTER (WHERE v > 3 OR j = 1)",
                " FILTER (WHERE NOT v > 0)"));
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
