package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Microseconds in order, joins, expressions, custom components and replacements. */
class TimestampPrecisionTest {
  private static final String SOURCES =
      """
      pipeline: test
      sources:
        trades: {fields: {key: int64, value: int64, time: timestamp}, seal: [time]}
        quotes: {fields: {key: int64, value: int64, time: timestamp}, seal: [time]}
        rounded: {fields: {key: int64, value: int64, time: {type: timestamp, precision: ms}}, seal: [time]}
      """;
  private static final String COPIER =
      "{type: custom, class: "
          + TimeCopier.class.getName()
          + ", inputs: {events: trades}, outputs: {out: {time: %s, copy: timestamp, exact: %s}},"
          + " paths: [{from: events, to: out, label: CR, preserves: [time]}]}";

  /** Copies the time of each record as milliseconds, and as microseconds. */
  public static final class TimeCopier implements Component {
    private InputField time;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      time = configuration.getInput("events").getField("time");
      output = configuration.getOutput("out");
      assertThat(time.type()).isEqualTo(FieldType.TIMESTAMP);
      assertThat(output.getSchema().fields()).map(Field::type).containsOnly(FieldType.TIMESTAMP);
    }

    @Override
    public void onRecord(Row row, State state) {
      output
          .setLong(output.getField("time"), row.getLong(time))
          .setLong(output.getField("copy"), row.getLong(time))
          .setMicros(output.getField("exact"), row.getMicros(time))
          .emit();
    }
  }

  @Test
  void assignedTimeThatWasDeployedInMillisecondsStaysValidInAnUpgrade() {
    String text =
        """
        pipeline: upgraded
        sources:
          events: {fields: {id: int64, time: {type: timestamp, assigned: ingest, precision: ms}}}
        sinks: [events]
        """;
    Bundle before =
        Bundles.create(
            new PipelineFiles("pipeline.yaml", text, Map.of(), RuleVersion.V4),
            List.of(),
            Map.of());

    assertThat(
            StoredPlans.read(Bundles.planBundle(before, RuleVersion.CURRENT)).topology().sources())
        .isEqualTo(StoredPlans.read(before).topology().sources());
  }

  @Test
  void earliestRecordOfAMillisecondIsFirst() {
    PipelineFixture test =
        loadPipeline("{type: deduplicate, input: trades, by: [key], order_by: [time]}");
    test.appendRows("trades", createEvent(10, 900), createEvent(20, 100));
    test.pipeline.seal("trades", SealMap.ofAllKeys(0));
    assertThat(test.drainAndRead("result")).isEmpty();
    test.pipeline.seal("trades", SealMap.ofAllKeys(1));
    assertThat(test.drainAndRead("result")).containsExactly(createEvent(20, 100));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          trades  ; quotes  ; kind: latest, on: [key]                                 ; 1100 ; 1050 1500 1800 ; 1050
          trades  ; quotes  ; kind: latest, on: [key]                                 ; 1900 ; 1050 1500 1800 ; 1800
          rounded ; quotes  ; kind: latest, on: [key]                                 ; 1000 ; 1050 1800 2000 ; 1800
          trades  ; rounded ; kind: latest, on: [key]                                 ; 1999 ; 0 1000 2000    ; 1000
          trades  ; quotes  ; on: [key, time]                                         ; 1100 ; 1000 1100 1101 ; 1100
          trades  ; rounded ; on: [key, time]                                         ; -1   ; -1000 0        ; -1000
          rounded ; quotes  ; kind: left, on: [key, time]                             ; 1000 ; 999 1001 1999  ; 1001 1999
          trades  ; quotes  ; on: [key], interval: {time: time, from: 0ms, to: 1ms}   ; 1500 ; 1499 2500 2501 ; 2500
          rounded ; quotes  ; on: [key], interval: {time: time, from: 0ms, to: 1ms}   ; 1000 ; 999 2999 3000  ; 2999
          """)
  void joinComparesAtTheCoarserPrecision(
      String left,
      String right,
      String condition,
      long leftMicros,
      String rightMicros,
      String expectedMicros) {
    PipelineFixture test =
        loadPipeline(
            "{type: join, inputs: {left: %s, right: %s}, %s}".formatted(left, right, condition));
    // The values descend, so that they order the right records against their times.
    parseNumbers(rightMicros)
        .forEach(micros -> test.appendRows(right, createEvent(-micros, micros)));
    test.appendRows(left, createEvent(0, leftMicros));
    test.pipeline.finish();
    assertThat(test.drainAndRead("result"))
        .allMatch(row -> row.subList(0, 3).equals(createEvent(0, leftMicros)))
        .map(row -> -(Long) row.get(3))
        .containsExactlyInAnyOrderElementsOf(parseNumbers(expectedMicros));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          time + 2                                          ; 1970-01-01T00:00:00.003900Z
          time - TIMESTAMP '1970-01-01T00:00:00.000950Z'    ; 1
          CAST(time AS int64)                               ; 1
          CAST(CAST(time AS string) AS timestamp)           ; 1970-01-01T00:00:00.001900Z
          window(time, '1ms')                               ; 1970-01-01T00:00:00.001Z
          greatest(time, window(time, '1ms'))               ; 1970-01-01T00:00:00.001900Z
          least(time, 1)                                    ; 1970-01-01T00:00:00.001Z
          time > 1                                          ; true
          time IN ('1970-01-01T00:00:00.001901Z', 1)        ; false
          time < 9223372036854775807                        ; true
          time = CAST(value AS timestamp)                   ; true
          """)
  void expressionsKeepMicrosecondsAndCountMilliseconds(String expression, String expected) {
    PipelineFixture test =
        loadPipeline(
            "{type: map, input: trades, select: {text: \"CAST(%s AS string)\"}}"
                .formatted(expression));
    test.appendRows("trades", createEvent(1, 1900));
    assertThat(test.drainAndRead("result")).containsExactly(List.of(expected));
  }

  @Test
  void unionHasTheFinerPrecisionAndFailsATimeBeyondIt() {
    PipelineFixture test = loadPipeline("{type: union, inputs: [rounded, trades]}");
    test.appendRows("rounded", createEvent(1, 1000), List.of(1L, 2L, Long.MAX_VALUE - 1));
    test.appendRows("trades", createEvent(3, 1001));
    test.pipeline.finish();
    assertThat(test.drainAndRead("result"))
        .containsExactlyInAnyOrder(createEvent(1, 1000), createEvent(3, 1001));
    assertThat(test.drainAndRead("errors")).map(row -> row.get(1)).containsExactly("OVERFLOW");
  }

  @ParameterizedTest
  @CsvSource({
    "trades, us, 1500, true",
    "trades, us, 1501, false",
    "trades, ms, 1501, true",
    "rounded, us, 1000, true"
  })
  void lookupComparesAtTheCoarserPrecision(
      String source, String tablePrecision, long micros, boolean isMatch) {
    String text =
        createText(
            "{type: lookup, input: %s, table: t.csv, on: [time], fields: {time: {type: timestamp, precision: %s}, found: timestamp}}"
                .formatted(source, tablePrecision));
    byte[] table =
        "time,found\n1970-01-01T00:00:00.0015Z,1970-01-01T00:00:00.000007Z\n"
            .getBytes(StandardCharsets.UTF_8);
    PipelineFixture test =
        new PipelineFixture(
            Bundles.create(
                new PipelineFiles("pipeline.yaml", text, Map.of("t.csv", table)),
                List.of(),
                Map.of()),
            Long.MAX_VALUE);
    test.appendRows(source, createEvent(1, micros));
    assertThat(test.drainAndRead("result"))
        .map(List::getLast)
        .containsExactly(isMatch ? createTime(7) : null);
  }

  @Test
  void componentThatCopiesMillisecondsKeepsAPreservedTime() {
    PipelineFixture test =
        loadPipeline(COPIER.formatted("timestamp", "{type: timestamp, precision: us}"));
    test.appendRows("trades", createEvent(1, -1900));
    assertThat(test.drainAndRead("result.out"))
        .containsExactly(List.of(createTime(-1900), -2L, createTime(-1900)));
  }

  @Test
  void outputInMillisecondsRefusesMicroseconds() {
    PipelineFixture test = loadPipeline(COPIER.formatted("timestamp", "timestamp"));
    test.appendRows("trades", createEvent(1, 1000), createEvent(1, 1900));
    assertThat(test.drainAndRead("result.out")).containsExactly(List.of(1L, 1L, 1L));
    assertThat(test.drainAndRead("errors"))
        .map(row -> row.get(1))
        .containsExactly("INVALID_OUTPUT");
    assertThatThrownBy(
            () -> loadPipeline(COPIER.formatted("{type: timestamp, precision: ms}", "timestamp")))
        .hasMessageContaining("cannot preserve a time in microseconds");
  }

  @ParameterizedTest
  @CsvSource({"V3, trades, TIMESTAMP", "V4, rounded, TIMESTAMP_MICROS"})
  void deployedSourceKeepsMillisecondsAcrossReplacements(
      RuleVersion rules, String source, FieldType expectedOtherType) throws IOException {
    String text =
        createText("{type: deduplicate, input: %s, by: [key], order_by: [time]}".formatted(source));
    PipelineFixture test = PipelineFixture.load(text, rules);
    test.appendRows(source, createEvent(1, 5000));
    String undeclared = text.replace("{type: timestamp, precision: ms}", "timestamp");
    String extended =
        undeclared.replace("components:", "  added: {fields: {time: timestamp}}\ncomponents:");
    for (String next : List.of(undeclared, extended, extended)) {
      test.applyChange(Bundles.create(next, Map.of()));
    }
    test.appendRows(source, createEvent(2, 6000));
    test.pipeline.finish();

    assertThat(test.drainAndRead("result")).containsExactly(createEvent(1, 5000));
    assertThat(test.topology.sources())
        .map(each -> each.schema().fields().getLast().type())
        .containsExactly(
            expectedOtherType, expectedOtherType, FieldType.TIMESTAMP, FieldType.TIMESTAMP_MICROS);
  }

  private static String createText(String definition) {
    return SOURCES
        + "components: {result: %s}\nsinks: [%s]"
            .formatted(definition, definition.contains("custom") ? "result.out" : "result");
  }

  private static PipelineFixture loadPipeline(String definition) {
    return new PipelineFixture(
        Bundles.create(createText(definition), Map.of("shards", "5", "estimate_rates", "false")),
        Long.MAX_VALUE);
  }

  private static List<Long> parseNumbers(String text) {
    return Stream.of(text.split(" ")).map(Long::valueOf).toList();
  }

  private static Object createTime(long micros) {
    return Timestamps.toObject(FieldType.TIMESTAMP_MICROS, micros);
  }

  private static List<Object> createEvent(long value, long micros) {
    return List.of(1L, value, createTime(micros));
  }
}
