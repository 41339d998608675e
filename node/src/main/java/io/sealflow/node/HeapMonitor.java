package io.sealflow.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.sealflow.protocol.memory.MemoryPool;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts full collections. When what survives them nearly fills the old generation, it shrinks the
 * state caches and warns.
 */
final class HeapMonitor {
  /** The advice for a full heap. */
  static final String REMEDY =
      "Raise the setting memory, or spread the component state over more workers and shards."
          + " See Memory in docs/operations.md";

  private static final Logger LOGGER = LoggerFactory.getLogger(HeapMonitor.class);
  private static final String FULL_COLLECTION_ACTION = "end of major GC";
  private static final double WARNING_RATIO = 0.8;

  /** State grows without leaving garbage, so the JVM's own first full collection comes too late. */
  private static final double COLLECTION_RATIO = 0.9;

  /** Less than this fits the pages that {@link HeapPrefaulter} has mapped in advance. */
  private static final long MIN_DROPPED_BYTES = 128 << 20;

  // Of the heap's pools, only the old generation supports a usage threshold.
  private final List<MemoryPoolMXBean> oldPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();
  private final CollectionSchedule schedule =
      new CollectionSchedule(new SplittableRandom(), System.nanoTime());
  private final CacheLimiter caches = new CacheLimiter();
  private final long workerCount;
  private long lastCheckNanos = System.nanoTime();
  private long dropCount;
  private long retainedBytes;
  private boolean hasWarned;

  /** Creates the monitor of a process, whose event loops may all call it. */
  HeapMonitor(long workerCount) {
    this.workerCount = workerCount;
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      // A listener does not wait for an event loop, which may be filling the rest of the heap.
      ((NotificationEmitter) collector)
          .addNotificationListener((notification, _) -> onCollection(notification), null, null);
    }
  }

  /** Lets {@code statePool} shrink while the heap is nearly full. */
  void limitCache(MemoryPool statePool) {
    caches.addCache(statePool);
  }

  private void onCollection(Notification notification) {
    var collection =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
    if (collection.getGcAction().equals(FULL_COLLECTION_ACTION)) {
      Map<String, MemoryUsage> usages = collection.getGcInfo().getMemoryUsageAfterGc();
      caches.onFullCollection(
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(pool -> pool.getType() == MemoryType.HEAP)
              .flatMap(pool -> Stream.ofNullable(usages.get(pool.getName())))
              .mapToLong(MemoryUsage::getUsed)
              .sum(),
          oldPools.stream().mapToLong(pool -> pool.getUsage().getMax()).sum());
    }
  }

  /** Returns the share of the old generation that was in use after its last collection. */
  double getLiveRatio() {
    return getUsedRatio(MemoryPoolMXBean::getCollectionUsage);
  }

  private double getUsedRatio(Function<MemoryPoolMXBean, MemoryUsage> usage) {
    return oldPools.stream()
        .mapToDouble(
            pool -> (double) usage.apply(pool).getUsed() / (double) pool.getUsage().getMax())
        .reduce(0, Math::max);
  }

  /**
   * Collects now, when little is live, so that a restore reuses the pages of the state that it
   * replaces. New pages would double the resident memory, and their faults would slow the restore.
   * It waits until each worker has called it.
   *
   * @param workerRetainedBytes the state that is not dropped, and that would lengthen a collection
   */
  synchronized void collectDroppedState(long workerRetainedBytes) {
    retainedBytes += workerRetainedBytes;
    if (++dropCount % workerCount != 0) {
      return;
    }
    if (retainedBytes < MIN_DROPPED_BYTES && getUsedBytes() - retainedBytes >= MIN_DROPPED_BYTES) {
      collectGarbage();
    }
    retainedBytes = 0;
  }

  private long getUsedBytes() {
    return oldPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  private void collectGarbage() {
    ManagementFactory.getMemoryMXBean().gc();
    schedule.recordCollection(System.nanoTime());
  }

  synchronized void checkUsage() {
    long nowNanos = System.nanoTime();
    caches.growCaches(Duration.ofNanos(nowNanos - lastCheckNanos));
    lastCheckNanos = nowNanos;
    boolean isFillingUp =
        getLiveRatio() < WARNING_RATIO
            && getUsedRatio(MemoryPoolMXBean::getUsage) >= COLLECTION_RATIO;
    if (isFillingUp || schedule.isCollectionDue(getUsedBytes(), System.nanoTime())) {
      collectGarbage();
    }

    double ratio = getLiveRatio();
    if (ratio >= WARNING_RATIO && !hasWarned) {
      LOGGER.warn(
          "Live data fills {}% of the old generation of the heap; the node exits when the heap is"
              + " full. {}",
          Math.round(100 * ratio), REMEDY);
    }
    hasWarned = ratio >= WARNING_RATIO;
  }
}
