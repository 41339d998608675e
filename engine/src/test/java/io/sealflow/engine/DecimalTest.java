package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Decimals in expressions, aggregates, keys, tables, custom components and replacements. */
class DecimalTest {
  private static final BigDecimal LARGEST = new BigDecimal("9999999999999999.99");
  private static final String SOURCES =
      """
      pipeline: test
      sources:
        payments:
          fields: {time: timestamp, key: int64, amount: {type: decimal, scale: 2}}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
      """;

  /** Emits half of each amount, without rounding. */
  public static final class Halver implements Component {
    private InputField amount;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      amount = configuration.getInput("events").getField("amount");
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      output
          .setDecimal(output.getField("half"), row.getDecimal(amount).divide(BigDecimal.TWO))
          .emit();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          amount * 0.1875                                      ; 6.64   ; 1.245000
          round(amount * 0.1875, 2)                            ; 6.64   ; 1.25
          round(amount * 0.1875, 2)                            ; -6.64  ; -1.25
          amount * (1 + 0.1)                                   ; 0.10   ; 0.110
          amount * CASE WHEN key = 1 THEN 0.02 ELSE 0.035 END  ; 1.10   ; 0.02200
          amount + 0.2 = 0.3                                   ; 0.10   ; true
          amount / 0.1                                         ; 0.30   ; 3.0
          round(amount / 3, 4)                                 ; 2.00   ; 0.6667
          CAST(amount / 3 AS decimal(18, 2))                   ; 9999999999999999.99 ; 3333333333333333.33
          round(amount * 0.12345678, 2)                        ; 9999999999999999.99 ; 1234567800000000.00
          amount = 9999999999999999.98                         ; 9999999999999999.99 ; false
          round(amount, -1)                                    ; 14.99  ; 10
          floor(amount)                                        ; -0.01  ; -1
          ceil(amount)                                         ; 0.01   ; 1
          amount % 0.25                                        ; -1.10  ; -0.10
          CAST(amount AS int64)                                ; -1.99  ; -1
          CAST('1.005' AS decimal(18, 2))                      ; 0.00   ; 1.01
          CAST(1005e-3 AS numeric(10, 2))                      ; 0.00   ; 1.01
          CAST(amount AS decimal(18, 10)) * 0.00001            ; 0.01   ; 0.000000100000000
          CAST(amount AS float64)                              ; 12500000.25 ; 12500000.25
          'x' || amount * 1e-2                                 ; 0.05   ; x0.0005
          """)
  void computesExactlyAndRoundsOnlyOnRequest(
      String expression, BigDecimal amount, String expected) {
    PipelineFixture test =
        loadPipeline(
            "{type: map, input: payments, select: {text: \"CAST(%s AS string)\"}}"
                .formatted(expression));

    test.appendRows("payments", List.of(0, 1, amount));

    assertThat(test.drainAndRead("result")).containsExactly(List.of(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "amount + 0.01; OVERFLOW",
        "amount * amount; OVERFLOW",
        "round(amount, 3); OVERFLOW",
        "round(amount / 0, 2); DIVISION_BY_ZERO"
      })
  void failsInsteadOfEmittingAWrongValue(String expression, String code) {
    PipelineFixture test =
        loadPipeline("{type: map, input: payments, select: {value: \"%s\"}}".formatted(expression));

    test.appendRows("payments", List.of(0, 1, LARGEST));

    assertThat(test.drainAndRead("result")).isEmpty();
    assertThat(test.drainAndRead("errors"))
        .singleElement()
        .satisfies(
            row -> {
              assertThat(row.get(1)).isEqualTo(code);
              assertThat((String) row.get(2)).contains("\"amount\":9999999999999999.99");
            });
  }

  /** The sums of 12 values exceed 64 bits, and those of 2 only the 18 digits. */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 1", "2, 2", "12, 0", "12, 5", "12, 12"})
  void sumIsExactWhateverItsIntermediateValues(int positiveCount, int negativeIndex)
      throws IOException {
    String text =
        SOURCES
            + """
            components:
              hourly: {type: aggregate, input: payments, by: [key, hour], compute: {total: sum(amount)}}
              sliding: {type: aggregate, input: payments, by: [key], sliding: {time: time, size: 1h, every: 1m}, compute: {total: sum(amount)}}
            sinks: [hourly, sliding]
            """;
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.CURRENT);
    List<BigDecimal> amounts = new ArrayList<>(Collections.nCopies(positiveCount, LARGEST));
    amounts.addAll(negativeIndex, Collections.nCopies(positiveCount - 1, LARGEST.negate()));

    for (int index = 0; index < amounts.size(); index++) {
      long time = index * 60_000L;
      test.appendRows("payments", List.of(time, 1, amounts.get(index)), List.of(time, 2, LARGEST));
      test.applyChange(Bundles.create(text, Map.of("shards", String.valueOf(1 + index % 3))));
    }
    test.pipeline.finish();

    assertThat(test.drainAndRead("hourly")).containsExactly(List.of(1L, 0L, LARGEST));
    assertThat(test.drainAndRead("sliding"))
        .filteredOn(row -> row.get(1).equals(0L))
        .containsExactly(List.of(1L, 0L, PipelineFixture.HOUR, LARGEST));
    assertThat(test.drainAndRead("errors"))
        .allMatch(row -> row.get(1).equals("OVERFLOW"))
        .anyMatch(
            row -> row.get(0).equals("hourly") && row.get(2).toString().contains("\"key\":2"));
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void lookupHasDecimalKeysAndValues() {
    String text =
        createText(
            "{type: lookup, input: payments, table: t.csv, on: [amount], fields: {amount: {type: decimal, scale: 2}, fee: {type: decimal, scale: 3, max: 0.5}}}");
    byte[] table = "amount,fee\n1.5,0.5\n2,1e-3\n".getBytes(StandardCharsets.UTF_8);
    PipelineFixture test =
        new PipelineFixture(
            Bundles.create(
                new PipelineFiles("pipeline.yaml", text, Map.of("t.csv", table)),
                List.of(),
                Map.of()),
            Long.MAX_VALUE);

    test.appendRows("payments", List.of(0, 1, new BigDecimal("1.500")), List.of(0, 1, 2));

    assertThat(test.drainAndRead("result"))
        .map(row -> row.getLast().toString())
        .containsExactlyInAnyOrder("0.500", "0.001");
  }

  @Test
  void customOutputRefusesSurplusDigits() {
    PipelineFixture test =
        loadPipeline(
            "{type: custom, class: "
                + Halver.class.getName()
                + ", inputs: {events: payments}, outputs: {out: {amount: {type: decimal, scale: 2}, half: {type: decimal, scale: 2}}},"
                + " paths: [{from: events, to: out, label: CR, preserves: [amount]}]}");

    test.appendRows(
        "payments", List.of(0, 1, new BigDecimal("0.10")), List.of(0, 1, new BigDecimal("0.01")));

    assertThat(test.drainAndRead("result.out"))
        .containsExactly(List.of(new BigDecimal("0.10"), new BigDecimal("0.05")));
    assertThat(test.drainAndRead("errors"))
        .map(row -> row.get(1))
        .containsExactly("INVALID_OUTPUT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"sum(amount * 0.05)", "sum(amount * 0.50)", "sum(amount * 5)"})
  void replacementDoesNotContinueASumOfAnotherScale(String changedSum) {
    String text =
        createText(
            "{type: aggregate, input: payments, by: [key], emit: running, compute: {total: sum(amount * 0.5)}}");
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.CURRENT);

    assertThat(
            test.analyzeChange(
                    Bundles.create(text.replace("sum(amount * 0.5)", changedSum), Map.of()))
                .getRefusals())
        .isNotEmpty();
  }

  @Test
  void replacementChangesADecimalBoundAndKeepsTheSum() throws IOException {
    String text =
        createText(
            "{type: threshold, input: payments, by: [key], order_by: [time], when: sum(amount) > 100.50, select: {total: sum(amount)}}");
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.CURRENT);
    test.appendRows("payments", List.of(0, 1, 100));
    test.pipeline.seal("payments", SealMap.ofAllKeys(1));
    test.appendRows("payments", List.of(1, 2, 150));

    test.applyChange(Bundles.create(text.replace("100.50", "200.005"), Map.of()));
    test.appendRows("payments", List.of(2, 1, 100), List.of(3, 1, new BigDecimal("0.01")));
    test.pipeline.finish();

    assertThat(test.drainAndRead("result"))
        .map(Object::toString)
        .containsExactlyInAnyOrder("[2, 150.00]", "[1, 200.01]");
  }

  @Test
  void componentOfAnEarlierReleaseKeepsTheTextOfItsFloatKeys() throws IOException {
    String text =
        """
        pipeline: test
        sources: {rates: {fields: {rate: float64}}}
        components:
          texts: {type: map, input: rates, select: {text: CAST(rate AS string)}}
          result: {type: distinct, input: texts, by: [text]}
        sinks: [result]
        """;
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.V3);
    test.appendRows("rates", List.of(0.0005));

    test.applyChange(Bundles.create(text, Map.of()));
    test.appendRows("rates", List.of(0.0005));

    assertThat(test.drainAndRead("result")).containsExactly(List.of("5.0E-4"));
  }

  private static String createText(String definition) {
    return SOURCES
        + "components: {result: %s}\nsinks: [%s]"
            .formatted(definition, definition.contains("custom") ? "result.out" : "result");
  }

  private static PipelineFixture loadPipeline(String definition) {
    return PipelineFixture.load(createText(definition), RuleVersion.CURRENT);
  }
}
