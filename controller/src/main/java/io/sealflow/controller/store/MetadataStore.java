package io.sealflow.controller.store;

import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.function.Consumer;

/** The leader's compare-and-set access to the metadata, for one term of leadership. */
public interface MetadataStore {
  /** Returns the committed metadata. It includes everything that earlier leaders committed. */
  ClusterMetadata getMetadata();

  /**
   * Replicates {@code transaction}. The listener gets true once it is committed and visible in
   * {@link #getMetadata}, or false if a condition failed and nothing changed. If the term ends
   * first, the listener is never called and the outcome is unknown.
   */
  void commit(Transaction transaction, Consumer<Boolean> listener);

  /**
   * As the other {@code commit}, but passes the reason to {@code onTooLarge} if no retry can
   * succeed.
   */
  void commit(Transaction transaction, Consumer<Boolean> listener, Consumer<String> onTooLarge);

  /** Starts a transaction, which is committed in the same event loop task. */
  default Transaction beginTransaction() {
    return new Transaction(getMetadata());
  }
}
