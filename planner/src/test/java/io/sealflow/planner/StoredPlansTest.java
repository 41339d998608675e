package io.sealflow.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredPlansTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {key: {type: int64, min: 0}, value: {type: float64, min: 1, max: 2.5}}
      components:
        keys: {type: distinct, input: events, by: [key]}
      sinks: [keys]
      """;

  @ParameterizedTest
  @ValueSource(strings = {"planned", "global_order", "none"})
  void storedPlanEqualsThePlannersResult(String coordination) throws IOException {
    Map<String, String> options =
        Map.of("shards", "3", "coordination", coordination, "record_order", "true");
    checkStoredPlan(Bundles.load(Path.of("../examples/pivara/pipeline.yaml"), List.of(), options));
    checkStoredPlan(Bundles.create(PIPELINE, options));
  }

  @Test
  void storedPlanOverridesTheOptions() {
    Bundle planned = Bundles.create(PIPELINE, Map.of("shards", "5"));
    Bundle bundle = new Bundle(PIPELINE, Map.of(), List.of(), Map.of(), planned.plan());

    assertThat(StoredPlans.read(bundle).topology().stages().getFirst().shardCount()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"version\":99,", "\"version\":1,\"unknownDecision\":true,"})
  void planOfLaterReleaseIsRefused(String start) {
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    Bundle later = bundle.withPlan(bundle.plan().replace("\"version\":1,", start));

    assertThatThrownBy(() -> StoredPlans.read(later))
        .hasMessageContaining("run the release that deployed it");
  }

  private static void checkStoredPlan(Bundle bundle) {
    Plan expected =
        Planner.createPlan(
            Bundles.analyze(bundle),
            new OperatorCatalog(StoredPlansTest.class.getClassLoader(), bundle.options()),
            PlannerOptions.parse(bundle.options()));
    Plan actual =
        StoredPlans.read(BundleEncoding.decodeChunks(BundleEncoding.createChunks(bundle)));

    assertThat(actual.topology()).isEqualTo(expected.topology());
    assertThat(actual.stages()).isEqualTo(expected.stages());
    assertThat(actual.feeds()).isEqualTo(expected.feeds());
    assertThat(actual.graph().getDefinition()).isEqualTo(expected.graph().getDefinition());
    assertThat(StoredPlans.attach(bundle, actual).plan()).isEqualTo(bundle.plan());
  }
}
