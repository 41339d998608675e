package io.sealflow.worker;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Shares the event loop among the shards that have work, and between them and network I/O. The
 * shard that has used the least time runs next. Equal numbers of turns would let shards with long
 * turns starve one that needs many short ones, such as one for each cut.
 */
final class ShardScheduler {
  private static final long SLICE_NANOS = Duration.ofMillis(4).toNanos();

  /** Bounds the turns of a slice under a simulated clock, which stands still during a task. */
  private static final int MAX_TURNS_PER_SLICE = 4096;

  private static final Duration YIELD_DELAY = Duration.ofNanos(20_000);

  /** A shard's entry in the scheduler. */
  final class Task {
    private final BooleanSupplier turn;
    private long virtualNanos;
    private long sequence;
    private boolean isQueued;
    private boolean isRunRequested;

    private Task(BooleanSupplier turn) {
      this.turn = turn;
    }

    /** Runs turns until one returns false. Time spent idle earns no credit. */
    void schedule() {
      isRunRequested = true;
      if (!isQueued) {
        isQueued = true;
        virtualNanos = Math.max(virtualNanos, currentVirtualNanos);
        sequence = nextSequence++;
        readyTasks.add(this);
      }
      if (!isScheduled) {
        isScheduled = true;
        loop.execute(ShardScheduler.this::runSlice);
      }
    }
  }

  private final EventLoop loop;
  private final Queue<Task> readyTasks =
      new PriorityQueue<>(
          Comparator.comparingLong((Task task) -> task.virtualNanos)
              .thenComparingLong(task -> task.sequence));
  private long currentVirtualNanos;
  private long nextSequence;
  private boolean isScheduled;

  ShardScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a task for {@code turn}, which does bounded work and returns whether there is more. */
  Task createTask(BooleanSupplier turn) {
    return new Task(turn);
  }

  private void runSlice() {
    long nowNanos = loop.getMonotonicNanos();
    long startNanos = nowNanos;
    for (int turnCount = 0; !readyTasks.isEmpty(); turnCount++) {
      if (turnCount == MAX_TURNS_PER_SLICE || nowNanos - startNanos > SLICE_NANOS) {
        loop.schedule(YIELD_DELAY, this::runSlice);
        return;
      }
      Task task = readyTasks.remove();
      currentVirtualNanos = task.virtualNanos;
      task.isRunRequested = false;
      boolean hasMoreWork = task.turn.getAsBoolean();
      long endNanos = loop.getMonotonicNanos();
      task.virtualNanos += endNanos - nowNanos;
      nowNanos = endNanos;
      task.isQueued = false;
      if (hasMoreWork || task.isRunRequested) {
        task.schedule();
      }
    }
    isScheduled = false;
  }
}
