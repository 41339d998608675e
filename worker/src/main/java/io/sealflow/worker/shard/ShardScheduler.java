package io.sealflow.worker.shard;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Shares the event loop among the shards that have work, and between them and network I/O.
 *
 * <p>Foreground tasks do work that a quorum needs. Background tasks get the remaining time, and
 * together a small share of a saturated node. Within each class, the task that has used the least
 * time runs next. Equal numbers of quanta would let shards with long quanta starve one that needs
 * many short ones, such as one for each cut.
 */
public final class ShardScheduler {
  public static final long NO_STEP = -1;

  /** A prompt stage keeps most of the thread while all others close their windows. */
  static final int PROMPT_WEIGHT = 32;

  private static final long SLICE_NANOS = Duration.ofMillis(4).toNanos();

  /**
   * While tasks wait, a slice lasts this many times as long as the loop's other work before it. The
   * cost of polls and ticks grows with the replicas, and would take most of a slow processor.
   */
  private static final int SLICE_WEIGHT = 2;

  /** Well below the timeouts of the node's peers. */
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(64).toNanos();

  /** The output of a prompt stage waits for three slices: its sync, a vote and a pass. */
  private static final long PROMPT_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** The slice of a node that answers lookups, each of which waits for the rest of one. */
  private static final long SERVING_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  private static final long SERVING_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** Bounds the quanta of a slice under a simulated clock, which stands still during a task. */
  private static final int MAX_QUANTA_PER_SLICE = 4096;

  private static final Duration YIELD_DELAY = Duration.ofNanos(20_000);

  /** While both classes have work, the foreground gets this many times the background's time. */
  private static final int FOREGROUND_WEIGHT = 7;

  /** The ready tasks of one class. */
  private static final class RunQueue {
    final Queue<Task> tasks =
        new PriorityQueue<>(
            Comparator.comparingLong((Task task) -> task.virtualNanos)
                .thenComparingLong(task -> task.sequence));
    long virtualNanos;

    /**
     * Removes the task that has used the least time. If that is applying a step, the task with the
     * shortest work for the same step runs in its stead. Sharing the time would end them all late.
     */
    Task takeNextTask() {
      Task first = tasks.remove();
      virtualNanos = first.virtualNanos;
      Task shortest = first;
      for (Task other : first.step == NO_STEP ? List.<Task>of() : tasks) {
        if (other.step == first.step && other.estimateStepNanos() < shortest.estimateStepNanos()) {
          shortest = other;
        }
      }
      if (!shortest.equals(first)) {
        tasks.remove(shortest);
        first.virtualNanos = shortest.virtualNanos;
        shortest.virtualNanos = virtualNanos;
        tasks.add(first);
      }
      return shortest;
    }
  }

  /** An entry in the scheduler. */
  public final class Task {
    private final BooleanSupplier quantum;
    private RunQueue queue = foreground;
    private long virtualNanos;
    private int weight = 1;
    private long step = NO_STEP;
    private long stepStartBusyNanos;
    private long lastStepNanos;

    /** The shorter of the last two steps, so that the close of a window does not count. */
    private long usualStepNanos;

    private long busyNanos;
    private long sequence;
    private boolean isQueued;
    private boolean isRunRequested;
    private boolean isBacklogged;

    private Task(BooleanSupplier quantum) {
      this.quantum = quantum;
    }

    /** Runs quanta until one returns false. Time spent idle earns no credit. */
    public void schedule() {
      isRunRequested = true;
      if (!isQueued) {
        isQueued = true;
        virtualNanos = Math.max(virtualNanos, queue.virtualNanos);
        sequence = nextSequence++;
        queue.tasks.add(this);
      }
      if (!isScheduled) {
        isScheduled = true;
        // A slice in this iteration of the loop would delay the replies that it has queued.
        if (isServing(loop.getMonotonicNanos())) {
          loop.schedule(Duration.ZERO, ShardScheduler.this::runSlice);
        } else {
          loop.execute(ShardScheduler.this::runSlice);
        }
      }
    }

    public void setBackground(boolean isBackground) {
      RunQueue target = isBackground ? background : foreground;
      if (queue != target) {
        boolean wasReady = queue.tasks.remove(this);
        queue = target;
        virtualNanos = target.virtualNanos;
        if (wasReady) {
          target.tasks.add(this);
        }
      }
    }

    /** Gives the task {@code newWeight} times the time of an ordinary task of its class. */
    public void setWeight(int newWeight) {
      weight = newWeight;
    }

    /** Declares the number of the seal step that the task is applying, or {@link #NO_STEP}. */
    public void setRunningStep(long newStep) {
      if (newStep == step) {
        return;
      }
      if (step != NO_STEP) {
        long stepNanos = busyNanos - stepStartBusyNanos;
        usualStepNanos = Math.min(stepNanos, lastStepNanos);
        lastStepNanos = stepNanos;
      }
      step = newStep;
      stepStartBusyNanos = busyNanos;
    }

    /** A step that takes longer than usual probably needs less than it has had already. */
    private long estimateStepNanos() {
      return Math.max(usualStepNanos, (busyNanos - stepStartBusyNanos) / 2);
    }

    public boolean isBackground() {
      return queue == background;
    }

    /** Returns whether the task's last run left work, which now waits for CPU time. */
    public boolean isBacklogged() {
      return isBacklogged;
    }

    /** Returns the total duration of the task's quanta. */
    public long getBusyNanos() {
      return busyNanos;
    }
  }

  private final EventLoop loop;
  private final RunQueue foreground = new RunQueue();
  private final RunQueue background = new RunQueue();

  /** The weighted time by which the background has run less than its share, while both had work. */
  private long backgroundCreditNanos;

  private long nextSequence;
  private long servingEndNanos = Long.MIN_VALUE;
  private long promptEndNanos = Long.MIN_VALUE;
  private boolean isScheduled;
  private long totalBusyNanos;

  public ShardScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns a task for {@code quantum}, which does bounded work and returns whether there is more.
   */
  public Task createTask(BooleanSupplier quantum) {
    return new Task(quantum);
  }

  /** Shortens the slices for a second, because a client waits for each request to this node. */
  public void recordRequest() {
    servingEndNanos = loop.getMonotonicNanos() + SERVING_PERIOD_NANOS;
  }

  private boolean isServing(long nowNanos) {
    return nowNanos < servingEndNanos;
  }

  /** {@code waitNanos} is the time for which the ready tasks have yielded to other work. */
  private long getSliceNanos(long nowNanos, long waitNanos) {
    if (isServing(nowNanos)) {
      return SERVING_SLICE_NANOS;
    }
    return nowNanos < promptEndNanos
        ? PROMPT_SLICE_NANOS
        : Math.clamp(SLICE_WEIGHT * waitNanos, SLICE_NANOS, MAX_SLICE_NANOS);
  }

  private void runSlice() {
    runSlice(0);
  }

  private void runSlice(long waitNanos) {
    long nowNanos = loop.getMonotonicNanos();
    long startNanos = nowNanos;
    for (int quantumCount = 0;
        !foreground.tasks.isEmpty() || !background.tasks.isEmpty();
        quantumCount++) {
      if (quantumCount == MAX_QUANTA_PER_SLICE
          || nowNanos - startNanos > getSliceNanos(startNanos, waitNanos)) {
        long endNanos = nowNanos;
        loop.schedule(YIELD_DELAY, () -> runSlice(loop.getMonotonicNanos() - endNanos));
        return;
      }
      nowNanos = runQuantum(nowNanos);
    }
    isScheduled = false;
  }

  /** Returns the time at which the quantum ended. */
  private long runQuantum(long startNanos) {
    boolean isContended = !foreground.tasks.isEmpty() && !background.tasks.isEmpty();
    boolean isBackgroundNext = isContended ? backgroundCreditNanos > 0 : foreground.tasks.isEmpty();
    RunQueue queue = isBackgroundNext ? background : foreground;
    Task task = queue.takeNextTask();
    task.isRunRequested = false;
    boolean hasMoreWork = task.quantum.getAsBoolean();
    long endNanos = loop.getMonotonicNanos();
    long quantumNanos = endNanos - startNanos;
    task.virtualNanos += quantumNanos / task.weight;
    if (task.weight == PROMPT_WEIGHT && task.step != NO_STEP) {
      promptEndNanos = endNanos + SERVING_PERIOD_NANOS;
    }
    task.busyNanos += quantumNanos;
    totalBusyNanos += quantumNanos;
    if (isContended) {
      backgroundCreditNanos +=
          Math.max(1, quantumNanos) * (isBackgroundNext ? -FOREGROUND_WEIGHT : 1);
    }
    task.isQueued = false;
    task.isBacklogged = hasMoreWork;
    if (hasMoreWork || task.isRunRequested) {
      task.schedule();
    }
    return endNanos;
  }

  /** Returns the time for which all tasks have run. */
  public long getTotalBusyNanos() {
    return totalBusyNanos;
  }
}
