package io.sealflow.worker.shard;

import java.util.function.BooleanSupplier;

/**
 * The output of an uninterruptible engine call fits neither the heap nor the disk. The replica
 * stops, and restarts from its checkpoint once {@link #canRetry} is true.
 */
public final class SpillSpaceException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private final transient BooleanSupplier retryCondition;

  /** The space that the stop itself frees must not satisfy {@code retryCondition}. */
  public SpillSpaceException(String reason, BooleanSupplier retryCondition) {
    super(reason + "; it restarts when you free space or enlarge the disk");
    this.retryCondition = retryCondition;
  }

  public boolean canRetry() {
    return retryCondition.getAsBoolean();
  }
}
