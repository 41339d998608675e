package io.sealflow.client.health;

import io.sealflow.protocol.control.ActivityRequests.ActivityHistory;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.env.NodeSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code cluster status} and the status page show.
 *
 * @param status the leader's view; null if no controller leads
 * @param problems the most severe first
 * @param sources empty without a leader or a pipeline, as is {@code stages}
 */
public record ClusterHealth(
    @Nullable ClusterStatus status,
    List<Problem> problems,
    List<Node> nodes,
    List<SourceProgress> sources,
    List<StageProgress> stages,
    LoadRanking loads,
    ActivityHistory history) {
  /** The summary of the problems. */
  public enum State {
    HEALTHY,
    /** Nodes are down, and no other problem follows from that yet. */
    DEGRADED,
    UNHEALTHY
  }

  /** What a node does; docs/operations.md explains each. */
  public enum NodeState {
    LIVE,
    REPAIRING,
    DOWN,
    UNKNOWN,
    DRAINING,
    DRAINED,
    RUNNING,
    CATCHING_UP
  }

  /** The counts are null if no leader knows the node. */
  public record Node(
      NodeSpec spec,
      NodeState state,
      boolean isLeader,
      @Nullable Integer shardCount,
      @Nullable Integer segmentCount) {}

  /**
   * The input of one source.
   *
   * @param seal the state of all its keys; null if it has no seal
   * @param sealLagMillis the clock minus the closed time; null unless that is a finite time
   */
  public record SourceProgress(
      String name,
      double eventsPerSecond,
      @Nullable SealExplanation seal,
      @Nullable Long sealLagMillis) {}

  /**
   * The slowest shard of one stage.
   *
   * @param lagSteps the committed seal steps that fewer than two replicas have applied
   * @param isStopped whether fewer than two replicas of some shard run
   */
  public record StageProgress(
      String name, List<String> components, long lagSteps, boolean isStopped) {}

  /** Returns whether stopping any one process would neither risk data nor delay outputs. */
  public boolean toleratesRestart() {
    return problems.isEmpty()
        && nodes.stream()
            .allMatch(node -> node.state == NodeState.LIVE || node.state == NodeState.DRAINED);
  }

  public State getState() {
    if (problems.isEmpty()) {
      return State.HEALTHY;
    }
    return problems.stream().allMatch(problem -> problem.kind() == Problem.Kind.NODE_DOWN)
        ? State.DEGRADED
        : State.UNHEALTHY;
  }
}
