package io.sealflow.node;

import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Supplies the nodes that the cluster file declares now, or last did if it is being edited. */
final class DeclaredNodes implements Supplier<List<NodeSpec>> {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeclaredNodes.class);

  private ClusterFile cluster;
  private String text = "";

  DeclaredNodes(ClusterFile cluster) {
    this.cluster = cluster;
  }

  @Override
  public List<NodeSpec> get() {
    try {
      String previousText = text;
      text = Files.readString(cluster.path());
      if (!text.equals(previousText)) {
        cluster = ClusterFile.read(cluster.path());
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("the cluster file {} cannot be read", cluster.path(), failure);
    }
    return cluster.nodes();
  }
}
