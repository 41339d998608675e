package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Expected failures of deployments of earlier releases, after their switch to the current rules.
 */
class LegacyDeploymentTest {
  private static final String TABLE_PIPELINE =
      """
      pipeline: test
      sources:
        updates:
          fields: {card: int64, time: timestamp, id: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
        blocks:
          fields: {card: int64, time: timestamp, id: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
      components:
        joined: {type: join, kind: anti, inputs: {left: updates, right: blocks}, on: [card, hour], order_by: [id]}
        latest: {type: map, input: joined, select: {id: id, card: card%s}}
      sinks: [{stream: latest, key: [card]}]
      """;
  private static final String WEEKLY_PIPELINE =
      """
      pipeline: test
      sources:
        payments:
          fields: {card: int64, time: timestamp}
          derived: {day: "window(time, '1d', 'America/Sao_Paulo')"}
          seal: [time]
      components:
        days: {type: aggregate, input: payments, by: [card, day], compute: {total: count(*)}}
        weekly: {type: aggregate, input: days, by: [card], rolling: {time: day, size: 7d}, compute: {day_count: sum(total)}}
      sinks: [weekly]
      """;
  private static final String TIE_PIPELINE =
      """
      pipeline: test
      sources:
        entries:
          fields: {id: int64, account: int64, amount: int64, time: timestamp}
          seal: [time]
      components:
        overdrafts: {type: threshold, input: entries, by: [account], order_by: [time], when: sum(amount) < 0}
      sinks: [overdrafts]
      """;

  /** Both runs should end with the same record; see journal/bug-table-depends-on-steps.md. */
  @ParameterizedTest
  @ValueSource(strings = {"", ", hour: hour"})
  void knownBugTableBehindAJoinDependsOnTheSealSteps(String sealedTime) {
    Bundle bundle = switchFromV4(TABLE_PIPELINE.formatted(sealedTime));

    assertThat(Bundles.analyze(bundle).tables().getFirst().logComponent()).isNotNull();
    assertThat(findLastId(bundle, 1500, HOUR)).isEqualTo(1L);
    assertThat(findLastId(bundle, HOUR)).isEqualTo(2L);
  }

  /** No week should have more than 7 days; see journal/bug-durations-over-local-days.md. */
  @Test
  void knownBugRollingWeekHoldsEightDaysAfterAPastClockChange() {
    PipelineFixture test = new PipelineFixture(switchFromV4(WEEKLY_PIPELINE), Long.MAX_VALUE);
    long firstNoon = Instant.parse("2018-10-25T15:00:00Z").toEpochMilli();
    for (int day = 0; day < 20; day++) {
      test.appendRows("payments", createRow(1, firstNoon + 24 * HOUR * day));
    }
    test.pipeline.finish();

    assertThat(test.drainAndRead("weekly")).map(List::getLast).contains(8L);
  }

  /** Both rules put the withdrawal first, which overdraws the account; see journal/tie-order.md. */
  @Test
  void knownBugRecordThatWaitsDuringTheSwitchFromV3WinsItsTie() throws IOException {
    List<?> deposit = createRow(2, 1, 500, 0);
    List<?> withdrawal = createRow(1, 1, -300, 0);
    for (RuleVersion rules : List.of(RuleVersion.V3, RuleVersion.CURRENT)) {
      PipelineFixture unchanged = PipelineFixture.load(TIE_PIPELINE, rules);
      unchanged.appendRows("entries", deposit, withdrawal);
      unchanged.pipeline.finish();
      assertThat(unchanged.drainAndRead("overdrafts")).hasSize(1);
    }

    PipelineFixture test = PipelineFixture.load(TIE_PIPELINE, RuleVersion.V3);
    test.appendRows("entries", deposit);
    test.applyChange(Bundles.create(TIE_PIPELINE, Map.of()));
    test.appendRows("entries", withdrawal);
    test.pipeline.finish();

    assertThat(test.drainAndRead("overdrafts")).isEmpty();
  }

  private static Bundle switchFromV4(String text) {
    var files = new PipelineFiles("pipeline.yaml", text, Map.of(), RuleVersion.V4);
    return Bundles.planBundle(Bundles.create(files, List.of(), Map.of()), RuleVersion.CURRENT);
  }

  /** Returns the id of the last record in the log, if the updates are sealed in these steps. */
  private static Object findLastId(Bundle bundle, long... sealTimes) {
    PipelineFixture test = new PipelineFixture(bundle, Long.MAX_VALUE);
    test.appendRows("updates", createRow(1, 1000, 2), createRow(1, 2000, 1));
    test.pipeline.seal("blocks", SealMap.ofAllKeys(HOUR));
    for (long time : sealTimes) {
      test.pipeline.seal("updates", SealMap.ofAllKeys(time));
      test.pipeline.drain();
    }
    return test.drainAndRead("latest").getLast().getFirst();
  }
}
