package io.sealflow.controller.leader;

import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LegacyLogEnds;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds the entries of sinks that earlier releases wrote, for which they stored no record ends.
 */
public final class LegacyOutput {
  private LegacyOutput() {}

  /** Stores {@code outputEnds} unless the node has registered with this release before. */
  public static void recordEnds(
      ClusterMetadata metadata, int nodeId, List<LogPosition> outputEnds, Transaction transaction) {
    if (hasRecord(metadata, nodeId)) {
      return;
    }
    List<LogPosition> ends = new ArrayList<>(outputEnds);
    Topology topology = metadata.getTopology();
    if (topology != null && getRecords(metadata).isEmpty()) {
      // A log without retained entries may be in no journal.
      topology.sinks().stream()
          .flatMap(sink -> metadata.getVersions().getSinkLogs(sink.name()).stream())
          .forEach(log -> ends.add(new LogPosition(log, metadata.getTruncationOffset(log))));
    }
    transaction.put(new LegacyLogEnds(nodeId, ends));
  }

  /** Returns the logs of sinks that may retain an entry of an earlier release. */
  public static Set<LogId> findRetainedLogs(ClusterMetadata metadata) {
    Map<LogId, Long> storedEnds = getStoredEnds(metadata);
    boolean areEndsKnown = areEndsKnown(metadata);
    return metadata.getVersions().topology().sinks().stream()
        .flatMap(sink -> metadata.getVersions().getSinkLogs(sink.name()).stream())
        .filter(
            log ->
                !areEndsKnown
                    || metadata.getTruncationOffset(log) < storedEnds.getOrDefault(log, 0L))
        .collect(Collectors.toSet());
  }

  private static Map<LogId, Long> getStoredEnds(ClusterMetadata metadata) {
    Map<LogId, Long> storedEnds = new HashMap<>();
    for (LegacyLogEnds record : getRecords(metadata)) {
      record.ends().forEach(end -> storedEnds.merge(end.log(), end.offset(), Math::max));
    }
    return storedEnds;
  }

  /**
   * Returns whether all nodes have reported. Even a single dead node may hold the only copy of a
   * delivered entry, because another may have registered with an empty or older disk.
   */
  private static boolean areEndsKnown(ClusterMetadata metadata) {
    return metadata.getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.WORKER) || node.hasRole(NodeRole.INGEST))
        .allMatch(node -> hasRecord(metadata, node.spec().id()));
  }

  private static boolean hasRecord(ClusterMetadata metadata, int nodeId) {
    return metadata.getRecord(LegacyLogEnds.getKey(nodeId), LegacyLogEnds.class) != null;
  }

  private static List<LegacyLogEnds> getRecords(ClusterMetadata metadata) {
    return metadata.getRecords(RecordKey.Kind.RELEASED_LOG_ENDS, 0, LegacyLogEnds.class);
  }
}
