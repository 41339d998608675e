package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.analyzer.report.JsonReport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ConformanceTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @ParameterizedTest
  @MethodSource("io.sealflow.analyzer.TestPipelines#listCases")
  void reportMatchesExpectedFile(Path file) throws IOException {
    JsonNode expected =
        MAPPER.readTree(new File(file.toString().replace(".yaml", ".expected.json")));
    JsonNode actual = MAPPER.readTree(JsonReport.render(TestPipelines.createReport(file)));

    assertThat(expected.path("components")).isNotEmpty();
    assertContains("components", expected.path("components"), actual.path("components"));
    for (String section : List.of("streams", "sinks")) {
      if (expected.has(section)) {
        assertContains(section, expected.get(section), actual.path(section));
      }
    }
    assertThat(getErrors(actual)).isEqualTo(getErrors(expected));
  }

  private static void assertContains(String path, JsonNode expected, JsonNode actual) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (key, value) -> assertContains(path + "." + key, value, actual.path(key)));
    } else {
      assertThat((Object) actual).as(path).isEqualTo(expected);
    }
  }

  private static Set<String> getErrors(JsonNode report) {
    return report
        .path("diagnostics")
        .valueStream()
        .filter(diagnostic -> diagnostic.get("severity").asText().equals("error"))
        .map(
            diagnostic ->
                diagnostic.get("code").asText() + " " + diagnostic.get("component").asText())
        .collect(Collectors.toSet());
  }
}
