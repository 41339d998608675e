package io.sealflow.controller.ratis;

import java.util.List;

/**
 * A Raft configuration.
 *
 * @param previous empty unless this is the joint configuration of a change
 */
record Voters(List<SessionId> current, List<SessionId> previous) {
  static final Voters NONE = new Voters(List.of(), List.of());

  boolean isJoint() {
    return !previous.isEmpty();
  }

  /** Returns whether {@code session} votes both before and after a change. */
  boolean contains(SessionId session) {
    return current.contains(session) && (!isJoint() || previous.contains(session));
  }

  /** Returns the number of voters; during a change, the smaller one. */
  int getMinCount() {
    return isJoint() ? Math.min(current.size(), previous.size()) : current.size();
  }

  /** Returns the number of voters; during a change, the larger one. */
  int getMaxCount() {
    return Math.max(current.size(), previous.size());
  }
}
