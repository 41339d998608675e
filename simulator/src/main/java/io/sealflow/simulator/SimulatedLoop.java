package io.sealflow.simulator;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The event loop of one start of a process. Once it is stopped, none of its tasks runs. A task that
 * consumes CPU time advances this loop's clock, and later tasks wait for it.
 */
final class SimulatedLoop implements EventLoop {
  private final class ScheduledTask implements Timer, Runnable {
    private final Runnable task;
    private final long periodNanos;
    private boolean isCancelled;

    ScheduledTask(Runnable task, long periodNanos) {
      this.task = task;
      this.periodNanos = periodNanos;
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }

    @Override
    public void run() {
      if (isBusy() || !waitingTasks.isEmpty()) {
        if (waitingTasks.isEmpty()) {
          simulation.scheduleAt(busyUntilNanos, SimulatedLoop.this::runWaitingTasks);
        }
        waitingTasks.add(this);
      } else {
        runNow();
      }
    }

    void runNow() {
      if (isCancelled || isStopped) {
        return;
      }
      if (isPaused) {
        deferredTasks.add(this);
        return;
      }
      runTask(task);
      if (periodNanos > 0) {
        scheduleNextRun();
      }
    }

    void scheduleNextRun() {
      long delayNanos = periodNanos - Math.floorMod(getMonotonicNanos(), periodNanos);
      simulation.scheduleAt(getElapsedNanos() + delayNanos, this);
    }
  }

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final SplittableRandom random;
  private final long monotonicOriginNanos;
  private final List<Runnable> deferredTasks = new ArrayList<>();

  /** The tasks that became due while the loop was busy, in that order. */
  private final Queue<ScheduledTask> waitingTasks = new ArrayDeque<>();

  private long busyUntilNanos;
  private long busyNanos;
  private boolean isPaused;
  private boolean isStopped;

  SimulatedLoop(Simulation simulation, SimulatedProcess process) {
    this.simulation = simulation;
    this.process = process;
    random = simulation.splitRandom();
    monotonicOriginNanos = random.nextLong(1L << 50);
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + getElapsedNanos();
  }

  @Override
  public long getWallClockMillis() {
    return Simulation.START_WALL_CLOCK_MILLIS
        + simulation.getElapsedNanos() / 1_000_000
        + process.getClockSkewMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    ScheduledTask scheduled = new ScheduledTask(task, 0);
    simulation.scheduleAt(getElapsedNanos() + delay.toNanos(), scheduled);
    return scheduled;
  }

  @Override
  public Timer scheduleRepeating(Duration period, Runnable task) {
    ScheduledTask scheduled = new ScheduledTask(task, period.toNanos());
    scheduled.scheduleNextRun();
    return scheduled;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  /** Runs {@code task} at once, or on resumption if the process is paused. */
  void deliver(Runnable task) {
    new ScheduledTask(task, 0).run();
  }

  void runTask(Runnable task) {
    simulation.traceTask(process);
    if (process.getTaskCostNanos() > 0) {
      consumeCpu(process.getTaskCostNanos());
    }
    try {
      task.run();
    } catch (SimulatedDisk.InjectedFault fault) {
      process.crash();
    } catch (RuntimeException | AssertionError error) {
      throw new AssertionError(simulation.describeState() + " on " + process + ": " + error, error);
    }
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  void consumeCpu(long nanos) {
    busyNanos += nanos;
    busyUntilNanos = getElapsedNanos() + nanos;
  }

  /** Returns the simulation's time, plus the CPU time that the running task has consumed. */
  long getElapsedNanos() {
    return Math.max(simulation.getElapsedNanos(), busyUntilNanos);
  }

  private boolean isBusy() {
    return busyUntilNanos > simulation.getElapsedNanos();
  }

  private void runWaitingTasks() {
    while (!isBusy() && !waitingTasks.isEmpty()) {
      waitingTasks.remove().runNow();
    }
    if (!waitingTasks.isEmpty()) {
      simulation.scheduleAt(busyUntilNanos, this::runWaitingTasks);
    }
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    if (!isPaused) {
      deferredTasks.forEach(task -> simulation.schedule(Duration.ZERO, task));
      deferredTasks.clear();
    }
  }

  boolean isPaused() {
    return isPaused;
  }

  void stop() {
    isStopped = true;
    deferredTasks.clear();
  }

  boolean isStopped() {
    return isStopped;
  }
}
