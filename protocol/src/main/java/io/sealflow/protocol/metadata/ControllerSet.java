package io.sealflow.protocol.metadata;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The controllers whose disks a restart without a running majority must compare. Every voter is a
 * member: a node becomes a member before it votes, and stops voting before it is removed.
 *
 * @param version rises with each change; 0 if the metadata has no set yet
 * @param leavingIds the members that the leader removes from the voters, and does not admit again
 * @param formerIds the removed members, which a cluster file may still declare
 */
public record ControllerSet(
    int version, List<NodeSpec> members, List<Integer> leavingIds, List<Integer> formerIds)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.CONTROLLER_SET, 0, 0);

  /** A drained controller leaves only if so many others vote, which tolerate one failure. */
  public static final int MIN_REMAINING_COUNT = 3;

  public static final ControllerSet UNKNOWN = ofDeclaredNodes(List.of());

  public static ControllerSet of(ClusterMetadata metadata) {
    return Objects.requireNonNullElse(metadata.getRecord(KEY, ControllerSet.class), UNKNOWN);
  }

  /** Returns the controllers among {@code nodes}, as the set of a cluster that has stored none. */
  public static ControllerSet ofDeclaredNodes(List<NodeSpec> nodes) {
    return new ControllerSet(
        0,
        nodes.stream()
            .filter(node -> node.roles().contains(NodeRole.CONTROLLER))
            .sorted(Comparator.comparingInt(NodeSpec::id))
            .toList(),
        List.of(),
        List.of());
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }

  public boolean isStored() {
    return version > 0;
  }

  public List<Integer> getMemberIds() {
    return members.stream().map(NodeSpec::id).toList();
  }

  public boolean contains(int nodeId) {
    return getMemberIds().contains(nodeId);
  }

  public boolean mayVote(int nodeId) {
    return contains(nodeId) && !leavingIds.contains(nodeId);
  }

  /** Returns the set in which {@code node} may vote, at its present address. */
  public ControllerSet withMember(NodeSpec node) {
    return new ControllerSet(
        version + 1,
        Stream.concat(getMembersExcept(node.id()).stream(), Stream.of(node))
            .sorted(Comparator.comparingInt(NodeSpec::id))
            .toList(),
        removeId(leavingIds, node.id()),
        removeId(formerIds, node.id()));
  }

  public ControllerSet withLeavingMember(int nodeId) {
    return new ControllerSet(version + 1, members, addId(leavingIds, nodeId), formerIds);
  }

  public ControllerSet withoutMember(int nodeId) {
    return new ControllerSet(
        version + 1,
        getMembersExcept(nodeId),
        removeId(leavingIds, nodeId),
        addId(formerIds, nodeId));
  }

  private List<NodeSpec> getMembersExcept(int nodeId) {
    return members.stream().filter(member -> member.id() != nodeId).toList();
  }

  private static List<Integer> addId(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
  }

  private static List<Integer> removeId(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(each -> each != nodeId).toList();
  }
}
