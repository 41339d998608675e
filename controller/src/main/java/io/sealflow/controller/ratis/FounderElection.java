package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.DiskSummary;
import io.sealflow.controller.ratis.RatisMessages.SessionState;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.HistorySummary;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the log from which waiting controllers found a group. Positions order only the logs of
 * one history, so a log first ranks by the disks whose committed history it contains. If all disks
 * are of one history, the most advanced log contains them all.
 */
final class FounderElection {
  private final Map<Integer, SessionState> states;
  private final Comparator<Integer> supportOrder;
  private final int founderId;

  /** {@code states} are those of all participants, in the order of their node ids. */
  FounderElection(Map<Integer, SessionState> states) {
    this.states = states;
    supportOrder =
        Comparator.comparingLong(this::countAcceptedDisks)
            .thenComparingInt(nodeId -> getContainedDisks(nodeId).size());
    founderId =
        Collections.max(
            states.keySet(), supportOrder.thenComparing(nodeId -> getDisk(nodeId).position()));
  }

  int getFounderId() {
    return founderId;
  }

  SessionState getFounder() {
    return getState(founderId);
  }

  long getHighestGeneration() {
    return states.keySet().stream()
        .mapToLong(nodeId -> getDisk(nodeId).highestGeneration())
        .max()
        .orElseThrow();
  }

  /** Returns whether every participant may join the founder, and then delete its own log. */
  boolean containsAllDisks() {
    return getContainedDisks(founderId).size() == states.size();
  }

  /** Returns why {@code node} must stop without changing its log, or null. */
  @Nullable String findRefusal(NodeSpec node) {
    if (!states.containsKey(node.id())) {
      // The group is founded without this node. Its leader checks this disk at the registration.
      return null;
    }
    List<DiskSummary> disks = states.keySet().stream().map(this::getDisk).toList();
    if (disks.stream().anyMatch(DiskSummary::damaged)
        && disks.stream().allMatch(disk -> disk.position().equals(RatisMessages.Position.EMPTY))) {
      return "the controller data is damaged on every controller that has any; restore all nodes from one backup";
    }
    List<List<Integer>> tiedGroups =
        states.keySet().stream()
            .filter(nodeId -> supportOrder.compare(nodeId, founderId) == 0)
            .map(this::getContainedDisks)
            .distinct()
            .toList();
    if (tiedGroups.stream().allMatch(group -> group.contains(node.id()))) {
      return null;
    }
    if (tiedGroups.size() == 1) {
      return getDisk(founderId)
          .history()
          .describeMismatch(node.name(), getState(node.id()).identity());
    }
    return ("the controllers' data directories are of different clusters or histories, and equally many"
            + " belong to each: node ids %s. Move away the directories of the unintended one, and"
            + " start those nodes on empty directories")
        .formatted(tiedGroups);
  }

  /** Returns the nodes whose committed history is in the log of {@code candidateId}. */
  private List<Integer> getContainedDisks(int candidateId) {
    HistorySummary history = getDisk(candidateId).history();
    return states.keySet().stream()
        .filter(nodeId -> history.contains(getState(nodeId).identity()))
        .toList();
  }

  /** The disk of a process that has run under a leader cannot have been exchanged since. */
  private long countAcceptedDisks(int candidateId) {
    return getContainedDisks(candidateId).stream()
        .filter(nodeId -> getState(nodeId).accepted())
        .count();
  }

  private SessionState getState(int nodeId) {
    return Objects.requireNonNull(states.get(nodeId));
  }

  private DiskSummary getDisk(int nodeId) {
    return Objects.requireNonNull(getState(nodeId).disk());
  }
}
