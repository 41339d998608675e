package io.sealflow.controller.ratis;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's election timeouts, which follow the measured round trips between the controllers, and are
 * short while the process of the present leader is known to have ended.
 */
final class ScaledElectionTimeouts implements DivisionProperties {
  private static final double ENDED_LEADER_SCALE = 0.2;

  private final DivisionProperties configured;
  private final DivisionInfo info;
  private final ControllerLinks links;

  /** Ratis draws a timeout between a minimum and a maximum that it reads one after the other. */
  private static final ThreadLocal<TimeDuration> LAST_MIN_TIMEOUT =
      ThreadLocal.withInitial(() -> TimeDuration.ZERO);

  private ScaledElectionTimeouts(RaftServer.Division division, ControllerLinks links) {
    configured = division.properties();
    info = division.getInfo();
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
      field.set(division, new ScaledElectionTimeouts(division, links));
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

  /** A candidate has no leader, so an election itself always has the full timeouts. */
  private TimeDuration scaleTimeout(TimeDuration timeout) {
    RaftPeerId leader = info.getLeaderId();
    if (leader != null && links.hasEnded(SessionId.parse(leader).nodeId())) {
      return timeout.multiply(ENDED_LEADER_SCALE);
    }
    Duration scaled = links.scaleTimeout(Duration.ofMillis(timeout.toLong(TimeUnit.MILLISECONDS)));
    return TimeDuration.valueOf(scaled.toMillis(), TimeUnit.MILLISECONDS);
  }
}
