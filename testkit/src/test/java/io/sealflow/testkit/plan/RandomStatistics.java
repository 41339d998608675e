package io.sealflow.testkit.plan;

import java.util.Random;

/**
 * Every kind of aggregate and threshold with variances, sketches, {@code arg_min} and {@code
 * arg_max}, over the fields of {@link RandomDecimals#AMOUNTS}.
 */
record RandomStatistics(Random random) {
  /** Returns a component that reads the stream {@code amounts}, which the analyzer may reject. */
  String createDefinition() {
    String gate = choose("[k, w100]", "[s, w10]", "[w100]", "[k]");
    if (random.nextInt(4) == 0) {
      return "type: threshold, input: amounts, by: %s, when: \"%s\"%s"
          .formatted(
              gate,
              choose(
                  createCondition(),
                  createCondition() + choose(" AND ", " OR ") + createCondition()),
              choose("", ", order_by: [ts, id], select: {x: \"%s\"}".formatted(createAggregate())));
    }
    return "type: aggregate, input: amounts, by: %s, compute: {x: \"%s\", y: \"%s\", z: \"%s\"}"
        .formatted(
            choose(
                gate,
                gate,
                gate + ", emit: running",
                "[k], emit: running, every: 10ms, ttl: 25ms",
                "[k], sliding: {time: ts, size: 100ms, every: 10ms}",
                "[s], sliding: {time: ts, size: 30ms, every: 10ms}",
                "[j], rolling: {time: ts, size: 40ms}",
                "[k], rolling: {time: ts, size: 4ms}",
                "[k], session: {time: ts, gap: 10ms}"),
            createAggregate(),
            createAggregate(),
            choose("count(*)", "count(*)", "sum(f)", "count(distinct v)", createAggregate()));
  }

  private String createCondition() {
    return choose(
        "approx_count_distinct(%s) %s 4".formatted(chooseValue(), choose(">=", ">=", "=", "<")),
        "%s(%s) > 4".formatted(choose("variance", "stddev_pop"), chooseNumber()),
        "approx_percentile(%s, 0.5) > 6".formatted(chooseNumber()),
        "arg_max(v, %s) > 9".formatted(chooseValue()),
        createAggregate() + " IS NOT NULL",
        "sum(v) > 30");
  }

  private String createAggregate() {
    return choose(
            "%s(%s)"
                .formatted(choose("var_pop", "var_samp", "stddev_pop", "stddev"), chooseNumber()),
            "%s(%s, %s)".formatted(choose("arg_min", "arg_max"), chooseValue(), chooseValue()),
            "approx_percentile(%s, %s)"
                .formatted(chooseNumber(), choose("0", "0.07", "0.5", "0.95", "1")),
            "approx_count_distinct(%s)".formatted(chooseValue()))
        + choose("", "", " FILTER (WHERE j = 1)");
  }

  private String chooseNumber() {
    return choose(
        "v",
        "o",
        "f",
        "d",
        "r",
        "id",
        "big",
        "100 / v",
        "v * 600000000000000000",
        "f * 1e154",
        "f * 1e-160",
        "id * 1.005e0",
        "CAST(v AS float64) + 1e15");
  }

  private String chooseValue() {
    return choose("v", "o", "s", "ts", "f", "d", "j = 1", "100 / v");
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
