package io.sealflow.operators;

import static io.sealflow.operators.Fixtures.createHarness;
import static io.sealflow.operators.Fixtures.createRow;
import static io.sealflow.operators.Fixtures.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.operators.testing.ComponentHarness;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BuiltInTest {
  private static final long MAX = Long.MAX_VALUE;

  @Test
  void aggregatesFollowSqlNullRules() {
    ComponentHarness harness =
        createHarness(
            """
            {type: aggregate, input: events, by: [key], compute: {n: count(*), c: count(amount),
            d: count(distinct amount), s: sum(amount), a: avg(amount), lo: min(amount), hi: max(name),
            f: min(ratio), p: sum(amount) FILTER (WHERE amount > 0)}}""");
    harness.sendRecord("input", Map.of("key", 1, "amount", -3, "name", "b", "ratio", 0.0));
    harness.sendRecord("input", Map.of("key", 1, "amount", -3, "name", "a", "ratio", -1.5));
    harness.sendRecord("input", Map.of("key", 1, "amount", 9, "ratio", -0.5));
    harness.sendRecord("input", Map.of());
    harness.sendRecord("input", Map.of("key", 0, "amount", MAX));
    assertThat(getValues(harness.closePartitions().getOutput("output")))
        .containsExactly(
            createRow(null, 1, 0, 0, null, null, null, null, null, null),
            createRow(0, 1, 1, 1, MAX, 0x1p63, MAX, null, null, MAX),
            createRow(1, 3, 3, 2, 3, 1.0, -3, "b", -1.5, 9));
  }

  @Test
  void sumOverflowIsJudgedOnlyOnTheEmittedValue() {
    ComponentHarness harness =
        createHarness(
            "{type: aggregate, input: events, by: [key], compute: {half: 'COALESCE(sum(amount), 0) / 2'}}");
    sendAmounts(harness, 1, MAX, MAX, -MAX, -MAX, 8);
    sendAmounts(harness, 2, MAX, MAX);
    sendAmounts(harness, 3, MAX, MAX, MAX);
    assertThat(getValues(harness.closePartitions().getOutput("output")))
        .containsExactly(createRow(1, 4), createRow(2, MAX));
    assertThat(getValues(harness.getErrors()))
        .containsExactly(createRow("subject", "OVERFLOW", "{\"key\":3}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          type: aggregate, compute: {total: sum(ratio)}                     | 0 | 1
          type: aggregate, compute: {mean: avg(ratio)}                      | 0 | 1
          type: aggregate, emit: running, compute: {total: sum(ratio)}      | 1 | 2
          type: threshold, when: sum(ratio) > 1.5e308                       | 0 | 2
          type: threshold, when: count(*) > 1, select: {mean: avg(ratio)}   | 0 | 2
          """)
  void floatSumFailsAfterAnOverflow(String definition, int outputCount, int errorCount) {
    ComponentHarness harness = createHarness("{input: events, by: [key], " + definition + "}");
    for (double ratio : List.of(1e308, 1e308, -1e308)) {
      harness.sendRecord("input", Map.of("key", 1, "ratio", ratio));
    }
    assertThat(harness.closePartitions().getOutput("output")).hasSize(outputCount);
    assertThat(getValues(harness.getErrors()))
        .hasSize(errorCount)
        .allMatch(error -> error.contains("OVERFLOW"));
  }

  @Test
  void infiniteArgumentIsNoOverflow() {
    ComponentHarness harness =
        createHarness("{type: aggregate, input: events, by: [key], compute: {total: sum(ratio)}}");
    for (double ratio : List.of(1e308, Double.POSITIVE_INFINITY, 1e308)) {
      harness.sendRecord("input", Map.of("key", 1, "ratio", ratio));
    }
    assertThat(getValues(harness.closePartitions().getOutput("output")))
        .containsExactly(createRow(1, Double.POSITIVE_INFINITY));
  }

  @Test
  void thresholdComparesIn128Bits() {
    ComponentHarness harness =
        createHarness(
            "{type: threshold, input: events, by: [key], when: sum(amount) * 10 >= 100, select: {n: count(*)}}");
    sendAmounts(harness, 1, -MAX, -MAX, MAX, MAX, 9, MAX, 1);
    assertThat(getValues(harness.getOutput("output"))).containsExactly(createRow(1, 6));
    assertThat(harness.getErrors()).isEmpty();
  }

  @Test
  void thresholdThatHoldsForAnEmptyGroupEmitsAtTheFirstRecord() {
    ComponentHarness harness =
        createHarness(
            "{type: threshold, input: events, by: [key], when: count(*) FILTER (WHERE amount > 5) < 1, select: {a: amount}}");
    sendAmounts(harness, 1, 2, 3);
    sendAmounts(harness, 2, 7, 3);
    assertThat(getValues(harness.getOutput("output"))).containsExactly(createRow(1, 2));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(*) >= 3 OR max(amount) > 6 / key",
        "count(*) >= 2 AND max(amount) > 6 / key",
        "max(amount) >= 4 OR 6 / key <= count(*)",
        "min(amount) < 2 AND (count(*) >= 2 OR max(amount) > 6.0 + 6 / key)",
        "max(amount) FILTER (WHERE amount > 3) > 6 / key"
      })
  void failingBoundOfAMonotoneThresholdFailsItsWholeGroupInEveryOrder(String when) {
    for (long[] amounts : new long[][] {{1, 2, 4}, {4, 2, 1}, {2, 4, 1}}) {
      ComponentHarness harness =
          createHarness("{type: threshold, input: events, by: [key], when: %s}".formatted(when));
      sendAmounts(harness, 0, amounts);
      sendAmounts(harness, 6, amounts);
      assertThat(getValues(harness.getOutput("output"))).containsExactly(createRow(6));
      assertThat(harness.getErrors())
          .map(row -> row.get("input"))
          .containsExactlyInAnyOrder(
              "{\"key\":0,\"amount\":1}", "{\"key\":0,\"amount\":2}", "{\"key\":0,\"amount\":4}");
    }
  }

  @Test
  void conditionOnAKeyFieldGuardsABound() {
    ComponentHarness harness =
        createHarness(
            "{type: threshold, input: events, by: [key], when: key <> 0 AND count(*) > 6 / key}");
    sendAmounts(harness, 0, 1, 2);
    sendAmounts(harness, 6, 1, 2);
    assertThat(getValues(harness.getOutput("output"))).containsExactly(createRow(6));
    assertThat(harness.getErrors()).isEmpty();
  }

  @Test
  void failedRecordChangesNoAggregate() {
    ComponentHarness harness =
        createHarness(
            "{type: aggregate, input: events, by: [key], emit: running, compute: {n: count(*), s: sum(6 / amount)}, having: s <> 5}");
    sendAmounts(harness, 1, 2, 0, 3, 6);
    assertThat(getValues(harness.getOutput("output")))
        .containsExactly(createRow(1, 1, 3), createRow(1, 3, 6));
    assertThat(getValues(harness.getErrors()))
        .containsExactly(createRow("subject", "DIVISION_BY_ZERO", "{\"key\":1,\"amount\":0}"));
  }

  @Test
  void topBreaksTiesByTheOtherFields() {
    ComponentHarness harness =
        createHarness("{type: top, input: events, by: [key], order_by: [amount desc], limit: 2}");
    sendAmounts(harness, 1, 1, 5, 3, 2, 4, 0);
    harness.sendRecord("input", Map.of("key", 1, "amount", 4, "time", -1));
    assertThat(harness.closePartitions().getOutput("output"))
        .map(row -> List.of(row.get("rank"), row.get("amount"), row.get("time")))
        .containsExactly(createRow(1, 5, 0), createRow(2, 4, -1));
  }

  @Test
  void sequenceNumbersEachGroupAndDeduplicateKeepsItsFirstRecord() {
    ComponentHarness sequence = createHarness("{type: sequence, input: events, by: [name]}");
    ComponentHarness deduplicate = createHarness("{type: deduplicate, input: events, by: [name]}");
    // "Aa" and "BB" have the same hash code.
    for (Map<String, ?> record :
        List.<Map<String, ?>>of(
            Map.of("name", "Aa"),
            Map.of("name", "BB"),
            Map.of(),
            Map.of("name", ""),
            Map.of("name", "Aa", "key", 1))) {
      sequence.sendRecord("input", record);
      deduplicate.sendRecord("input", record);
    }
    assertThat(sequence.getOutput("output"))
        .map(row -> row.get("sequence_number"))
        .containsExactly(1L, 1L, 1L, 1L, 2L);
    assertThat(deduplicate.getOutput("output"))
        .map(row -> row.get("name"))
        .containsExactly("Aa", "BB", null, "");
  }

  @ParameterizedTest
  @CsvSource({
    "inner, 1:10:a 1:10:b 1:20:a 1:20:b",
    "left, 1:10:null 1:20:a 1:20:b null:30:null",
    "latest, 1:10:null 1:20:b null:30:null",
    "anti, 1:10:null null:30:null"
  })
  void joinMatchesEarlierRecordsAndNeverNull(String kind, String expected) {
    ComponentHarness harness =
        createHarness(
            "{type: join, kind: " + kind + ", inputs: {left: events, right: others}, on: [key]}");
    harness.sendRecord("left", Map.of("key", 1, "amount", 10));
    harness.sendRecord("right", Map.of("key", 1, "label", "a"));
    harness.sendRecord("right", Map.of("key", 1, "label", "b"));
    harness.sendRecord("right", Map.of("label", "c"));
    harness.sendRecord("left", Map.of("key", 1, "amount", 20));
    harness.sendRecord("left", Map.of("amount", 30));
    assertThat(harness.getOutput("output"))
        .map(row -> row.get("key") + ":" + row.get("amount") + ":" + row.get("label"))
        .containsExactly(expected.split(" "));
  }

  private static void sendAmounts(ComponentHarness harness, long key, long... amounts) {
    for (long amount : amounts) {
      harness.sendRecord("input", Map.of("key", key, "amount", amount));
    }
  }
}
