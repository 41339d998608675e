package io.sealflow.cli.backtest;

import io.sealflow.protocol.seal.SealMap;

/**
 * The archived events that a backtest reads.
 *
 * @param fromMillis the first event time, or {@link SealMap#OPEN}
 * @param toMillis the exclusive end of the event times, or {@link SealMap#CLOSED}
 * @param allowsMissingEvents whether events of the range may have expired
 * @param sealsAll whether the sources end after the last event. Otherwise only those regions close
 *     that the cluster had closed, up to {@code toMillis}
 */
public record EventSelection(
    long fromMillis, long toMillis, boolean allowsMissingEvents, boolean sealsAll) {
  boolean hasTimeRange() {
    return fromMillis != SealMap.OPEN || toMillis != SealMap.CLOSED;
  }

  /** Returns whether the range has any time from {@code minMillis} to {@code maxMillis}. */
  boolean overlapsTimes(long minMillis, long maxMillis) {
    return maxMillis >= fromMillis && SealMap.isSealed(minMillis, toMillis);
  }

  /** Returns whether the range has every time from {@code minMillis} to {@code maxMillis}. */
  boolean containsTimes(long minMillis, long maxMillis) {
    return minMillis >= fromMillis && SealMap.isSealed(maxMillis, toMillis);
  }

  EventSelection omitTimeRange() {
    return new EventSelection(SealMap.OPEN, SealMap.CLOSED, allowsMissingEvents, sealsAll);
  }
}
