package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The expressions that V5 corrects keep their state across replacements of an unchanged file. */
class CorrectedExpressionTest {
  private static final String PIPELINE =
      """
      pipeline: corrected
      sources:
        payments: {fields: {brand: string, amount: int64}, seal: []}
      components:
        totals:
          type: aggregate
          input: payments
          by: []
          compute:
            total: "sum(CAST(amount AS decimal(4, 2)))"
            visa_count: "count(*) FILTER (WHERE regexp_like(brand, '^(V[0-9]|[Vv]isa)$'))"
      """;

  private final PipelineFixture fixture =
      PipelineFixture.load(PIPELINE + "sinks: [totals]", RuleVersion.V4);

  @Test
  void aggregatesContinueAcrossSeveralReplacements() throws IOException {
    fixture.appendRows("payments", List.of("Visa", 100L));
    for (int shardCount = 1; shardCount <= 3; shardCount++) {
      fixture.pipeline.drain();
      fixture.applyChange(
          Bundles.create(PIPELINE + "sinks: [totals]", Map.of("shards", "" + shardCount)));
      fixture.appendRows("payments", List.of("visa", 100L));
    }
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.getRows("totals"))
        .containsExactly(List.of(new BigDecimal("400.00"), 4L));
  }

  @Test
  void addedComponentChecksItsCasts() throws IOException {
    String added =
        "  amounts: {type: map, input: payments, select: {value: 'CAST(amount AS decimal(4, 2))'}}\n";
    fixture.applyChange(Bundles.create(PIPELINE + added + "sinks: [totals, amounts]", Map.of()));

    fixture.appendRows("payments", List.of("Visa", 99L), List.of("Visa", 100L));

    assertThat(fixture.drainAndRead("amounts")).containsExactly(List.of(new BigDecimal("99.00")));
  }
}
