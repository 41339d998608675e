package io.sealflow.operators.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComponentHarnessTest {
  private static final String PIPELINE =
      """
      pipeline: hourly
      sources:
        payments:
          fields: {time: timestamp, cents: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
      components:
        positive: {type: filter, input: payments, where: cents > 0}
        days: {type: map, input: payments, select: {day: "window(time, '1d')", time: time}}
        direct: {type: aggregate, input: payments, by: [hour], compute: {total: sum(cents)}}
        filtered: {type: aggregate, input: positive, by: [hour], compute: {total: sum(cents)}}
        daily: {type: aggregate, input: days, by: [day], compute: {total: count(*)}}
      sinks: [direct, filtered, daily]
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"direct", "filtered"})
  void derivesTheOmittedFieldsOfASource(String component) throws IOException {
    ComponentHarness harness = loadHarness(component);
    harness.sendRecord("input", Map.of("time", 3_600_001, "cents", 5));
    harness.sendRecord("input", Map.of("time", 7_200_001, "cents", 7));
    assertThat(harness.closePartitions().getOutput("output"))
        .containsExactlyInAnyOrder(
            Map.of("hour", 3_600_000L, "total", 5L), Map.of("hour", 7_200_000L, "total", 7L));
  }

  @Test
  void refusesAnOmittedWindowThatItCannotDerive() throws IOException {
    ComponentHarness harness = loadHarness("daily");
    assertThatThrownBy(() -> harness.sendRecord("input", Map.of("time", 5)))
        .hasMessageContaining("'day'");
  }

  private ComponentHarness loadHarness(String component) throws IOException {
    return ComponentHarness.load(
        Files.writeString(directory.resolve("pipeline.yaml"), PIPELINE), component);
  }
}
