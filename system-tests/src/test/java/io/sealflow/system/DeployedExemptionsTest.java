package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SealflowClient;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands with a file that the current rules accept only because the rules V4 deployed it. */
class DeployedExemptionsTest {
  private static final String PIPELINE =
      """
      pipeline: exempt
      sources:
        payments:
          fields: {card: int64, time: timestamp}
          derived: {day: "window(time, '1d', 'America/Sao_Paulo')"}
          seal: [time]
          retention: 30d
        updates:
          fields: {card: int64, saved_time: {type: timestamp, assigned: ingest, precision: ms}}
          retention: 30d
        amounts:
          fields: {card: int64, time: timestamp, amount: {type: int64, min: 0, max: 100}}
          retention: 30d
      components:
        days: {type: aggregate, input: payments, by: [card, day], compute: {total: count(*)}}
        weekly: {type: aggregate, input: days, by: [card], rolling: {time: day, size: 7d}, compute: {total: sum(total)}}
        saved: {type: map, input: updates, select: {card: card, saved_time: saved_time}}
        crossed: {type: threshold, input: amounts, by: [card], order_by: [time], when: "cast(max(amount) as decimal(4, 2)) >= 50"}
      sinks: [weekly, saved, crossed]
      """;

  @TempDir Path directory;

  @Test
  void unchangedFileWorksBeforeAndAfterTheSwitchOfRules() throws IOException {
    Path file = Files.writeString(directory.resolve("pipeline.yaml"), PIPELINE);
    Map<String, String> settings = Map.of("archive", getArchiveUrl(), "rule_upgrade", "manual");
    var layout = new ClusterLayout(1, 3, 3, 0, settings).withSharedNodes();
    try (var cluster = LocalCluster.start(directory, layout);
        SealflowClient client = cluster.connect()) {
      assertThat(CommandResult.execute("deploy", file, "--cluster", directory).error())
          .contains("needs microseconds");
      Bundle bundle =
          Bundles.create(
              new PipelineFiles("pipeline.yaml", PIPELINE, Map.of(), RuleVersion.V4),
              List.of(),
              Map.of(PlannerOptions.SHARDS, "1"));
      client.getAdminClient().deploy(bundle, StoredPlans.read(bundle).topology()).join();
      client.getAdminClient().waitUntilReady(DeployedPipeline.TIMEOUT).join();
      produceEvents("payments", "{\"card\": 1, \"time\": \"2026-06-01T12:00:00Z\"}\n");
      produceEvents("updates", "{\"card\": 1}\n");
      produceEvents("amounts", "{\"card\": 1, \"time\": 1780000000000, \"amount\": 100}\n");

      checkDeployAndBacktest(client, file);
      assertThat(executeOnCluster("deploy", file, "--replace")).contains("Version 2");
      checkDeployAndBacktest(client, file);
      assertThat(executeOnCluster("deploy", file, "--replace")).contains("nothing was changed");

      Files.writeString(file, PIPELINE.replace("saved_time", "other_time"));
      assertThat(CommandResult.execute("deploy", file, "--replace", "--cluster", directory).error())
          .contains("'other_time' needs microseconds");
    }
  }

  private void checkDeployAndBacktest(SealflowClient client, Path file) {
    assertThat(executeOnCluster("deploy", file, "--shards=1")).startsWith("Deployed exempt");
    client.getAdminClient().waitUntilDrained(DeployedPipeline.TIMEOUT).join();
    executeOnCluster("cluster", "backup");
    Path output = directory.resolve("output");
    executeCommand("run", file, "--archive", getArchiveUrl(), "--output", output);
    for (String sink : List.of("weekly", "saved", "crossed")) {
      assertThat(output.resolve(sink + ".jsonl"))
          .content()
          .hasLineCount(1)
          .isEqualTo(executeOnCluster("consume", sink));
    }
  }

  private void produceEvents(String source, String lines) throws IOException {
    Path file = Files.writeString(directory.resolve(source + ".jsonl"), lines);
    executeOnCluster("produce", source, file, "--seal-all");
  }

  private String getArchiveUrl() {
    return "file://" + directory.resolve("archive");
  }

  private String executeOnCluster(Object... arguments) {
    return executeCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory)).toArray());
  }

  private static String executeCommand(Object... arguments) {
    CommandResult result = CommandResult.execute(arguments);
    assertThat(result.status()).as(result.error()).isZero();
    return result.output();
  }
}
