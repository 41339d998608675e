package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.EventLoop;

/** The share of time in which a reader's event loop works, which tells servers whether to wait. */
final class ProcessLoad {
  /** Readers whose speeds differ by less than this factor share one evaluation of a backlog. */
  private static final double MIN_BUSY_SHARE = 0.6;

  private static final double AVERAGING_NANOS = 2e9;

  private final EventLoop loop;
  private long sampleNanos;
  private long sampleBusyNanos;
  private double lastShare;
  private double meanShare;

  ProcessLoad(EventLoop loop) {
    this.loop = loop;
    sampleNanos = loop.getMonotonicNanos();
    sampleBusyNanos = loop.getBusyNanos();
  }

  void takeSample() {
    long elapsedNanos = loop.getMonotonicNanos() - sampleNanos;
    long busyNanos = loop.getBusyNanos() - sampleBusyNanos;
    if (elapsedNanos > 0) {
      lastShare = (double) busyNanos / (double) elapsedNanos;
      meanShare += (lastShare - meanShare) * Math.min(1, (double) elapsedNanos / AVERAGING_NANOS);
      sampleNanos += elapsedNanos;
      sampleBusyNanos += busyNanos;
    }
  }

  /** Returns whether the loop has had little idle time in the last seconds. */
  boolean isBusy() {
    return meanShare >= MIN_BUSY_SHARE;
  }

  /** Returns whether it had little between the last two samples. */
  boolean isWorking() {
    return lastShare >= MIN_BUSY_SHARE;
  }
}
