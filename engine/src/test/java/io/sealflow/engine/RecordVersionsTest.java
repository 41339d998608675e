package io.sealflow.engine;

import static io.sealflow.engine.ChangedLogicTest.finishAndRead;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.FieldType;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that waits during a replacement keeps the definitions under which it was saved. */
class RecordVersionsTest {
  private static final String CUSTOM_FEES =
      """
        components:
          fees:
            type: custom
            class: %s
            parameters: {rate: 100, expiry: 10}
            inputs: {in: local}
            outputs: {out: {total: int64}}
            order_by: [time]
            release: prefix
            paths: [{from: in, to: out, label: OW, gate: [key]}]
        sinks: [fees.out]
        """
          .formatted(ChangedLogicTest.Fees.class.getName());
  private static final String DEDUPLICATE =
      "unique: {type: deduplicate, input: events, by: [key, hour, time, value]}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rows: {type: deduplicate, input: events, by: [key, hour, value]}",
        "rows: {type: deduplicate, input: events, by: [key, hour, value], order_by: [time]}",
        "rows: {type: sequence, input: events, by: [key, hour], order_by: [time]}",
        "rows: {type: join, kind: anti, inputs: {left: events, right: others}, on: [key, hour]}",
        DEDUPLICATE + ", rows: {type: filter, input: unique, where: key > 0}",
        DEDUPLICATE + ", rows: {type: union, inputs: [unique, others]}",
        DEDUPLICATE + ", rows: {type: sequence, input: unique, by: [key], force_order: true}"
      })
  void recordsKeepTheirThresholdWhileTheyWaitUpstream(String upstream) throws IOException {
    String text =
        """
        components: {%s, holds: {type: threshold, input: rows, by: [key, hour], order_by: [time], when: sum(value) >= BOUND, select: {bound: BOUND}}}
        sinks: [holds, rows]
        """
            .formatted(upstream);
    for (long memoryLimitBytes : new long[] {1, Long.MAX_VALUE}) {
      PipelineFixture test =
          new PipelineFixture(text.replace("BOUND", "100"), Map.of(), memoryLimitBytes);
      test.append("events", 0, 1, 60, 1, 1, 61, 5000, 2, 60, 5001, 2, 61, 5000, 3, 60, 5000, 4, 60);
      test.pipeline.seal("events", SealMap.ofAllKeys(1000));
      test.applyChange(text.replace("BOUND", "200"));
      test.append("events", 6000, 3, 61, 6000, 4, 150);
      test.applyChange(text.replace("BOUND", "1000"));
      test.append("events", 7000, 3, 150, 7000, 5, 1000);
      test.applyChange(text.replace("BOUND", "1000"));

      assertThat(finishAndRead(test, "holds"))
          .containsExactlyInAnyOrder(
              createRow(1, 0, 100),
              createRow(2, 0, 100),
              createRow(4, 0, 200),
              createRow(5, 0, 1000));
      int fieldCount = upstream.contains("sequence") ? 6 : 5;
      assertThat(test.drainAndRead("rows")).hasSize(10).allMatch(row -> row.size() == fieldCount);
    }
  }

  /** The event times are random, so the threshold gets the versions in every order. */
  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "count(distinct value)", "sum(greatest(value, 0))"})
  void confluentThresholdJudgesEachVersionWithTheRecordsUpToIt(String aggregate)
      throws IOException {
    String text =
        "components: {%s, alerts: {type: threshold, input: unique, by: [key], when: '%s >= %%d'}}\nsinks: [alerts]"
            .formatted(DEDUPLICATE, aggregate);
    long[] bounds = {3, 6, 2, 5};
    PipelineFixture test = new PipelineFixture(text.formatted(bounds[0]));
    assertThat(test.getStage("alerts").mode().hasWrittenOutputs()).isTrue();
    Random random = new Random(1);
    List<long[]> events = new ArrayList<>();
    List<List<Object>> expected = new ArrayList<>();
    for (long bound : bounds) {
      test.applyChange(text.formatted(bound));
      for (int count = 0; count < 200; count++) {
        long key = random.nextInt(200);
        events.add(
            new long[] {1000L * random.nextInt(100) + events.size(), key, random.nextInt(4)});
        test.append("events", events.getLast());
        LongStream values =
            events.stream().filter(event -> event[1] == key).mapToLong(event -> event[2]);
        long result =
            switch (aggregate) {
              case "count(*)" -> values.count();
              case "count(distinct value)" -> values.distinct().count();
              default -> values.sum();
            };
        if (result >= bound) {
          expected.add(createRow(key));
        }
      }
    }

    assertThat(finishAndRead(test, "alerts"))
        .containsExactlyInAnyOrderElementsOf(expected.stream().distinct().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"max(value) >= %d", "value >= %d OR count(*) >= 9"})
  void singleRecordCrossesOnlyTheBoundOfItsVersion(String when) throws IOException {
    String text =
        "components: {%s, alerts: {type: threshold, input: unique, by: [key], when: %s}}\nsinks: [alerts]"
            .formatted(DEDUPLICATE, when);
    PipelineFixture test = new PipelineFixture(text.formatted(100));
    test.append("events", 5, 1, 500, 5, 2, 50);
    test.applyChange(text.formatted(1000));
    test.append("events", 0, 2, 500, 0, 3, 1000);

    assertThat(finishAndRead(test, "alerts")).containsExactlyInAnyOrder(createRow(1), createRow(3));
  }

  @Test
  void sortingCustomComponentKeepsItsParameters() throws IOException {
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
            .formatted(ChangedLogicTest.Fees.class.getName());
    PipelineFixture test = new PipelineFixture(text);
    test.append("events", 0, 1, 1, 3, 1, 2);
    test.applyChange(text.replace("rate: 1", "rate: 10"));
    test.append("events", 2, 1, 1);
    test.applyChange(text.replace("rate: 1", "rate: 100"));
    test.append("events", 1, 1, 1);

    assertThat(finishAndRead(test, "fees.out"))
        .map(List::getFirst)
        .containsExactly(1L, 101L, 111L, 113L);
  }

  /** Emits the first value of its parameters, at any depth. */
  public static final class FirstParameter implements Component {
    private Output output;
    private Object value;

    @Override
    public void configure(Configuration configuration) {
      output = configuration.getOutput("out");
      value = configuration.getParameters();
      while (!(value instanceof Number)) {
        value =
            value instanceof Map<?, ?> map
                ? List.copyOf(map.values())
                : ((List<?>) value).getFirst();
      }
    }

    @Override
    public void onRecord(Row row, State state) {
      output.setLong(output.getField("total"), ((Number) value).longValue()).emit();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "{rules: %s}", "{rules: [%s]}"})
  void waitingRecordKeepsTheOrderOfItsParameters(String parameters) throws IOException {
    String text =
        """
        components:
          first:
            type: custom
            class: %s
            parameters: %s
            inputs: {in: events}
            outputs: {out: {total: int64}}
            order_by: [time]
            release: prefix
            paths: [{from: in, to: out, label: OW, gate: [key]}]
        sinks: [first.out]
        """
            .formatted(FirstParameter.class.getName(), parameters);
    PipelineFixture test = new PipelineFixture(text.formatted("{low: 1, high: 2}"));
    test.append("events", 0, 1, 1);
    test.applyChange(text.formatted("{high: 2, low: 1}"));
    test.append("events", 1, 1, 1);
    test.applyChange(text.formatted("{low: 1, high: 2}"));
    test.append("events", 2, 1, 1);

    assertThat(finishAndRead(test, "first.out")).map(List::getFirst).containsExactly(1L, 2L, 1L);
  }

  @Test
  void runningAggregateKeepsItsResultsAndARemovedFieldOfHaving() throws IOException {
    String text =
        """
        components:
          totals: {type: aggregate, input: events, by: [key, hour], order_by: [time], emit: running, %s}
        sinks: [totals]
        """;
    PipelineFixture test =
        new PipelineFixture(
            text.formatted(
                "compute: {row_count: count(*), total: sum(value) * 2}, having: row_count > 1"));
    test.append("events", 0, 1, 1, 2, 1, 1);
    test.applyChange(text.formatted("compute: {total: sum(value) * 10}"));
    test.append("events", 1, 1, 1);

    assertThat(finishAndRead(test, "totals"))
        .containsExactly(createRow(1, 0, 20), createRow(1, 0, 6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statelessComponentsKeepTheirConstants(boolean isOrdered) throws IOException {
    String text =
        """
        components:
          %s
          large: {type: filter, input: unique, where: value > RATE}
          fees: {type: map, input: large, select: {fee: value * RATE}, force_order: %s}
        sinks: [fees]
        """
            .formatted(DEDUPLICATE, isOrdered);
    PipelineFixture test = new PipelineFixture(text.replace("RATE", "2"));
    test.append("events", 0, 1, 3, 2, 1, 2, 4, 1, 20);
    test.applyChange(text.replace("RATE", "10"));
    test.append("events", 1, 1, 3, 3, 1, 20);

    assertThat(finishAndRead(test, "fees"))
        .containsExactlyInAnyOrder(createRow(6), createRow(40), createRow(200));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "last: {type: map, input: unique, add: {fee: value * 4, tax: value * 400, is_large: value > 9}}",
        "first: {type: map, input: unique, add: {fee: value * 4}}, last: {type: map, input: first, add: {tax: value * 400}}",
        "fees: {type: map, input: unique, add: {fee: value * 4}}, last: {type: map, input: fees, add: {tax: value * 400}}"
      })
  void renamedOrSplitMapKeepsItsConstants(String maps) throws IOException {
    String text =
        "components: {%s, %%s, totals: {type: aggregate, input: %%s, by: [key, hour], compute: {fee_total: sum(fee), tax_total: sum(tax)}}}\nsinks: [totals]"
            .formatted(DEDUPLICATE);
    String first =
        text.formatted(
            "fees: {type: map, input: unique, add: {fee: value * 2, tax: value * 200}}", "fees");
    PipelineFixture test = new PipelineFixture(first);
    test.append("events", 0, 1, 1);
    test.applyChange(first.replace("* 2", "* 3"));
    test.append("events", 0, 2, 1);
    test.applyChange(text.formatted(maps, "last"));
    test.append("events", 0, 3, 1);

    assertThat(finishAndRead(test, "totals"))
        .containsExactlyInAnyOrder(
            createRow(1, 0, 2, 200), createRow(2, 0, 3, 300), createRow(3, 0, 4, 400));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rows: {type: filter, input: unique, where: %s}, alerts: {type: map, input: rows, select: {value: value}}",
        "rows: {type: filter, input: unique, where: %s, force_order: true}, alerts: {type: map, input: rows, select: {value: value}}",
        "marked: {type: map, input: unique, add: {is_due: %s}}, rows: {type: filter, input: marked, where: is_due}, alerts: {type: map, input: rows, select: {value: value}}",
        "rows: {type: filter, input: unique, where: %s}, alerts: {type: distinct, input: rows, by: [value]}"
      })
  void earlierConditionMayFailAndReadOtherFields(String components) throws IOException {
    String text = "components: {%s, %s}\nsinks: [alerts]".formatted(DEDUPLICATE, components);
    for (String condition : List.of("value / key > 5", "key = 1")) {
      PipelineFixture test = new PipelineFixture(text.formatted(condition));
      test.append("events", 0, 1, 10, 0, 100, 60, 0, 0, 70);
      test.applyChange(text.formatted("value > 50"), "alerts");
      test.append("events", 1, 1, 11, 1, 0, 80);
      test.pipeline.finish();

      assertThat(test.drainAndRead("alerts"))
          .containsExactlyInAnyOrder(createRow(10), createRow(80));
      assertThat(test.drainAndRead("errors")).hasSize(condition.contains("/") ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "first: {type: map, input: unique, select: {value: value}}, last: {type: map, input: first, select: {value: value * 2}}",
        "base: {type: map, input: unique, add: {doubled: value * 2}}, first: {type: map, input: base, select: {value: doubled}}, last: {type: map, input: first, select: {value: value}}"
      })
  void movedExpressionIsAppliedOnce(String maps) throws IOException {
    String text =
        "components: {%s, %%s, results: {type: distinct, input: %%s, by: [value]}}\nsinks: [results]"
            .formatted(DEDUPLICATE);
    PipelineFixture test =
        new PipelineFixture(
            text.formatted(
                "first: {type: map, input: unique, select: {value: value * 2}}", "first"));
    test.append("events", 0, 1, 5);
    test.applyChange(text.formatted(maps, "last"));

    assertThat(finishAndRead(test, "results")).containsExactly(createRow(10));
  }

  @Test
  void thresholdMayLoseItsLastUnfilteredAggregate() throws IOException {
    String text =
        "components: {holds: {type: threshold, input: events, by: [key, hour], when: %s max(value) >= 300, select: {at: time}}}\nsinks: [holds]";
    PipelineFixture test = new PipelineFixture(text.formatted("sum(value) >= 400 OR"));
    test.append("events", 1, 1, 200, 2, 1, 200);
    test.applyChange(text.formatted(""));
    test.append("events", 3, 2, 200, 4, 2, 200, 5, 2, 300);

    assertThat(finishAndRead(test, "holds"))
        .containsExactlyInAnyOrder(createRow(1, 0, 2), createRow(2, 0, 5));
  }

  @Test
  void constantInTheDivisorOfAnAggregateFailsOnlyLaterRecords() throws IOException {
    String text =
        """
        components:
          rows: {type: map, input: events, add: {divisor: key - %d}}
          totals: {type: aggregate, input: rows, by: [hour], compute: {total: sum(value / divisor)}}
        sinks: [totals]
        """;
    PipelineFixture test = new PipelineFixture(text.formatted(1));
    test.append("events", 0, 2, 10);
    test.applyChange(text.formatted(2));
    test.append("events", 1, 2, 200, 2, 3, 3000);
    test.pipeline.finish();

    assertThat(test.drainAndRead("totals")).containsExactly(createRow(0, 3010));
    assertThat(test.drainAndRead("errors")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(value) >= 5000", "count(value) >= 5000"})
  void removedAverageHasTheSameRowsInItsSumAndCount(String kept) throws IOException {
    String text =
        """
        components:
          holds: {type: threshold, input: events, by: [key, hour], order_by: [time], when: %s, select: {crossing: time}}
        sinks: [holds]
        """;
    PipelineFixture test =
        new PipelineFixture(
            text.formatted(kept + " OR avg(value) >= 100"), Map.of(), Long.MAX_VALUE);
    test.append("events", 15, 1, 60, 15, 2, 120);
    test.applyChange(text.formatted(kept));
    test.append("events", 14, 1, 60, 14, 2, 120);

    assertThat(finishAndRead(test, "holds")).containsExactly(createRow(2, 0, 15));
  }

  @ParameterizedTest
  @ValueSource(strings = {"count(distinct time) >= 9", "count(time) >= 9"})
  void removedFieldStillBreaksTies(String removed) throws IOException {
    String text =
        """
        components:
          holds: {type: threshold, input: events, by: [key, hour], order_by: [second], when: sum(value) >= 100 %s, select: {total: sum(value)}}
          totals: {type: aggregate, input: events, by: [key, hour], compute: {latest: max(time)}}
        sinks: [holds, totals]
        """;
    for (long memoryLimitBytes : new long[] {1, Long.MAX_VALUE}) {
      PipelineFixture test =
          new PipelineFixture(text.formatted("OR " + removed), Map.of(), memoryLimitBytes);
      test.append("events", 1, 1, 120, 2, 1, -50, 1, 3, 60);
      test.applyChange(text.formatted(""));
      test.append("events", 1, 2, 120, 2, 2, -50, 3, 3, 50);

      assertThat(finishAndRead(test, "holds"))
          .containsExactlyInAnyOrder(
              createRow(1, 0, 120), createRow(2, 0, 120), createRow(3, 0, 110));
      assertThat(test.drainAndRead("totals"))
          .containsExactlyInAnyOrder(createRow(1, 0, 2), createRow(2, 0, 2), createRow(3, 0, 3));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: threshold, when: sum(value) >= 100 <OR count(distinct value) >= 2>",
        "type: aggregate, emit: running, compute: {total: sum(value)<, value_count: count(distinct value)>}, having: total >= 100 <OR value_count >= 2>"
      })
  void removedAggregateOmitsLaterRecords(String definition) throws IOException {
    String text =
        "components: {holds: {input: events, by: [key], order_by: [time], release: prefix, %s}}\nsinks: [holds]";
    PipelineFixture test =
        new PipelineFixture(text.formatted(definition.replaceAll("<|>(?!=)", "")));
    test.append("events", 9, 1, 1, 8, 2, 1, 9, 2, 2);
    test.applyChange(text.formatted(definition.replaceAll("<.*?>(?!=)", "")));
    test.append("events", 0, 1, 2, 1, 1, 3);

    assertThat(finishAndRead(test, "holds")).map(List::getFirst).containsExactly(2L);
  }

  @Test
  void rowsStoredWithoutAVersionGetThatOfTheirPlan() throws IOException {
    String text =
        """
        components:
          %s
          firsts: {type: deduplicate, input: events, by: [key, hour]}
          charges: {type: union, inputs: [unique, firsts]}
          fees: {type: map, input: unique, select: {fee: value * 3}}
        sinks: [fees, charges]
        """
            .formatted(DEDUPLICATE);
    String extended = text.replace("input: unique", "input: charges");
    PipelineFixture test = new PipelineFixture(text.replace("* 3", "* 2"));
    test.applyChange(text);
    test.applyChange(extended, "fees");
    test.append("events", 0, 1, 10);
    var bundle = Bundles.create(PipelineFixture.getText(extended.replace("* 3", "* 4")), Map.of());
    assertThat(test.analyzeChange(bundle).graph().getRecordVersions().inherited()).isEqualTo(1);
    test.applyChange(bundle);

    assertThat(finishAndRead(test, "fees")).containsExactly(createRow(30), createRow(30));
  }

  /** Emits a row for each record, and another one 5 ms later. */
  public static final class TimerEmitter implements Component {
    private InputField time;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      time = configuration.getInput("in").getField("time");
      output = configuration.getOutput("out");
      configuration.enableTimers();
    }

    @Override
    public void onRecord(Row row, State state) {
      output.emit();
      state.setTimer(row.getLong(time) + 5);
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      output.emit();
    }
  }

  /** The first complete window behind timers relies on this. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyASealOfAllKeysFiresTimers(boolean isSealOfAllKeys) {
    PipelineFixture test =
        new PipelineFixture(
            "components: {timers: {type: custom, class: '%s', inputs: {in: events}, outputs: {out: {time: timestamp}}, order_by: [time], release: prefix, paths: [{from: in, to: out, label: OW, gate: [key], preserves: [time]}]}}\nsinks: [timers.out]"
                .formatted(TimerEmitter.class.getName()));
    test.append("events", 10, 1, 0);
    test.pipeline.seal(
        "events",
        isSealOfAllKeys
            ? SealMap.ofAllKeys(5000)
            : SealMap.ofRanges(List.of(KeyRange.of(1, 1)), 5000));

    assertThat(test.drainAndRead("timers.out")).hasSize(isSealOfAllKeys ? 2 : 1);
  }

  @Test
  void timerResultGetsTheCurrentVersion() throws IOException {
    String text =
        """
        components:
          timers:
            type: custom
            class: %s
            inputs: {in: local}
            outputs: {out: {time: timestamp}}
            order_by: [time]
            release: prefix
            paths: [{from: in, to: out, label: OW, gate: [key], preserves: [time]}]
          fees: {type: map, input: timers.out, add: {fee: 20}}
        sinks: [fees]
        """
            .formatted(TimerEmitter.class.getName());
    PipelineFixture test = new PipelineFixture(text);
    test.append("local", 10, 1, 0, 30, 1, 0);
    test.applyChange(text.replace("fee: 20", "fee: 30"));

    assertThat(finishAndRead(test, "fees"))
        .containsExactlyInAnyOrder(
            createRow(10, 20), createRow(15, 30), createRow(30, 20), createRow(35, 30));
  }

  @Test
  void correctedClassKeepsOnlyTheEarlierParametersThatItAccepts() {
    Plan plan = StoredPlans.read(Bundles.create(PipelineFixture.getText(CUSTOM_FEES), Map.of()));
    // Fees requires the parameter rate, which version 0 lacks.
    var definitions =
        List.of(
            new EarlierDefinition(1, null, List.of(), Map.of("expiry", 10)),
            new EarlierDefinition(2, null, List.of(), Map.of("rate", 2, "expiry", 10)));
    var versions =
        new RecordVersions(
            2, 0, Map.of("fees", definitions), Map.of(), List.of(), List.of(), Map.of());
    List<Long> totals = new ArrayList<>();
    StatefulOperator operator =
        plan.catalog()
            .withHistory(
                new StateHistory(
                    Map.of(), List.of(), versions, List.of(), List.of(), false, List.of(),
                    List.of(), Map.of()))
            .withJars(List.of())
            .createFactory(plan.graph().getPipeline().components().getFirst())
            .createOperator(
                OperatorOptions.DEFAULT,
                new OperatorOutput() {
                  @Override
                  public void emit(int output, Batch rows) {
                    totals.add(rows.getColumn(0).values()[0]);
                  }

                  @Override
                  public void emitErrors(Batch errors) {
                    throw new AssertionError("unexpected errors: " + errors);
                  }
                });
    Column timestamp = Column.of(FieldType.TIMESTAMP, new long[] {0});
    Column one = Column.of(FieldType.INT64, new long[] {1});
    for (int version = 0; version <= 2; version++) {
      operator.selectVersion(version);
      operator.process(
          0, Rows.of(new Batch(1, List.of(timestamp, one, one, timestamp, timestamp))));
    }

    assertThat(totals).containsExactly(100L, 102L, 202L);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10, 60})
  void otherExpiryRequiresThatNoRecordWaits(int minutes) {
    String next = CUSTOM_FEES.replace("rate: 100, expiry: 10", "rate: 2, expiry: " + minutes);
    var running =
        new ChangeAnalyzer.Running(
            Bundles.create(PipelineFixture.getText(CUSTOM_FEES), Map.of()), Map.of(), Map.of());
    var report =
        ChangeAnalyzer.analyze(
            running, Bundles.create(PipelineFixture.getText(next), Map.of()), Set.of(), Set.of());

    assertThat(report.drainedComponents().containsKey("fees")).isEqualTo(minutes != 10);
  }
}
