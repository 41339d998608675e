package io.sealflow.controller.consensus;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A stand-in for a Raft group in simulations. It keeps one durable log, and delivers commands and
 * leadership changes to each member late and at random. A proposal may be lost, or committed after
 * its proposer has stopped leading. The simulation says which members can reach each other.
 */
public final class InMemoryConsensusGroup {
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);
  private static final int MAX_COMMIT_DELAY_MICROS = 5000;
  private static final int ELECTION_POLL_COUNT = 8;
  private static final int SNAPSHOT_COMMAND_COUNT = 256;

  private final int memberCount;
  private final Map<Integer, Member> members = new TreeMap<>();
  private final List<byte[]> commands = new ArrayList<>();
  private byte[] snapshot = {};
  private long snapshotIndex;
  private IntPredicate isInMajority = _ -> true;
  private @Nullable Member leader;
  private long term;
  private Duration addedCommitDelay = Duration.ZERO;

  public InMemoryConsensusGroup(int memberCount) {
    this.memberCount = memberCount;
  }

  /** Returns a group without members that holds the commands committed so far, like a backup. */
  public InMemoryConsensusGroup copyLog() {
    InMemoryConsensusGroup copy = new InMemoryConsensusGroup(memberCount);
    copy.commands.addAll(commands);
    copy.snapshot = snapshot;
    copy.snapshotIndex = snapshotIndex;
    copy.term = term;
    return copy;
  }

  /** Returns the member for one start of a controller; it replaces that node's earlier member. */
  public Consensus createMember(NodeContext context) {
    Member member = new Member(context.node().id(), context.loop());
    members.put(member.nodeId, member);
    return member;
  }

  /**
   * Sets which node ids are connected to the other connected members; by default all. Members that
   * have crashed or are paused are detected, because they stop polling.
   */
  public void setConnectivity(IntPredicate isConnected) {
    isInMajority = isConnected;
  }

  /** Adds {@code delay} to every commit, as a slow network between the members does. */
  public void setCommitDelay(Duration delay) {
    addedCommitDelay = delay;
  }

  /** Ends the current term. The leader learns of it only at its next poll. */
  public void deposeLeader() {
    leader = null;
  }

  /** Returns the node id of the current leader, or {@link Consensus#NO_LEADER}. */
  public int getLeaderId() {
    return leader == null ? Consensus.NO_LEADER : leader.nodeId;
  }

  private final class Member implements Consensus {
    private final int nodeId;
    private final EventLoop loop;
    private final Deque<byte[]> proposals = new ArrayDeque<>();
    // For each other member, its poll count and this member's polls since that last changed.
    private final Map<Member, Long> seenPollCounts = new HashMap<>();
    private final Map<Member, Integer> silentPollCounts = new HashMap<>();
    private @Nullable Listener listener;
    private EventLoop.@Nullable Timer timer;
    private long pollCount;
    private long appliedIndex;
    private long ledTerm;

    Member(int nodeId, EventLoop loop) {
      this.nodeId = nodeId;
      this.loop = loop;
    }

    @Override
    public void start(Listener newListener) {
      listener = newListener;
      timer = loop.scheduleRepeating(POLL_PERIOD, () -> pollGroup(newListener));
    }

    @Override
    public void propose(byte[] command) {
      proposals.add(command);
      long delayMicros = 1L + loop.getRandom().nextInt(MAX_COMMIT_DELAY_MICROS);
      loop.schedule(addedCommitDelay.plusNanos(1000 * delayMicros), this::commitProposal);
    }

    @Override
    public int getLeaderId() {
      return isInMajority.test(nodeId) ? InMemoryConsensusGroup.this.getLeaderId() : NO_LEADER;
    }

    @Override
    public boolean isVoter() {
      return isInMajority.test(nodeId);
    }

    @Override
    public VoterStatus getVoterStatus() {
      return new VoterStatus(
          List.copyOf(members.keySet()),
          members.values().stream().filter(this::isReachable).map(other -> other.nodeId).toList());
    }

    @Override
    public void close() {
      if (timer != null) {
        timer.cancel();
      }
    }

    private boolean isLeader() {
      return equals(leader) && ledTerm == term;
    }

    private boolean isReachable(Member other) {
      return isInMajority.test(other.nodeId)
          && other.equals(members.get(other.nodeId))
          && silentPollCounts.getOrDefault(other, 0) < ELECTION_POLL_COUNT;
    }

    private boolean hasMajority() {
      return isReachable(this)
          && members.values().stream().filter(this::isReachable).count() > memberCount / 2;
    }

    private void commitProposal() {
      byte[] command = proposals.poll();
      if (command == null || !isLeader()) {
        return;
      }
      boolean isConfirmed = hasMajority() && loop.getRandom().nextInt(5000) != 0;
      if (isConfirmed || loop.getRandom().nextBoolean()) {
        commands.add(command);
      }
      if (isConfirmed) {
        applyCommands(Objects.requireNonNull(listener));
      } else {
        leader = null;
      }
    }

    private void pollGroup(Listener target) {
      pollCount++;
      for (Member other : members.values()) {
        Long previous = seenPollCounts.put(other, other.pollCount);
        boolean isSilent = previous != null && previous == other.pollCount;
        silentPollCounts.put(other, isSilent ? silentPollCounts.getOrDefault(other, 0) + 1 : 0);
      }
      if (ledTerm != 0 && !(isLeader() && hasMajority()) && loop.getRandom().nextBoolean()) {
        leader = isLeader() ? null : leader;
        ledTerm = 0;
        proposals.clear();
        target.onLeadershipLost();
      }
      if (!hasMajority()) {
        return;
      }
      applyCommands(target);
      boolean isLeaderless = leader == null || !isReachable(leader);
      if (ledTerm == 0 && isLeaderless && loop.getRandom().nextInt(4) == 0) {
        leader = this;
        ledTerm = ++term;
        target.onLeadershipGained(term);
      }
    }

    private void applyCommands(Listener target) {
      if (appliedIndex < snapshotIndex) {
        if (ledTerm != 0) {
          return;
        }
        appliedIndex = snapshotIndex;
        target.restoreSnapshot(snapshot);
      }
      while (appliedIndex < snapshotIndex + commands.size()) {
        target.applyCommand(commands.get((int) (appliedIndex++ - snapshotIndex)));
      }
      if (commands.size() >= SNAPSHOT_COMMAND_COUNT) {
        snapshot = target.createSnapshot();
        snapshotIndex = appliedIndex;
        commands.clear();
      }
    }
  }
}
