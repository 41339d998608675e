package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryRowLimitTest {
  private static final String LONG_LITERAL = "'" + "x".repeat(1 << 14) + "'";
  private static final String PIPELINE =
      """
      pipeline: messages
      sources:
        events: {fields: {name: string, time: timestamp}}
      components:
        first: {type: map, input: events, add: {text: "%s"}}
        second: {type: map, input: first, add: {result: "%s"}}
      sinks: [second]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "name || LONG; text; 512",
        "name || LONG; upper(text); 256",
        "LONG; text || name; 512",
        "LONG; lower(name); 0",
        "CASE WHEN name = '' THEN LONG ELSE name END; trim(text); 512",
        "LONG; text; 0",
        "CASE WHEN name IN (LONG, 'a') THEN lower(name) ELSE name END; text || '!'; 0",
        "date_format(time, 'yyyy', 'Europe/London'); text || name; 0"
      })
  void limitFollowsTheConstantsThatFunctionsCopy(String first, String second, int expectedLimit) {
    assertThat(computeRowLimit(createBundle(first, second))).isEqualTo(expectedLimit);
  }

  @Test
  void earlierRulesKeepTheirTopology() {
    Bundle bundle = Bundles.planBundle(createBundle("name || LONG", "text"), RuleVersion.V4);

    assertThat(computeRowLimit(bundle)).isZero();
  }

  private static Bundle createBundle(String first, String second) {
    return Bundles.create(
        PIPELINE.formatted(first.replace("LONG", LONG_LITERAL), second), Map.of());
  }

  private static int computeRowLimit(Bundle bundle) {
    return new PipelineCompiler()
        .compile(bundle)
        .getTopology()
        .sources()
        .getFirst()
        .maxEntryRowCount();
  }
}
