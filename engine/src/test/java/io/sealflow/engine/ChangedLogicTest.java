package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changed logic continues the state of exactly the input before the switch. */
class ChangedLogicTest {
  private static final long MINUTE = HOUR / 60;

  /** Sums {@code value} times the parameter {@code rate}. With an expiry, emits for each record. */
  public static final class Fees implements Component {
    private InputField value;
    private LongSlot total;
    private Output output;
    private long rate;
    private boolean hasExpiry;

    @Override
    public void configure(Configuration configuration) {
      value = configuration.getInput("in").getField("value");
      total = configuration.declareLong("total");
      output = configuration.getOutput("out");
      rate = ((Number) configuration.getParameters().get("rate")).longValue();
      if (configuration.getParameters().get("expiry") instanceof Number minutes) {
        configuration.setStateExpiry(Duration.ofMinutes(minutes.longValue()));
        hasExpiry = true;
      }
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(total, state.getLong(total) + rate * row.getLong(value));
      if (hasExpiry) {
        onClose(state);
      }
    }

    @Override
    public void onClose(State state) {
      output.setLong(output.getField("total"), state.getLong(total)).emit();
    }
  }

  /** Without a memory limit the rows are in lanes; with one byte they are folded and evicted. */
  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void parameterAppliesOnlyToLaterRecords(long memoryLimitBytes) throws IOException {
    String text =
        """
        components:
          fees:
            type: custom
            class: %s
            parameters: {rate: 1}
            inputs: {in: events}
            outputs: {out: {total: int64}}
            paths: [{from: in, to: out, label: OW, gate: [key, hour], final: true, commutative: true}]
        sinks: [fees.out]
        """
            .formatted(Fees.class.getName());
    PipelineFixture test = new PipelineFixture(text, Map.of(), memoryLimitBytes);
    appendHours(test);

    test.applyChange(text.replace("rate: 1", "rate: 10"));
    appendHours(test);

    assertThat(finishAndRead(test, "fees.out")).hasSize(6).containsOnly(createRow(22));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"by: [key, hour]", "by: [key], sliding: {time: time, size: 2h, every: 1h}"})
  void heldErrorsOutliveTheAggregateThatCausedThem(String grouping) throws IOException {
    String failingAggregate = ", ratio: max(key / value)";
    String text =
        """
        components: {totals: {type: aggregate, input: events, %s, compute: {row_count: count(*)%s}}}
        sinks: [totals]
        """
            .formatted(grouping, failingAggregate);
    PipelineFixture test = new PipelineFixture(text);
    test.append("events", 0, 1, 0, 0, 2, 0, 0, 3, 1);
    assertThat(test.drainAndRead("errors")).isEmpty();

    String correctedText = text.replace(failingAggregate, "");
    test.applyChange(correctedText);
    test.applyChange(correctedText);
    test.pipeline.finish();

    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(test.drainAndRead("errors")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void addedAggregateStartsEmpty(long memoryLimitBytes) throws IOException {
    String text = defineTotals("total: sum(value)");
    PipelineFixture test = new PipelineFixture(text, Map.of(), memoryLimitBytes);
    appendHours(test);

    test.applyChange(defineTotals("total: sum(value), row_count: count(*)"), "totals");

    assertThat(finishAndRead(test, "totals"))
        .map(row -> row.subList(3, 5))
        .hasSize(6)
        .containsOnly(createRow(2, 0));
  }

  @Test
  void topBreaksTiesAmongItsEarlierResultAndLaterRecords() throws IOException {
    String text =
        """
        components:
          rows: {type: map, input: events, select: {value: value, score: 100 - value, key: key, hour: hour}}
          best: {type: top, input: rows, by: [hour], order_by: [key], limit: 2}
        sinks: [best]
        """;
    PipelineFixture test = new PipelineFixture(text);
    for (long time : new long[] {0, HOUR}) {
      LongStream.of(10, 20, 30, 40, 15).forEach(value -> test.append("events", time, 0, value));
    }

    test.applyChange(text.replace("value: value, ", ""));
    test.append("events", HOUR, 0, 12);

    assertThat(finishAndRead(test, "best"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder(85L, 90L, 85L, 88L);
  }

  @Test
  void longerExpiryRestoresNoExpiredState() throws IOException {
    String text =
        """
        components:
          fees:
            type: custom
            class: %s
            parameters: {rate: 1, expiry: 10}
            inputs: {in: events}
            outputs: {out: {total: int64}}
            order_by: [time]
            release: prefix
            paths: [{from: in, to: out, label: OW, gate: [key]}]
        sinks: [fees.out]
        """
            .formatted(Fees.class.getName());
    PipelineFixture test = new PipelineFixture(text);
    LongStream.range(0, 500).forEach(key -> test.append("events", 0, key, 1));
    test.append("events", MINUTE, 500, 7);
    test.pipeline.seal("events", SealMap.ofAllKeys(10 * MINUTE - 1000));
    test.pipeline.seal("events", SealMap.ofAllKeys(10 * MINUTE));

    test.applyChange(text.replace("expiry: 10", "expiry: 60"));
    LongStream.rangeClosed(0, 500).forEach(key -> test.append("events", 30 * MINUTE, key, 1));

    assertThat(finishAndRead(test, "fees.out"))
        .hasSize(1002)
        .containsOnly(createRow(1), createRow(7), createRow(8));
  }

  /** The aggregates of the first replacement are mergeable if the original ones are not. */
  @ParameterizedTest
  @CsvSource({
    "count(distinct value), 0",
    "count(distinct value), max(value)",
    "0, count(distinct value)"
  })
  void slidingWindowsContinueWhenTheirAggregatesChange(String original, String replacement)
      throws IOException {
    String text =
        """
        components:
          totals:
            type: aggregate
            input: events
            by: [key]
            sliding: {time: time, size: 3m, every: 1m}
            compute: {total: sum(value), other: 0}
        sinks: [totals]
        """;
    PipelineFixture reference = new PipelineFixture(text);
    PipelineFixture test = new PipelineFixture(text.replace("other: 0", "other: " + original));
    for (int minute = 0; minute < 5; minute++) {
      for (PipelineFixture each : List.of(test, reference)) {
        each.append(
            "events",
            minute * MINUTE,
            0,
            1 << minute,
            (minute + 1) * MINUTE,
            1 + minute,
            3,
            10 * (minute + 1) * MINUTE,
            0,
            5);
        each.pipeline.seal("events", SealMap.ofAllKeys((minute + 1) * MINUTE));
      }
      test.applyChange(
          text.replace("other: 0", "other: " + (minute % 2 == 0 ? replacement : original)),
          "totals");
    }

    assertThat(finishAndRead(test, "totals"))
        .map(row -> row.subList(0, 4))
        .containsExactlyInAnyOrderElementsOf(
            finishAndRead(reference, "totals").stream().map(row -> row.subList(0, 4)).toList());
    assertThat(test.pipeline.getPartitionCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(value)", "count(value)", "max(value)"})
  void addedAverageCoversOnlyLaterRecordsThroughFurtherReplacements(String kept)
      throws IOException {
    PipelineFixture test = new PipelineFixture(defineTotals("kept: " + kept));
    test.append("events", 0, 1, 1000, 0, 2, 1000);
    String results = "kept: " + kept + ", mean: avg(value)";

    test.applyChange(defineTotals(results), "totals");
    test.append("events", 0, 1, 10);
    test.applyChange(defineTotals(results + ", key_total: sum(key)"), "totals");
    test.append("events", 0, 1, 20);

    assertThat(finishAndRead(test, "totals"))
        .map(row -> row.subList(4, 6))
        .containsExactlyInAnyOrder(List.of(15.0, 1L), Arrays.asList(null, null));
  }

  @Test
  void groupThatSatisfiesANewConditionCrossesInEveryOrder() throws IOException {
    String text =
        """
        components:
          alerts: {type: threshold, input: events, by: [key], when: count(distinct value) = 5}
        sinks: [alerts]
        """;
    PipelineFixture test = new PipelineFixture(text);
    test.append("events", 0, 1, 1, 0, 1, 2, 0, 2, 1, 0, 2, 2, 0, 3, 1);

    test.applyChange(text.replace("= 5", "= 2"));
    test.applyChange(text.replace("= 5", "= 2"));
    test.append("events", 0, 1, 1, 0, 1, 3, 0, 2, 3, 0, 2, 1, 0, 3, 1, 0, 4, 1);

    assertThat(finishAndRead(test, "alerts")).containsExactlyInAnyOrder(createRow(1), createRow(2));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sliding: {time: time, size: 3m, every: 1m}", "order_by: [time], emit: running"})
  void longerWaitRepeatsNoOutput(String definition) throws IOException {
    String text =
        """
        components:
          unique: {type: deduplicate, input: local, by: [value, day], force_order: true}
          counts: {type: aggregate, input: unique, by: [key], %s, compute: {row_count: count(*)}}
        sinks: [counts]
        """
            .formatted(definition);
    PipelineFixture reference = new PipelineFixture(text);
    PipelineFixture test = new PipelineFixture(text, Map.of("shards", "1"), 1);
    for (PipelineFixture each : List.of(test, reference)) {
      each.append(
          "local",
          LongStream.range(0, 20)
              .flatMap(index -> LongStream.of(index * 10_000, 0, index))
              .toArray());
      each.pipeline.seal("local", SealMap.ofAllKeys(2 * MINUTE));
    }
    assertThat(test.drainAndRead("counts")).isNotEmpty();

    test.applyChange(text.replace(", force_order: true", ""));
    test.applyChange(text.replace(", force_order: true", ""));

    assertThat(finishAndRead(test, "counts"))
        .containsExactlyElementsOf(finishAndRead(reference, "counts"));
  }

  @Test
  void longerWaitRepeatsAndLosesNoSpilledHeldOutput() throws IOException {
    String text =
        """
        components:
          windowed: {type: map, input: local, add: {second: "window(time, '1s')"}}
          unique: {type: deduplicate, input: windowed, by: [value, day], force_order: true}
          numbered: {type: sequence, input: unique, by: [key, second], order_by: [time]}
        sinks: [numbered]
        """;
    PipelineFixture test = new PipelineFixture(text, Map.of("shards", "1"), 1);
    test.append(
        "local",
        LongStream.range(0, 30).flatMap(index -> LongStream.of(100 * index, 0, index)).toArray());
    test.pipeline.seal("local", SealMap.ofAllKeys(1500));
    assertThat(test.drainAndRead("numbered")).hasSize(10);

    test.applyChange(text.replace(", force_order: true", ""));

    assertThat(finishAndRead(test, "numbered")).hasSize(30).doesNotHaveDuplicates();
  }

  /** Release c5113af sorted the input of these thresholds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "when: count(*) = 3",
        "when: count(*) = 3, order_by: [time]",
        "when: count(*) = 3, order_by: [time], release: prefix",
        "when: value > 2, order_by: [time]",
        "when: 'count(*) >= 3 AND key >= 0', order_by: [time]"
      })
  void thresholdThatBecomesConfluentEmitsEachAlertOnce(String definition) throws IOException {
    String text =
        "components: {alerts: {type: threshold, input: events, by: [key, hour], %s}}\nsinks: [alerts]"
            .formatted(definition);
    for (long memoryLimitBytes : new long[] {1, Long.MAX_VALUE}) {
      PipelineFixture test =
          PipelineFixture.load(PipelineFixture.getText(text), RuleVersion.V1, memoryLimitBytes);
      assertThat(test.getStage("alerts").mode()).isEqualTo(Stage.Mode.SEAL);
      for (long key = 1; key <= 4; key++) {
        for (long value = 1; value <= key; value++) {
          test.append("events", 0, key, value, value * 1000, 10 + key, value);
        }
      }
      test.pipeline.seal("events", SealMap.ofAllKeys(2000));

      test.applyChange(text);
      test.append("events", 9000, 1, 2, 9000, 11, 2, 9000, 12, 3, 9000, 13, 4);

      assertThat(finishAndRead(test, "alerts"))
          .map(List::getFirst)
          .containsExactlyInAnyOrder(3L, 4L, 12L, 13L, 14L);
    }
  }

  @Test
  void thresholdThatBecomesConfluentCountsSpeculatedRowsOnce() throws IOException {
    String text =
        "components: {alerts: {type: threshold, input: events, by: [key, hour], order_by: [time], when: count(*) >= 3%s}}\nsinks: [alerts]";
    PipelineFixture test = new PipelineFixture(text.formatted(", select: {at: time}"));
    test.append("events", 0, 1, 0, 0, 1, 0, 0, 2, 0, 0, 2, 0, 0, 2, 0);

    test.applyChange(text.formatted(""));

    assertThat(finishAndRead(test, "alerts")).containsExactly(createRow(2, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"by: [key, hour]", "by: [key], sliding: {time: time, size: 3m, every: 1m}"})
  void aggregateContinuesWithoutItsFloatSum(String definition) throws IOException {
    String text =
        "components: {totals: {type: aggregate, input: events, %s, compute: {%stotal: sum(value)}}}\nsinks: [totals]";
    PipelineFixture test =
        new PipelineFixture(text.formatted(definition, "half: sum(value * 0.5), "));
    test.append("events", 0, 0, 1, 5000, 0, 2);
    test.pipeline.seal("events", SealMap.ofAllKeys(2000));

    test.applyChange(text.formatted(definition, ""));
    test.append("events", 3000, 0, 4);

    assertThat(finishAndRead(test, "totals")).map(List::getLast).containsOnly(7L);
  }

  @Test
  void readerOfALatestJoinContinuesWithAFurtherAwaitedSource() throws IOException {
    String text =
        """
        components:
          rates: {type: map, input: others, select: {key: key, time: time, rate: value}}
          joined: {type: join, kind: latest, inputs: {left: events, right: rates}, on: [key]}
          totals: {type: aggregate, input: joined, by: [hour], compute: {total: sum(value)}}
        sinks: [totals]
        """;
    PipelineFixture test = PipelineFixture.load(PipelineFixture.getText(text), RuleVersion.V1);
    test.append("others", 0, 0, 1);
    test.pipeline.drain();
    test.append("events", 1000, 0, 1);

    test.applyChange(text.replace("on: [key]", "on: [key], order_by: [time]"), "joined");
    test.append("events", 2000, 0, 2);

    assertThat(finishAndRead(test, "totals")).containsExactly(createRow(0, 3));
  }

  @Test
  void secondsContinueWhenTheyStartToWaitForTheirHour() throws IOException {
    String text =
        """
        components:
          unique: {type: deduplicate, input: events, by: [value, hour], force_order: true}
          counts: {type: aggregate, input: unique, by: [second], compute: {row_count: count(*)}}
        sinks: [counts]
        """;
    PipelineFixture test = new PipelineFixture(text);
    test.append("events", 0, 0, 1, 1000, 0, 2);
    test.pipeline.seal("events", SealMap.ofAllKeys(1000));

    test.applyChange(text.replace(", force_order: true", ""));
    test.append("events", 1000, 0, 3);

    assertThat(finishAndRead(test, "counts")).containsExactly(createRow(0, 1), createRow(1000, 2));
  }

  /** Each version gets records of all open times, and has its own bound. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sum(value) >= %d | order_by: [time] | 1",
            "sum(value) >= %d | order_by: [time] | 1000000000",
        "sum(value) >= %d | order_by: [time], release: prefix | 1000000000",
            "sum(value) + 1 > %d | order_by: [time] | 1000000000",
        "sum(value) >= %d | force_order: false | 1000000000"
      })
  void waitingRecordsKeepTheConditionOfTheirVersion(
      String when, String order, long memoryLimitBytes) throws IOException {
    String text =
        """
        components:
          positive: {type: filter, input: events, where: value > 0}
          firsts: {type: deduplicate, input: positive, by: [key, hour], order_by: [time]}
          totals: {type: aggregate, input: events, by: [key, hour], compute: {total: sum(value)}}
          holds: {type: threshold, input: events, by: [key, hour], %s, when: %s, select: {at: time}}
        sinks: [holds, firsts, totals]
        """
            .formatted(order, when);
    long[] bounds = {100, 300, 300, 60};
    Random random = new Random(1);
    long[][] values = new long[200][];
    Arrays.setAll(values, _ -> random.longs(12, -40, 70).toArray());
    PipelineFixture test =
        new PipelineFixture(text.formatted(bounds[0]), Map.of(), memoryLimitBytes);
    for (int version = 0; version < bounds.length; version++) {
      test.applyChange(text.formatted(bounds[version]));
      for (int second = version; second < 12; second += bounds.length) {
        int index = second;
        test.append(
            "events",
            IntStream.range(0, values.length)
                .boxed()
                .flatMapToLong(key -> LongStream.of(1000L * index, key, values[key][index]))
                .toArray());
      }
      test.pipeline.seal("events", SealMap.ofAllKeys(1000L * (version + 1)));
    }

    List<List<Object>> expected = new ArrayList<>();
    for (int key = 0; key < values.length; key++) {
      long sum = 0;
      for (int second = 0; second < 12; second++) {
        sum += values[key][second];
        if (sum >= bounds[second % bounds.length]) {
          expected.add(createRow(key, 0, 1000L * second));
          break;
        }
      }
    }
    assertThat(finishAndRead(test, "holds")).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void earlierConditionKeepsAFieldAndAnAggregateThatTheNewOneLacks() throws IOException {
    String text =
        """
        components:
          rows: {type: map, input: events, select: {%stime: time, key: key, value: value, hour: hour}}
          holds: {type: threshold, input: rows, by: [key, hour], order_by: [time], when: count(*) >= 3%s, select: {at: time}}
        sinks: [holds]
        """;
    PipelineFixture test =
        new PipelineFixture(text.formatted("second: second, ", " OR avg(value) > 9.5"));
    test.append("events", 5, 1, 10, 5, 2, 1);

    test.applyChange(text.formatted("", ""));
    test.append("events", 6, 2, 100);

    assertThat(finishAndRead(test, "holds")).containsExactly(createRow(1, 0, 5));
  }

  /** The distinct count keeps the feeds from combining the rows. */
  private static String defineTotals(String results) {
    return """
        components:
          totals: {type: aggregate, input: events, by: [key, hour], compute: {value_count: count(distinct value), %s}}
        sinks: [totals]
        """
        .formatted(results);
  }

  /** Appends two records with the value 1 to each of six hours. */
  private static void appendHours(PipelineFixture test) {
    LongStream.range(0, 6)
        .forEach(hour -> test.append("events", hour * HOUR, 0, 1, hour * HOUR, 0, 1));
  }

  static List<List<Object>> finishAndRead(PipelineFixture test, String sink) {
    test.pipeline.finish();
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(test.drainAndRead("errors")).isEmpty();
    return test.drainAndRead(sink);
  }
}
