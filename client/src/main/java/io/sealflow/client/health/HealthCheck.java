package io.sealflow.client.health;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.ClusterHealth.NodeState;
import io.sealflow.protocol.control.ActivityRequests.ActivityHistory;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.RestartAdvice;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the controller leader and every node for the {@link ClusterHealth}. Its methods block. */
public final class HealthCheck {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration PROMPT_ANSWER_DELAY = Duration.ofMillis(1500);
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration MIN_QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** Covers the TLS handshake with one more node. */
  private static final Duration QUERY_TIMEOUT_PER_NODE = Duration.ofMillis(30);

  private final AdminClient admin;
  private final List<NodeSpec> declaredNodes;

  /** {@code client} needs the role {@code consumer}. */
  public HealthCheck(SealflowClient client) {
    admin = client.getAdminClient();
    declaredNodes = client.getNodes();
  }

  /** Waits for an election if all controllers run. */
  public ClusterHealth queryHealth() {
    return queryHealth(true);
  }

  /** Answers within about 4 s if no controller leads, for a display that refreshes. */
  public ClusterHealth queryCurrentHealth() {
    return queryHealth(false);
  }

  private ClusterHealth queryHealth(boolean awaitsElection) {
    // Absent nodes are known only after a timeout, which runs beside that of a silent leader.
    CompletableFuture<ClusterStatus> status = admin.getStatus(LEADER_TIMEOUT);
    boolean isPrompt =
        status
            .handle((answer, failure) -> failure == null)
            .completeOnTimeout(false, PROMPT_ANSWER_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    Map<Integer, NodeStatus> answers = isPrompt ? null : queryNodes(declaredNodes.stream());
    ClusterHealth health = queryLeader(status, LEADER_TIMEOUT);
    if (health != null) {
      return health;
    }
    Set<Integer> runningIds =
        (answers == null ? queryNodes(declaredNodes.stream()) : answers).keySet();
    List<String> absentControllers =
        declaredNodes.stream()
            .filter(
                node ->
                    node.roles().contains(NodeRole.CONTROLLER) && !runningIds.contains(node.id()))
            .map(NodeSpec::name)
            .toList();
    // If all controllers answer, they are electing a leader.
    health =
        awaitsElection && absentControllers.isEmpty()
            ? queryLeader(admin.getStatus(ELECTION_TIMEOUT), ELECTION_TIMEOUT)
            : null;
    return health != null ? health : describeWithoutLeader(runningIds, absentControllers);
  }

  /** Returns, by node id, the answers of the nodes that {@code status} lists as live. */
  public Map<Integer, NodeStatus> queryLiveNodes(ClusterStatus status) {
    return queryNodes(
        status.nodes().stream()
            .map(ClusterStatus.Node::record)
            .filter(NodeRecord::live)
            .map(NodeRecord::spec));
  }

  private @Nullable ClusterHealth queryLeader(
      CompletableFuture<ClusterStatus> answer, Duration timeout) {
    try {
      ClusterStatus status = answer.join();
      List<Problem> problems = admin.getProblems(timeout).join();
      // The leader's view can be older than the replacement of a disk, so each node is asked.
      Map<Integer, NodeStatus> answers = queryLiveNodes(status);
      return new ClusterHealth(
          status,
          problems,
          describeNodes(status, answers),
          PipelineProgress.describeSources(admin, status, answers, timeout),
          PipelineProgress.describeStages(status, answers),
          LoadRanking.create(status, answers),
          admin.getActivityHistory(timeout).join());
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ControlException refusal
          && refusal.getCode() == ControlException.Code.UNAVAILABLE) {
        return null;
      }
      throw failure;
    }
  }

  private Map<Integer, NodeStatus> queryNodes(Stream<NodeSpec> nodes) {
    Set<Integer> nodeIds = nodes.map(NodeSpec::id).collect(Collectors.toSet());
    Duration timeout = MIN_QUERY_TIMEOUT.plus(QUERY_TIMEOUT_PER_NODE.multipliedBy(nodeIds.size()));
    return admin.getNodeStatuses(nodeIds, timeout).join();
  }

  private ClusterHealth describeWithoutLeader(
      Set<Integer> runningIds, List<String> absentControllers) {
    List<String> messages = new ArrayList<>();
    messages.add("No controller leads, so seals, failover and new producers wait.");
    if (absentControllers.isEmpty()) {
      messages.add("All controllers run. Check their logs and the network between them.");
    }
    absentControllers.forEach(
        name ->
            messages.add(
                "They wait for %s. %s".formatted(name, RestartAdvice.describeRestart(name))));
    return new ClusterHealth(
        null,
        messages.stream().map(message -> new Problem(Problem.Kind.NO_LEADER, message)).toList(),
        declaredNodes.stream()
            .map(
                node ->
                    new ClusterHealth.Node(
                        node,
                        runningIds.contains(node.id()) ? NodeState.RUNNING : NodeState.DOWN,
                        false,
                        null,
                        null))
            .toList(),
        List.of(),
        List.of(),
        LoadRanking.EMPTY,
        new ActivityHistory(0, List.of()));
  }

  private List<ClusterHealth.Node> describeNodes(
      ClusterStatus status, Map<Integer, NodeStatus> answers) {
    List<ClusterHealth.Node> nodes = new ArrayList<>();
    for (ClusterStatus.Node node : status.nodes()) {
      NodeSpec spec = node.record().spec();
      nodes.add(
          new ClusterHealth.Node(
              spec,
              getState(node, answers.get(spec.id()), status),
              spec.id() == status.leaderId(),
              node.shardCount(),
              node.segmentCount()));
    }
    declaredNodes.stream()
        .filter(node -> status.missingNodes().contains(node.name()))
        .forEach(
            node -> nodes.add(new ClusterHealth.Node(node, NodeState.DOWN, false, null, null)));
    return nodes;
  }

  /** A node that also stores data counts as drained while it must remain a controller. */
  private static boolean isLeavingController(ClusterStatus.Node node, ClusterStatus status) {
    long remainingCount =
        status.nodes().stream()
            .filter(other -> other.controller() && !other.record().draining())
            .count();
    boolean storesData =
        node.record().hasRole(NodeRole.WORKER) || node.record().hasRole(NodeRole.INGEST);
    return node.controller()
        && (!storesData || remainingCount >= ControllerSet.MIN_REMAINING_COUNT);
  }

  private static NodeState getState(
      ClusterStatus.Node node, @Nullable NodeStatus answer, ClusterStatus status) {
    // A controller that has not left yet is still needed, also if it is down.
    boolean lacksMetadata = node.controller() && (answer == null || answer.isRepairing());
    if (node.record().draining() && !lacksMetadata) {
      return node.shardCount() + node.segmentCount() == 0 && !isLeavingController(node, status)
          ? NodeState.DRAINED
          : NodeState.DRAINING;
    }
    if (answer == null) {
      return node.record().live() ? NodeState.UNKNOWN : NodeState.DOWN;
    }
    if (answer.isRepairing()) {
      return NodeState.REPAIRING;
    }
    return answer.activity().isCatchingUp() ? NodeState.CATCHING_UP : NodeState.LIVE;
  }
}
