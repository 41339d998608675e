package io.sealflow.planner.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.topology.Bundle;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that affect a component through other components, inputs or versions. */
class PartialResultsTest {
  private static final long HOUR = 3_600_000;
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {hour: "window(time, '1h')", day: "window(time, '1d')"}
          seal: [time]
        others:
          fields: {time: timestamp, key: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
      components:
        scaled: {type: map, input: events, add: {cents: value * 100}}
        hours: {type: aggregate, input: scaled, by: [key, hour, day], compute: {bucket: sum(cents) / 7}}
        buckets: {type: aggregate, input: hours, by: [bucket, day], compute: {hour_count: count(*)}}
        days: {type: aggregate, input: buckets, by: [day], compute: {bucket_count: count(*)}}
        positive: {type: filter, input: events, where: value > 0}
        sales: {type: map, input: positive, select: {hour: hour, code: key + 1, amount: value}}
        refunds: {type: map, input: events, select: {hour: hour, code: key, amount: -value}}
        fees: {type: map, input: scaled, select: {hour: hour, code: value, amount: value}}
        entries: {type: union, inputs: [sales, refunds, fees]}
        balances: {type: aggregate, input: entries, by: [code, hour], compute: {total: sum(amount)}}
        # more
      sinks: [days, balances, others]
      """;
  private static final String JOIN =
      "added: {type: join, kind: anti, inputs: {left: events, right: others}, on: [key, hour]}";
  private static final Bundle BUNDLE = Bundles.create(PIPELINE, Map.of());
  private static final ChangeAnalyzer.Running RUNNING =
      new ChangeAnalyzer.Running(BUNDLE, Map.of(), Map.of());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          / 7 | / 70 | buckets | 'bucket' is computed differently
          * 100 | * 1000 | buckets | 'bucket' is computed differently
          code: value, amount: value | code: value, amount: -value | balances | 'amount' is computed differently
          compute: {bucket: | compute: {ratio: 7 / sum(cents), bucket: | buckets | a new expression fails
          add: { | add: {nanos: value * 1000000000, | hours | a new expression fails
          value > 0 | value > 1 | balances | keeps the state as it is
          add: { | add: {price: value / key, | hours | a new expression fails
          day: "window | price: value / key, day: "window | hours | a new expression fails
          """)
  void indirectChangeIsRefused(String from, String to, String component, String reason) {
    assertThat(analyze(RUNNING, PIPELINE.replace(from, to)).getRefusals())
        .filteredOn(refusal -> refusal.startsWith(component + ": "))
        .singleElement()
        .asString()
        .contains(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          [sales, refunds, fees] | [refunds, sales, fees]
          add: { | add: {half: value / 2, minute: "window(time - 5, '1m')",
          """)
  void changeThatKeepsEveryRowIsNotRefused(String from, String to) {
    assertThat(analyze(RUNNING, PIPELINE.replace(from, to)).getRefusals()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: union, inputs: [first, second]}",
        "{type: join, kind: left, inputs: {left: first, right: second}, on: [key, hour]}"
      })
  void addedOptionalFieldIsTracedToItsSources(String definition) {
    String text =
        """
        pipeline: test
        sources:
          first: {fields: {hour: timestamp, key: int64}, seal: [hour]}
          second: {fields: {hour: timestamp, key: int64}, seal: [hour]}
        components:
          both: %s
          best: {type: top, input: both, by: [hour], order_by: [key], limit: 1}
        sinks: [best]
        """
            .formatted(definition);
    var running = new ChangeAnalyzer.Running(Bundles.create(text, Map.of()), Map.of(), Map.of());

    assertThat(
            analyze(running, text.replace("int64", "int64, note: {type: string, optional: true}"))
                .getRefusals())
        .isEmpty();
  }

  @Test
  void keyFromTheOtherSideOfASelfJoinIsRefused() {
    String text =
        PIPELINE.replace(
            "# more",
            """
      pairs: {type: join, inputs: {left: events, right: positive}, on: [key, hour]}
        picked: {type: map, input: pairs, select: {hour: hour, code: %s}}
        counts: {type: aggregate, input: picked, by: [code, hour], compute: {row_count: count(*)}}
      """);

    assertThat(
            analyzeVersions(text.formatted("value"), text.formatted("right_value")).getRefusals())
        .singleElement()
        .asString()
        .contains("counts: ", "'code' is computed differently");
  }

  @ParameterizedTest
  @ValueSource(strings = {"AND value = 0", "AND 9 / key > 1"})
  void unchangedThresholdThatSeesAllRowsIsKept(String condition) {
    String text =
        PIPELINE.replace(
            "# more",
            "alerts: {type: threshold, input: events, by: [key, hour], when: count(*) FILTER (WHERE value > 0) >= 3 "
                + condition
                + "}");

    assertThat(analyzeVersions(text, text).getRefusals()).isEmpty();
  }

  @Test
  void readerOfAShiftedJoinIgnoresTheWindowsThatTheJoinIgnores() {
    String components =
        """
        later: {type: map, input: others, select: {key: key, hour: hour + 86400000}}
          joined: {type: join, kind: anti, inputs: {left: events, right: later}, on: [key, hour]}
          added: {type: aggregate, input: joined, by: [day], compute: {row_count: count(*)}}
        """;

    assertThat(
            analyze(RUNNING, PIPELINE.replace("# more", components))
                .render(Map.of("events", 0L, "others", 0L)))
        .contains("hour = 1970-01-02T01:00:00Z", "day = 1970-01-03T00:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"type: deduplicate", "type: top, limit: 1"})
  void otherOrderOfTheFieldsThatBreakTiesIsRefused(String type) {
    String text =
        PIPELINE.replace(
            "# more", "firsts: {%s, input: events, by: [hour], order_by: [time]}".formatted(type));
    var running = new ChangeAnalyzer.Running(Bundles.create(text, Map.of()), Map.of(), Map.of());

    assertThat(
            analyze(running, text.replace("key: int64, value: int64", "value: int64, key: int64"))
                .getRefusals())
        .singleElement()
        .asString()
        .contains("firsts: ", "[key, value, day] to [value, key, day]", "keeps the state");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CASE WHEN key > 0 THEN value / key ELSE 0 END", "coalesce(value, value / key)"})
  void guardedCopyDoesNotCoverANewFailure(String guarded) {
    String text = PIPELINE.replace("add: {", "add: {safe: '" + guarded + "', ");

    assertThat(
            analyzeVersions(text, text.replace("add: {", "add: {price: value / key, "))
                .getRefusals())
        .anyMatch(refusal -> refusal.startsWith("hours: "));
  }

  @Test
  void thresholdKeepsSortingRowsThatItsNewRangesDoNotCover() {
    String text =
        PIPELINE.replace(
            "# more",
            """
      clamped: {type: map, input: events, add: {exposure: "greatest(value, %d)"}}
        holds: {type: threshold, input: clamped, by: [key, hour], when: sum(exposure) >= 100%s}
      """);
    String select = ", select: {at: time}";

    assertThat(analyzeVersions(text.formatted(-9, ""), text.formatted(0, "")).getRefusals())
        .singleElement()
        .asString()
        .contains("holds: its state is lost");
    assertThat(
            analyzeVersions(
                    text.formatted(-9, select), text.formatted(0, select), text.formatted(0, ""))
                .getRefusals())
        .singleElement()
        .asString()
        .contains("holds: its state is lost");
  }

  /** The rows of {@code firsts} arrive when their day closes. */
  @ParameterizedTest
  @ValueSource(strings = {"others", "firsts"})
  void addedInputThatClosesLaterStartsAtACompleteWindow(String stream) {
    String path = "{from: %s, to: out, label: OW, gate: [key, hour], final: true}";
    String text =
        PIPELINE.replace(
            "# more",
            """
      firsts: {type: deduplicate, input: events, by: [key, day]}
        own: {type: custom, class: '%s', parameters: {slots: 1}, inputs: {in: events%s}, outputs: {out: {key: int64}}, paths: [%s]}
      """);
    String className = ChangeAnalyzerTest.Slots.class.getName();

    assertThat(
            analyzeVersions(
                    text.formatted(className, "", path.formatted("in")),
                    text.formatted(
                        className,
                        ", added: " + stream,
                        path.formatted("in") + ", " + path.formatted("added")))
                .getStarts())
        .containsEntry("own", ComponentStart.COMPLETE_WINDOWS);
  }

  @ParameterizedTest
  @CsvSource({"3.0, false", "1.5, true", "-2.0, true"})
  void exponentThatFailsForOtherBasesIsRefused(String exponent, boolean isRefused) {
    String text = PIPELINE.replace("add: {", "add: {score: 'power(value, 2.0)', ");

    assertThat(analyzeVersions(text, text.replace("2.0)", exponent + ")")).getRefusals().isEmpty())
        .isNotEqualTo(isRefused);
  }

  @Test
  void otherConstantInTheGuardOfADivisionIsRefused() {
    String text =
        PIPELINE.replace("add: {", "add: {safe: CASE WHEN key > 0 THEN value / key ELSE 0 END, ");

    assertThat(analyzeVersions(text, text.replace("key > 0", "key > -1")).getRefusals())
        .anyMatch(refusal -> refusal.startsWith("hours: "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CASE WHEN key > 0 THEN value / key > LIMIT ELSE FALSE END | false
          key > 0 AND value * (LIMIT + 1) / key > 5 | false
          CASE WHEN key = 0 THEN LIMIT ELSE value / key END | false
          coalesce(value / NULLIF(key, 0), LIMIT) | false
          CASE WHEN is_positive THEN value / key ELSE 0 END | true
          CASE WHEN key < LIMIT THEN 0 ELSE value / key END | true
          value / greatest(key, LIMIT) | true
          ln(key + LIMIT) | true
          """)
  void constantIsRefusedOnlyIfItDecidesWhichRowsFail(String expression, boolean isRefused) {
    String text =
        PIPELINE
            .replace("day: \"window", "is_positive: key >= LIMIT, day: \"window")
            .replace("add: {", "add: {result: '" + expression + "', ");

    assertThat(
            analyzeVersions(text.replace("LIMIT", "1"), text.replace("LIMIT", "0")).getRefusals())
        .filteredOn(refusal -> refusal.startsWith("hours: "))
        .hasSize(isRefused ? 1 : 0);
  }

  @Test
  void lowerBoundOfAMaximumIsRefusedInEveryPlacement() {
    String text =
        PIPELINE.replace(
            "# more",
            "alerts: {type: threshold, input: events, by: [key], when: max(value) >= %d AND min(value) <= 0, force_order: %s}");

    assertThat(
            analyzeVersions(
                    text.formatted(100, false), text.formatted(100, true), text.formatted(50, true))
                .getRefusals())
        .singleElement()
        .asString()
        .contains("alerts: ", "omits rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          level: 1 | level: 2 | order of arrival
          count(*) >= 3 OR max(value / key) > 1 | count(*) >= 3 | cannot be evaluated
          """)
  void definitionThatWaitingRecordsCannotKeepIsRefused(String from, String to, String reason) {
    String text =
        PIPELINE.replace(
            "# more",
            """
      firsts: {type: deduplicate, input: events, by: [value, hour]}
        alerts: {type: threshold, input: firsts, by: [key], when: count(*) >= 3 OR max(value / key) > 1, select: {level: 1}}
      """);

    assertThat(analyzeVersions(text, text.replace(from, to)).getRefusals())
        .singleElement()
        .asString()
        .contains("alerts: ", reason);
  }

  @Test
  void rowsThatNoAggregateIncludesNeedNotBeInTheState() {
    String sum = "sum(value) FILTER (WHERE key > 0)";
    String text =
        PIPELINE.replace(
            "# more",
            "alerts: {type: threshold, input: events, by: [hour], order_by: [time], release: prefix, when: "
                + sum
                + " >= 9, select: {at: time%s}}");

    assertThat(analyzeVersions(text.formatted(""), text.formatted(", total: " + sum)).getRefusals())
        .isEmpty();
  }

  @Test
  void newCodeRequiresDrainedComponentsUpstream() throws IOException {
    assertThat(findDrainedComponents("other.txt")).isEqualTo(Map.of("firsts", Set.of("delayed")));
    assertThat(findDrainedComponents("rates.txt", "Added.class", "META-INF/MANIFEST.MF")).isEmpty();
  }

  private static Map<String, Set<String>> findDrainedComponents(String... entryNames)
      throws IOException {
    var running = new ChangeAnalyzer.Running(createJarBundle("rates.txt"), Map.of(), Map.of());
    return ChangeAnalyzer.analyze(running, createJarBundle(entryNames), Set.of(), Set.of())
        .drainedComponents();
  }

  private static Bundle createJarBundle(String... entryNames) throws IOException {
    String custom =
        "{type: custom, class: '%s', parameters: {slots: 0}, inputs: {in: %s}, outputs: {out: {key: int64}}, paths: [{from: in, to: out, label: CR}]}";
    String className = ChangeAnalyzerTest.Slots.class.getName();
    String text =
        PIPELINE.replace(
            "# more",
            "firsts: {type: deduplicate, input: events, by: [key, hour]}\n  direct: %s\n  delayed: %s"
                .formatted(
                    custom.formatted(className, "events"), custom.formatted(className, "firsts")));
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar)) {
      for (String name : entryNames) {
        zip.putNextEntry(new ZipEntry(name));
      }
    }
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", text, Map.of()), List.of(jar.toByteArray()), Map.of());
  }

  @Test
  void largeTableIsNotKeptBehindWaitingRecords() {
    String text =
        PIPELINE.replace(
            "# more",
            """
      firsts: {type: deduplicate, input: events, by: [key, hour]}
        direct: {type: lookup, input: events, on: [key], table: rates.csv, fields: {key: int64, rate: int64}}
        delayed: {type: lookup, input: firsts, on: [key], table: rates.csv, fields: {key: int64, rate: int64}}
      """);
    List<Bundle> bundles =
        Stream.of(
                IntStream.range(0, 1_000_000)
                    .mapToObj(key -> key + ",1\n")
                    .collect(Collectors.joining("", "key,rate\n", "")),
                "key,rate\n1,2\n")
            .map(
                table ->
                    new PipelineFiles(
                        "pipeline.yaml",
                        text,
                        Map.of("rates.csv", table.getBytes(StandardCharsets.UTF_8))))
            .map(files -> Bundles.create(files, List.of(), Map.of()))
            .toList();

    assertThat(
            ChangeAnalyzer.analyze(
                    new ChangeAnalyzer.Running(bundles.getFirst(), Map.of(), Map.of()),
                    bundles.getLast(),
                    Set.of(),
                    Set.of())
                .getRefusals())
        .singleElement()
        .asString()
        .contains("delayed: ", "previous table");
  }

  @ParameterizedTest
  @CsvSource({"value * 100, key * 100, 1", "value * 100, value * 1000, 0"})
  void fieldThatAStatelessCustomComponentReadsIsCompared(String from, String to, int refusalCount) {
    String text =
        PIPELINE.replace(
            "# more",
            """
      own: {type: custom, class: '%s', parameters: {slots: 0}, inputs: {in: scaled}, outputs: {out: {key: int64, cents: int64, hour: timestamp}}, paths: [{from: in, to: out, label: CR, preserves: [cents, hour]}]}
        counts: {type: aggregate, input: own.out, by: [key, hour], compute: {row_count: count(*)}}
      """
                .formatted(ChangeAnalyzerTest.Slots.class.getName()));

    assertThat(analyzeVersions(text, text.replace(from, to)).getRefusals())
        .filteredOn(refusal -> refusal.startsWith("counts: "))
        .hasSize(refusalCount);
  }

  @Test
  void resetIsRefusedBeyondAnAcceptedReader() {
    assertThat(
            ChangeAnalyzer.analyze(RUNNING, BUNDLE, Set.of("buckets"), Set.of("hours"))
                .getRefusals())
        .singleElement()
        .asString()
        .startsWith("days: ")
        .contains("'hours'");
  }

  @Test
  void firstWindowOfAJoinFollowsTheEventsOfItsReadingInput() {
    assertThat(
            analyze(RUNNING, PIPELINE.replace("# more", JOIN))
                .render(Map.of("events", HOUR, "others", 0L)))
        .contains("first complete window: hour = 1970-01-01T02:00:00Z");
  }

  @Test
  void sourceOfAnEarlierVersionHasEarlierInput() {
    String text =
        PIPELINE
            .replace(
                "sources:\n", "sources:\n  returned: {fields: {hour: timestamp}, seal: [hour]}\n")
            .replace(
                "# more",
                "added: {type: aggregate, input: returned, by: [hour], compute: {row_count: count(*)}}");
    var running =
        new ChangeAnalyzer.Running(
            BUNDLE, Map.of(), Map.of(), List.of("returned"), List.of(), List.of(), false, Set.of());

    assertThat(analyze(running, text).getStarts())
        .containsEntry("added", ComponentStart.COMPLETE_WINDOWS);
  }

  @Test
  void addedComponentIsRefusedIfEventTimesAreUnknown() {
    var running =
        new ChangeAnalyzer.Running(
            BUNDLE, Map.of(), Map.of(), List.of(), List.of("events"), List.of(), false, Set.of());

    assertThat(analyze(running, PIPELINE.replace("# more", JOIN)).getRefusals())
        .singleElement()
        .asString()
        .contains("added: ", "recorded no event times", "--accept added");
  }

  /** Returns the report of the last of consecutive replacements. */
  private static ChangeReport analyzeVersions(String first, String... replacements) {
    Bundle bundle = Bundles.create(first, Map.of());
    ChangeReport report = null;
    for (String text : replacements) {
      report = analyze(new ChangeAnalyzer.Running(bundle, Map.of(), Map.of()), text);
      bundle = report.bundle();
    }
    return report;
  }

  private static ChangeReport analyze(ChangeAnalyzer.Running running, String text) {
    return ChangeAnalyzer.analyze(running, Bundles.create(text, Map.of()), Set.of(), Set.of());
  }
}
