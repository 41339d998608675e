package io.sealflow.controller.ratis;

import org.jspecify.annotations.Nullable;

/**
 * The phase of a controller's session. A session never returns to an earlier phase.
 *
 * <pre>
 * Waiting        -> Starting         it joins a leader's group, or is elected as a founder
 * Starting       -> RunningSession   its Raft server has started
 * RunningSession -> Stopping         it cannot vote in any group again; a new session begins
 * Stopping       -> Waiting          the stored logs have been read
 * </pre>
 */
sealed interface Phase permits Phase.Waiting, Phase.Starting, RunningSession, Phase.Stopping {
  /** No server runs. For {@code partnerId}, see {@link RatisMessages.SessionState#partnerId}. */
  record Waiting(RaftHost.StoredLog log, @Nullable Integer partnerId) implements Phase {}

  /** The session is bound to one group. */
  record Starting() implements Phase {}

  /** The previous session's server may still write. */
  record Stopping() implements Phase {}

  default boolean mayPrecede(Phase next) {
    return switch (this) {
      case Waiting _ -> next instanceof Starting;
      case Starting _ -> next instanceof RunningSession;
      case RunningSession _ -> next instanceof Stopping;
      case Stopping _ -> next instanceof Waiting;
    };
  }
}
