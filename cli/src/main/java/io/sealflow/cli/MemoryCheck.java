package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.HealthCheck;
import io.sealflow.model.Component;
import io.sealflow.model.LookupTable;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.topology.Bundle;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Refuses a pipeline whose tables and jars would leave a node too little heap. */
final class MemoryCheck {
  private static final int HEAP_SHARE_DIVISOR = 4;

  /** A node holds the chunks of the metadata and the decoded bundle. */
  private static final int BUNDLE_COPY_COUNT = 2;

  /** No node has a heap so small that it could not hold a bundle of this size. */
  private static final long NEGLIGIBLE_BYTES = 256 << 10;

  private MemoryCheck() {}

  static void checkBundle(SealflowClient client, Bundle bundle) {
    long fileBytes =
        bundle.pipelineText().length()
            + Stream.concat(bundle.tables().values().stream(), bundle.jars().stream())
                .mapToLong(bytes -> bytes.length)
                .sum();
    if (fileBytes < NEGLIGIBLE_BYTES) {
      return;
    }
    long requiredBytes = BUNDLE_COPY_COUNT * fileBytes + computeTableBytes(bundle);
    ClusterStatus status = client.getAdminClient().getStatus().join();
    Map<Integer, NodeStatus> answers = new HealthCheck(client).queryLiveNodes(status);
    for (ClusterStatus.Node node : status.nodes()) {
      NodeStatus answer = answers.get(node.record().spec().id());
      if (answer != null && requiredBytes > answer.maxHeapBytes() / HEAP_SHARE_DIVISOR) {
        throw new CommandException(
            ExitStatus.INVALID_INPUT,
            ("the lookup tables and jars need %d MiB on each node, which is more than a quarter of the %d MiB heap of node %s."
                    + " Raise the setting 'memory' to %dMiB, or use smaller tables")
                .formatted(
                    requiredBytes >> 20,
                    answer.maxHeapBytes() >> 20,
                    node.record().spec().name(),
                    (requiredBytes * (HEAP_SHARE_DIVISOR + 1)) >> 20));
      }
    }
  }

  /** Lookups with the same file, fields and key share one table. */
  private static long computeTableBytes(Bundle bundle) {
    Set<LookupTable> tables = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Component component : Bundles.analyze(bundle).pipeline().components()) {
      if (component instanceof Component.Lookup lookup) {
        tables.add(lookup.table());
      }
    }
    return tables.stream().mapToLong(LookupTable::getHeapBytes).sum();
  }
}
