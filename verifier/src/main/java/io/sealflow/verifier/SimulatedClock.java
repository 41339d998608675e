package io.sealflow.verifier;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** The clock that component classes read while they are verified. Each thread sets its own. */
public final class SimulatedClock {
  private static final ThreadLocal<Long> TIME_MILLIS = ThreadLocal.withInitial(() -> 0L);

  private SimulatedClock() {}

  public static long getMillis() {
    return TIME_MILLIS.get();
  }

  /** Includes the real time, because a difference of two readings is nondeterministic too. */
  public static long getNanos() {
    return getMillis() * 1_000_000 + System.nanoTime();
  }

  public static Clock getClock() {
    return getClock(ZoneOffset.UTC);
  }

  public static Clock getClock(ZoneId zone) {
    return Clock.fixed(Instant.ofEpochMilli(getMillis()), zone);
  }

  static void setMillis(long timeMillis) {
    TIME_MILLIS.set(timeMillis);
  }
}
