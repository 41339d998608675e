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

  @Test
  void shortReplacementsAreLimitedInNestedCallsAndConsecutiveComponents() throws IOException {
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

    assertThat(fixture.pipeline.getRows("nested")).containsExactly(List.of(16L));
    assertThat(fixture.pipeline.getRows("second")).containsExactly(List.of(16L));
    assertThat(fixture.pipeline.getRows("errors"))
        .hasSize(2)
        .allMatch(row -> row.contains("RECORD_TOO_LARGE"));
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

  @Test
  void wordInACommentExemptsNoComponent() {
    String withoutCalls = PIPELINE.replace("replace(body, '%', name)", "body");
    Bundle deployed =
        Bundles.planBundle(
            Bundles.create("# Run deploy --replace.\n" + withoutCalls, Map.of()), RuleVersion.V4);

    assertThat(StoredPlans.readMillisecondNames(deployed)).isEmpty();
  }
}
