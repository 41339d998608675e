package io.sealflow.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Fails the results of calls that an ended client can no longer answer. Thread-safe. */
final class PendingResults {
  private final Map<Object, CompletableFuture<?>> results = new ConcurrentHashMap<>();
  private volatile @Nullable RuntimeException failure;

  /** Returns {@code result}, which fails at {@link #failAll} unless it is done by then. */
  <T> CompletableFuture<T> trackResult(CompletableFuture<T> result) {
    Object key = new Object();
    results.put(key, result);
    var unused = result.whenComplete((value, error) -> results.remove(key));
    RuntimeException cause = failure;
    if (cause != null) {
      result.completeExceptionally(cause);
    }
    return result;
  }

  /** Fails the pending results and all later ones. */
  void failAll(RuntimeException cause) {
    failure = cause;
    results.values().forEach(result -> result.completeExceptionally(cause));
  }
}
