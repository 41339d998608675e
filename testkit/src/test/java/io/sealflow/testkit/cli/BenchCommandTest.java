package io.sealflow.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.cli.Main;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the benchmark commands against real node processes. */
@Timeout(300)
class BenchCommandTest {
  private static final String SMALL_LOAD =
      " --rate 5000 --producers 6 --merchants 500 --time-scale 3600 --warm-up 1";

  @TempDir Path directory;

  private static String runCommand(int expectedStatus, String commandLine) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int status =
        Main.execute(new PrintWriter(output), new PrintWriter(error), commandLine.split(" "));
    assertThat(status).as("%s%n%s%s", commandLine, output, error).isEqualTo(expectedStatus);
    return output.toString();
  }

  private static JsonNode runForJson(int expectedStatus, String commandLine) throws IOException {
    return new ObjectMapper().readTree(runCommand(expectedStatus, commandLine + " --format json"));
  }

  @Test
  void demoVerifiesItsRunAndShowsDivergenceOnlyWithoutCoordination() {
    assertThat(runCommand(0, "demo"))
        .contains("Verified: 200,000 saved events", "With the planned seals, they disagree on 0 of")
        .containsPattern("Without coordination, they disagree on [1-9]")
        .containsPattern(
            "get fraud_holds \\d+\n\\{\"record\":\\{\"merchant_id\".*\n.*\n\\{\"record\":null,.*\n$");
  }

  @ParameterizedTest
  @CsvSource({"--lookup-batch 10 --fault worker-kill --outage 1 --recovery 15", "--lookup-http"})
  void checksEveryAnswerOfItsLookups(String options) throws IOException {
    JsonNode report = runForJson(0, "bench --duration 5 --lookups 1000 " + options + SMALL_LOAD);
    assertThat(report.get("lookups_per_second").asLong()).isPositive();
    assertThat(report.get("lookup_p999_ms").asDouble())
        .isGreaterThanOrEqualTo(report.get("lookup_p99_ms").asDouble());
  }

  @Test
  void historyOfARunWithFaultsPassesTheCheck() throws IOException {
    Path history = directory.resolve("history");
    JsonNode report =
        runForJson(
            0,
            "bench --duration 6 --fault producer-restart,producer-fence --outage 0.3 --recovery 0 --history "
                + history
                + SMALL_LOAD);

    assertThat(report.fieldNames())
        .toIterable()
        .contains(
            "verified",
            "events_per_second",
            "server_cpu_cores",
            "client_cpu_cores",
            "ack_p99_ms",
            "seal_to_delivery_p99_ms",
            "longest_output_stall_ms");
    assertThat(report.get("faults")).isNotEmpty();
    assertThat(runForJson(0, "check " + history).get("sink_records"))
        .isEqualTo(report.get("sink_records"));
  }

  @ParameterizedTest
  @CsvSource({"zone-pause, zone-", "zone-kill --spare-leader, zone-", "worker-slow, worker-"})
  void verifiesARunWithAFaultOfAZoneOrASlowWorker(String kind, String target) throws IOException {
    JsonNode report =
        runForJson(0, "bench --duration 6 --outage 2 --recovery 15 --fault " + kind + SMALL_LOAD);

    assertThat(report.get("verified").asBoolean()).isTrue();
    JsonNode fault = report.get("faults").get(0);
    assertThat(fault.get("target").asText()).startsWith(target);
    assertThat(fault.get("target").asText().contains("leader"))
        .isEqualTo(kind.equals("zone-pause"));
    assertThat(fault.get("outage_ms").asLong()).isGreaterThanOrEqualTo(2000);
  }

  @Test
  void reportsTheReturnToThreeReplicasAfterAWorkerFault() throws IOException {
    JsonNode fault =
        runForJson(
                0, "bench --duration 15 --fault worker-pause --outage 2 --recovery 15" + SMALL_LOAD)
            .get("faults")
            .get(0);

    assertThat(fault.get("three_replicas_ms").asLong()).isGreaterThan(2000);
    assertThat(fault.get("used_spare").toString()).isEqualTo("false");
  }

  @Test
  void pivaraFillsAndVerifiesAllSinksAcrossMidnight() throws IOException {
    JsonNode report =
        runForJson(
            0,
            "bench --workload pivara --seed 2 --rate 45000 --producers 4 --merchants 8000 --cards 100"
                + " --hot-merchant-share 0.9 --time-scale 10 --event-start 2026-01-01T23:58:55Z --warm-up 0 --duration 10");
    assertThat(report.get("sink_records")).hasSize(25).allMatch(count -> count.asLong() > 0);
  }

  @Test
  void slicesOfADistributedRunMergeOnlyIfAllKeysAreVerified() throws IOException {
    List<String> parts =
        List.of(
            "produce --slice 0/2",
            "produce --slice 1/2",
            "verify --slice 0/2",
            "verify --slice 1/2");
    List<String> files = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.start(directory.resolve("cluster"), ClusterLayout.DEFAULT);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      String options = " --cluster " + cluster.getClusterFile() + SMALL_LOAD + " --duration 3";
      runCommand(0, "bench deploy" + options);
      String start = " --start-time " + Instant.now().plusSeconds(2);
      for (CompletableFuture<String> output :
          parts.stream()
              .map(
                  part ->
                      CompletableFuture.supplyAsync(
                          () -> runCommand(0, "bench " + part + options + start), executor))
              .toList()) {
        files.add(
            Files.writeString(directory.resolve(files.size() + ".json"), output.join()).toString());
      }
    }
    assertThat(runForJson(0, "bench merge " + String.join(" ", files)).get("saved_events").asLong())
        .isEqualTo(18_750);
    assertThat(
            runForJson(1, "bench merge " + String.join(" ", files.subList(0, 3)))
                .get("violations")
                .toString())
        .contains("key slices");
  }
}
