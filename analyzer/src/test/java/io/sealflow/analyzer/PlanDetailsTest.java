package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sealflow.model.Diagnostic;
import io.sealflow.model.Release;
import io.sealflow.model.SealTerm;
import io.sealflow.model.SortKey;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Covers the parts of the plan that the runtime uses and the conformance cases do not compare. */
class PlanDetailsTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  /**
   * Returns the least value of {@code field} that is open when each source has the given sealed
   * time.
   */
  private static long getFirstOpenValue(
      List<SealTerm> terms, String field, Map<String, Long> sealedTimes) {
    return terms.stream()
        .mapToLong(
            term -> term.findTimeField(field).closing().apply(sealedTimes.get(term.source())))
        .min()
        .orElseThrow();
  }

  @Test
  void eventTimeOfHourlyOutputClosesHourByHour() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
        firsts: {type: deduplicate, input: events, by: [card, hour]}
        counts: {type: aggregate, input: firsts, by: [merchant, minute], compute: {n: count(*)}}
        """);
    ComponentAnalysis counts = analysis.getComponent("counts");

    assertThat(counts.release()).isEqualTo(Release.PARTITION);
    assertThat(getFirstOpenValue(counts.partitionTerms(), "minute", Map.of("events", 2 * HOUR - 1)))
        .isEqualTo(HOUR);
    assertThat(counts.partitionTerms()).allMatch(term -> term.getKeyFields().isEmpty());
  }

  @Test
  void readerOutputWaitsForTheWritersSource() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            "missing: {type: join, kind: anti, inputs: {left: events, right: by_hour}, on: [card, hour]}");
    List<SealTerm> terms = analysis.getStream("missing").terms();

    assertThat(
            getFirstOpenValue(
                terms, "event_time", Map.of("events", 5 * HOUR + 7, "by_hour", 3 * HOUR)))
        .isEqualTo(3 * HOUR);
    assertThat(
            getFirstOpenValue(terms, "event_time", Map.of("events", HOUR + 7, "by_hour", 3 * HOUR)))
        .isEqualTo(HOUR + 7);
  }

  @Test
  void finalResultUnderPrefixWaitsForCoarserPrefix() {
    ComponentAnalysis counts =
        TestPipelines.analyzeComponents(
                "counts: {type: aggregate, input: events, by: [minute], compute: {n: count(*)}, order_by: [hour], release: prefix}")
            .getComponent("counts");

    assertThat(
            getFirstOpenValue(
                counts.partitionTerms(), "minute", Map.of("events", HOUR + 30 * MINUTE)))
        .isEqualTo(HOUR);
  }

  @Test
  void noValueClosesBeforeItsRecordsAreEmittedWhenWindowsDoNotNest() {
    Random random = new Random(1);
    for (int trial = 0; trial < 100; trial++) {
      long inner = 1 + random.nextInt(9);
      long gate = 1 + random.nextInt(9);
      long other = 1 + random.nextInt(9);
      List<SealTerm> terms =
          TestPipelines.analyzeComponents(
                  """
          windows:
            type: map
            input: events
            add: {g: "window(window(event_time, '%dms'), '%dms')", h: "window(event_time, '%dms')"}
          firsts: {type: deduplicate, input: windows, by: [g]}
          """
                      .formatted(inner, gate, other))
              .getStream("firsts")
              .terms();
      for (long sealedTime = -40; sealedTime < 40; sealedTime++) {
        long firstHeld = sealedTime;
        while (floorTime(floorTime(firstHeld - 1, inner), gate)
            == floorTime(floorTime(sealedTime, inner), gate)) {
          firstHeld--;
        }
        assertThat(getFirstOpenValue(terms, "h", Map.of("events", sealedTime)))
            .as("trial %d at %d", trial, sealedTime)
            .isEqualTo(floorTime(firstHeld, other));
      }
    }
  }

  private static long floorTime(long time, long size) {
    return Math.floorDiv(time, size) * size;
  }

  @Test
  void eitherCopyOfAnUntimedKeyCoversItsTerm() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
        copied: {type: map, input: by_merchant, add: {seller: merchant}}
        counts: {type: aggregate, input: copied, by: [seller], compute: {n: count(*)}}
        """);

    assertThat(analysis.getComponent("counts").partitionTerms())
        .singleElement()
        .extracting(SealTerm::getKeyFields)
        .isEqualTo(List.of("seller"));
  }

  @Test
  void onlyCommutativeFinalResultsFoldOnArrival() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
        exact: {type: aggregate, input: events, by: [hour], compute: {a: avg(amount), m: max(score)}}
        rounded: {type: aggregate, input: events, by: [hour], compute: {a: avg(score) + 1}}
        running: {type: aggregate, input: events, by: [hour], compute: {n: count(*)}, emit: running}
        """);

    assertThat(analysis.components().values())
        .filteredOn(ComponentAnalysis::foldsOnArrival)
        .extracting(ComponentAnalysis::getName)
        .containsExactly("exact");
    assertThat(analysis.getComponent("rounded").orderBy())
        .containsExactly(new SortKey("event_time", false));
  }

  @Test
  void orderIsReusedOnlyIfTheGatePreservesTheUpstreamGate() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
        first: {type: sequence, input: unsealed, by: [card], as: n}
        renamed: {type: map, input: first, select: {holder: card, card: merchant}}
        same_key: {type: sequence, input: renamed, by: [holder, card]}
        same_name: {type: sequence, input: renamed, by: [card]}
        unique: {type: distinct, input: first, by: [card]}
        after_state: {type: sequence, input: unique, by: [card]}
        """);

    assertThat(analysis.getComponent("same_key").reusedOrder()).isEqualTo("first");
    assertThat(analysis.getComponent("same_name").reusedOrder()).isNull();
    assertThat(analysis.getComponent("after_state").reusedOrder()).isNull();
  }

  @Test
  void descendingOrUntimedOrderGivesNoPrefix() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
        descending: {type: sequence, input: events, order_by: [event_time desc]}
        untimed: {type: sequence, input: by_merchant, order_by: [merchant]}
        """);

    assertThat(analysis.diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("ORDER_UNAVAILABLE", "ORDER_UNAVAILABLE");
  }

  @Test
  void warnsAboutNarrowedGateAndLargeBuffer() {
    assertThat(
            TestPipelines.createReport(TestPipelines.getCase("two-gates-shared-state"))
                .getAnalysis()
                .diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("GATE_NARROWED");
    assertThat(
            TestPipelines.analyzeComponents(
                    "largest: {type: deduplicate, input: events, by: [hour], order_by: [amount desc]}")
                .diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("LARGE_BUFFER");
  }

  @Test
  void warnsAboutStateThatGrowsForever() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
    cards: {type: distinct, input: events, by: [card]}
    hourly_cards: {type: distinct, input: events, by: [card, hour]}
    numbered: {type: sequence, input: events}
    pairs: {type: join, inputs: {left: events, right: events}, on: [card]}
    """);

    assertThat(analysis.diagnostics())
        .extracting(Diagnostic::code, Diagnostic::component, Diagnostic::isError)
        .containsExactly(
            tuple("UNBOUNDED_STATE", "cards", false), tuple("UNBOUNDED_STATE", "pairs", false));
  }

  @Test
  void analyzesChainOfThousandsOfComponents() {
    StringBuilder components = new StringBuilder();
    for (int index = 6_000; index > 0; index--) {
      components.append(
          "c%d: {type: deduplicate, input: %s, by: [card, hour]}\n"
              .formatted(index, index == 1 ? "events" : "c" + (index - 1)));
    }
    Analysis analysis = TestPipelines.analyzeComponents(components.toString());

    assertThat(analysis.countComponents(Coordination.SEAL)).isEqualTo(6_000);
    assertThat(analysis.getStream("c6000").terms()).hasSize(1);
  }
}
