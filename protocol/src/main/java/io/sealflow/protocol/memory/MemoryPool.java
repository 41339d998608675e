package io.sealflow.protocol.memory;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for heap that grows with the input. A process has one root pool, and a child limits one
 * use of it. The pool does not know what the bytes hold, and frees none: owners ask their {@link
 * MemoryReservation} whether to spill or to wait. All methods are thread-safe.
 */
public final class MemoryPool {
  private final @Nullable MemoryPool parent;
  private volatile long capacityBytes;

  /** Guards all changes in the pools of one root. */
  private final Object lock;

  /** The reservations of this pool that are not empty, without those of its children. */
  private final Set<MemoryReservation> reservations = new LinkedHashSet<>();

  /** Includes the bytes of the children. */
  private volatile long reservedBytes;

  /** Creates a root pool. */
  public MemoryPool(long capacityBytes) {
    this(null, capacityBytes);
  }

  private MemoryPool(@Nullable MemoryPool parent, long capacityBytes) {
    if (capacityBytes < 0) {
      throw new IllegalArgumentException("capacityBytes " + capacityBytes + " is negative");
    }
    this.parent = parent;
    this.capacityBytes = capacityBytes;
    lock = parent == null ? new Object() : parent.lock;
  }

  /**
   * Returns a pool whose bytes also count in this one. The capacities of all children may add up to
   * more than that of this pool.
   */
  public MemoryPool createChild(long childCapacityBytes) {
    return new MemoryPool(this, Math.min(capacityBytes, childCapacityBytes));
  }

  /** Returns a reservation of 0 bytes. */
  public MemoryReservation openReservation() {
    return new MemoryReservation(this);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** A decrease can overcommit the pool, until its owners have freed their excess. */
  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the number of reservations that are not empty, without those of the children. */
  public int getReservationCount() {
    synchronized (lock) {
      return reservations.size();
    }
  }

  /**
   * Returns the unreserved capacity, whatever the ancestors have. It admits a small use that a
   * cache in a sibling pool, which fills the parent, must yield to.
   */
  public long getOwnFreeBytes() {
    return capacityBytes - reservedBytes;
  }

  /** Returns what this pool and its ancestors can grant. It is negative if one is overcommitted. */
  public long getFreeBytes() {
    long freeBytes = getOwnFreeBytes();
    return parent == null ? freeBytes : Math.min(freeBytes, parent.getFreeBytes());
  }

  /**
   * Returns false, and changes nothing, if an increase is not forced and exceeds the free bytes.
   */
  boolean resizeReservation(MemoryReservation reservation, long byteCount, boolean isForced) {
    if (byteCount < 0) {
      throw new IllegalArgumentException("byteCount " + byteCount + " is negative");
    }
    synchronized (lock) {
      long deltaBytes = byteCount - reservation.byteCount;
      if (deltaBytes > 0 && !isForced && deltaBytes > getFreeBytes()) {
        return false;
      }
      if (byteCount == 0) {
        reservations.remove(reservation);
      } else if (reservation.byteCount == 0) {
        reservations.add(reservation);
      }
      reservation.byteCount = byteCount;
      for (MemoryPool pool = this; pool != null; pool = pool.parent) {
        pool.reservedBytes += deltaBytes;
      }
      return true;
    }
  }

  /**
   * Returns the size to which the largest reservations must shrink to end an overcommitment, or
   * {@code Long.MAX_VALUE} if there is none.
   */
  long computeFairShareBytes() {
    if (getFreeBytes() >= 0) {
      return Long.MAX_VALUE;
    }
    synchronized (lock) {
      long[] sizes =
          reservations.stream().mapToLong(MemoryReservation::getBytes).sorted().toArray();
      long remainingBytes = getFreeBytes();
      for (int index = sizes.length - 1; index >= 0; index--) {
        remainingBytes += sizes[index];
        long shareBytes = Math.floorDiv(remainingBytes, sizes.length - index);
        if (shareBytes >= (index == 0 ? 0 : sizes[index - 1])) {
          return shareBytes;
        }
      }
      return 0;
    }
  }
}
