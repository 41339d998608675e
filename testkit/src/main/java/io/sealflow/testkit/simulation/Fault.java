package io.sealflow.testkit.simulation;

/** The kinds of fault that a simulation injects. */
public enum Fault {
  CRASH(true),
  POWER_LOSS(true),
  POWER_LOSS_OF_ALL(true),
  /** Cuts a node's power just after it has sent a chosen type of message. */
  POWER_LOSS_AFTER_MESSAGE(true),
  EMPTY_DISK(true),
  OLD_DISK(true),
  CORRUPT_BLOCK(true),
  FAILED_SYNC(true),
  FULL_DISK(true),
  SLOW_DISK(false),
  PAUSE(false),
  /** Pauses all nodes of one role, so that the input of that role accumulates. */
  ROLE_PAUSE(false),
  ISOLATION(false),
  /** Separates a random minority of the processes, with at most one controller, from the rest. */
  PARTITION(false),
  ONE_WAY_CUT(false),
  /** Cuts each direction of each link with some probability. */
  MANY_CUTS(false),
  /** Delays each direction of each link by its own amount. */
  MANY_SLOW_LINKS(false),
  SLOW_LINK(false),
  /** Loss, duplication and reordering on all links. */
  UNRELIABLE_NETWORK(false),
  /** Loses one type of message, at one process or everywhere. */
  LOST_MESSAGE_TYPE(false),
  CLOCK_SKEW(false),
  LEADER_CHANGE(false),
  DRAIN(false),
  PRODUCER_CRASH(false),
  /** Starts a successor while the earlier session still sends. */
  PRODUCER_DUPLICATE(false),
  PRODUCER_REMOVAL(false),
  CONSUMER_RESTART(false),
  /** Corrupts, shortens or deletes a file of a stopped worker's stored state. */
  DAMAGED_RUN(true);

  private final boolean stopsNodes;

  Fault(boolean stopsNodes) {
    this.stopsNodes = stopsNodes;
  }

  boolean stopsNodes() {
    return stopsNodes;
  }
}
