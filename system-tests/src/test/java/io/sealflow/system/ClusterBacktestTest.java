package io.sealflow.system;

import static io.sealflow.system.CardEvents.HOUR;
import static io.sealflow.system.CardEvents.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.system.CardEvents.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backtests over the archive of a running cluster. */
class ClusterBacktestTest {
  private static final String PIPELINE =
      CardEvents.createPipeline(3, "second").replace("    seal:", "    retention: 1d\n    seal:");

  @TempDir Path directory;

  @Test
  void givesTheClustersOwnRecords() throws Exception {
    String url = "file://" + directory.resolve("archive");
    var layout = new ClusterLayout(1, 3, 3, 0, Map.of("archive", url));
    Random random = new Random(1);
    try (var pipeline = new DeployedPipeline(LocalCluster.start(directory, layout), PIPELINE, 2)) {
      List<Producer> producers = pipeline.openProducers("events", 3);
      for (int hour = 0; hour < 4; hour++) {
        // Each hour closes after the events of the next, so one is open at every restore point.
        for (Producer producer : producers) {
          producer.sendBatch(CardEvents.toBatch(generateEvents(random, hour)));
          producer.seal(START + hour * HOUR).join();
        }
        pipeline.waitUntilDrained();
        executeCommand("cluster", "backup", "--cluster", directory);
      }

      executeCommand(
          "run", writePipeline(), "--archive", url, "--output", directory.resolve("output"));

      List<String> totals =
          CardEvents.formatRecords(pipeline.readDrained("totals"), "total_cents", "event_count");
      List<String> holds =
          CardEvents.formatRecords(
              pipeline.readDrained("holds"), "crossing_event_id", "total_cents");
      assertThat(holds).hasSizeGreaterThan(100);
      assertThat(readSorted("totals")).isEqualTo(totals);
      assertThat(readSorted("holds")).isEqualTo(holds);
    }
  }

  @Test
  void deployRefusesARetentionWithoutAnArchive() throws IOException {
    var layout = new ClusterLayout(1, 3, 3).withSharedNodes();
    try (var _ = LocalCluster.start(directory, layout)) {
      CommandResult result =
          CommandResult.execute("deploy", writePipeline(), "--cluster", directory);

      assertThat(result.status()).isEqualTo(1);
      assertThat(result.error()).contains("source 'events' has a 'retention'", "'archive'");
    }
  }

  private static List<Event> generateEvents(Random random, int hour) {
    return CardEvents.generateEvents(random, 5000, 1, 300).stream()
        .map(
            event ->
                new Event(
                    event.id(),
                    event.time() + hour * HOUR,
                    event.merchant(),
                    event.amount(),
                    event.status()))
        .toList();
  }

  private Path writePipeline() throws IOException {
    return Files.writeString(directory.resolve("pipeline.yaml"), PIPELINE);
  }

  private static void executeCommand(Object... arguments) {
    CommandResult result = CommandResult.execute(arguments);
    assertThat(result.status()).as(result.error()).isZero();
  }

  private List<String> readSorted(String sink) throws IOException {
    return Files.readAllLines(directory.resolve("output/" + sink + ".jsonl")).stream()
        .sorted()
        .toList();
  }
}
