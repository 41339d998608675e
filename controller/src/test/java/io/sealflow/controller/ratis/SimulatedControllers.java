package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.cluster.ControllerSetService;
import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.SimulatedRaftServer.Log;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Controllers that run {@link RatisConsensus} in a {@link Simulation}. Their leader proposes values
 * and changes of the set. Every applied command is checked against one sequence for all of them.
 */
final class SimulatedControllers {
  private static final Duration PROPOSAL_PERIOD = Duration.ofMillis(200);

  final Simulation simulation;
  final List<NodeSpec> declaredNodes = new ArrayList<>();
  final Set<Integer> drainingIds = new HashSet<>();

  /** The nodes that restart with the cluster file of their first start. */
  final Set<Integer> outdatedFileIds = new HashSet<>();

  private final Map<Integer, Member> members = new TreeMap<>();
  private final Map<Integer, List<Log>> replacementDisks = new HashMap<>();
  private final Set<Integer> isolatedIds = new HashSet<>();
  private final List<byte[]> committedCommands = new ArrayList<>();
  private ControllerSet committedSet = ControllerSet.UNKNOWN;
  private long nextValue;

  SimulatedControllers(long seed, int controllerCount) {
    simulation = new Simulation(seed);
    for (int nodeId = 0; nodeId < controllerCount; nodeId++) {
      declaredNodes.add(Simulation.createNodeSpec(nodeId, NodeRole.CONTROLLER));
    }
    declaredNodes.forEach(this::startNode);
  }

  int addController() {
    declaredNodes.add(Simulation.createNodeSpec(declaredNodes.size(), NodeRole.CONTROLLER));
    startNode(declaredNodes.getLast());
    return declaredNodes.getLast().id();
  }

  private void startNode(NodeSpec spec) {
    List<NodeSpec> firstFile = List.copyOf(declaredNodes);
    simulation.addNode(
        spec,
        context ->
            members.put(
                spec.id(),
                new Member(
                    context,
                    outdatedFileIds.contains(spec.id()) ? firstFile : List.copyOf(declaredNodes))));
  }

  ControllerSet getCommittedSet() {
    return committedSet;
  }

  List<Log> copyDisk(int nodeId) {
    return members.containsKey(nodeId) ? members.get(nodeId).host.copyDisk() : List.of();
  }

  void restartWithDisk(int nodeId, List<Log> disk) {
    replacementDisks.put(nodeId, disk);
    simulation.getNode(nodeId).restart();
  }

  void isolateNode(int nodeId) {
    isolatedIds.add(nodeId);
    simulation.getNetwork().isolate(nodeId);
  }

  void healNetwork() {
    isolatedIds.clear();
    simulation.getNetwork().heal();
  }

  int getLeaderId() {
    return members.values().stream()
        .filter(member -> member.isLeader && isReachable(member.nodeId))
        .mapToInt(member -> member.nodeId)
        .findFirst()
        .orElse(Consensus.NO_LEADER);
  }

  boolean commitsWithin(Duration timeout) {
    int commandCount = committedCommands.size() + 5;
    return simulation.tryRunUntil(() -> committedCommands.size() >= commandCount, timeout);
  }

  /** Waits until the set needs no change, and all of its members vote. */
  void waitUntilSettled() {
    assertThat(commitsWithin(Duration.ofMinutes(1)))
        .as(() -> "commands are committed by " + members.values())
        .isTrue();
    simulation.runUntil(
        () -> {
          Member leader = members.get(getLeaderId());
          Consensus.VoterStatus voters = leader == null ? null : leader.consensus.getVoterStatus();
          return voters != null
              && voters.responsiveIds().equals(committedSet.getMemberIds())
              && committedSet.leavingIds().isEmpty()
              && leader.findNextSet() == null;
        },
        Duration.ofMinutes(1));
  }

  private boolean isReachable(int nodeId) {
    SimulatedNode node = simulation.getNode(nodeId);
    return node.isRunning() && !node.isPaused() && !isolatedIds.contains(nodeId);
  }

  private final class Member extends ValueState implements Consensus.Listener {
    private final int nodeId;
    private final List<NodeSpec> file;
    private final SimulatedRaftHost host;
    private final RatisConsensus consensus;
    private int appliedCount;
    private boolean isLeader;
    private boolean isChangingSet;

    Member(NodeContext context, List<NodeSpec> file) {
      this.file = file;
      context.network().raiseFeatureLevel(SoftwareRelease.CURRENT.maxLevel());
      nodeId = context.node().id();
      List<Log> disk = replacementDisks.remove(nodeId);
      host =
          new SimulatedRaftHost(
              context.loop(), disk == null ? copyDisk(nodeId) : disk, this::findReachableServer);
      consensus = new RatisConsensus(context, file, host, context.disk().openMachineMemory());
      consensus.start(this);
      context.loop().scheduleRepeating(PROPOSAL_PERIOD, this::proposeCommands);
    }

    private SimulatedRaftServer findReachableServer(SessionId peerId) {
      SimulatedRaftServer server = members.get(peerId.nodeId()).host.getServer();
      return server != null
              && server.id.equals(peerId)
              && isReachable(nodeId)
              && isReachable(peerId.nodeId())
          ? server
          : null;
    }

    private ControllerSet findNextSet() {
      if (!getControllerSet().isStored()) {
        return new ControllerSet(1, file, List.of(), List.of());
      }
      List<NodeRecord> nodes =
          declaredNodes.stream()
              .map(
                  node ->
                      new NodeRecord(
                          node, 1, isReachable(node.id()), drainingIds.contains(node.id()), 0))
              .toList();
      return ControllerSetService.findNextSet(
          getControllerSet(), nodes, consensus.getVoterStatus());
    }

    private void proposeCommands() {
      if (!isLeader) {
        return;
      }
      ControllerSet next = isChangingSet ? null : findNextSet();
      if (next != null) {
        isChangingSet = true;
        consensus.propose(encodeControllerSet(next));
      }
      consensus.propose(ByteBuffer.allocate(Long.BYTES).putLong(nextValue++).array());
    }

    @Override
    public void applyCommand(byte[] command) {
      int version = getControllerSet().version();
      super.applyCommand(command);
      isChangingSet &= version == getControllerSet().version();
      if (appliedCount == committedCommands.size()) {
        committedCommands.add(command);
        committedSet = getControllerSet();
      }
      assertThat(command)
          .as("command %d on controller %d", appliedCount, nodeId)
          .isSameAs(committedCommands.get(appliedCount++));
    }

    @Override
    public String toString() {
      SimulatedRaftServer server = host.getServer();
      ControllerSet stored = host.getStoredLog().controllers();
      return "%n%d: reachable %b, stored members %s, former %s, voters %s"
          .formatted(
              nodeId,
              isReachable(nodeId),
              stored.getMemberIds(),
              stored.formerIds(),
              server == null ? null : server.getLatestVoters());
    }

    @Override
    public DiskIdentity getDiskIdentity() {
      return DiskIdentity.EMPTY;
    }

    @Override
    public boolean isDiskAccepted() {
      return false;
    }

    @Override
    public void onLeadershipGained(long term) {
      isLeader = true;
      isChangingSet = false;
    }

    @Override
    public void onLeadershipLost() {
      isLeader = false;
    }
  }
}
