package io.sealflow.client;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.log.SessionToken;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A producer with the further methods of Sealflow's gateway and connectors, which may change in any
 * release.
 */
public interface ConnectorProducer extends Producer {
  /** Returns the token with which HTTP requests can continue this session. */
  SessionToken getSessionToken();

  /** Completes once an entry that follows this call is committed, so the session was not fenced. */
  CompletableFuture<Void> confirmSession();

  /**
   * Returns whether the cluster has been restored from its archive, and this name has saved nothing
   * since. Events after {@link #getLastSavedSequence} may then have been acknowledged and lost.
   */
  boolean isResendDue();

  /**
   * Returns a test of whether a parsed batch has a row with the checksum of the event that is saved
   * under {@code sequence}. Returns null unless that event has a checksum of its own.
   */
  @Nullable Predicate<Batch> findEventMatcher(long sequence);
}
