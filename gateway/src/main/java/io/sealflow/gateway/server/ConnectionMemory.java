package io.sealflow.gateway.server;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds heap that the connections of a server hold together. Beyond the capacity, it closes the
 * holders that have waited longest for their clients, and otherwise refuses further bytes.
 */
final class ConnectionMemory {
  /** A shorter wait may be a round trip of an active client. */
  private static final long MIN_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** An eviction frees this fraction of the capacity, so that many reservations share its scan. */
  private static final int EVICTION_DIVISOR = 16;

  /** Sizes are rounded up to this, so that small requests do not change the shared counter. */
  private static final int UNIT_BYTES = 8 << 10;

  private record Candidate(Reservation reservation, long waitNanos) {}

  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final Set<Reservation> holders = ConcurrentHashMap.newKeySet();

  ConnectionMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Returns an empty reservation.
   *
   * @param getWaitNanos returns for how long the connection has waited for its client
   * @param closer closes the connection without blocking
   */
  Reservation createReservation(LongSupplier getWaitNanos, Runnable closer) {
    return new Reservation(getWaitNanos, closer);
  }

  /** Returns whether the capacity then suffices. */
  private synchronized boolean evictConnections() {
    if (reservedBytes.get() <= capacityBytes) {
      return true;
    }
    List<Candidate> candidates =
        holders.stream()
            .map(each -> new Candidate(each, each.getWaitNanos.getAsLong()))
            .filter(each -> each.waitNanos >= MIN_WAIT_NANOS)
            .sorted(Comparator.comparingLong(Candidate::waitNanos).reversed())
            .toList();
    for (Candidate candidate : candidates) {
      if (reservedBytes.get() > capacityBytes - capacityBytes / EVICTION_DIVISOR) {
        candidate.reservation.closeConnection();
      }
    }
    return reservedBytes.get() <= capacityBytes;
  }

  /** The bytes of one connection. Any thread may call its methods. */
  final class Reservation {
    private final LongSupplier getWaitNanos;
    private final Runnable closer;
    private long usedBytes;
    private long roundedBytes;
    private boolean isReleased;

    private Reservation(LongSupplier getWaitNanos, Runnable closer) {
      this.getWaitNanos = getWaitNanos;
      this.closer = closer;
    }

    /** Adds {@code deltaBytes}, which may be negative. Closes the connection if they do not fit. */
    void addBytes(long deltaBytes) {
      if (!tryAddBytes(deltaBytes)) {
        closeConnection();
      }
    }

    /** Returns false, and adds nothing, if {@code deltaBytes} do not fit. */
    boolean tryAddBytes(long deltaBytes) {
      boolean fits = !updateBytes(deltaBytes) || evictConnections();
      if (!fits) {
        var _ = updateBytes(-deltaBytes);
      }
      return fits;
    }

    /** Releases all bytes, and ignores later changes. */
    synchronized void releaseBytes() {
      isReleased = true;
      var _ = updateBytes(0);
    }

    /** Returns whether this has grown, and the capacity is exceeded. */
    private synchronized boolean updateBytes(long deltaBytes) {
      usedBytes += deltaBytes;
      long growthBytes =
          (isReleased ? 0 : Math.ceilDiv(usedBytes, UNIT_BYTES) * UNIT_BYTES) - roundedBytes;
      if (growthBytes == 0) {
        return false;
      }
      roundedBytes += growthBytes;
      if (roundedBytes > 0) {
        holders.add(this);
      } else {
        holders.remove(this);
      }
      return reservedBytes.addAndGet(growthBytes) > capacityBytes && growthBytes > 0;
    }

    private void closeConnection() {
      releaseBytes();
      closer.run();
    }
  }
}
