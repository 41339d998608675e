package io.sealflow.controller.leader;

import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ReleasedLogEnds;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds the cursors of release c5113af, which name no history. A delivered entry was durable on
 * two nodes, so a cursor beyond all entries that were stored at the upgrade is of an abandoned
 * history.
 */
public final class ReleasedOutput {
  private ReleasedOutput() {}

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
    transaction.put(new ReleasedLogEnds(nodeId, ends));
  }

  /** Returns whether earlier releases have stored the entries below each of {@code readEnds}. */
  static boolean containsEntries(ClusterMetadata metadata, List<LogPosition> readEnds) {
    Map<LogId, Long> storedEnds = getStoredEnds(metadata);
    return readEnds.stream()
        .allMatch(end -> end.offset() <= storedEnds.getOrDefault(end.log(), 0L));
  }

  /** Returns the logs of sinks that may retain an entry of an earlier release. */
  public static Set<LogId> findRetainedLogs(ClusterMetadata metadata) {
    Map<LogId, Long> storedEnds = getStoredEnds(metadata);
    boolean areEndsKnown = findPendingNodes(metadata).isEmpty();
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
    for (ReleasedLogEnds record : getRecords(metadata)) {
      record.ends().forEach(end -> storedEnds.merge(end.log(), end.offset(), Math::max));
    }
    return storedEnds;
  }

  /**
   * Returns the nodes whose ends are awaited. Even a single dead node may hold the only copy of a
   * delivered entry, because another may have registered with an empty or older disk.
   */
  static List<String> findPendingNodes(ClusterMetadata metadata) {
    return metadata.getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.WORKER) || node.hasRole(NodeRole.INGEST))
        .filter(node -> !hasRecord(metadata, node.spec().id()))
        .map(node -> node.spec().name())
        .toList();
  }

  private static boolean hasRecord(ClusterMetadata metadata, int nodeId) {
    return metadata.getRecord(ReleasedLogEnds.getKey(nodeId), ReleasedLogEnds.class) != null;
  }

  private static List<ReleasedLogEnds> getRecords(ClusterMetadata metadata) {
    return metadata.getRecords(RecordKey.Kind.RELEASED_LOG_ENDS, 0, ReleasedLogEnds.class);
  }
}
