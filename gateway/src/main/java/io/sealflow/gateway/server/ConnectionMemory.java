package io.sealflow.gateway.server;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that the connections of a server hold together. Beyond the capacity, it closes
 * those that have waited longest for their clients, and otherwise the one that needs more.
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
  private final Set<Reservation> reservations = ConcurrentHashMap.newKeySet();

  ConnectionMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns an empty reservation that waits for its client. {@code closer} must not block. */
  Reservation createReservation(Runnable closer) {
    Reservation reservation = new Reservation(closer);
    reservations.add(reservation);
    return reservation;
  }

  private synchronized void evictConnections(Reservation requester) {
    if (reservedBytes.get() <= capacityBytes) {
      return;
    }
    long nowNanos = System.nanoTime();
    List<Candidate> candidates =
        reservations.stream()
            .filter(each -> each.isWaiting)
            .map(each -> new Candidate(each, nowNanos - each.waitStartNanos))
            .filter(each -> each.waitNanos >= MIN_WAIT_NANOS)
            .sorted(Comparator.comparingLong(Candidate::waitNanos).reversed())
            .toList();
    for (Candidate candidate : candidates) {
      if (reservedBytes.get() > capacityBytes - capacityBytes / EVICTION_DIVISOR) {
        candidate.reservation.evictConnection();
      }
    }
    if (reservedBytes.get() > capacityBytes) {
      requester.evictConnection();
    }
  }

  /** The bytes of one connection. Any thread may call its methods. */
  final class Reservation {
    private final Runnable closer;
    private volatile long waitStartNanos = System.nanoTime();
    private volatile boolean isWaiting = true;
    private long usedBytes;
    private long roundedBytes;
    private boolean isReleased;

    private Reservation(Runnable closer) {
      this.closer = closer;
    }

    /** Adds {@code deltaBytes}, which may be negative. May close this connection or others. */
    void addBytes(long deltaBytes) {
      if (updateBytes(deltaBytes)) {
        evictConnections(this);
      }
    }

    /** Marks the start of a wait for the client's input, or for it to read a response. */
    void beginWait() {
      waitStartNanos = System.nanoTime();
      isWaiting = true;
    }

    void endWait() {
      isWaiting = false;
    }

    /** Releases all bytes, and ignores later changes. */
    synchronized void releaseBytes() {
      isReleased = true;
      reservedBytes.addAndGet(-roundedBytes);
      roundedBytes = 0;
      reservations.remove(this);
    }

    /** Returns whether this has grown, and the capacity is exceeded. */
    private synchronized boolean updateBytes(long deltaBytes) {
      usedBytes += deltaBytes;
      long growthBytes =
          isReleased ? 0 : Math.ceilDiv(usedBytes, UNIT_BYTES) * UNIT_BYTES - roundedBytes;
      roundedBytes += growthBytes;
      return growthBytes != 0
          && reservedBytes.addAndGet(growthBytes) > capacityBytes
          && growthBytes > 0;
    }

    private void evictConnection() {
      releaseBytes();
      closer.run();
    }
  }
}
