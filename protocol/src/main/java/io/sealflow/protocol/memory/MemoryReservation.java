package io.sealflow.protocol.memory;

/** The bytes that one owner holds in a {@link MemoryPool}. One thread uses it at a time. */
public final class MemoryReservation implements AutoCloseable {
  private final MemoryPool pool;

  /** Written only by the pool. */
  volatile long byteCount;

  MemoryReservation(MemoryPool pool) {
    this.pool = pool;
  }

  public MemoryPool getPool() {
    return pool;
  }

  public long getBytes() {
    return byteCount;
  }

  /** Returns false, and changes nothing, if the pool lacks the increase. A decrease succeeds. */
  public boolean trySetBytes(long newByteCount) {
    return newByteCount == byteCount || pool.resizeReservation(this, newByteCount, false);
  }

  /**
   * Sets the size even if that overcommits the pool. It is for a bounded allocation that cannot
   * wait, after which the owner frees {@link #getExcessBytes}.
   */
  public void setBytes(long newByteCount) {
    if (newByteCount != byteCount) {
      pool.resizeReservation(this, newByteCount, true);
    }
  }

  /** As {@link #setBytes}; {@code deltaBytes} is negative for a release. */
  public void addBytes(long deltaBytes) {
    setBytes(byteCount + deltaBytes);
  }

  /**
   * Returns the bytes that the owner should free. They are 0 unless the pool is overcommitted, and
   * the largest reservations shrink first.
   */
  public long getExcessBytes() {
    return Math.max(0, byteCount - pool.computeFairShareBytes());
  }

  /** Releases all bytes. The reservation can be used again. */
  @Override
  public void close() {
    setBytes(0);
  }
}
