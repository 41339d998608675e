package io.sealflow.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Work that an executor runs, unless its owner needs the result before that has started. */
final class BackgroundTask<T> {
  private final Supplier<T> work;
  private final AtomicBoolean isClaimed = new AtomicBoolean();
  private final CompletableFuture<T> result = new CompletableFuture<>();

  BackgroundTask(Executor executor, Supplier<T> work) {
    this.work = work;
    executor.execute(this::runOnce);
  }

  boolean isDone() {
    return result.isDone();
  }

  /** Returns the result, or throws what the work has thrown. */
  T awaitResult() {
    runOnce();
    try {
      return result.join();
    } catch (CompletionException wrapper) {
      if (wrapper.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) wrapper.getCause();
    }
  }

  /** Prevents the work, or waits for its end. */
  void cancelWork() {
    if (!isClaimed.compareAndSet(false, true)) {
      result.handle((_, _) -> true).join();
    }
  }

  private void runOnce() {
    if (isClaimed.compareAndSet(false, true)) {
      try {
        result.complete(work.get());
      } catch (RuntimeException | Error failure) {
        result.completeExceptionally(failure);
      }
    }
  }
}
