package io.sealflow.planner.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Configuration;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ComponentChange.Kind;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeAnalyzerTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {minute: "window(time, '1m')", hour: "window(time, '1h')"}
          seal: [key, minute]
        others:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {minute: "window(time, '1m')", hour: "window(time, '1h')"}
          seal: [key, minute]
      components:
        positive: {type: filter, input: events, where: value > 0}
        scaled: {type: map, input: events, add: {cents: value * 100, bucket: key % 10}}
        totals: {type: aggregate, input: positive, by: [key, hour], compute: {total: sum(value)}}
        ranks: {type: top, input: totals, by: [hour], order_by: [total desc], limit: 3}
        buckets: {type: aggregate, input: scaled, by: [bucket, hour], compute: {sum: sum(cents)}, having: sum > 7}
        holds: {type: threshold, input: events, by: [key, hour], order_by: [time], when: sum(value) >= 50, select: {level: 1}}
        peaks: {type: threshold, input: events, by: [key, hour], when: max(value) >= 900}
        firsts: {type: deduplicate, input: others, by: [key, hour], order_by: [value]}
        cases: {type: sequence, input: holds}
        # more
      sinks: [ranks, buckets, peaks, firsts, cases]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "# more" | "# a comment" |
          >= 50 | >= 70 | holds
          >= 50 | >= 20 * 2 | holds
          level: 1 | level: 2 | holds
          sum > 7 | sum > 8 | buckets
          value * 100 | value * 101 | scaled
          >= 900 | >= 950 | peaks
          {total: sum(value)} | {total: sum(value) } |
          value: int64} | value: int64, note: {type: string, optional: true}} |
          {time: timestamp, key: int64, | {key: int64, time: timestamp, |
          positive | renamed | totals
          """)
  void harmlessChangeKeepsAllState(String from, String to, String changed) {
    ChangeReport report = analyze(PIPELINE.replace(from, to), Set.of(), Set.of());

    assertThat(report.getRefusals()).isEmpty();
    assertThat(findNames(report, Kind.CHANGED)).isEqualTo(split(changed));
    assertThat(findNames(report, ComponentStart.RESTORED))
        .containsExactly("buckets", "cases", "firsts", "holds", "peaks", "ranks", "totals");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          value * 100 | value + 100 | buckets | RESTORED | 'cents' is computed differently
          sum: sum(cents) | sum: max(cents) | buckets | RESTORED | new aggregate
          >= 900 | >= 800 | peaks | RESTORED | omits rows
          total: sum(value) | total: sum(value) / 2 | ranks | RESTORED | 'total' is computed differently
          max(value) >= 900 | count(*) >= 900 | peaks | COMPLETE_WINDOWS | new aggregate
          key % 10 | key % 20 | buckets | COMPLETE_WINDOWS | 'bucket' is computed differently
          [bucket, hour] | [bucket, minute] | buckets | COMPLETE_WINDOWS | key changes
          total desc | total | ranks | COMPLETE_WINDOWS | order changes
          limit: 3 | limit: 4 | ranks | COMPLETE_WINDOWS | a setting changes
          order_by: [value] | order_by: [value desc] | firsts | COMPLETE_WINDOWS | order changes
          order_by: [value] | force_order: true | firsts | COMPLETE_WINDOWS | placement changes
          input: others | input: events | firsts | COMPLETE_WINDOWS | sources that close
          type: sequence, input: holds | type: distinct, input: holds, by: [key] | cases | EMPTY | type changes
          "# more" | "keys: {type: distinct, input: events, by: [key]}" | keys | EMPTY | miss the input
          """)
  void riskIsRefusedUnlessItsComponentIsNamed(
      String from, String to, String component, ComponentStart start, String reason) {
    String text = PIPELINE.replace(from, to);

    assertThat(analyze(text, Set.of("holds"), Set.of()).getRefusals())
        .singleElement()
        .asString()
        .startsWith(component + ": ")
        .contains(reason, "--accept " + component);
    ChangeReport accepted = analyze(text, Set.of(component), Set.of());
    assertThat(accepted.getRefusals()).isEmpty();
    assertThat(accepted.getStarts()).containsEntry(component, start);
  }

  @Test
  void otherRowsAreRefusedForEveryComponentDownstream() {
    String text = PIPELINE.replace("value > 0", "value > 5");

    assertThat(analyze(text, Set.of("ranks"), Set.of()).getRefusals())
        .singleElement()
        .asString()
        .startsWith("totals: ")
        .contains("selects other rows", "--accept totals");
    assertThat(analyze(text, Set.of("totals"), Set.of()).getRefusals())
        .singleElement()
        .asString()
        .startsWith("ranks: ")
        .contains("partial results of 'totals'", "--accept ranks");
    ChangeReport accepted = analyze(text, Set.of("totals", "ranks"), Set.of());
    assertThat(accepted.getRefusals()).isEmpty();
    assertThat(findNames(accepted, ComponentStart.RESTORED)).contains("totals", "ranks");
  }

  @Test
  void renamingStatefulComponentIsRefused() {
    String text = PIPELINE.replace("firsts", "earliest");

    assertThat(analyze(text, Set.of(), Set.of()).getRefusals())
        .singleElement()
        .asString()
        .startsWith("firsts: it is removed or renamed");
    assertThat(analyze(text, Set.of("firsts"), Set.of()).getStarts())
        .containsEntry("earliest", ComponentStart.COMPLETE_WINDOWS)
        .doesNotContainKey("firsts");
  }

  @Test
  void resetLeavesGapInTheInputOfItsReaders() {
    assertThat(analyze(PIPELINE, Set.of(), Set.of("totals")).getRefusals())
        .singleElement()
        .asString()
        .startsWith("ranks: ")
        .contains("'totals' loses its state");
    ChangeReport report = analyze(PIPELINE, Set.of(), Set.of("totals", "ranks"));
    assertThat(report.getRefusals()).isEmpty();
    assertThat(findNames(report, ComponentStart.COMPLETE_WINDOWS))
        .containsExactly("ranks", "totals");
  }

  @Test
  void waitingRowsMustHaveTheFieldsThatAreRead() {
    String text =
        PIPELINE.replace(">= 50, select: {level: 1}", ">= 50, select: {level: minute - time}");

    assertThat(analyze(text, Set.of(), Set.of()).getRefusals().getFirst())
        .contains("holds: its state is lost", "lack the field 'minute'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: join, inputs: {left: events, right: others}, on: [key] | on: [key] | on: [key], force_order: true | same order",
        "type: aggregate, input: part, by: [key, hour], compute: {n: count(*)} | key: key + 0 | key: key | wait becomes shorter"
      })
  void stateMustFitTheNewCoordination(String component, String from, String to, String reason) {
    String text =
        PIPELINE.replace(
            "# more",
            "part: {type: map, input: events, select: {key: key + 0, hour: hour}}\n  own: {"
                + component
                + "}");
    ChangeReport report =
        ChangeAnalyzer.analyze(
            new ChangeAnalyzer.Running(Bundles.create(text, Map.of()), Map.of(), Map.of()),
            Bundles.create(text.replace(from, to), Map.of()),
            Set.of(),
            Set.of());

    assertThat(report.getRefusals())
        .singleElement()
        .asString()
        .contains("own: its state is lost", reason);
  }

  @Test
  void componentOfNewSourceMissesNothing() {
    String text =
        PIPELINE
            .replace("sources:\n", "sources:\n  added: {fields: {key: int64}}\n")
            .replace("# more", "keys: {type: distinct, input: added, by: [key]}");
    ChangeReport report = analyze(text, Set.of(), Set.of());

    assertThat(report.getRefusals()).isEmpty();
    assertThat(report.getStarts()).containsEntry("keys", ComponentStart.EMPTY);
  }

  @Test
  void dryRunShowsPlacementsWaitsAndFirstWindows() {
    String text =
        PIPELINE
            .replace(
                "max(value) >= 900",
                "max(value) >= 900, order_by: [time], select: {peak: max(value)}")
            .replace(
                "# more",
                "counts: {type: aggregate, input: events, by: [hour], compute: {n: count(*)}}");
    Bundle bundle = Bundles.create(text, Map.of("shards", "6"));
    ChangeReport report = ChangeAnalyzer.analyze(createRunning(), bundle, Set.of(), Set.of());

    assertThat(
            report.render(Map.of("events", Instant.parse("2026-01-01T10:00:00Z").toEpochMilli())))
        .containsSubsequence(
            "kept     totals",
            "shards: 1 -> 6",
            "changed  peaks",
            "placement: none -> seal",
            "wait: none -> up to 1h",
            "REFUSED: ",
            "new      counts",
            "first complete window: hour = 2026-01-01T11:00:00Z",
            "Components: 8 kept, 1 changed, 1 new, 0 dropped. Refused: 1.");
  }

  @Test
  void unknownNameIsAnError() {
    assertThatThrownBy(() -> analyze(PIPELINE, Set.of("total"), Set.of()))
        .hasMessageContaining("has a component 'total'");
  }

  @Test
  void pivaraTakesOtherThresholdsTablesAndShardCounts() throws IOException {
    PipelineFiles files = PipelineLoader.readFiles(Path.of("../examples/pivara/pipeline.yaml"));
    Bundle released =
        Bundles.planBundle(Bundles.create(files, List.of(), Map.of("shards", "3")), RuleVersion.V1);
    Map<String, byte[]> tables = new HashMap<>(files.tables());
    String rates = new String(tables.get("fx_rates.csv"), StandardCharsets.UTF_8);
    tables.put("fx_rates.csv", (rates + "XTS,5\n").getBytes(StandardCharsets.UTF_8));
    String text = files.text().replace("<= -500000", "<= -400000").replace(">= 30\n", ">= 25\n");
    Bundle bundle =
        Bundles.create(
            new PipelineFiles("new.yaml", text, tables), List.of(), Map.of("shards", "6"));

    ChangeReport report =
        ChangeAnalyzer.analyze(
            new ChangeAnalyzer.Running(released, Map.of(), Map.of()), bundle, Set.of(), Set.of());

    assertThat(report.getRefusals()).isEmpty();
    assertThat(findNames(report, Kind.CHANGED))
        .containsExactly("with_fx_rate", "refund_holds", "card_testing_alerts");
    assertThat(report.getStarts()).containsEntry("hold_ledger", ComponentStart.RESTORED);
    assertThat(StoredPlans.read(report.bundle()).keptShardings())
        .contains("hourly_totals", "currency_minutes", "hold_ledger")
        .doesNotContain("hold_versions", "purchase_scores");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "0, false"})
  void customComponentMayOnlyAppendSlots(int slotCount, boolean isKept) {
    String component =
        "own: {type: custom, class: '%s', parameters: {slots: %d}, inputs: {in: events},"
            + " outputs: {out: {key: int64}}, paths: [{from: in, to: out, label: OW, gate: [key]}]}";
    Function<Integer, Bundle> createBundle =
        count ->
            Bundles.create(
                PIPELINE.replace("# more", component.formatted(Slots.class.getName(), count)),
                Map.of());

    ChangeReport report =
        ChangeAnalyzer.analyze(
            new ChangeAnalyzer.Running(createBundle.apply(1), Map.of(), Map.of()),
            createBundle.apply(slotCount),
            Set.of(),
            Set.of());

    assertThat(report.getRefusals()).hasSize(isKept ? 0 : 1);
  }

  /** Declares the number of slots that its parameter gives. */
  public static final class Slots implements io.sealflow.api.Component {
    @Override
    public void configure(Configuration configuration) {
      for (int slot = 0; slot < (Long) configuration.getParameters().get("slots"); slot++) {
        configuration.declareLong();
      }
    }

    @Override
    public void onRecord(Row row, State state) {}
  }

  private static ChangeReport analyze(String text, Set<String> accepted, Set<String> reset) {
    return ChangeAnalyzer.analyze(createRunning(), Bundles.create(text, Map.of()), accepted, reset);
  }

  private static ChangeAnalyzer.Running createRunning() {
    return new ChangeAnalyzer.Running(Bundles.create(PIPELINE, Map.of()), Map.of(), Map.of());
  }

  private static List<String> findNames(ChangeReport report, Kind kind) {
    return report.components().stream()
        .filter(change -> change.kind() == kind)
        .map(ComponentChange::name)
        .toList();
  }

  private static List<String> findNames(ChangeReport report, ComponentStart start) {
    return report.getStarts().keySet().stream()
        .filter(name -> report.getStarts().get(name) == start)
        .toList();
  }

  private static List<String> split(String names) {
    return names == null ? List.of() : List.of(names.split(" "));
  }
}
