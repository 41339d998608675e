package io.sealflow.protocol.topology;

import java.util.List;

/**
 * Producers that the pipeline file declares together.
 *
 * @param sessionTimeoutMillis {@link Source#NO_TIMEOUT}, a timeout that no session can waive, or
 *     {@link #INHERITED} for the source's timeout, which a session can waive
 * @param sealPeriodMillis the longest interval between a member's seals, or {@link #INHERITED}
 */
public record ProducerGroup(
    String name, List<String> members, long sessionTimeoutMillis, long sealPeriodMillis) {
  public static final long INHERITED = 0;

  /** Returns the one group of a source whose {@code producers} is a count or a list. */
  public static ProducerGroup createDefault(List<String> members) {
    return new ProducerGroup("default", members, INHERITED, INHERITED);
  }
}
