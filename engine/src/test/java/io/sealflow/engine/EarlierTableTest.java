package io.sealflow.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that waits during a replacement keeps the lookup table under which it was saved. */
class EarlierTableTest {
  private static final String PIPELINE =
      """
      components:
        unique: {type: deduplicate, input: events, by: [value, hour]}
        rates: {type: lookup, input: unique, on: [key], table: rates.csv, fields: {rate: float64, key: int64, note: {type: string, optional: true}, since: timestamp, is_active: bool}, force_order: %s}
        fees: {type: map, input: rates, select: {value: value, rate: rate, note: note, since: since, is_active: is_active}}
      sinks: [fees]
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachRecordGetsTheTableOfItsVersion(boolean isOrdered) throws IOException {
    var test = new PipelineFixture(createBundle("", isOrdered), Long.MAX_VALUE);
    long value = 0;
    for (String cells : List.of("NaN,first", "2.5,", "3.5,last", "3.5,last")) {
      test.append("events", 0, 1, value++);
      test.applyChange(createBundle("1," + cells + ",1970-01-01T00:00:01Z,true\n", isOrdered));
    }
    test.pipeline.finish();

    assertThat(test.drainAndRead("fees"))
        .containsExactlyInAnyOrder(
            Arrays.asList(0L, null, null, null, null),
            List.of(1L, Double.NaN, "first", 1000L, true),
            Arrays.asList(2L, 2.5, null, 1000L, true),
            List.of(3L, 3.5, "last", 1000L, true));
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  private static Bundle createBundle(String rows, boolean isOrdered) {
    return Bundles.create(
        new PipelineFiles(
            "pipeline.yaml",
            PipelineFixture.getText(PIPELINE.formatted(isOrdered)),
            Map.of("rates.csv", ("key,rate,note,since,is_active\n" + rows).getBytes(UTF_8))),
        List.of(),
        Map.of());
  }
}
