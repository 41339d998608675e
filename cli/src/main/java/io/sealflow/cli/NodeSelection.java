package io.sealflow.cli;

import io.sealflow.node.HostNodes;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option, as a picocli mixin, that selects nodes on this host. */
final class NodeSelection {
  @Option(
      names = "--node",
      paramLabel = "NAME",
      split = ",",
      description =
          "Only these nodes, and those that share their processes. Default: all whose host is this machine.")
  private List<String> nodeNames = new ArrayList<>();

  List<NodeSpec> selectNodes(ClusterFile cluster) {
    List<NodeSpec> nodes =
        nodeNames.isEmpty()
            ? HostNodes.findLocalNodes(cluster)
            : nodeNames.stream()
                .flatMap(name -> HostNodes.getProcessNodes(cluster, name).stream())
                .distinct()
                .toList();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException(
          "no node of " + cluster.path() + " has this machine as its host; name one with --node");
    }
    return nodes;
  }
}
