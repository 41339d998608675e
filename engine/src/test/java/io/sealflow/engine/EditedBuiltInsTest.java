package io.sealflow.engine;

import static io.sealflow.engine.ChangedLogicTest.finishAndRead;
import static io.sealflow.engine.PipelineFixture.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Edits of the components between the waiting records of {@code unique} and the sink {@code last}.
 */
class EditedBuiltInsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          last: {type: map, input: unique, add: {fee: value + 30}} | last: {type: map, input: unique, add: {fee: value}}; other: {type: map, input: events, add: {fee: value * 5}}
          other: {type: map, input: unique, add: {fee: value * 7}}; fees: {type: map, input: unique, add: {fee: value + 30}}; last: {type: map, input: fees, select: {fee: fee}} | charges: {type: map, input: unique, add: {fee: value * 2 + 30}}; last: {type: map, input: charges, select: {fee: fee}}
          fees: {type: map, input: unique, add: {fee: value * 2 + 30}}; last: {type: map, input: fees, select: {fee: fee}} | fees: {type: map, input: unique, add: {fee: value * 2}}; surcharges: {type: map, input: fees, select: {fee: fee + 30}}; last: {type: map, input: surcharges, select: {fee: fee}}
          fees: {type: map, input: unique, add: {fee: value * 2 + 30}}; last: {type: map, input: fees, select: {fee: fee}} | fees: {type: map, input: unique, add: {fee: value * 2}}; surcharges: {type: map, input: fees, select: {fee: fee + 20 + 10}}; last: {type: map, input: surcharges, select: {fee: fee}}
          positive: {type: filter, input: unique, where: value > 0}; last: {type: map, input: positive, select: {fee: value}} | small: {type: filter, input: unique, where: value > 0 AND value < 50}; last: {type: map, input: small, select: {fee: value}}
          low: {type: filter, input: unique, where: value < 50}; high: {type: filter, input: unique, where: value >= 50}; first: {type: map, input: low, select: {fee: value * 2}}; second: {type: map, input: high, select: {fee: value * 3}}; last: {type: union, inputs: [first, second]} | low: {type: filter, input: unique, where: value < 50}; high: {type: filter, input: unique, where: value >= 50}; first: {type: map, input: high, select: {fee: value * 2}}; second: {type: map, input: low, select: {fee: value * 3}}; last: {type: union, inputs: [first, second]}
          last: {type: map, input: unique, select: {fee: value}} | small: {type: filter, input: unique, where: value < 50}; last: {type: map, input: small, select: {fee: value}}
          small: {type: filter, input: unique, where: value < 50}; last: {type: map, input: small, select: {fee: value}} | last: {type: map, input: unique, select: {fee: value}}
          taxes: {type: map, input: unique, add: {tax: value * 5}}; last: {type: map, input: taxes, add: {fee: value * 2}} | last: {type: map, input: unique, add: {tax: value * 6, fee: value * 2}}
          last: {type: map, input: unique, select: {fee: value * 2.5}} | bases: {type: map, input: unique, select: {base: value}}; last: {type: map, input: bases, select: {fee: base * 3.5}}
          fees: {type: lookup, input: unique, on: [value], table: first.csv, fields: {value: int64, fee: int64}}; last: {type: map, input: fees, select: {fee: fee}} | charges: {type: lookup, input: unique, on: [value], table: second.csv, fields: {value: int64, note: string, fee: int64}}; last: {type: map, input: charges, select: {fee: fee}}
          fees: {type: lookup, input: unique, on: [value], table: second.csv, fields: {value: int64, note: string, fee: int64}}; last: {type: map, input: fees, select: {fee: fee}} | fees: {type: lookup, input: unique, on: [value], table: first.csv, fields: {value: int64, fee: int64}}; last: {type: map, input: fees, select: {fee: fee}}
          """)
  void editAppliesOnlyToLaterRecords(String previous, String next) throws IOException {
    PipelineFixture test = startWithRecords(previous, 1);
    test.applyChange(createBundle(next));
    appendRecords(test, 2);
    test.applyChange(createBundle(next));

    List<List<Object>> expected =
        new ArrayList<>(finishAndRead(startWithRecords(previous, 1), "last"));
    expected.addAll(finishAndRead(startWithRecords(next, 2), "last"));
    assertThat(finishAndRead(test, "last")).containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          last: {type: map, input: events, select: {fee: value}} | its inputs
          both: {type: union, inputs: [unique, unique]}; last: {type: map, input: both, select: {fee: value}} | its inputs
          keys: {type: map, input: unique, select: {fee: key}}; last: {type: map, input: keys, select: {fee: fee}}; other: {type: union, inputs: [last, last]} | the field 'fee'
          ratios: {type: map, input: unique, add: {ratio: 1 / (value - 10)}}; last: {type: map, input: ratios, select: {fee: value}} | an expression that can fail
          """)
  void editThatChangesWaitingRecordsIsRefused(String next, String difference) {
    PipelineFixture test =
        startWithRecords("last: {type: map, input: unique, select: {fee: value}}", 1);

    assertThat(test.analyzeChange(createBundle(next)).getRefusals())
        .singleElement()
        .asString()
        .startsWith("last: records that wait")
        .contains(difference);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          last: {type: filter, input: valid, where: 900 / (value - 10) > 1} | valid: {type: filter, input: unique, where: value <> 10}; last: {type: map, input: valid, select: {value: value}}
          last: {type: filter, input: valid, where: 900 / (value - 10) > 1} | last: {type: filter, input: unique, where: value <> 10}
          last: {type: filter, input: valid, where: 900 / (value - 10) > 1} | large: {type: filter, input: unique, where: 900 / (value - 10) > 1}; last: {type: filter, input: large, where: value <> 10}
          ratios: {type: map, input: valid, add: {ratio: 900 / (value - 10)}}; large: {type: filter, input: ratios, where: ratio > 1}; last: {type: map, input: large, select: {fee: value}} | valid: {type: filter, input: unique, where: value <> 10}; last: {type: map, input: valid, select: {fee: value}}
          """)
  void conditionThatCanFailStaysBehindItsGuard(String previous, String next) throws IOException {
    PipelineFixture test =
        startWithRecords(
            "valid: {type: filter, input: unique, where: value <> 10}; " + previous, 1);

    test.applyChange(createBundle(next));
    test.applyChange(createBundle(next + "; other: {type: filter, input: events, where: key > 0}"));

    assertThat(finishAndRead(test, "last")).hasSize(1);
    assertThat(test.drainAndRead("errors")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          valid: {type: filter, input: unique, where: value <> 10}; last: {type: map, input: valid, add: {fee: 900 / (value - 10)}} | fees: {type: map, input: unique, add: {fee: 900 / value}}; last: {type: filter, input: fees, where: value <> 10}
          valid: {type: filter, input: unique, where: value <> 10}; last: {type: map, input: valid, add: {fee: (100 - value) * 9223372036854775807}} | fees: {type: map, input: unique, add: {fee: (100 - value) * 9223372036854775807}}; last: {type: filter, input: fees, where: value <> 10}
          valid: {type: filter, input: unique, where: value <> 10}; last: {type: filter, input: valid, where: (100 - value) * 9223372036854775807 < 1} | last: {type: filter, input: unique, where: value <> 10}
          valid: {type: filter, input: unique, where: CASE WHEN value > 10 THEN true END}; last: {type: filter, input: valid, where: (100 - value) * 9223372036854775807 < 1} | last: {type: filter, input: unique, where: CASE WHEN value > 10 THEN true END AND (100 - value) * 9223372036854775807 < 1}
          valid: {type: filter, input: unique, where: CASE WHEN value > 10 THEN true END}; last: {type: filter, input: valid, where: (100 - value) * 9223372036854775807 < 1} | last: {type: filter, input: unique, where: CASE WHEN value > 10 THEN true END}
          """)
  void movedMapOrOverflowingFilterStaysBehindItsGuard(String previous, String next)
      throws IOException {
    PipelineFixture test = startWithRecords(previous, 1);

    test.applyChange(createBundle(next));
    test.applyChange(createBundle(next + "; other: {type: filter, input: events, where: key > 0}"));

    assertThat(finishAndRead(test, "last"))
        .hasSize(1)
        .isEqualTo(finishAndRead(startWithRecords(previous, 1), "last"));
    assertThat(test.drainAndRead("errors")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "900 / (100 - value), 900 / (100 - value)",
    "value * 2, value * 2",
    "value * 2, value * 3"
  })
  void mapThatMovesBeforeTheOperandsOfItsGuardRunsInALaterMap(
      String previousExpression, String nextExpression) throws IOException {
    String text =
        "rates: {type: lookup, input: %s, on: [value], table: first.csv, fields: {value: int64, fee: int64}}; valid: {type: filter, input: rates, where: fee > 0}; prices: {type: map, input: %s, add: {price: %s}}; last: {type: map, input: %s, select: {price: price}}";
    String previous = text.formatted("unique", "valid", previousExpression, "prices");
    PipelineFixture test = startWithRecords(previous, 1);

    test.applyChange(createBundle(text.formatted("prices", "unique", nextExpression, "valid")));

    assertThat(finishAndRead(test, "last"))
        .hasSize(1)
        .isEqualTo(finishAndRead(startWithRecords(previous, 1), "last"));
    assertThat(test.drainAndRead("errors")).isEmpty();
  }

  @Test
  void arithmeticThatFitsInNoMapBehindItsGuardIsRefused() {
    String lookup =
        "rates: {type: lookup, input: %s, on: [value], table: first.csv, fields: {value: int64, fee: int64}}; ";
    PipelineFixture test =
        startWithRecords(
            lookup.formatted("unique")
                + "valid: {type: filter, input: rates, where: fee > 0}; last: {type: map, input: valid, add: {price: value * 2}}",
            1);
    String next =
        lookup.formatted("prices")
            + "prices: {type: map, input: unique, add: {price: value * 2}}; last: {type: filter, input: rates, where: fee > 0}";

    assertThat(test.analyzeChange(createBundle(next)).getRefusals())
        .singleElement()
        .asString()
        .contains("an expression that can fail");
  }

  @Test
  void arithmeticThatMovesBeforeTheLookupOfItsGuardReportsNoErrorForADroppedRecord()
      throws IOException {
    String text =
        "rates: {type: lookup, input: %s, on: [value], table: first.csv, fields: {value: int64, fee: int64}}; valid: {type: filter, input: rates, where: fee > 0}; prices: {type: map, input: %s, add: {price: (value - 10) * 9223372036854775807}}; last: {type: map, input: %s, select: {price: price}}";
    PipelineFixture test = startWithRecords(text.formatted("unique", "valid", "prices"), 1);

    test.applyChange(createBundle(text.formatted("prices", "unique", "valid")));

    test.pipeline.finish();
    assertThat(test.drainAndRead("last")).containsExactly(List.of(0L));
    assertThat(test.drainAndRead("errors")).isEmpty();
  }

  @Test
  void acceptedReaderAppliesOnlyTheNewDefinitions() throws IOException {
    String text =
        "fees: {type: map, input: %s, add: {fee: value * %d}}; last: {type: threshold, input: fees, by: [key, hour], when: sum(fee) >= %d, select: {total: sum(fee)}}";
    PipelineFixture test = startWithRecords(text.formatted("unique", 1, 60), 1);

    test.applyChange(
        createBundle(
            "both: {type: union, inputs: [unique, unique]}; " + text.formatted("both", 100, 6000)),
        "last");

    assertThat(finishAndRead(test, "last")).containsExactly(createRow(1, 0, 12_000));
  }

  @Test
  void addedFieldOfATableHasItsNewValues() throws IOException {
    String text =
        "rates: {type: lookup, input: unique, on: [value], table: %s.csv, fields: {value: int64, %sfee: int64}}; last: {type: map, input: rates, select: {%sfee: fee}}";
    PipelineFixture test = startWithRecords(text.formatted("first", "", ""), 1);

    test.applyChange(createBundle(text.formatted("second", "note: string, ", "note: note, ")));

    assertThat(finishAndRead(test, "last"))
        .containsExactlyInAnyOrder(Arrays.asList(null, 1L), Arrays.asList("large", null));
  }

  @Test
  void newThresholdMayJoinAUnion() {
    String holds =
        "%s: {type: threshold, input: unique, by: [key, hour], when: sum(value) >= %d}; ";
    String previous =
        holds.formatted("first", 1)
            + holds.formatted("second", 2)
            + "last: {type: union, inputs: [first, second]}";
    String next = holds.formatted("third", 3) + previous.replace("second]", "second, third]");

    assertThat(startWithRecords(previous, 1).analyzeChange(createBundle(next)).getRefusals())
        .isEmpty();
  }

  private static PipelineFixture startWithRecords(String components, long key) {
    PipelineFixture test = new PipelineFixture(createBundle(components), Long.MAX_VALUE);
    appendRecords(test, key);
    return test;
  }

  private static void appendRecords(PipelineFixture test, long key) {
    test.append("events", 0, key, 10, 0, key, 100);
  }

  private static Bundle createBundle(String components) {
    String text =
        "components: {unique: {type: deduplicate, input: events, by: [key, hour, value]}, %s}\nsinks: [last%s]"
            .formatted(
                components.replace(';', ','), components.contains("other:") ? ", other" : "");
    Map<String, byte[]> tables =
        Map.of(
            "first.csv",
            "value,fee\n10,1\n".getBytes(UTF_8),
            "second.csv",
            "value,note,fee\n100,large,2\n".getBytes(UTF_8));
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", PipelineFixture.getText(text), tables),
        List.of(),
        Map.of());
  }
}
