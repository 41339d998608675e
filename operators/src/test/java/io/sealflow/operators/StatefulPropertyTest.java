package io.sealflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.Component;
import io.sealflow.model.TimerRules;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.batch.Batch;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Output must not depend on batch boundaries, windows, checkpoints or combining. */
class StatefulPropertyTest {
  private static final int ROW_COUNT = 6000;
  private static final OperatorOptions WINDOWED =
      new OperatorOptions(List.of("hour"), Set.of(), null, TimerRules.DEFAULT, false, null);
  private static final OperatorOptions HELD =
      new OperatorOptions(List.of("hour"), Set.of(0, 1), null, TimerRules.DEFAULT, false, null);
  private static final String TOTALS =
      "{type: aggregate, input: events, by: [hour, key], compute: {n: count(*), s: sum(amount) / 8, a: avg(amount), lo: min(name), hi: max(ratio)}}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOTALS,
        "{type: aggregate, input: events, by: [hour, name], compute: {d: count(distinct key), f: sum(ratio), q: sum(9 / amount)}}",
        "{type: aggregate, input: events, by: [hour, key], emit: running, compute: {s: sum(amount), q: max(9 / amount)}}",
        "{type: threshold, input: events, by: [hour, key], when: '100 / (count(*) - 2) < 30 AND sum(9 / amount) > 2', select: {s: sum(amount), t: time}}",
        "{type: threshold, input: events, by: [hour, key], when: count(distinct name) > 2, select: {q: 9 / key}}",
        "{type: distinct, input: events, by: [hour, name, key]}",
        "{type: deduplicate, input: events, by: [hour, key]}",
        "{type: sequence, input: events, by: [hour, key]}",
        "{type: top, input: events, by: [hour, name], order_by: [amount desc], limit: 7}",
        "{type: join, kind: inner, inputs: {left: events, right: others}, on: [hour, key]}",
        "{type: join, kind: left, inputs: {left: events, right: others}, on: [hour, key]}",
        "{type: join, kind: anti, inputs: {left: events, right: others}, on: [hour, key]}",
        "{type: join, kind: latest, inputs: {left: events, right: others}, on: [hour, key]}"
      })
  void outputIsIndependentOfBatchesWindowsAndRestarts(String definition) {
    Component component = Fixtures.loadComponent(definition);
    ComponentHarness expected = runComponent(component, OperatorOptions.DEFAULT, 1, false);
    assertThat(expected.getOutput("output")).isNotEmpty();
    for (int batchSize : new int[] {700, ROW_COUNT}) {
      ComponentHarness actual = runComponent(component, WINDOWED, batchSize, true);
      assertThat(actual.getOutput("output")).isEqualTo(expected.getOutput("output"));
      assertThat(actual.getErrors()).isEqualTo(expected.getErrors());
      assertThat(actual.getOperator().getPartitionCount()).isZero();
    }
    ComponentHarness held = runComponent(component, HELD, 700, true);
    assertThat(countRecords(held.getOutput("output")))
        .isEqualTo(countRecords(expected.getOutput("output")));
    assertThat(countRecords(held.getErrors())).isEqualTo(countRecords(expected.getErrors()));
  }

  @Test
  void totalsMatchAPlainComputationInCanonicalOrder() {
    Comparator<Long> keyOrder = Comparator.nullsFirst(Comparator.naturalOrder());
    TreeMap<List<Long>, Long> counts =
        new TreeMap<>(
            Comparator.<List<Long>, Long>comparing(List::getFirst)
                .thenComparing(List::getLast, keyOrder));
    generateEvents()
        .forEach(
            row ->
                counts.merge(Arrays.asList((Long) row.get(5), (Long) row.get(0)), 1L, Long::sum));
    Component component =
        Fixtures.loadComponent(
            "{type: aggregate, input: events, by: [key, hour], compute: {n: count(*)}}");
    assertThat(Fixtures.getValues(runComponent(component, WINDOWED, 999, true).getOutput("output")))
        .isEqualTo(
            counts.entrySet().stream()
                .map(
                    entry ->
                        Fixtures.createRow(
                            entry.getKey().getLast(), entry.getKey().getFirst(), entry.getValue()))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOTALS,
        "{type: threshold, input: events, by: [hour, key], when: sum(amount) FILTER (WHERE amount > 0) > 12, select: {a: \"'x'\"}}",
        "{type: distinct, input: events, by: [hour, name]}"
      })
  void combiningChangesNoResult(String definition) {
    Component component = Fixtures.loadComponent(definition);
    Combiner combiner =
        Operators.createFactory(component, getClass().getClassLoader())
            .createCombiner()
            .orElseThrow();
    ComponentHarness combined = ComponentHarness.create(component, WINDOWED);
    Rows rows =
        Rows.of(Fixtures.createBatch(component.getInputs().getFirst().schema(), generateEvents()));
    for (int[] range : new int[][] {{0, 0}, {0, 1}, {1, 100}, {100, 5000}, {5000, ROW_COUNT}}) {
      combined
          .getOperator()
          .mergePartials(Rows.of(combiner.combine(rows.slice(range[0], range[1]))));
    }
    ComponentHarness expected = runComponent(component, WINDOWED, ROW_COUNT, false);
    assertThat(countRecords(combined.closePartitions().getOutput("output")))
        .isNotEmpty()
        .isEqualTo(countRecords(expected.getOutput("output")));
    assertThat(combined.getErrors()).isEqualTo(expected.getErrors());
  }

  @Test
  void heldErrorsAreIndependentOfArrivalOrder() {
    Component component =
        Fixtures.loadComponent(
            "{type: aggregate, input: events, by: [hour, name], compute: {q: sum(key / amount)}}");
    List<List<Object>> events = generateEvents();
    Set<Object> errorSequences = new HashSet<>();
    for (List<List<Object>> order : List.of(events, events.reversed())) {
      ComponentHarness harness = ComponentHarness.create(component, HELD);
      harness
          .getOperator()
          .process(
              0, Rows.of(Fixtures.createBatch(component.getInputs().getFirst().schema(), order)));
      assertThat(harness.getErrors()).isEmpty();
      assertThat(harness.closePartitions().getErrors()).isNotEmpty();
      errorSequences.add(harness.getErrors());
    }
    assertThat(errorSequences).hasSize(1);
  }

  @Test
  void partialClosesEmitEachPartitionOnceAndFreeItWhenAsked() {
    Component component =
        Fixtures.loadComponent(
            "{type: aggregate, input: events, by: [hour, key], compute: {n: count(*)}}");
    ComponentHarness harness = ComponentHarness.create(component, WINDOWED);
    for (int key = 0; key < 100; key++) {
      harness
          .sendRecord("input", Map.of("key", key))
          .sendRecord("input", Map.of("key", key, "hour", Fixtures.HOUR));
    }
    harness
        .closePartitions(selectFirstHourBelow(10), true)
        .restartComponent()
        .closePartitions(selectFirstHourBelow(10), true);
    assertThat(harness.getOutput("output")).hasSize(10);
    assertThat(harness.getOperator().getPartitionCount()).isEqualTo(200);
    harness.closePartitions(selectFirstHourBelow(90), false);
    assertThat(harness.getOutput("output")).hasSize(90);
    assertThat(harness.getOperator().getPartitionCount()).isEqualTo(110);
    harness.sendRecord("input", Map.of("key", 95));
    assertThat(Fixtures.getValues(harness.closePartitions().getOutput("output")))
        .hasSize(200)
        .doesNotHaveDuplicates()
        .contains(Fixtures.createRow(0, 95, 2));
  }

  @Test
  void keysThatAllCollideInTheMultiplicativeHashStayDistinct() {
    long stride =
        new BigInteger("6A09E667F3BCC909", 16).modInverse(BigInteger.TWO.pow(64)).longValue();
    Component component =
        Fixtures.loadComponent("{type: sequence, input: events, by: [hour]}", "ms");
    Batch rows =
        Fixtures.createBatch(
            component.getInputs().getFirst().schema(),
            LongStream.range(0, 20_000)
                .mapToObj(index -> Fixtures.createRow(0, "", 0, 0.0, 0, index * stride))
                .toList());
    ComponentHarness harness = ComponentHarness.create(component, OperatorOptions.DEFAULT);
    harness.getOperator().process(0, Rows.of(rows));
    harness.restartComponent().getOperator().process(0, Rows.of(rows));
    assertThat(harness.getOperator().getPartitionCount()).isEqualTo(20_000);
    assertThat(harness.getOutput("output").subList(20_000, 40_000))
        .allMatch(row -> row.get("sequence_number").equals(2L));
  }

  private static PartitionSelector selectFirstHourBelow(long keyLimit) {
    return new PartitionSelector() {
      @Override
      public Match matchWindow(Batch window) {
        return window.getColumn(0).values()[0] == 0 ? Match.SOME : Match.NONE;
      }

      @Override
      public void matchPartitions(Batch gateValues, boolean[] isMatch) {
        for (int row = 0; row < gateValues.rowCount(); row++) {
          isMatch[row] = gateValues.getColumn(1).values()[row] < keyLimit;
        }
      }
    };
  }

  private static Map<Object, Long> countRecords(List<Map<String, Object>> records) {
    return records.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static ComponentHarness runComponent(
      Component component, OperatorOptions options, int batchSize, boolean isRestarted) {
    ComponentHarness harness = ComponentHarness.create(component, options);
    List<List<Object>> events = generateEvents();
    List<List<Object>> others =
        events.subList(0, 300).stream()
            .map(row -> Fixtures.createRow(row.get(0), row.get(5), row.get(1)))
            .toList();
    for (int input = component.getInputs().size() - 1; input >= 0; input--) {
      List<List<Object>> rows = input == 0 ? events : others;
      for (int from = 0; from < rows.size(); from += batchSize) {
        Batch batch =
            Fixtures.createBatch(
                component.getInputs().get(input).schema(),
                rows.subList(from, Math.min(rows.size(), from + batchSize)));
        harness.getOperator().process(input, Rows.of(batch));
        if (isRestarted) {
          harness.restartComponent();
        }
      }
    }
    return harness.closePartitions();
  }

  /** Skewed keys, nulls, extreme values, and more interleaved windows than the table caches. */
  private static List<List<Object>> generateEvents() {
    Random random = new Random(7);
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      long key = (long) Math.pow(2000, random.nextDouble()) - 1;
      rows.add(
          Fixtures.createRow(
              random.nextInt(30) == 0
                  ? null
                  : key % 7 == 3 ? key * (Long.MIN_VALUE / 2001) : (Object) key,
              random.nextInt(10) == 0 ? null : "name" + random.nextInt(6),
              random.nextInt(10) == 0
                  ? null
                  : random.nextInt(40) == 0 ? Long.MAX_VALUE : (Object) (random.nextLong(16) - 4),
              random.nextInt(10) == 0 ? null : random.nextGaussian(),
              index,
              (random.nextInt(12) - 2) * Fixtures.HOUR));
    }
    return rows;
  }
}
