package io.sealflow.testkit.plan;

import java.util.Random;

/**
 * Pipelines that compute, compare and aggregate decimals of several scales, some near their limit.
 */
final class RandomDecimals {
  /** The decimal fields, which a map derives from those of {@link RandomSources}. */
  static final String AMOUNTS =
      """
      type: map, input: both, add: {d: "CAST(v AS decimal(18, 2)) * 1.25", r: "round(CAST(o AS decimal(18, 0)) / 7, 6)", \
      p: "CAST(abs(v) AS decimal(18, 1))", big: "CAST(v AS decimal(18, 2)) * 700000000000000"}""";

  private final Random random;
  private final boolean hasAggregates;

  private RandomDecimals(Random random, boolean hasAggregates) {
    this.random = random;
    this.hasAggregates = hasAggregates;
  }

  /** Returns a component that reads the stream {@code amounts}, which the analyzer may reject. */
  static String generateDefinition(Random random) {
    RandomDecimals scalars = new RandomDecimals(random, false);
    RandomDecimals groups = new RandomDecimals(random, true);
    String gate = groups.choose("[k, w100]", "[d, w100]", "[r, w10]", "[k]");
    return "input: amounts, type: "
        + switch (random.nextInt(5)) {
          case 0 ->
              "map, select: {id: id, x: \"%s\", y: \"CAST(%s AS %s)\"}"
                  .formatted(
                      scalars.createValue(3),
                      scalars.createValue(2),
                      scalars.choose("string", "int64", "float64"));
          case 1 ->
              "aggregate, by: %s, emit: %s, compute: {x: \"%s\", n: count(distinct d), y: avg(big)}"
                  .formatted(gate, groups.choose("final", "running"), groups.createValue(2));
          case 2 ->
              "aggregate, by: [k], sliding: {time: ts, size: 30ms, every: 10ms}, compute: {x: \"%s\"}"
                  .formatted(groups.createValue(1));
          default ->
              "threshold, by: %s, when: \"%s %s %s\"%s"
                  .formatted(
                      gate,
                      groups.createValue(1),
                      groups.choose(">", ">=", "<", "="),
                      groups.choose("30", "12.5", "-3.00001", "9999999999999999.99"),
                      groups.choose("", "", ", order_by: [ts, id], select: {x: sum(d)}"));
        };
  }

  private String createValue(int depth) {
    if (depth == 0 || random.nextInt(4) == 0) {
      String field = choose("d", "r", "p", "p", "big");
      return hasAggregates
          ? choose("sum(%s)", "sum(%s)", "min(%s)", "max(%s)", "round(avg(%s), 3)").formatted(field)
          : field;
    }
    return choose(
            "(%s + %s)",
            "(%s - %s)",
            "(%s * %s)",
            "(%s %% %s)",
            "round(%s / %s, 2)",
            "least(%s, %s)",
            "coalesce(%s, %s)",
            "round(%s, 1)",
            "round(%s, -1)",
            "floor(%s)",
            "ceil(%s)",
            "abs(%s)",
            "(0 + -%s)",
            "(%s * 0.015)",
            "(%s * 1000)",
            "CAST(%s / %s * 2 AS decimal(18, 3))",
            "CAST(%s AS decimal(18, 9))")
        .formatted(createValue(depth - 1), createValue(depth - 1));
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
