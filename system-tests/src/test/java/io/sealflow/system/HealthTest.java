package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sealflow.cli.Main;
import io.sealflow.client.Producer;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.HostNodes;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * In every state, the status page, {@code cluster status} and the metrics say the same to a
 * consumer's credential. Skipped without {@code chromium}.
 */
class HealthTest {
  private static final String PIPELINE =
      """
      pipeline: health
      sources:
        events: {fields: {key: int64, time: timestamp}, seal: [time], producers: 1, session_timeout: never}
        notes: {fields: {text: string}}
      components:
        scorer:
          type: custom
          class: %s
          inputs: {events: events}
          outputs: {scores: {key: int64, score: int64}}
          order_by: [time]
          release: prefix
          paths: [{from: events, to: scores, label: OW, gate: [key], preserves: [key]}]
        high_scores: {type: filter, input: scorer.scores, where: score > 1}
      sinks: [high_scores, notes]
      """
          .formatted(FaultyComponentTest.Scorer.class.getName());
  private static final int DIVERGING_KEY = 4;

  @TempDir Path directory;
  private LocalCluster cluster;
  private ChildProcess dashboard;
  private Browser browser;
  private Path credential;

  @BeforeEach
  void openPage() throws Exception {
    assumeTrue(Browser.isInstalled(), "chromium is not installed");
    cluster =
        LocalCluster.start(
            directory, new ClusterLayout(3, 3, 4, 1, Map.of("disk_budget", "64MiB")));
    credential = directory.resolve("consumer.pem");
    CertificateAuthority.issueCredential(
        ClusterFile.read(directory), new Principal(Principal.Role.CONSUMER, "monitor"), credential);
    dashboard =
        ChildProcess.startSealflow(
            directory, "dashboard", "--cluster", directory, "--credential", credential);
    waitUntil("the URL is printed", () -> dashboard.readOutput().endsWith("\n"));
    browser = new Browser(directory);
    browser.openPage(URI.create(dashboard.readOutput().strip()));
  }

  @AfterEach
  void stopProcesses() {
    try (var _ = cluster;
        var _ = dashboard;
        var _ = browser) {}
  }

  @Test
  void agreeAboutNodesStallsStoppedShardsAndTheLeader() throws Exception {
    waitForAgreement("healthy", "No pipeline is deployed", null);
    DeployedPipeline pipeline = new DeployedPipeline(cluster, PIPELINE, 1);
    try (SealflowClient client = pipeline.client) {
      Producer producer = pipeline.openProducers("events", 1).getFirst();
      assertThat(readMetrics(NodeRole.CONTROLLER))
          .contains("seal_lag_seconds{producer=\"0\",source=\"events\"} +Inf");
      producer.send(List.of(0, 0));
      producer.seal(1).join();
      client.getAdminClient().setDraining("worker-4", true).join();
      waitForAgreement("healthy", "drained", null);
      cluster.kill(getNodeId("worker-4"));
      waitUntil(
          "the sink waits for its upstream component",
          () -> readPage("#sinks").contains("high_scores\t0\tseals of events"));
      waitUntil(
          "a rate is shown",
          () -> {
            producer.send(List.of(0, 1)).join();
            return readPage("#summary").matches("[1-9][0-9,]* events/s");
          });
      assertThat(readMetrics(NodeRole.WORKER))
          .contains("sealflow_stage_step_seconds_bucket{stage=");
      assertThat(readMetrics(NodeRole.INGEST))
          .contains("sealflow_ingest_sync_wait_seconds_bucket{le=\"0.025\"}");

      cluster.kill(getNodeId("ingest-3"));
      waitForAgreement("degraded", "Node ingest-3 is down", "node_down");
      assertThat(readPage("#nodes")).contains("worker-4 is drained");
      cluster.restart(getNodeId("ingest-3"));

      producer.send(List.of(DIVERGING_KEY, 1));
      producer.seal(2).join();
      waitForAgreement("unhealthy", "Alarm on node", "shard_stopped");
      waitUntil(
          "the sink names the stopped stage", () -> readPage("#sinks").contains("a stopped shard"));

      client.getAdminClient().addProducer("events", "silent").join();
      waitForAgreement("unhealthy", "No window of source 'events' closes", "stall");
    }
    cluster.kill(getNodeId("controller-1"));
    cluster.kill(getNodeId("controller-2"));
    waitForAgreement("unhealthy", "They wait for controller-2", null);
    cluster.kill(getNodeId("controller-3"));
    waitForAgreement("unhealthy", "They wait for controller-3", null);
  }

  @Test
  void agreeAboutFullJournalsAndBlockedLogs() throws Exception {
    DeployedPipeline pipeline = new DeployedPipeline(cluster, PIPELINE, 1);
    try (SealflowClient client = pipeline.client) {
      Producer producer = pipeline.openProducers("notes", 1).getFirst();
      for (int index = 0; index < 200; index++) {
        producer.send(List.of(index + "x".repeat(1_000_000)));
      }
      waitForAgreement("unhealthy", "The journal of node", "journal_full");

      cluster.kill(getNodeId("ingest-1"));
      cluster.kill(getNodeId("ingest-2"));
      producer.abort();
      waitForAgreement("unhealthy", "No event can be saved", "stall");
      client.getAdminClient().removeProducer("notes", "0");
      waitForAgreement("unhealthy", "is blocked", "log_blocked");
    }
  }

  /** {@code kind} is null if no metric counts a problem. */
  private void waitForAgreement(String state, String text, String kind) throws Exception {
    waitUntil(
        "the page and the command are %s with '%s'".formatted(state, text),
        () -> {
          StringWriter output = new StringWriter();
          int exitStatus =
              Main.execute(
                  new PrintWriter(output),
                  new PrintWriter(output),
                  "cluster",
                  "status",
                  "--cluster=" + directory,
                  "--credential=" + credential);
          List<String> lines = output.toString().lines().toList();
          List<String> problems =
              lines.stream()
                  .filter(
                      line ->
                          !line.matches(
                              "NODE .*|\\S+ +zone-.*|(Pipeline|It runs|Source|No pipeline|The slowest|The last|The cluster is| ) .*"))
                  .toList();
          return exitStatus == (state.equals("healthy") ? 0 : 3)
              && lines.getLast().equals("The cluster is " + state + ".")
              && output.toString().contains(text)
              && readPage("#state").equals(state)
              && readPage("body").contains(text)
              && readPage("#problems").lines().toList().equals(problems);
        });
    if (kind != null) {
      assertThat(readMetrics(NodeRole.CONTROLLER))
          .contains("sealflow_cluster_healthy 0")
          .containsPattern("sealflow_cluster_problems\\{kind=\"" + kind + "\"} [1-9]");
    } else if (state.equals("healthy")) {
      assertThat(readMetrics(NodeRole.CONTROLLER)).contains("sealflow_cluster_healthy 1");
    }
  }

  private String readPage(String selector) throws IOException {
    return browser.evaluate("document.querySelector('" + selector + "')?.innerText");
  }

  private String readMetrics(NodeRole role) throws Exception {
    StringBuilder text = new StringBuilder();
    for (NodeSpec node : cluster.getNodes(role).subList(0, 3)) {
      text.append(new GatewayClient(node, credential).get("/metrics").body());
    }
    return text.toString();
  }

  private int getNodeId(String name) {
    return HostNodes.getNode(ClusterFile.read(directory), name).id();
  }
}
