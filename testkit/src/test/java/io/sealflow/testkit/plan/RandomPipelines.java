package io.sealflow.testkit.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.SealTerm;
import io.sealflow.model.expression.DatePart;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.model.load.PipelineLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;

/** Generates pipelines by adding random components, and keeps those that the analyzer accepts. */
final class RandomPipelines {

  private final Random random;
  private final StringBuilder text = new StringBuilder("pipeline: random\nsources:\n");
  private final List<StreamAnalysis> streams = new ArrayList<>();

  private RandomPipelines(Random random) {
    this.random = random;
  }

  /** Returns the text of a pipeline in which every component's output is a sink. */
  static String generateText(Random random, int componentCount) {
    RandomPipelines pipelines = new RandomPipelines(random);
    pipelines.addSources();
    return pipelines.generate(componentCount);
  }

  /** Returns the text of a pipeline with one random threshold, and perhaps an aggregate. */
  static String generateThreshold(Random random, Function<Random, String> definitions) {
    RandomPipelines pipelines;
    String definition;
    do {
      definition = definitions.apply(random);
      pipelines = new RandomPipelines(random);
      pipelines.addSources();
    } while (!pipelines.tryAdd("crossings", definition));
    if (random.nextBoolean()) {
      // An aggregate of the same groups shares the threshold's table.
      String groups =
          definition.substring(definition.indexOf("input"), definition.indexOf("order_by"));
      pipelines.tryAdd(
          "totals", groups + "type: aggregate, compute: {n: count(*), v: sum(o), f: max(f)}");
    }
    return pipelines.generate(0);
  }

  /**
   * Returns the text of a pipeline with a chain of components behind a join on a window, which its
   * inputs derive or shift differently.
   */
  static String generateJoinChain(Random random) {
    RandomPipelines pipelines;
    do {
      pipelines = new RandomPipelines(random);
      pipelines.addSources(
          RandomSources.generateSource(random, "a"),
          random.nextBoolean()
              ? RandomSources.generateSource(random, "b")
              : RandomSources.formatWindowSource("b"));
    } while (!pipelines.tryAddWindowJoin());
    pipelines.tryAdd("numbered", "type: sequence, input: joined, by: [k, w100]");
    pipelines.addChain("joined", random.nextInt(1, 4));
    return pipelines.generate(0);
  }

  /**
   * Returns the text of a pipeline with a chain of components behind a sliding aggregate or an
   * interval join that seals of key ranges release.
   */
  static String generateTimeRangeChain(Random random) {
    RandomPipelines pipelines = new RandomPipelines(random);
    pipelines.addSources(
        RandomSources.formatSource("a", pipelines.choose(List.of("[k, ts]", "[k, w10]"))),
        RandomSources.formatSource(
            "b", pipelines.choose(List.of("[k, ts]", "[k, w10]", "[ts]", "[s, w100]"))));
    String definition;
    do {
      StreamAnalysis input = pipelines.chooseStream();
      definition =
          random.nextBoolean()
              ? "input: " + input.name() + ", type: " + pipelines.createSliding(input, "v")
              : pipelines.createIntervalJoin(input, pipelines.chooseStream());
    } while (!definition.matches(".*\\bk\\b.*") || !pipelines.tryAdd("ranged", definition));
    pipelines.addChain("ranged", random.nextInt(4));
    return pipelines.generate(0);
  }

  /**
   * Returns a pipeline with a component that is released by prefix behind a {@code seal: []}
   * source.
   */
  static String generateReferenceChain(Random random) {
    RandomPipelines pipelines;
    do {
      pipelines = new RandomPipelines(random);
      pipelines.addSources(
          RandomSources.generateSource(random, "a"),
          RandomSources.generateSource(random, "b", "[]"));
    } while (!pipelines.tryAddPrefixRelease());
    pipelines.addChain("sorted", random.nextInt(3));
    return pipelines.generate(0);
  }

  /** Returns a threshold that is monotone only because an inner join narrows its key. */
  static String generateJoinKeyThreshold(Random random) {
    RandomPipelines pipelines = new RandomPipelines(random);
    pipelines.addSources();
    pipelines.tryAdd("amounts", "type: distinct, input: positive, by: [v]");
    pipelines.tryAdd("joined", "type: join, inputs: {left: b, right: amounts}, on: [v]");
    pipelines.tryAdd(
        "crossings", "type: threshold, input: joined, by: [k, j, s], when: sum(v) > 20");
    return pipelines.generate(0);
  }

  /** Returns a pipeline that groups the pairs of an inner interval join by their right time. */
  static String generateRightTimeChain(Random random) {
    RandomPipelines pipelines;
    do {
      pipelines = new RandomPipelines(random);
      pipelines.addSources();
      int fromMillis = random.nextInt(-60, 30);
      List<String> times = List.of("ts", "ts", "w10", "w70");
      pipelines.tryAdd(
          "pairs",
          "type: join, inputs: {left: %s, right: %s}, on: [k, v], interval: {time: %s, right_time: %s, from: %dms, to: %dms}"
              .formatted(
                  pipelines.chooseStream().name(),
                  pipelines.chooseStream().name(),
                  pipelines.choose(times),
                  pipelines.choose(times),
                  fromMillis,
                  fromMillis + random.nextInt(110)));
      pipelines.tryAdd(
          "later",
          "type: map, input: pairs, select: {id: id, k: k, v: v, ts: right_ts, w10: right_w10, w100: right_w100}");
    } while (!pipelines.tryAdd(
        "counts", "type: aggregate, input: later, by: [w10], compute: {v: count(*)}"));
    pipelines.addChain("later", random.nextInt(3));
    return pipelines.generate(0);
  }

  /** Returns a pipeline with components that read decimals. */
  static String generateDecimals(Random random) {
    RandomPipelines pipelines = new RandomPipelines(random);
    pipelines.addSources();
    pipelines.tryAdd("amounts", RandomDecimals.AMOUNTS);
    for (int count = 0; count < 3; ) {
      count += pipelines.tryAdd("d" + count, RandomDecimals.generateDefinition(random)) ? 1 : 0;
    }
    pipelines.addChain("amounts", 1);
    return pipelines.generate(0);
  }

  /** Returns a pipeline with components that have variances, sketches and sort keys. */
  static String generateStatistics(Random random) {
    RandomPipelines pipelines = new RandomPipelines(random);
    pipelines.addSources();
    pipelines.tryAdd("amounts", RandomDecimals.AMOUNTS);
    for (int count = 0; count < 4; ) {
      count +=
          pipelines.tryAdd("d" + count, new RandomStatistics(random).createDefinition()) ? 1 : 0;
    }
    return pipelines.generate(0);
  }

  /** Returns a pipeline with a chain of components behind calls of scalar functions. */
  static String generateFunctionCalls(Random random) {
    RandomPipelines pipelines = new RandomPipelines(random);
    pipelines.addSources();
    String part = DatePart.values()[random.nextInt(DatePart.values().length)].name();
    String definition =
        """
        type: map, input: both, add: {part: "date_part('%s', ts + v * 9876543210, 'America/New_York')", \
        text: "date_format(ts + o * 3600000, 'yyyy-MM-dd HH:mm:ss.SSS', '+05:45')", \
        piece: "split_part(s || 'a' || s, 'a', v %% 4)", digits: "regexp_extract(s || id, '([0-9])([1-5])?', 2)", \
        masked: "regexp_replace(s || id, '[0-4]|^', '*')", matches: "regexp_like(s, '^[a-b]')", angle: "degrees(atan2(-f, o)) + asin(v / 9.0) * acos(cos(f))", \
        slope: "sin(f) + tan(radians(v)) + atan(f)"}"""
            .formatted(part);
    if (!pipelines.tryAdd("calls", definition)) {
      throw new AssertionError("the analyzer rejects " + definition);
    }
    pipelines.addChain("calls", 1);
    return pipelines.generate(0);
  }

  /** Returns a pipeline with a chain of components behind one that follows event time. */
  static String generateEventTimeChain(Random random) {
    RandomPipelines pipelines;
    do {
      pipelines = new RandomPipelines(random);
      pipelines.addSources();
      pipelines.generate(random.nextInt(2));
    } while (!pipelines.tryAdd("timed", pipelines.createEventTimeComponent()));
    pipelines.tryAdd(
        "ends",
        "type: map, input: timed, add: {id: 0, ts: window_end, w100: \"window(window_end, '100ms')\"}");
    pipelines.addChain(
        pipelines.text.indexOf("  ends:") < 0 ? "timed" : "ends", "d", random.nextInt(3));
    return pipelines.generate(0);
  }

  private String createEventTimeComponent() {
    StreamAnalysis input = chooseStream();
    StreamAnalysis other = chooseStream();
    List<String> gate = chooseGate(input, other);
    if (random.nextInt(3) > 0) {
      gate.removeIf(name -> name.startsWith("w"));
    }
    return new RandomEventTimeComponents(random, input.name(), gate, chooseTime(input))
        .createDefinition(other.name());
  }

  private boolean tryAddPrefixRelease() {
    String definition =
        random.nextInt(4) == 0
            ? "type: join, kind: latest, inputs: {left: %s, right: %s}, on: [j]"
                .formatted(
                    choose(List.of("a", "both")), choose(List.of("positive", "both", "both")))
            : createComponent(choose(streams), choose(streams));
    return (definition.contains("release: prefix") || definition.endsWith("on: [j]"))
        && definition.matches(".*: (b|both)\\b.*")
        && tryAdd("sorted", definition);
  }

  private boolean tryAddWindowJoin() {
    String window = choose(List.of("w10", "w100", "w100"));
    tryAdd(
        "totals",
        "type: aggregate, input: b, by: [k, %s], compute: {bound: sum(v)}".formatted(window));
    tryAdd(
        "shifted",
        "type: map, input: totals, select: {k: k, %1$s: %1$s %2$s, bound: bound}"
            .formatted(window, choose(List.of("", "+ 100", "- 100", "+ 5000", "- 5000"))));
    String kind = choose(List.of("inner", "inner", "left", "anti", "latest"));
    String inputs = choose(List.of("left: a, right: shifted", "left: shifted, right: a"));
    return tryAdd(
        "joined",
        "type: join, kind: %s, inputs: {%s}, on: [k, %s]".formatted(kind, inputs, window));
  }

  private void addChain(String firstComponent, int componentCount) {
    addChain(firstComponent, "c", componentCount);
  }

  private void addChain(String firstComponent, String namePrefix, int componentCount) {
    for (int count = 0; count < componentCount; ) {
      String previous = count == 0 ? firstComponent : namePrefix + (count - 1);
      StreamAnalysis input =
          streams.stream()
              .filter(stream -> previous.equals(stream.component()))
              .findFirst()
              .orElseThrow();
      count += tryAdd(namePrefix + count, createComponent(input, chooseStream())) ? 1 : 0;
    }
  }

  private void addSources() {
    addSources(
        RandomSources.generateSource(random, "a"), RandomSources.generateSource(random, "b"));
  }

  private void addSources(String firstEntry, String secondEntry) {
    text.append(firstEntry).append(secondEntry).append("components:\n");
    tryAdd("positive", "type: filter, input: a, where: 'v > 0'");
    tryAdd("both", "type: union, inputs: [a, b]");
  }

  private String generate(int componentCount) {
    for (int count = 0; count < componentCount; ) {
      count += tryAdd("c" + count, createComponent(chooseStream(), chooseStream())) ? 1 : 0;
    }
    return text + "sinks: " + streams.stream().map(StreamAnalysis::name).toList() + "\n";
  }

  /** Prefers sealed streams, because most components lose a seal sooner or later. */
  private StreamAnalysis chooseStream() {
    StreamAnalysis stream = choose(streams);
    return stream.isSealed() ? stream : choose(streams);
  }

  private boolean tryAdd(String name, String definition) {
    String line = "  " + name + ": {" + definition + "}\n";
    try {
      Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text + line + "sinks: [a]\n"));
      if (analysis.hasErrors()) {
        return false;
      }
      text.append(line);
      streams.clear();
      streams.addAll(analysis.streams().values());
      return true;
    } catch (InvalidPipelineException rejected) {
      return false;
    }
  }

  private String createComponent(StreamAnalysis input, StreamAnalysis other) {
    String head = "input: " + input.name() + ", type: ";
    String by = ", by: " + chooseGate(input, input) + chooseOptions(input);
    String number = chooseField(input.schema(), field -> field.type() == FieldType.INT64);
    String anyField = chooseField(input.schema(), _ -> true);
    return switch (random.nextInt(25)) {
      case 0 -> head + "filter, where: '%s %% 3 <> 1'".formatted(number) + chooseForcedOrder();
      case 1 -> head + createMap(input, number);
      case 2, 3 -> "type: union, inputs: [%s, %s]".formatted(input.name(), other.name());
      case 4 -> head + "distinct" + by;
      case 5, 6 -> createJoin(input, other);
      case 7, 8 -> head + createAggregate(number) + by;
      case 9 ->
          head
              + "threshold, when: \"%s\""
                  .formatted(
                      choose(List.of("count(*) >= 3", "count(*) = 3", "sum(" + number + ") >= 9")))
              + by;
      case 10 ->
          head
              + "threshold, when: sum(%s) >= 20, select: {v: sum(%s), copy: %s}%s"
                  .formatted(number, number, anyField, by);
      case 11 -> head + "top, limit: 2, as: rank" + streams.size() + by;
      case 12 -> head + "deduplicate" + by;
      case 13 -> head + "sequence, as: number" + streams.size() + by;
      case 15, 16 -> head + createSliding(input, number);
      case 17, 18, 19 -> createIntervalJoin(input, other);
      case 14 -> head + createWindowSelection(input);
      default -> createCustom(input, other);
    };
  }

  private String createMap(StreamAnalysis input, String number) {
    String time = chooseField(input.schema(), field -> field.type().isTimestamp());
    String added =
        choose(
            List.of(
                "100 / " + number,
                "window(" + time + ", '30ms')",
                "window(" + time + ", '1ms')",
                time + " + 5",
                time + " - 2 * 20",
                "window(" + time + ", '70ms', '+05:30')",
                number));
    return "map, add: {m%d: \"%s\"}".formatted(streams.size(), added);
  }

  private String createAggregate(String number) {
    String compute =
        choose(List.of("sum(%s)", "max(%s)", "count(distinct %s)", "sum(100 / %s)", "count(%s)"));
    return "aggregate, compute: {v: %s%s}, emit: %s"
        .formatted(
            compute.formatted(number),
            random.nextInt(4) == 0 ? ", total: sum(f)" : "",
            random.nextInt(4) == 0 ? "running" : "final");
  }

  private String createCustom(StreamAnalysis input, StreamAnalysis other) {
    return input.schema().indexOf("v") < 0 || other.schema().indexOf("v") < 0
        ? createJoin(input, other)
        : new RandomCustomComponents(random, input, other)
            .createDefinition(chooseGate(input, other), chooseOptions(input));
  }

  private String createSliding(StreamAnalysis input, String number) {
    int everyMillis = choose(List.of(10, 25, 40));
    String compute =
        choose(
            List.of(
                "sum(%s)",
                "sum(%s)",
                "avg(%s)",
                "max(%s)",
                "count(distinct %s)",
                "sum(100 / %s)",
                "count(%s)",
                "sum(%s) FILTER (WHERE j = 1)",
                "sum(%s * 900000000000000000)",
                "sum(f + %s)"));
    return "aggregate, by: %s, sliding: {time: %s, size: %dms, every: %dms}, compute: {v: \"%s\", n: count(*)}%s%s"
        .formatted(
            chooseGate(input, input),
            chooseTime(input),
            everyMillis * random.nextInt(1, 6),
            everyMillis,
            compute.formatted(number),
            choose(List.of("", "", ", having: n > 2", ", having: 10 / (n - 2) > 1")),
            random.nextInt(3) == 0 ? chooseForcedOrder() : "");
  }

  private String createIntervalJoin(StreamAnalysis left, StreamAnalysis right) {
    String kind = choose(List.of("inner", "left", "anti"));
    List<String> on = chooseGate(left, right);
    // Chains of joins would otherwise grow exponentially.
    boolean isSelective =
        kind.equals("anti") || (streams.indexOf(left) < 4 && streams.indexOf(right) < 4);
    on.add(isSelective ? "v" : "id");
    int fromMillis = random.nextInt(-40, 30);
    return "type: join, kind: %s, inputs: {left: %s, right: %s}, on: %s, interval: {time: %s, right_time: %s, from: %dms, to: %dms}%s"
        .formatted(
            kind,
            left.name(),
            right.name(),
            on,
            chooseTime(left),
            chooseTime(right),
            fromMillis,
            fromMillis + choose(List.of(0, 4, 20, 50, 110)),
            random.nextInt(3) == 0 ? chooseForcedOrder() : "");
  }

  private String chooseTime(StreamAnalysis input) {
    return input.schema().indexOf("ts") >= 0 && random.nextBoolean()
        ? "ts"
        : chooseField(input.schema(), field -> field.type().isTimestamp());
  }

  private String createJoin(StreamAnalysis left, StreamAnalysis right) {
    String kind = choose(List.of("inner", "left", "anti", "latest"));
    List<String> on = chooseGate(left, right);
    if (kind.equals("inner") || kind.equals("left")) {
      // Without a selective key, chains of joins would grow exponentially.
      on.add("id");
    }
    return "type: join, kind: %s, inputs: {left: %s, right: %s}, on: %s%s"
        .formatted(kind, left.name(), right.name(), on, chooseOptions(left));
  }

  /** Replaces the time fields, so that a later wait has to derive them from an earlier one. */
  private String createWindowSelection(StreamAnalysis input) {
    String time = chooseField(input.schema(), field -> field.type().isTimestamp());
    return "map, select: {id: id, k: k, v: v, ts: %1$s, w10: \"window(%1$s, '%2$dms')\", w100: \"window(%1$s, '%3$dms')\"}"
        .formatted(time, choose(List.of(10, 20, 45)), choose(List.of(60, 100)));
  }

  private List<String> chooseGate(StreamAnalysis first, StreamAnalysis second) {
    List<String> gate = new ArrayList<>();
    boolean hasWindows = random.nextInt(4) > 0;
    for (String name : first.schema().getNames()) {
      double probability =
          switch (name) {
            case "k" -> 0.6;
            case "w100", "w10" -> hasWindows ? 0.45 : 0;
            case "w70" -> hasWindows ? 0.25 : 0;
            case "ts" -> 0.03;
            case "id", "v", "f" -> 0;
            default -> 0.15;
          };
      if (second.schema().indexOf(name) >= 0 && random.nextDouble() < probability) {
        gate.add(name);
      }
    }
    Collections.shuffle(gate, random);
    return gate;
  }

  private String chooseOptions(StreamAnalysis input) {
    List<String> times =
        input.terms().stream()
            .flatMap(term -> term.timeFields().stream())
            .map(SealTerm.TimeField::name)
            .toList();
    String time = times.isEmpty() ? "ts" : random.nextBoolean() ? times.getFirst() : choose(times);
    String other = chooseField(input.schema(), _ -> true) + choose(List.of("", " desc"));
    return choose(
        List.of(
            "",
            "",
            ", order_by: [" + time + "]",
            ", order_by: [" + time + ", " + other + "]",
            ", order_by: [" + other + "]",
            ", order_by: [" + time + "], release: prefix",
            chooseForcedOrder()));
  }

  private String chooseForcedOrder() {
    return random.nextInt(3) == 0 ? ", force_order: true" : "";
  }

  private String chooseField(Schema schema, Predicate<Field> condition) {
    List<String> names = schema.fields().stream().filter(condition).map(Field::name).toList();
    return names.isEmpty() ? "absent" : choose(names);
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
