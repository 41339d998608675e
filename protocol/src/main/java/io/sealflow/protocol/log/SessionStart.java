package io.sealflow.protocol.log;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a producer session relates to the earlier ones of its name. The order of the permitted types
 * is part of the wire format.
 */
public sealed interface SessionStart
    permits SessionStart.Opening, SessionStart.ProxiedOpening, SessionStart.Continuation {
  /** The time after the last request of a gateway's client at which its session timeout starts. */
  Duration PROXIED_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** What {@code SealflowClient.openProducer} does by default. */
  SessionStart OPENING = new Opening(false);

  /**
   * Starts a new epoch, so that no request of an earlier one takes effect afterwards.
   *
   * @param requiresMembership whether it fails if the name is no member or is being removed
   */
  record Opening(boolean requiresMembership) implements SessionStart {}

  /**
   * An opening whose session a gateway holds for its client.
   *
   * @param previousEpoch if present, it fails unless this is the name's latest epoch
   */
  record ProxiedOpening(@Nullable Long previousEpoch) implements SessionStart {}

  /**
   * A gateway continues the latest epoch for its client. Fails if {@code token} is of another one.
   *
   * @param token null for a name that was never opened
   */
  record Continuation(@Nullable SessionToken token) implements SessionStart {
    /** Returns whether a session with {@code sessionToken} may serve this continuation. */
    public boolean matches(SessionToken sessionToken) {
      return token == null ? sessionToken.epoch() == 0 : token.equals(sessionToken);
    }
  }
}
