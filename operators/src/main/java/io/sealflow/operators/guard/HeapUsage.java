package io.sealflow.operators.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** Reads the usage of the heap's old generation, which holds all that a callback retains. */
final class HeapUsage {
  private static final double FULL_RATIO = 0.9;

  // Of the heap's pools, only the old generation supports a usage threshold.
  private static final List<MemoryPoolMXBean> OLD_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private HeapUsage() {}

  /** Includes garbage. */
  static long getUsedBytes() {
    return OLD_POOLS.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  /** Returns the space that the last collection of the old generation has left free. */
  static long getFreeBytes() {
    return getMaxBytes()
        - OLD_POOLS.stream().mapToLong(pool -> pool.getCollectionUsage().getUsed()).sum();
  }

  /** Collects garbage, and returns whether what remains nearly fills the old generation. */
  static boolean isNearlyFull() {
    ManagementFactory.getMemoryMXBean().gc();
    return (double) getUsedBytes() > FULL_RATIO * (double) getMaxBytes();
  }

  static long getAllocatedBytes(Thread thread) {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean())
        .getThreadAllocatedBytes(thread.threadId());
  }

  private static long getMaxBytes() {
    return OLD_POOLS.stream().mapToLong(pool -> pool.getUsage().getMax()).sum();
  }
}
