package io.sealflow.protocol.engine;

import io.sealflow.protocol.memory.MemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Where the files of stored state are written and read. A task changes nothing that its owner uses,
 * and the owner polls for the result. So the timing of tasks changes no output, and a simulation
 * runs them on its event loop.
 *
 * @param writes sorts and writes evicted entries
 * @param merges compacts runs
 * @param reads loads pages from the device
 * @param writeBuffers limits the entries that wait for {@code writes}. Beyond it, their owner
 *     writes them itself
 */
public record StateExecutors(
    Executor writes, Executor merges, Executor reads, MemoryPool writeBuffers) {
  /** Runs each task on the thread that starts it. */
  public static final StateExecutors INLINE =
      new StateExecutors(Runnable::run, Runnable::run, Runnable::run, new MemoryPool(0));

  /**
   * Creates the executors of a node. It writes one file and merges one at a time, which bounds the
   * memory of their filters and indexes, and the CPU that they take from the event loop.
   */
  public static StateExecutors create(Executor threads, MemoryPool writeBuffers) {
    return new StateExecutors(
        new SerialExecutor(threads), new SerialExecutor(threads), threads, writeBuffers);
  }

  /**
   * Returns the executors of one owner, whose reads wait for no other's.
   *
   * @param listener runs after each task, on that task's thread
   */
  public StateExecutors withListener(Runnable listener) {
    return new StateExecutors(
        addListener(writes, listener),
        addListener(merges, listener),
        addListener(new SerialExecutor(reads), listener),
        writeBuffers);
  }

  private static Executor addListener(Executor executor, Runnable listener) {
    return task ->
        executor.execute(
            () -> {
              task.run();
              listener.run();
            });
  }

  /** Runs tasks in order, one at a time. They must not throw. */
  private static final class SerialExecutor implements Executor {
    private final Executor threads;
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(true);

    SerialExecutor(Executor threads) {
      this.threads = threads;
    }

    @Override
    public synchronized void execute(Runnable task) {
      lastTask = lastTask.whenCompleteAsync((result, failure) -> task.run(), threads);
    }
  }
}
