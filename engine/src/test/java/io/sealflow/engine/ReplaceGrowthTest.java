package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The result of {@code replace} can have the product of two lengths of one event. */
class ReplaceGrowthTest {
  private static final String PIPELINE =
      """
      pipeline: messages
      sources:
        events: {fields: {body: string, name: string}, seal: []}
      components:
        lengths: {type: map, input: events, select: {size: "length(replace(body, '%', name))"}}
        totals:
          {type: aggregate, input: events, by: [],
           compute: {total: "sum(length(replace(body, '%', name)))"}}
      sinks: [lengths, totals]
      """;

  @Test
  void resultBeyondTheRecordLimitIsAnErrorBeforeItIsAllocated() throws IOException {
    PipelineFixture fixture = PipelineFixture.load(PIPELINE, RuleVersion.CURRENT);

    fixture.appendRows(
        "events",
        List.of("%".repeat(100_000), "n".repeat(100_000)),
        List.of("%".repeat(2048), "n".repeat(4096)),
        List.of("%".repeat(2048) + "!", "n".repeat(4096)),
        List.of("%" + "b".repeat(100_000), "n".repeat(100_000)));
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.getRows("lengths"))
        .containsExactlyInAnyOrder(List.of(8L << 20), List.of(200_000L));
    assertThat(fixture.pipeline.getRows("totals")).containsExactly(List.of((8L << 20) + 200_000));
    assertThat(fixture.pipeline.getRows("errors"))
        .hasSize(4)
        .allMatch(row -> row.contains("RECORD_TOO_LARGE"));
  }

  /** An expected failure: each result of 9,600,000 should be an error. */
  @Test
  void knownBugShortReplacementsMultiplyWithoutLimit() throws IOException {
    PipelineFixture fixture =
        PipelineFixture.load(
            """
            pipeline: messages
            sources:
              events: {fields: {body: string}, seal: []}
            components:
              nested:
                {type: map, input: events,
                 select: {size: "length(replace(replace(body, 'a', 'aaaa'), 'a', 'aaaa'))"}}
              first: {type: map, input: events, select: {text: "replace(body, 'a', 'aaaa')"}}
              second: {type: map, input: first, select: {size: "length(replace(text, 'a', 'aaaa'))"}}
            sinks: [nested, second]
            """,
            RuleVersion.CURRENT);

    fixture.appendRows("events", List.of("a".repeat(600_000)), List.of("a"));
    fixture.pipeline.finish();

    for (String sink : List.of("nested", "second")) {
      assertThat(fixture.pipeline.getRows(sink))
          .containsExactlyInAnyOrder(List.of(9_600_000L), List.of(16L));
    }
  }

  /** A call that can fail would make this threshold need an order, unlike in 0.4.0. */
  @Test
  void shortReplacementNeedsNoOrder() {
    String text =
        """
        pipeline: messages
        sources:
          events: {fields: {user: string, body: string}}
        components:
          alerts:
            {type: threshold, input: events, by: [user],
             when: "count(*) >= 3 AND replace(replace(user, '&', '&amp;'), '<', '&lt;') <> 'x'"}
        sinks: [alerts]
        """;

    assertThat(StoredPlans.read(Bundles.create(text, Map.of())).topology().stages())
        .noneMatch(stage -> stage.mode().isOrdered());
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3", "V4"})
  void deployedComponentsKeepTheirStateAndResults(RuleVersion rules) throws IOException {
    PipelineFixture fixture = PipelineFixture.load(PIPELINE, rules);
    fixture.appendRows("events", List.of("%%", "abc"));

    for (int shardCount = 1; shardCount <= 2; shardCount++) {
      fixture.pipeline.drain();
      fixture.applyChange(Bundles.create(PIPELINE, Map.of("shards", "" + shardCount)));
    }
    fixture.appendRows("events", List.of("%".repeat(3000), "n".repeat(3000)));
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.getRows("totals")).containsExactly(List.of(9_000_006L));
  }

  /** An expected failure: the comment should exempt no component from checked casts. */
  @Test
  void knownBugCallInACommentExemptsAllComponents() {
    String withoutCalls = PIPELINE.replace("replace(body, '%', name)", "body");
    Bundle deployed =
        Bundles.planBundle(
            Bundles.create("# Run deploy --replace (see the runbook).\n" + withoutCalls, Map.of()),
            RuleVersion.V4);

    assertThat(StoredPlans.readMillisecondNames(deployed)).isNotEmpty();
  }

  @Test
  void wordInACommentExemptsNoComponent() {
    String withoutCalls = PIPELINE.replace("replace(body, '%', name)", "body");
    Bundle deployed =
        Bundles.planBundle(
            Bundles.create("# Run deploy --replace.\n" + withoutCalls, Map.of()), RuleVersion.V4);

    assertThat(StoredPlans.readMillisecondNames(deployed)).isEmpty();
  }
}
