package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.cli.Main;
import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A cluster of real processes with a small pipeline, for tests of the control plane. */
final class ControlledCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(120);
  static final String SOURCE = "events";

  private static final String PIPELINE =
      """
      pipeline: control
      sources:
        events:
          fields: {merchant_id: int64, event_time: timestamp}
          derived:
            second: window(event_time, '1s')
            hour: window(event_time, '1h')
          seal: [merchant_id, second]
          producers: [first]
          session_timeout: never
      components:
        positive: {type: filter, input: events, where: "merchant_id > 0"}
        totals:
          type: aggregate
          input: positive
          by: [merchant_id, hour]
          compute: {event_count: count(*)}
      sinks: [totals]
      """;

  final LocalCluster nodes;
  final SealflowClient client;
  final AdminClient admin;

  ControlledCluster(Path directory) {
    nodes = LocalCluster.start(directory, ClusterLayout.DEFAULT);
    client = nodes.connect();
    admin = client.getAdminClient();
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()).join();
    admin.waitUntilReady(TIMEOUT).join();
  }

  Producer openProducer(String name) {
    return client.openProducer(ProducerOptions.of(SOURCE, name)).join();
  }

  List<Integer> getControllerIds() {
    return nodes.getNodes(NodeRole.CONTROLLER).stream().map(NodeSpec::id).toList();
  }

  long getClosedTime() {
    return admin.explainSeal(SOURCE, null, SealMap.CLOSED).join().closedBefore();
  }

  void waitUntilClosed(SealKey key, long time) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!admin.explainSeal(SOURCE, key, time).join().closed()) {
      assertThat(System.nanoTime())
          .as("time %d closes before the timeout", time)
          .isLessThan(deadlineNanos);
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** Runs a command on this cluster, checks its exit status, and returns all that it printed. */
  String runCommand(int expectedStatus, String commandLine) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text, true);
    String[] arguments =
        Stream.concat(
                Stream.of(commandLine.split(" ")),
                Stream.of("--cluster", nodes.getClusterFile().toString()))
            .toArray(String[]::new);
    int status = Main.execute(writer, writer, arguments);
    assertThat(status).as(text.toString()).isEqualTo(expectedStatus);
    return text.toString();
  }

  @Override
  public void close() {
    client.close();
    nodes.close();
  }
}
