package io.sealflow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.gateway.format.RecordInput;
import io.sealflow.gateway.format.SealKeys;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.text.ValueParser;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.SourceEvolution;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The machine that has deployed the pipeline had other rules for a zone than this JDK. */
class StoredZoneRulesTest {
  private static final String ZONE_FILE = "zone:America/Los_Angeles";
  private static final String PIPELINE =
      """
      pipeline: sales
      sources:
        sales:
          fields: {sale_time: {type: timestamp, time_zone: America/Los_Angeles}}
          seal: [sale_time]
      sinks: [sales]
      """;

  @Test
  void bundleStoresTheZoneOfAField() {
    assertThat(Bundles.create(PIPELINE, Map.of()).tables()).containsOnlyKeys(ZONE_FILE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2025-12-01 00:30:00", "2025-12-01 00:30:00 America/Los_Angeles"})
  void eventsAndSealsUseTheStoredRules(String text) {
    Source source = planSource(-7);
    ValueParser parser = RecordInput.getInputSchema(source).createParsers()[0];
    String expected = "2025-12-01T07:30:00Z";

    // The parser caches a day from its second occurrence on.
    assertThat(List.of(parseTime(parser, text), parseTime(parser, text), parseTime(parser, text)))
        .containsOnly(parseTime(parser, expected));
    assertThat(SealKeys.parseTime(source, text)).isEqualTo(Instant.parse(expected).toEpochMilli());
  }

  @Test
  void changedRulesAreAChangedInputDefinitionForRetries() {
    assertThat(SourceEvolution.evolveSource(planSource(-7), planSource(-7)).earlierInputs())
        .isEmpty();
    assertThat(SourceEvolution.evolveSource(planSource(-7), planSource(-8)).earlierInputs())
        .hasSize(1);
  }

  private static long parseTime(ValueParser parser, String text) {
    return parser.parse(text.toCharArray(), 0, text.length());
  }

  private static Source planSource(int offsetHours) {
    byte[] rules = Integer.toString(offsetHours * 3600).getBytes(UTF_8);
    Bundle bundle = new Bundle(PIPELINE, Map.of(ZONE_FILE, rules), List.of(), Map.of());
    return StoredPlans.read(Bundles.planBundle(bundle, RuleVersion.CURRENT))
        .topology()
        .sources()
        .getFirst();
  }
}
