package io.sealflow.protocol.archive;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.ObjectStoreException;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Combines the futures of one event loop. */
public final class Futures {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  private Futures() {}

  /**
   * Passes the outcome of {@code future} on in a task of {@code loop}. A failure that is not one of
   * the archive is thrown there, and stops the node.
   */
  public static <T> void consumeOutcome(
      CompletableFuture<T> future,
      Executor loop,
      Consumer<T> onValue,
      Consumer<RuntimeException> onFailure) {
    var unused =
        future.whenComplete(
            (value, thrown) ->
                loop.execute(
                    () -> {
                      if (thrown == null) {
                        onValue.accept(value);
                      } else {
                        onFailure.accept(requireArchiveFailure(thrown));
                      }
                    }));
  }

  /** Returns the cause of {@code thrown}, and throws one that is not a failure of the archive. */
  public static RuntimeException requireArchiveFailure(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof ArchiveException
        || cause instanceof ObjectStoreException
        || cause instanceof WireFormatException) {
      return (RuntimeException) cause;
    }
    if (cause instanceof Error error) {
      throw error;
    }
    throw cause instanceof RuntimeException exception
        ? exception
        : new IllegalStateException(cause);
  }

  /** Returns whether an object is missing or corrupt, so that a retry would fail too. */
  public static boolean isDamage(RuntimeException failure) {
    return failure instanceof ArchiveException || ObjectStoreException.isMissing(failure);
  }

  /**
   * Runs {@code action} for {@code items} in turn, {@code concurrency} at once, until one fails.
   */
  public static <T> CompletableFuture<Void> runForEach(
      Iterator<T> items, int concurrency, Function<T, CompletableFuture<?>> action) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    return awaitAll(
        IntStream.range(0, concurrency)
            .mapToObj(
                lane ->
                    repeatWhile(
                            () -> !hasFailed.get() && items.hasNext(),
                            () -> action.apply(items.next()))
                        .whenComplete(
                            (done, failure) -> hasFailed.compareAndSet(false, failure != null)))
            .toList());
  }

  /** Runs {@code action} while {@code condition} holds, each time after the previous has ended. */
  public static CompletableFuture<Void> repeatWhile(
      BooleanSupplier condition, Supplier<CompletableFuture<?>> action) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    continueRepetition(condition, action, result);
    return result;
  }

  /**
   * Repeats {@code operation} after each failure of the archive, which it describes to {@code
   * onFailure}. Only an {@link ArchiveConflictException} fails the result, so the operation must
   * not need anything that can be deleted meanwhile.
   */
  public static <T> CompletableFuture<T> retryUntilDone(
      EventLoop loop, Supplier<CompletableFuture<T>> operation, Consumer<String> onFailure) {
    CompletableFuture<T> result = new CompletableFuture<>();
    attemptOperation(loop, 1, operation, onFailure, result);
    return result;
  }

  private static <T> void attemptOperation(
      EventLoop loop,
      int attemptNumber,
      Supplier<CompletableFuture<T>> operation,
      Consumer<String> onFailure,
      CompletableFuture<T> result) {
    consumeOutcome(
        operation.get(),
        loop,
        result::complete,
        failure -> {
          if (failure instanceof ArchiveConflictException) {
            result.completeExceptionally(failure);
          } else {
            onFailure.accept(String.valueOf(failure.getMessage()));
            loop.schedule(
                getBackoff(attemptNumber, MAX_RETRY_DELAY),
                () -> attemptOperation(loop, attemptNumber + 1, operation, onFailure, result));
          }
        });
  }

  /** Returns the delay after {@code failureCount} consecutive failures, which doubles with each. */
  public static Duration getBackoff(int failureCount, Duration maxDelay) {
    Duration delay =
        MIN_RETRY_DELAY.multipliedBy(1L << Math.max(0, Math.min(failureCount - 1, Short.SIZE)));
    return delay.compareTo(maxDelay) < 0 ? delay : maxDelay;
  }

  /** Ends when all {@code futures} have, also if one fails. */
  public static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  public static CompletableFuture<Void> awaitDelay(EventLoop loop, Duration delay) {
    return awaitCallback(callback -> loop.schedule(delay, callback));
  }

  /** Ends when {@code operation} runs the callback that it gets. */
  public static CompletableFuture<Void> awaitCallback(Consumer<Runnable> operation) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    operation.accept(() -> result.complete(null));
    return result;
  }

  /** Loops over finished futures, because a recursion could overflow the stack. */
  private static void continueRepetition(
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> action,
      CompletableFuture<Void> result) {
    try {
      while (condition.getAsBoolean()) {
        CompletableFuture<?> step = action.get();
        if (!step.isDone() || step.isCompletedExceptionally()) {
          var unused =
              step.whenComplete(
                  (value, failure) -> {
                    if (failure == null) {
                      continueRepetition(condition, action, result);
                    } else {
                      result.completeExceptionally(failure);
                    }
                  });
          return;
        }
      }
      result.complete(null);
    } catch (RuntimeException | Error failure) {
      result.completeExceptionally(failure);
    }
  }
}
