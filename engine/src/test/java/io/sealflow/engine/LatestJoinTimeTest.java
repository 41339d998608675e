package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.RuleCorrections;
import io.sealflow.protocol.topology.Bundle;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a {@code latest} join and a {@code lookup} of a stream compare times. */
class LatestJoinTimeTest {
  private static final String JOIN =
      "type: join, kind: latest, inputs: {left: payments, right: rates}";
  private static final String LOOKUP = "type: lookup, input: payments, stream: rates";
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        payments: {fields: {key: int64, revision: int64, time: {type: timestamp, precision: ms}}, seal: [time]}
        rates: {fields: {key: int64, revision: int64, time: {type: timestamp, precision: %s}, rate: int64}, seal: [time]}
      components:
        priced: {%s, on: [key], %s}
        prices: {type: map, input: priced, select: {key: key, revision: revision, time: time, rate: rate}}
      sinks: [prices]
      """;

  @ParameterizedTest
  @ValueSource(strings = {JOIN, LOOKUP})
  void recordsOfAnUnrelatedKeyChangeNoMatch(String component) {
    String text = PIPELINE.formatted("us", component, "order_by: [time, revision]");
    for (long seed = 0; seed < 20; seed++) {
      assertThat(readPrices(text, seed, true))
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(readPrices(text, seed, false));
    }
  }

  private static List<List<Object>> readPrices(String text, long seed, boolean hasOtherKey) {
    Random random = new Random(seed);
    PipelineFixture test =
        new PipelineFixture(Bundles.create(text, Map.of("shards", "1")), Long.MAX_VALUE);
    for (long rate = 0; rate < 30; rate++) {
      Instant time = Instant.EPOCH.plusNanos(1000L * random.nextInt(10_000));
      test.appendRows("rates", List.of(1L, (long) random.nextInt(8), time, rate));
      List<Object> payment =
          createRow(random.nextInt(3) + 1, random.nextInt(8), random.nextInt(11));
      if (hasOtherKey || payment.getFirst().equals(1L)) {
        test.appendRows("payments", payment);
      }
    }
    test.pipeline.finish();
    return test.drainAndRead("prices").stream().filter(row -> row.getFirst().equals(1L)).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {JOIN, LOOKUP})
  void recordAtTheGreatestTimeMatchesOnlyWithinTheTtl(String component) {
    PipelineFixture test =
        PipelineFixture.load(PIPELINE.formatted("ms", component, "ttl: 1h"), RuleVersion.CURRENT);
    test.appendRows("rates", createRow(1, 0, Long.MAX_VALUE - 10, 7));
    test.appendRows("rates", createRow(2, 0, Long.MAX_VALUE - PipelineFixture.HOUR, 8));
    test.appendRows("payments", createRow(1, 0, Long.MAX_VALUE), createRow(2, 0, Long.MAX_VALUE));
    test.pipeline.finish();

    assertThat(test.drainAndRead("prices"))
        .extracting(List::getLast)
        .containsExactlyInAnyOrder(7L, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "us | order_by: [time, revision] | true",
        "ms | order_by: [time, revision] | false",
        "us | order_by: [time]           | false",
        "ms | ttl: 1h                    | true"
      })
  void upgradeIsNeededWhereResultsCanDiffer(String precision, String setting, boolean expected) {
    String text = PIPELINE.formatted(precision, JOIN, setting);
    Bundle before =
        Bundles.create(
            new PipelineFiles("pipeline.yaml", text, Map.of(), RuleVersion.V4),
            List.of(),
            Map.of());

    assertThat(
            RuleCorrections.findCorrectedNames(
                    before,
                    StoredPlans.read(Bundles.planBundle(before, RuleVersion.CURRENT)),
                    false)
                .contains("priced"))
        .isEqualTo(expected);
  }
}
