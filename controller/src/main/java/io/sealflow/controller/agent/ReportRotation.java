package io.sealflow.controller.agent;

import io.sealflow.logclient.control.MetadataFollower;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.topology.ProducerGroup;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;

/**
 * Lets the replicas of a producer's log report it with alternate heartbeats, which removes two
 * thirds of the leader's reports (journal/width.md). Marks that can release output never wait.
 */
public final class ReportRotation {
  /** With fewer producers, the leader has time for all reports, and steps follow marks sooner. */
  private static final int MIN_PRODUCER_COUNT = 1_000;

  /**
   * A single remaining replica reports every 750 ms, which must not look like a silent producer.
   */
  private static final Duration MIN_SESSION_TIMEOUT = Duration.ofSeconds(4);

  private ReportRotation() {}

  /** Returns whether the reports of {@code source} rotate, if it has {@code producerCount} logs. */
  public static boolean isUsed(Source source, int producerCount) {
    return producerCount >= MIN_PRODUCER_COUNT
        && allowsRotation(source.sessionTimeoutMillis())
        && source.namedGroups().stream()
            .allMatch(group -> allowsRotation(group.sessionTimeoutMillis()));
  }

  private static boolean allowsRotation(long timeoutMillis) {
    return timeoutMillis == Source.NO_TIMEOUT
        || timeoutMillis == ProducerGroup.INHERITED
        || timeoutMillis >= MIN_SESSION_TIMEOUT.toMillis();
  }

  /**
   * Returns whether the replica at {@code replicaIndex} reports a log now. Skewed clocks only make
   * the reports less evenly spaced.
   */
  static boolean isDue(long heartbeatNumber, int logIndex, int replicaIndex) {
    return Math.floorMod(heartbeatNumber + logIndex + replicaIndex, Replication.REPLICA_COUNT) == 0;
  }

  /** Returns the number of the heartbeat at {@code wallClockMillis}, which all nodes agree on. */
  static long getHeartbeatNumber(long wallClockMillis) {
    return Math.floorDiv(wallClockMillis, MetadataFollower.NODE_PERIOD.toMillis());
  }
}
