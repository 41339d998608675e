package io.sealflow.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.cli.ExitStatus;
import io.sealflow.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerateCommandTest {
  @TempDir Path directory;

  private static List<String> runGenerate(String options) {
    StringWriter output = new StringWriter();
    assertThat(
            Main.execute(
                new PrintWriter(output),
                new PrintWriter(System.err),
                ("generate " + options).split(" ")))
        .isZero();
    return output.toString().lines().toList();
  }

  @Test
  void producerFilesHoldTheSameEventsAsStandardOutput() throws IOException {
    String options = "--events 1000 --producers 3 --merchants 50";
    List<String> lines = runGenerate(options);
    runGenerate(options + " --output " + directory);

    List<String> fileRows = new ArrayList<>();
    for (int producer = 0; producer < 3; producer++) {
      fileRows.addAll(
          Files.readAllLines(directory.resolve("card_events/" + producer + ".csv")).stream()
              .skip(1)
              .toList());
    }
    assertThat(lines.getFirst()).startsWith("event_id,event_time,merchant_id,");
    assertThat(fileRows)
        .hasSize(1_000)
        .containsExactlyInAnyOrderElementsOf(lines.subList(1, lines.size()));
  }

  @Test
  void writesALowRateSourceAsJsonLines() {
    assertThat(
            runGenerate(
                "--workload pivara --rate 1000 --events 2000 --source chargebacks --format jsonl"))
        .hasSize(400)
        .allMatch(line -> line.startsWith("{\"chargeback_id\":"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--rate=0",
        "--events=-1",
        "--hot-merchant-share=1",
        "--workload=other",
        "--seal-interval=0"
      })
  void refusesInvalidOptions(String option) {
    StringWriter error = new StringWriter();
    assertThat(
            Main.execute(
                new PrintWriter(new StringWriter()), new PrintWriter(error), "generate", option))
        .isEqualTo(ExitStatus.USAGE);
    assertThat(error.toString()).startsWith("error: ");
  }
}
