package io.sealflow.testkit.simulation;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.topology.Bundle;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** One variant of the pipeline that simulations deploy, compiled once for many seeds. */
record SimulatedPipeline(
    Variant variant, Bundle bundle, CompiledPipeline compiled, Analysis analysis) {
  /**
   * The choices that shape a pipeline.
   *
   * @param hasSecondSource adds a join, whose steps concern two sources
   * @param hasOrder adds a global sequence, and a sealed aggregate of it
   * @param hasCycle adds a cycle through the written output of a stage
   * @param hasCustomComponent adds {@link OrderDigest} and {@link IdleSessions}
   * @param hasStrings adds state with string keys, some of it released by prefix
   * @param hasAddedComponents adds {@link #ADDED_TOTALS}
   * @param jarRelease if not 0, adds {@link PoisonPipeline} with this release of its jar
   * @param tableCount how many of {@link #TABLES} are declared
   * @param hasKeyedOrder adds {@link #KEY_NUMBERS}, a stage that inherits its order, and one that
   *     orders it again
   * @param hasEventTimeRules adds decimals, each setting that relates records by event time, and
   *     {@link #ARRIVALS}
   */
  record Variant(
      boolean hasSecondSource,
      boolean hasOrder,
      boolean hasCycle,
      boolean hasCustomComponent,
      boolean hasStrings,
      int shardCount,
      boolean combines,
      boolean hasAddedComponents,
      int jarRelease,
      int tableCount,
      boolean hasKeyedOrder,
      boolean hasEventTimeRules) {
    /** Creates a variant for a first deployment. */
    Variant(
        boolean hasSecondSource,
        boolean hasOrder,
        boolean hasCycle,
        boolean hasCustomComponent,
        boolean hasStrings,
        int shardCount,
        boolean combines) {
      this(
          hasSecondSource,
          hasOrder,
          hasCycle,
          hasCustomComponent,
          hasStrings,
          shardCount,
          combines,
          false,
          0,
          0,
          false,
          false);
    }

    /** Returns a variant with the shards of this one, whose only custom components are fallible. */
    Variant withJarRelease(int release) {
      return new Variant(
          false, false, false, false, false, shardCount, combines, false, release, 0, false, false);
    }

    Variant withTableCount(int count) {
      return copyWith(shardCount, count, hasKeyedOrder, hasEventTimeRules);
    }

    Variant withKeyedOrder() {
      return copyWith(shardCount, tableCount, true, hasEventTimeRules);
    }

    /** Returns a variant with both sources, because the rules include joins. */
    Variant withEventTimeRules() {
      return copyWith(shardCount, tableCount, hasKeyedOrder, true);
    }

    /** Returns a variant that differs only in its shard count. */
    Variant drawResharding(RandomGenerator random) {
      return copyWith(
          1 + (shardCount + random.nextInt(3)) % 4, tableCount, hasKeyedOrder, hasEventTimeRules);
    }

    private Variant copyWith(
        int newShardCount, int newTableCount, boolean isOrdered, boolean hasRules) {
      return new Variant(
          hasSecondSource || hasRules,
          hasOrder,
          hasCycle,
          hasCustomComponent,
          hasStrings,
          newShardCount,
          combines,
          hasAddedComponents,
          jarRelease,
          newTableCount,
          isOrdered,
          hasRules);
    }

    static Variant draw(RandomGenerator random) {
      return new Variant(
          random.nextInt(3) == 0,
          random.nextInt(3) > 0,
          random.nextInt(4) == 0,
          random.nextInt(4) == 0,
          random.nextInt(4) == 0,
          random.nextInt(1, 3),
          random.nextBoolean());
    }

    /** Returns a variant that keeps all sinks of this one, in other stages and shards. */
    Variant drawReplacement(RandomGenerator random) {
      return new Variant(
          hasSecondSource,
          hasOrder,
          hasCycle,
          hasCustomComponent,
          hasStrings,
          random.nextInt(1, 5),
          random.nextBoolean(),
          hasAddedComponents || random.nextBoolean(),
          jarRelease,
          tableCount == 0 ? 0 : Math.min(TABLES.size(), tableCount + random.nextInt(3)),
          hasKeyedOrder,
          hasEventTimeRules);
    }
  }

  static final String EVENTS = "events";
  static final String CAPTURES = "captures";

  /** A source and sink of (event_id, time, key, amount), whose time is assigned at ingest. */
  static final String ARRIVALS = "arrivals";

  /** A sink of (key, period, ...) that {@link #EVENTS} seals. */
  static final String TOTALS = "totals";

  /** A sink that only a replacement adds. Its complete windows equal those of {@link #TOTALS}. */
  static final String ADDED_TOTALS = "added_totals";

  /** A sink whose last field is a global sequence number. */
  static final String NUMBERED = "numbered";

  /**
   * The sinks that can be tables, and their keys. They cover each rule for the last record, seals
   * of key ranges, a sink that is computed from a source, and a retention.
   */
  static final List<Map.Entry<String, String>> TABLES =
      List.of(
          Map.entry(TOTALS, "key: [key]"),
          Map.entry(EVENTS, "key: [key]"),
          Map.entry("seen", "key: [key]"),
          Map.entry("holds", "key: [key], retention: 2s"),
          Map.entry("overdrafts", "key: [period], retention: 1s"),
          Map.entry("period_totals", "key: [period]"));

  /** A sink of (key, ...) whose last field is a sequence number for each key. */
  static final String KEY_NUMBERS = "key_numbers";

  static final int INITIAL_PRODUCER_COUNT = 3;
  static final int KEY_COUNT = 8;
  static final long TICK_MILLIS = 100;
  static final long PERIOD_MILLIS = 500;

  private static final String SOURCE =
      """
        %s:
          fields: {event_id: {type: int64, unique: true}, event_time: {type: timestamp, precision: %s}, key: int64, amount: int64}
          derived:
            tick: window(event_time, '100ms')
            period: window(event_time, '500ms')
          seal: [key, tick]
          producers: %d
          session_timeout: 2s
      """;
  private static final String ARRIVAL_SOURCE =
      """
        arrivals:
          fields: {event_id: int64, arrival_time: {type: timestamp, assigned: ingest}, key: int64, amount: int64}
          derived: {period: "window(arrival_time, '500ms')"}
          producers: ['0', absent]
          session_timeout: 2s
      """;
  private static final String BASE_COMPONENTS =
      """
      components:
        totals:
          type: aggregate
          input: events
          by: [key, period]
          compute: {total: sum(amount), event_count: count(*)}
        holds:
          type: threshold
          input: events
          by: [key, period]
          order_by: [event_time, event_id]
          when: sum(amount) >= 60
          select: {crossing_event_id: event_id}
        overdrafts: {type: threshold, input: events, by: [key, period], order_by: [tick], when: sum(amount) < 0}
        period_totals: {type: aggregate, input: totals, by: [period], compute: {sum: sum(total)}}
        shares: {type: map, input: events, select: {key: key, share: 100 / amount}}
        seen: {type: distinct, input: shares, by: [key, share]}
      """;
  private static final String ADDED_COMPONENTS =
      """
        added_totals:
          type: aggregate
          input: events
          by: [key, period]
          compute: {total: sum(amount), event_count: count(*)}
      """;
  private static final String JOIN_COMPONENTS =
      """
        last_captures: {type: join, kind: latest, inputs: {left: events, right: captures}, on: [key]}
        unmatched:
          type: join
          kind: anti
          inputs: {left: events, right: captures}
          on: [key, period]
      """;
  private static final String ORDER_COMPONENTS =
      """
        numbered: {type: sequence, input: events}
        last_numbers:
          type: aggregate
          input: numbered
          by: [key, period]
          compute: {last_number: max(sequence_number)}
      """;

  private static final String KEYED_ORDER_COMPONENTS =
      """
        keyed: {type: map, input: events, select: {key: key, period: period, amount: amount, event_id: event_id}}
        key_numbers: {type: sequence, input: keyed, by: [key]}
        key_sums: {type: aggregate, input: key_numbers, by: [key], emit: running, compute: {total: sum(amount * sequence_number)}}
        key_maxima: {type: aggregate, input: key_numbers, by: [period], compute: {last_number: max(sequence_number)}}
        amount_sums: {type: aggregate, input: key_numbers, by: [amount], emit: running, compute: {total: sum(sequence_number)}}
      """;

  private static final String CYCLE_COMPONENTS =
      """
        origins: {type: map, input: events, select: {key: key, period: period, hop_count: 0}}
        candidates: {type: union, inputs: [origins, hops]}
        reached: {type: distinct, input: candidates, by: [key, period, hop_count]}
        unfinished: {type: filter, input: reached, where: hop_count < 3}
        hops:
          type: map
          input: unfinished
          select: {key: (key + 1) % 8, period: period, hop_count: hop_count + 1}
      """;
  private static final String CUSTOM_COMPONENTS =
      """
        order_digest:
          type: custom
          class: io.sealflow.testkit.simulation.OrderDigest
          inputs: {events: events}
          order_by: [event_time, event_id]
          outputs:
            digests: {key: int64, period: timestamp, digest: int64}
          paths:
            - {from: events, to: digests, label: OW, gate: [key, period],
               preserves: [key, period], final: true}
        idle_sessions:
          type: custom
          class: io.sealflow.testkit.simulation.IdleSessions
          inputs: {events: events}
          order_by: [event_time, event_id]
          release: prefix
          outputs:
            sessions: {key: int64, event_time: timestamp, digest: int64}
          paths:
            - {from: events, to: sessions, label: OW, gate: [key], preserves: [key, event_time]}
      """;
  private static final String STRING_COMPONENTS =
      """
        large: {type: filter, input: events, where: amount >= 35}
        labeled:
          type: map
          input: large
          add:
            label: >-
              CAST(amount AS string)
              || CASE WHEN amount % 2 = 0 THEN '' ELSE ' is odd, and has a long label' END
        balances:
          type: aggregate
          input: labeled
          by: [key, label]
          emit: running
          order_by: [event_time, event_id]
          release: prefix
          compute: {balance: sum(amount), event_count: count(*)}
        largest:
          type: top
          input: labeled
          by: [key, period]
          order_by: [amount desc, event_id]
          limit: 2
        first_labels:
          type: deduplicate
          input: labeled
          by: [key, period, label]
          order_by: [event_time, event_id]
        label_counts:
          type: aggregate
          input: labeled
          by: [period]
          compute: {label_count: count(distinct label), last_label: max(label)}
      """;

  private static final String EVENT_TIME_COMPONENTS =
      """
        priced: {type: map, input: events, add: {price: amount * 0.07}}
        periodic_totals:
          type: aggregate
          input: priced
          by: [key]
          emit: running
          every: 300ms
          ttl: 400ms
          compute: {as_of: event_time, total: sum(price)}
        rolling_totals:
          type: aggregate
          input: priced
          by: [key]
          rolling: {time: event_time, size: 700ms}
          compute:
            event_id: event_id
            total: sum(price)
            largest: max(price)
            price_count: count(distinct price)
            previous: lag(price)
            deviation: stddev(price)
            median: approx_percentile(price, 0.5)
        bursts:
          type: aggregate
          input: priced
          by: [key]
          session: {time: event_time, gap: 150ms}
          compute: {total: sum(price), event_count: count(*), largest_id: "arg_max(event_id, price)", price_count: approx_count_distinct(price)}
        new_prices: {type: deduplicate, input: priced, by: [price], ttl: 1s}
        rates: {type: map, input: captures, select: {key: key, event_time: event_time, rate: amount * 0.001}}
        rated: {type: lookup, input: priced, stream: rates, on: [key], ttl: 2s}
        arrival_totals: {type: aggregate, input: arrivals, by: [key, period], compute: {total: sum(amount)}}
        recent_arrivals:
          type: aggregate
          input: arrivals
          by: [key]
          rolling: {time: arrival_time, size: 1s}
          compute: {event_id: event_id, total: sum(amount)}
      """;

  static SimulatedPipeline compile(Variant variant) {
    String text = createText(variant);
    Bundle bundle =
        Bundles.create(
            new PipelineFiles("pipeline.yaml", text, Map.of()),
            variant.jarRelease() == 0
                ? List.of()
                : List.of(FallibleComponent.createJar(variant.jarRelease())),
            Map.of(
                PlannerOptions.SHARDS,
                String.valueOf(variant.shardCount()),
                PlannerOptions.COMBINE,
                String.valueOf(variant.combines()),
                PlannerOptions.ESTIMATE_RATES,
                "false",
                PlannerOptions.RECORD_ORDER,
                "true"));
    return new SimulatedPipeline(
        variant,
        bundle,
        new PipelineCompiler().compile(bundle),
        Analyzer.analyze(PipelineLoader.loadText(text)));
  }

  private static String createText(Variant variant) {
    return "pipeline: simulation\nsources:\n"
        + SOURCE.formatted(EVENTS, "us", INITIAL_PRODUCER_COUNT)
        + (variant.hasSecondSource() ? SOURCE.formatted(CAPTURES, "ms", 1) : "")
        + (variant.hasEventTimeRules() ? ARRIVAL_SOURCE : "")
        + BASE_COMPONENTS
        + (variant.hasAddedComponents() ? ADDED_COMPONENTS : "")
        + (variant.hasSecondSource() ? JOIN_COMPONENTS : "")
        + (variant.hasOrder() ? ORDER_COMPONENTS : "")
        + (variant.hasKeyedOrder() ? KEYED_ORDER_COMPONENTS : "")
        + (variant.hasCycle() ? CYCLE_COMPONENTS : "")
        + (variant.hasCustomComponent() ? CUSTOM_COMPONENTS : "")
        + (variant.hasStrings() ? STRING_COMPONENTS : "")
        + (variant.hasEventTimeRules() ? EVENT_TIME_COMPONENTS : "")
        + (variant.jarRelease() > 0 ? PoisonPipeline.createComponents() : "")
        + declareTables(createSinks(variant), variant.tableCount());
  }

  private static String declareTables(String sinks, int tableCount) {
    String text = sinks;
    for (Map.Entry<String, String> table : TABLES.subList(0, tableCount)) {
      text =
          text.replaceFirst(
              "\\b" + table.getKey() + "\\b", "{stream: $0, " + table.getValue() + "}");
    }
    return text;
  }

  private static String createSinks(Variant variant) {
    return "sinks: [events, totals, holds, overdrafts, period_totals, seen"
        + (variant.jarRelease() > 0 ? PoisonPipeline.createSinks() : "")
        + (variant.hasStrings() ? ", balances, largest, first_labels, label_counts" : "")
        + (variant.hasAddedComponents() ? ", added_totals" : "")
        + (variant.hasKeyedOrder() ? ", key_numbers, key_sums, key_maxima, amount_sums" : "")
        + (variant.hasCycle() ? ", reached" : "")
        + (variant.hasEventTimeRules()
            ? ", periodic_totals, rolling_totals, bursts, new_prices, rated, arrivals, arrival_totals, recent_arrivals"
            : "")
        + (variant.hasCustomComponent() ? ", order_digest.digests, idle_sessions.sessions" : "")
        + (variant.hasSecondSource() ? ", captures, last_captures, unmatched" : "")
        + (variant.hasOrder() ? ", numbered, last_numbers]" : "]");
  }

  List<String> getSinkNames() {
    return compiled.getTopology().sinks().stream().map(sink -> sink.name()).toList();
  }
}
