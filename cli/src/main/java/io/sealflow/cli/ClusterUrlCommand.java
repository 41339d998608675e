package io.sealflow.cli;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Prints where the HTTP API is served. */
@Command(name = "url", description = "Prints the URL of each gateway in the cluster file.")
final class ClusterUrlCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() {
    requireGatewayUrls(ClusterFile.read(options.getClusterPath()))
        .values()
        .forEach(Objects.requireNonNull(spec).commandLine().getOut()::println);
    return ExitStatus.SUCCESS;
  }

  /** Returns the URLs by node name. */
  static Map<String, URI> requireGatewayUrls(ClusterFile cluster) {
    Map<String, URI> urls = new LinkedHashMap<>();
    for (NodeSpec node : cluster.nodes()) {
      getGatewayUrls(List.of(node)).forEach(url -> urls.put(node.name(), url));
    }
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("no node in " + cluster.path() + " has the role gateway");
    }
    return urls;
  }

  static List<URI> getGatewayUrls(List<NodeSpec> nodes) {
    return nodes.stream()
        .filter(node -> node.roles().contains(NodeRole.GATEWAY))
        .map(
            node ->
                (node.host().contains(":") ? "https://[%s]:%s" : "https://%s:%s")
                    .formatted(node.host(), node.httpPort()))
        .map(URI::create)
        .toList();
  }
}
