package io.sealflow.testkit.plan;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Built-ins with {@code ttl}, {@code every}, {@code rolling}, {@code session} or {@code stream},
 * over the fields of {@link RandomSources}.
 */
record RandomEventTimeComponents(Random random, String input, List<String> gate, String time) {
  /** Returns a component definition, which the analyzer may reject. */
  String createDefinition(String otherInput) {
    String head =
        "input: %s, by: %s%s, type: "
            .formatted(
                input,
                gate,
                choose("", "", ", order_by: [" + time + "]", ", order_by: [" + time + ", v desc]"));
    String ttl = ", ttl: " + chooseDuration();
    String every = ", every: " + chooseDuration();
    return switch (random.nextInt(14)) {
      case 0 -> head + choose("distinct", "deduplicate", "sequence") + ttl;
      case 1 ->
          head
              + "threshold, when: \"%s\"%s%s"
                  .formatted(
                      choose(
                          "count(*) >= 3",
                          "count(distinct v) = 3",
                          "sum(v) > 20",
                          "max(v) > 10",
                          "100 / sum(v) > 9"),
                      choose("", ", select: {ts: ts, v: sum(v)}"),
                      ttl);
      case 2, 3 -> createJoin(otherInput) + ttl;
      case 12, 13 ->
          "type: lookup, input: %s, stream: %s, on: %s%s"
              .formatted(input, otherInput, gate, choose("", "", ttl));
      case 4, 5, 6 ->
          head
              + "aggregate, emit: running"
              + createResults(true)
              + choose(ttl, every, every, ttl + every);
      case 7, 8, 9 ->
          head
              + "aggregate, rolling: {time: %s, size: %s}".formatted(time, chooseDuration())
              + createResults(true)
              + choose("", "", "", every);
      default ->
          head
              + "aggregate, session: {time: %s, gap: %s}".formatted(time, chooseDuration())
              + createResults(false);
    };
  }

  private String createJoin(String right) {
    String kind = choose("inner", "left, release: prefix", "anti, release: prefix", "latest");
    // Without a selective key, later joins would grow exponentially.
    List<String> on =
        Stream.concat(gate.stream(), Stream.of("v").filter(_ -> !kind.equals("latest"))).toList();
    return "type: join, kind: %s, inputs: {left: %s, right: %s}, on: %s"
        .formatted(kind, input, right, on);
  }

  private String createResults(boolean isRunning) {
    String current =
        choose(
            "",
            ", ts: ts",
            ", id: id, ts: ts, w10: w10, previous: \"lag(%s)%s\""
                .formatted(choose("v", "o", "s", "ts"), chooseFilter()));
    return ", compute: {v: count(*), x: \"%s\", y: \"%s\"%s}%s"
        .formatted(
            createAggregate(),
            createAggregate(),
            isRunning ? current : "",
            choose("", "", ", having: v > 1", ", having: 10 / (v - 2) > 1"));
  }

  private String createAggregate() {
    return choose(
            "sum(v)",
            "sum(o)",
            "avg(v)",
            "count(o)",
            "sum(f)",
            "avg(f)",
            "min(v)",
            "max(f)",
            "max(s)",
            "min(ts)",
            "max(o)",
            "count(distinct v)",
            "count(distinct s)",
            "sum(100 / v)",
            "sum(v * 600000000000000000)",
            "sum(CAST(v AS decimal(18, 2)) * 700000000000000)",
            "sum(v * 1e307)")
        + chooseFilter();
  }

  private String chooseFilter() {
    return choose("", "", " FILTER (WHERE j = 1)");
  }

  private String chooseDuration() {
    return choose("1ms", "2ms", "4ms", "10ms", "25ms", "70ms", "200ms");
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
