package io.sealflow.controller.agent;

import io.sealflow.logclient.control.UpstreamSelector;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tree through which reports reach the leader and metadata reaches the nodes. Every node
 * derives it from its metadata: the registered nodes that are not controllers fill the levels in
 * the order of their ids. A failure moves only the failed node's children, to other nodes of its
 * level.
 */
public final class RelayTree implements UpstreamSelector {
  static final int FAN_OUT = 12;
  private static final int ATTEMPTS_PER_LEVEL = 2;
  private static final int MAX_CANDIDATE_COUNT = 4 * FAN_OUT;

  private final int localNodeId;
  private @Nullable List<NodeRecord> members;
  private int localIndex;

  RelayTree(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  /** Returns the ids of the nodes whose preferred upstream is the leader. */
  public static List<Integer> getTopLevel(ClusterMetadata metadata) {
    return getMembers(metadata).stream().limit(FAN_OUT).map(node -> node.spec().id()).toList();
  }

  /** Returns whether some of {@code nodes} reach the leader only through others. */
  public static boolean hasRelays(List<NodeRecord> nodes) {
    return nodes.stream().filter(node -> !node.hasRole(NodeRole.CONTROLLER)).count() > FAN_OUT;
  }

  private static List<NodeRecord> getMembers(ClusterMetadata metadata) {
    return metadata.getNodes().stream().filter(node -> !node.hasRole(NodeRole.CONTROLLER)).toList();
  }

  void handleChange(MetadataChange change) {
    if (change.affects(RecordKey.Kind.NODE)) {
      members = null;
    }
  }

  @Override
  public int selectUpstream(ClusterMetadata metadata, int attempt) {
    if (members == null) {
      members = getMembers(metadata);
      localIndex = members.stream().map(node -> node.spec().id()).toList().indexOf(localNodeId);
    }
    List<Integer> levelStarts = new ArrayList<>(List.of(0));
    for (int end = FAN_OUT; end <= localIndex; end = (end + 1) * FAN_OUT) {
      levelStarts.add(end);
    }
    int depth = levelStarts.size() - 1;
    // Later attempts go to levels nearer to the leader, then to a controller, then start again.
    int level = depth - 1 - attempt % (depth * ATTEMPTS_PER_LEVEL + 1) / ATTEMPTS_PER_LEVEL;
    for (; level >= 0; level--) {
      List<NodeRecord> candidates =
          members.subList(levelStarts.get(level), levelStarts.get(level + 1));
      NodeRecord parent = selectParent(candidates, attempt);
      if (parent != null) {
        return parent.spec().id();
      }
    }
    return CONTROLLER;
  }

  private @Nullable NodeRecord selectParent(List<NodeRecord> candidates, int attempt) {
    int size = candidates.size();
    int firstIndex = localIndex % size;
    // Siblings have different strides, so that they do not all move to the same node.
    int stride = 1 + localIndex / size % (size - 1);
    for (int skip = attempt; skip < attempt + Math.min(size, MAX_CANDIDATE_COUNT); skip++) {
      int distance = skip == 0 ? 0 : 1 + (stride + skip) % (size - 1);
      NodeRecord candidate = candidates.get((firstIndex + distance) % size);
      if (candidate.live() && !candidate.draining()) {
        return candidate;
      }
    }
    return null;
  }
}
