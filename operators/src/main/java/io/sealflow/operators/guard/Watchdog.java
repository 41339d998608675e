package io.sealflow.operators.guard;

import io.sealflow.protocol.engine.CallbackPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The thread that aborts callbacks which run or allocate without bound. It counts its own ticks and
 * reads no clock, so a pause of the process, however long, counts as one tick.
 */
final class Watchdog {
  private static final Duration TICK = Duration.ofMillis(20);

  /** The time after an abort from which the callback counts as uninterruptible; 5 s. */
  private static final int UNWIND_TICKS = 250;

  private static final List<Observer> OBSERVERS = new CopyOnWriteArrayList<>();

  static {
    // Initializes what a tick needs. A class whose initializer meets a full heap stays unusable.
    var unused =
        describeGrowth(
            HeapUsage.getAllocatedBytes(Thread.currentThread())
                + HeapUsage.getFreeBytes()
                + HeapUsage.getUsedBytes(),
            1);
    runTick();
    AbortPoints.setArmed(true);
    AbortPoints.setArmed(false);
    Thread.ofPlatform().name("callback-watchdog").daemon().start(Watchdog::runTicks);
  }

  private Watchdog() {}

  static CallbackMonitor addMonitor(CallbackMonitor monitor) {
    OBSERVERS.add(new Observer(monitor));
    return monitor;
  }

  static Stream<CallbackMonitor> getMonitors() {
    return OBSERVERS.stream().map(observer -> observer.monitor);
  }

  private static void runTicks() {
    while (true) {
      LockSupport.parkNanos(TICK.toNanos());
      try {
        runTick();
      } catch (OutOfMemoryError _) {
        // The callback that has filled the heap gets this error too, and then releases it.
      }
    }
  }

  private static void runTick() {
    OBSERVERS.removeIf(observer -> !observer.monitor.thread.isAlive());
    long longCallbackCount = OBSERVERS.stream().filter(Observer::hasLongCallback).count();
    boolean hasAbort = false;
    for (Observer observer : OBSERVERS) {
      observer.onTick(Math.max(1, longCallbackCount));
      hasAbort |= observer.abortReason != null;
    }
    AbortPoints.setArmed(hasAbort);
  }

  private static String describeGrowth(long limitBytes, long longCallbackCount) {
    return "filled more than half of the free heap (%d MiB)%s"
        .formatted(limitBytes >> 20, longCallbackCount > 1 ? " together with other callbacks" : "");
  }

  /** What the watchdog has seen of one thread's current callback. */
  private static final class Observer {
    final CallbackMonitor monitor;
    @Nullable String abortReason;
    private long sequence;
    private long tickCount;
    private long startAllocatedBytes;
    private long minUsedBytes;
    private long maxGrowthBytes;

    Observer(CallbackMonitor monitor) {
      this.monitor = monitor;
    }

    /** Returns whether the callback of the previous tick is still running. */
    boolean hasLongCallback() {
      return CallbackMonitor.isInCallback(sequence) && monitor.getSequence() == sequence;
    }

    void onTick(long longCallbackCount) {
      long current = monitor.getSequence();
      GuardedCode code = monitor.getCode();
      if (current != sequence || code == null || !CallbackMonitor.isInCallback(current)) {
        sequence = current;
        tickCount = 0;
        abortReason = null;
        return;
      }
      CallbackPolicy policy = code.getPolicy();
      tickCount++;
      if (abortReason != null) {
        monitor.interruptCallback(sequence);
        if (tickCount == UNWIND_TICKS) {
          String reason = abortReason + " and could not be aborted";
          policy.onUninterruptible().accept(code.createFailure(reason));
        }
      } else if (policy.timeout() != null) {
        abortReason = findExceededLimit(policy.timeout(), longCallbackCount);
        if (abortReason != null) {
          tickCount = 0;
          monitor.abortCallback(sequence, abortReason);
        }
      }
    }

    /**
     * The long callbacks of a process share the limit. Growth counts only if this thread has
     * allocated its share of that limit, and short-lived objects cause none.
     */
    private @Nullable String findExceededLimit(Duration timeout, long longCallbackCount) {
      long allocatedBytes = HeapUsage.getAllocatedBytes(monitor.thread);
      long usedBytes = HeapUsage.getUsedBytes();
      if (tickCount == 1) {
        startAllocatedBytes = allocatedBytes;
        minUsedBytes = usedBytes;
        maxGrowthBytes = HeapUsage.getFreeBytes() / 2;
      }
      minUsedBytes = Math.min(minUsedBytes, usedBytes);
      if (usedBytes - minUsedBytes > maxGrowthBytes
          && allocatedBytes - startAllocatedBytes > maxGrowthBytes / longCallbackCount) {
        return describeGrowth(maxGrowthBytes, longCallbackCount);
      }
      return tickCount > timeout.toMillis() / TICK.toMillis()
          ? "ran for more than %d ms".formatted(timeout.toMillis())
          : null;
    }
  }
}
