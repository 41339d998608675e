package io.sealflow.controller.agent;

import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.control.UpstreamSelector;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tree through which reports reach the leader and metadata reaches the nodes. Every node
 * derives it from its metadata. Each zone has its own subtree, so the loss of a zone breaks the
 * path of no node outside it. The zone's registered nodes that are not controllers fill the levels
 * in the order of their ids. A failure moves only the failed node's children, first to nodes of its
 * level in other zones.
 */
public final class RelayTree implements UpstreamSelector {
  static final int FAN_OUT = 12;
  private static final int ATTEMPTS_PER_LEVEL = 2;
  private static final int MAX_CANDIDATE_COUNT = 4 * FAN_OUT;

  /** The nodes of a subtree by level; the first {@code rootCount} are children of the leader. */
  private record Subtree(List<NodeRecord> members, int rootCount) {
    int indexOfNode(int nodeId) {
      return members.stream().map(node -> node.spec().id()).toList().indexOf(nodeId);
    }

    int getLevelStart(int level) {
      return level == 0 ? 0 : getLevelStart(level - 1) * FAN_OUT + rootCount;
    }

    List<NodeRecord> getLevel(int level) {
      int end = Math.min(members.size(), getLevelStart(level + 1));
      return members.subList(Math.min(end, getLevelStart(level)), end);
    }
  }

  private final int localNodeId;
  private boolean isOutdated = true;
  private int localIndex;

  /** By level above this node, the nodes of its own subtree and those of the others. */
  private final List<List<NodeRecord>> ownLevels = new ArrayList<>();

  private final List<List<NodeRecord>> foreignLevels = new ArrayList<>();

  RelayTree(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  /** Returns the ids of the nodes whose preferred upstream is the leader. */
  public static List<Integer> getTopLevel(ClusterMetadata metadata) {
    return createSubtrees(metadata.getNodes()).stream()
        .flatMap(subtree -> subtree.members().stream().limit(subtree.rootCount()))
        .map(node -> node.spec().id())
        .toList();
  }

  /** Returns whether some of {@code nodes} reach the leader only through others. */
  public static boolean hasRelays(List<NodeRecord> nodes) {
    return getMembers(nodes).size() > FAN_OUT;
  }

  private static List<NodeRecord> getMembers(List<NodeRecord> nodes) {
    return nodes.stream().filter(node -> !node.hasRole(NodeRole.CONTROLLER)).toList();
  }

  /** Zones share subtrees only if there are more than {@link #FAN_OUT} of them. */
  private static List<Subtree> createSubtrees(List<NodeRecord> nodes) {
    if (!hasRelays(nodes)) {
      return List.of(new Subtree(getMembers(nodes), FAN_OUT));
    }
    Map<String, Integer> zoneIndexes = new HashMap<>();
    Map<Integer, List<NodeRecord>> membersBySubtree = new TreeMap<>();
    for (NodeRecord node : getMembers(nodes)) {
      zoneIndexes.putIfAbsent(node.spec().zone(), zoneIndexes.size());
      int subtreeIndex = requireNonNull(zoneIndexes.get(node.spec().zone())) % FAN_OUT;
      membersBySubtree.computeIfAbsent(subtreeIndex, _ -> new ArrayList<>()).add(node);
    }
    int rootCount = FAN_OUT / membersBySubtree.size();
    return membersBySubtree.values().stream()
        .map(members -> new Subtree(members, rootCount))
        .toList();
  }

  void handleChange(MetadataChange change) {
    if (change.affects(RecordKey.Kind.NODE)) {
      isOutdated = true;
    }
  }

  @Override
  public int selectUpstream(ClusterMetadata metadata, int attempt) {
    if (isOutdated) {
      updateLevels(createSubtrees(metadata.getNodes()));
    }
    int depth = ownLevels.size();
    // Later attempts go to levels nearer to the leader, then to a controller, then start again.
    int level = depth - 1 - attempt % (depth * ATTEMPTS_PER_LEVEL + 1) / ATTEMPTS_PER_LEVEL;
    for (; level >= 0; level--) {
      // Failures are correlated within a zone, so a node whose parent is silent looks outside it.
      NodeRecord own = selectParent(ownLevels.get(level), attempt);
      NodeRecord foreign = selectParent(foreignLevels.get(level), attempt);
      NodeRecord parent = own == null || (attempt > 0 && foreign != null) ? foreign : own;
      if (parent != null) {
        return parent.spec().id();
      }
    }
    return CONTROLLER;
  }

  private void updateLevels(List<Subtree> subtrees) {
    isOutdated = false;
    ownLevels.clear();
    foreignLevels.clear();
    for (int index = 0; index < subtrees.size(); index++) {
      Subtree subtree = subtrees.get(index);
      int memberIndex = subtree.indexOfNode(localNodeId);
      for (int level = 0; subtree.getLevelStart(level + 1) <= memberIndex; level++) {
        localIndex = memberIndex;
        ownLevels.add(subtree.getLevel(level));
        foreignLevels.add(new ArrayList<>());
        for (int offset = 1; offset < subtrees.size(); offset++) {
          Subtree other = subtrees.get((index + offset) % subtrees.size());
          foreignLevels.getLast().addAll(other.getLevel(level));
        }
      }
    }
  }

  private @Nullable NodeRecord selectParent(List<NodeRecord> candidates, int attempt) {
    int size = candidates.size();
    if (size <= 1) {
      return candidates.stream().filter(RelayTree::isAvailable).findFirst().orElse(null);
    }
    int firstIndex = localIndex % size;
    // Siblings have different strides, so that they do not all move to the same node.
    int stride = 1 + localIndex / size % (size - 1);
    for (int skip = attempt; skip < attempt + Math.min(size, MAX_CANDIDATE_COUNT); skip++) {
      int distance = skip == 0 ? 0 : 1 + (stride + skip) % (size - 1);
      NodeRecord candidate = candidates.get((firstIndex + distance) % size);
      if (isAvailable(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  private static boolean isAvailable(NodeRecord node) {
    return node.live() && !node.draining();
  }
}
