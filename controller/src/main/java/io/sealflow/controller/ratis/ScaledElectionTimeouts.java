package io.sealflow.controller.ratis;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/** Ratis's election timeouts, which follow the measured round trips between the controllers. */
final class ScaledElectionTimeouts implements DivisionProperties {
  private final DivisionProperties configured;
  private final ControllerLinks links;

  /** Ratis draws a timeout between a minimum and a maximum that it reads one after the other. */
  private static final ThreadLocal<TimeDuration> LAST_MIN_TIMEOUT =
      ThreadLocal.withInitial(() -> TimeDuration.ZERO);

  private ScaledElectionTimeouts(DivisionProperties configured, ControllerLinks links) {
    this.configured = configured;
    this.links = links;
  }

  /**
   * Replaces the timeouts of a server that has not started. Ratis reads them anew for every
   * heartbeat and election, but has no setting that can change while it runs.
   */
  static void install(RaftServer.Division division, ControllerLinks links) {
    try {
      Field field = division.getClass().getDeclaredField("divisionProperties");
      field.setAccessible(true);
      field.set(division, new ScaledElectionTimeouts(division.properties(), links));
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("cannot replace the election timeouts of Ratis", failure);
    }
  }

  @Override
  public TimeDuration minRpcTimeout() {
    LAST_MIN_TIMEOUT.set(scaleTimeout(configured.minRpcTimeout()));
    return LAST_MIN_TIMEOUT.get();
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    TimeDuration minTimeout = LAST_MIN_TIMEOUT.get();
    LAST_MIN_TIMEOUT.remove();
    return TimeDuration.max(minTimeout, scaleTimeout(configured.maxRpcTimeout()));
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return configured.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return configured.rpcSlownessTimeout();
  }

  private TimeDuration scaleTimeout(TimeDuration timeout) {
    Duration scaled = links.scaleTimeout(Duration.ofMillis(timeout.toLong(TimeUnit.MILLISECONDS)));
    return TimeDuration.valueOf(scaled.toMillis(), TimeUnit.MILLISECONDS);
  }
}
