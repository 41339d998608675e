package io.sealflow.controller.leader;

import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.TransactionBatcher;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.wire.Principal;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The environment of the state machines that run on the leader. They are created anew for each term
 * of leadership and need no shutdown: when the term ends, their timers, tasks, handlers and
 * listeners stop being called. A deposed leader may run for a moment, but commits nothing.
 */
public interface LeaderContext {
  /** A call that awaits its answer. Retries of it are absorbed until it is answered. */
  interface IncomingCall<R> {
    Principal getPrincipal();

    /** Returns the caller's node id, or {@link Peer#CLIENT_NODE_ID}. */
    int getNodeId();

    /**
     * Throws UNAVAILABLE if another leader may have run this call, and the record {@code key} has
     * been written since. The request must ask for {@link ControlRequest#needsCurrentStamp}.
     */
    void requireUnchangedSinceEarlierAttempt(RecordKey key);

    void reply(R reply);

    void fail(ControlException.Code code, String message);
  }

  EventLoop getLoop();

  Network getNetwork();

  Metrics getMetrics();

  MetadataStore getStore();

  /** Returns the way to commit changes of single logs, of which there can be thousands at once. */
  TransactionBatcher getBatcher();

  ProblemRegistry getProblems();

  NodeLoads getLoads();

  NodeOutages getOutages();

  ClusterClock getClock();

  RegisteredDependencies getDependencies();

  default ClusterMetadata getMetadata() {
    return getStore().getMetadata();
  }

  void addMetadataListener(Consumer<MetadataChange> listener);

  /** Sets the handler of {@code type}. It may throw {@link ControlException} to fail the call. */
  <R, Q extends ControlRequest<R>> void setCallHandler(
      Class<Q> type, BiConsumer<Q, IncomingCall<R>> handler);
}
