package io.sealflow.protocol.env;

/** Measures the share of time for which an event loop is busy. */
public final class BusyMeter {
  private final EventLoop loop;
  private long startNanos;
  private long startBusyNanos;

  public BusyMeter(EventLoop loop) {
    this.loop = loop;
    startNanos = loop.getMonotonicNanos();
    startBusyNanos = loop.getBusyNanos();
  }

  /** Returns the busy share, from 0 to 1, of the time since the previous call. */
  public double pollBusyShare() {
    long elapsedNanos = loop.getMonotonicNanos() - startNanos;
    long busyNanos = loop.getBusyNanos() - startBusyNanos;
    startNanos += elapsedNanos;
    startBusyNanos += busyNanos;
    return Math.min(1, (double) busyNanos / Math.max(1, elapsedNanos));
  }
}
