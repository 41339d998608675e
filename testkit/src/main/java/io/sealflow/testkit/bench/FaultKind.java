package io.sealflow.testkit.bench;

import io.sealflow.protocol.env.NodeRole;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The faults that a benchmark can inject. A kind of a controller targets the leader. */
public enum FaultKind {
  INGEST_KILL(NodeRole.INGEST, Action.KILL),
  INGEST_PAUSE(NodeRole.INGEST, Action.PAUSE),
  INGEST_WIPE(NodeRole.INGEST, Action.WIPE),
  INGEST_ROLLBACK(NodeRole.INGEST, Action.ROLLBACK),
  WORKER_KILL(NodeRole.WORKER, Action.KILL),
  WORKER_PAUSE(NodeRole.WORKER, Action.PAUSE),
  WORKER_WIPE(NodeRole.WORKER, Action.WIPE),
  WORKER_ROLLBACK(NodeRole.WORKER, Action.ROLLBACK),
  /** A worker runs for half of the time. */
  WORKER_SLOW(NodeRole.WORKER, Action.SLOW),
  SEQUENCER_KILL(NodeRole.SEQUENCER, Action.KILL),
  SEQUENCER_PAUSE(NodeRole.SEQUENCER, Action.PAUSE),
  CONTROLLER_KILL(NodeRole.CONTROLLER, Action.KILL),
  CONTROLLER_PAUSE(NodeRole.CONTROLLER, Action.PAUSE),
  CONTROLLER_WIPE(NodeRole.CONTROLLER, Action.WIPE),
  CONTROLLER_ROLLBACK(NodeRole.CONTROLLER, Action.ROLLBACK),
  /** Pauses all nodes of one zone. */
  ZONE_PAUSE(null, Action.PAUSE),
  /** Kills all nodes of one zone. */
  ZONE_KILL(null, Action.KILL),
  /** Kills all nodes at once. */
  POWER_LOSS(null, Action.KILL),
  /** A producer crashes, and a successor resumes. */
  PRODUCER_RESTART(null, Action.KILL),
  /** A producer crashes for good. */
  PRODUCER_LOSS(null, Action.KILL),
  /** A producer is suspended until after its session timeout. */
  PRODUCER_PAUSE(null, Action.PAUSE),
  /** A successor opens while the old session is alive. */
  PRODUCER_FENCE(null, Action.KILL);

  /** What happens to the target. */
  enum Action {
    KILL,
    PAUSE,
    SLOW,
    WIPE,
    ROLLBACK
  }

  private final @Nullable NodeRole role;
  private final Action action;

  FaultKind(@Nullable NodeRole role, Action action) {
    this.role = role;
    this.action = action;
  }

  /** Returns the role of the one node that is hit, or null. */
  @Nullable NodeRole getRole() {
    return role;
  }

  Action getAction() {
    return action;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
