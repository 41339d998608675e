package io.sealflow.controller.consensus;

import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.HistorySummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replicated sequence of commands. All calls, in both directions, are on the event loop. */
public interface Consensus extends AutoCloseable {
  /** The replicated state. */
  interface StateMachine {
    /** Applies the next committed command. */
    void applyCommand(byte[] command);

    /** Returns the state after all commands that have been applied. */
    byte[] createSnapshot();

    /** Advances the state to a snapshot of any member. */
    void restoreSnapshot(byte[] snapshot);

    /** Returns the controllers after the applied commands, or {@link ControllerSet#UNKNOWN}. */
    ControllerSet getControllerSet();
  }

  /** A separate state into which a stored log is replayed, including its uncommitted commands. */
  interface ReplayedState extends StateMachine {
    HistorySummary getHistorySummary();
  }

  /** The replicated state machine and the observer of leadership. */
  interface Listener extends StateMachine {
    /** Returns the committed history that this member's disk has seen. */
    DiskIdentity getDiskIdentity();

    /** Returns whether a leader has confirmed that the group's history contains this disk. */
    boolean isDiskAccepted();

    /** Says that this member leads, and has applied all commands of earlier leaders. */
    void onLeadershipGained(long term);

    void onLeadershipLost();
  }

  /** The nodes that vote, and those of them that answer the leader. */
  record VoterStatus(List<Integer> nodeIds, List<Integer> responsiveIds) {}

  int NO_LEADER = -1;

  int MAX_COMMAND_BYTES = 16 << 20;

  void start(Listener listener);

  /**
   * Proposes a non-empty command. Either it is applied or {@link Listener#onLeadershipLost} is
   * called.
   */
  void propose(byte[] command);

  /** Returns the node id of the presumed leader, or {@link #NO_LEADER}. */
  int getLeaderId();

  /** Returns whether this member has caught up, so that the group tolerates a further failure. */
  boolean isVoter();

  /** Returns null unless this member leads, and no change of the voters is under way. */
  @Nullable VoterStatus getVoterStatus();

  /** Starts to pass the leadership on. Returns false if no other voter could take it now. */
  default boolean transferLeadership() {
    return false;
  }

  @Override
  void close();
}
