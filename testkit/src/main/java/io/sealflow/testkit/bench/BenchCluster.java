package io.sealflow.testkit.bench;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.node.LocalCluster;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster under test.
 *
 * @param processes null unless this process has started the nodes
 */
public record BenchCluster(
    ClusterFile file, Credential credential, @Nullable LocalCluster processes) {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  public static BenchCluster of(LocalCluster processes) {
    ClusterFile file = ClusterFile.read(processes.getClusterFile());
    return new BenchCluster(file, Credential.read(file.getCredentialFile("admin")), processes);
  }

  public SealflowClient connect() {
    return SealflowClient.connect(file, credential);
  }

  /** Deploys the workload's pipeline and waits until its shards are placed. */
  public Topology deployWorkload(Workload workload, Map<String, String> plannerOptions) {
    return deployBundle(createBundle(workload, workload.getFiles(), plannerOptions));
  }

  static Bundle createBundle(
      Workload workload, PipelineFiles files, Map<String, String> plannerOptions) {
    Map<String, String> options = new TreeMap<>(plannerOptions);
    if (workload.getSettings().kind().isPivara()) {
      options.put(PlannerOptions.RECORD_ORDER, "true");
    }
    return Bundles.create(files, List.of(), options);
  }

  Topology deployBundle(Bundle bundle) {
    Topology topology = new PipelineCompiler().compile(bundle).getTopology();
    try (SealflowClient client = connect()) {
      AdminClient admin = client.getAdminClient();
      if (admin.waitUntilReady(READY_TIMEOUT).join().deployment() != null) {
        throw new IllegalArgumentException(
            "the cluster "
                + file.path()
                + " already runs a pipeline; a benchmark needs an empty cluster");
      }
      admin.deploy(bundle, topology).thenCompose(_ -> admin.waitUntilReady(READY_TIMEOUT)).join();
    }
    return topology;
  }

  /** Returns a node's samples without labels, or nothing if it does not answer. */
  Map<String, Double> fetchMetrics(HttpClient http, NodeSpec node) {
    URI uri = URI.create("https://" + node.host() + ":" + node.httpPort() + "/metrics");
    HttpRequest request = HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(5)).build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                Pattern.compile("(?m)^(\\w+) (\\S+)$")
                    .matcher(response.body())
                    .results()
                    .collect(
                        Collectors.toMap(
                            match -> match.group(1), match -> Double.valueOf(match.group(2)))))
        .exceptionally(_ -> Map.of())
        .join();
  }

  HttpClient createHttpClient() {
    return HttpClient.newBuilder()
        .sslContext(credential.createJdkContext())
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }
}
