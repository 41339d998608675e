package io.sealflow.cli.run;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Lets the reading thread finish other work before it blocks in a bulk read. */
final class IdlePollingStream extends FilterInputStream {
  private static final long MIN_DELAY_NANOS = 20_000;
  private static final long MAX_DELAY_NANOS = 5_000_000;

  private final BooleanSupplier pollWork;

  /** While no input is available, {@code pollWork} is called until it returns true. */
  IdlePollingStream(InputStream input, BooleanSupplier pollWork) {
    super(input);
    this.pollWork = pollWork;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    long delayNanos = MIN_DELAY_NANOS;
    while (available() == 0 && !pollWork.getAsBoolean()) {
      LockSupport.parkNanos(delayNanos);
      delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    }
    return super.read(target, offset, length);
  }
}
