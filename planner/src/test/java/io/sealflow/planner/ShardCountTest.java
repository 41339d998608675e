package io.sealflow.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.plan.StoredPlans;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardCountTest {
  @ParameterizedTest
  @CsvSource({
    "estimate_rates, true, hourly_totals, 32",
    "estimate_rates, true, captured_purchases, 32",
    "estimate_rates, true, first_card_signals, 32",
    "estimate_rates, true, daily_totals, 32",
    "estimate_rates, true, unique_chargebacks, 2",
    "estimate_rates, true, top_merchants_daily, 32",
    "estimate_rates, true, hold_versions, 32",
    "estimate_rates, true, binding_decisions, 2",
    "estimate_rates, false, unique_chargebacks, 32",
    "estimate_rates, false, case_numbers, 1",
    "shards.daily_totals, 7, daily_totals, 7",
    "shards.merchant_minutes, 7, hourly_totals, 7",
    "shards.hold_ledger, 7, hold_versions, 7",
    "shards.hold_versions, 7, hold_ledger, 7"
  })
  void countFollowsTheRateUnlessItIsSet(String option, String value, String component, int expected)
      throws IOException {
    assertThat(planPivara(Map.of("shards", "32", option, value)).stages())
        .filteredOn(stage -> stage.components().contains(component))
        .map(Stage::shardCount)
        .containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "case_numbers, has no key",
    "valid_events, no stage runs it",
    "hourly_total, no stage runs it",
    "hold_versions, need one shard count"
  })
  void impossibleCountIsRefused(String component, String message) {
    assertThatThrownBy(
            () -> planPivara(Map.of("shards.hold_ledger", "3", "shards." + component, "2")))
        .hasMessageContaining(message);
  }

  private static Topology planPivara(Map<String, String> options) throws IOException {
    Bundle bundle = Bundles.load(Path.of("../examples/pivara/pipeline.yaml"), List.of(), options);
    return StoredPlans.read(bundle).topology();
  }
}
