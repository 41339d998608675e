package io.sealflow.controller.seal;

import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.util.concurrent.TimeUnit;

/**
 * Tells the members that may be short sessions from the established ones. A short session holds its
 * floor open until it expires. If the next one took the same floor, overlapping sessions would keep
 * every window open (journal/short-sessions.md).
 */
final class ShortSessions {
  private ShortSessions() {}

  /**
   * Returns whether {@code member} is declared, never expires, or has been heard for longer than a
   * session timeout.
   */
  static boolean isEstablished(SourceProgress source, ProducerEntry member) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(source.getSource().sessionTimeoutMillis());
    return member.joinNanos == ProducerEntry.NEVER
        || member.record.isEstablished()
        || !member.record.hasSessionTimeout()
        || member.lastContactNanos > member.joinNanos + timeoutNanos;
  }

  /**
   * Returns the time that would be closed if no short session were a member, at most {@code
   * wallClockMillis}, or {@link SealMap#OPEN} if no other member has a say.
   */
  static long findFloorTime(SourceProgress source, long wallClockMillis) {
    SealSpec seal = source.getSource().seal();
    if (seal == null || !source.hasSessionTimeout()) {
      return SealMap.OPEN;
    }
    return source.getMembers().stream()
        .filter(member -> !member.isFinished() && determinesFloor(source, member))
        .mapToLong(member -> member.getSealedRegion().getMinTime())
        .map(
            time -> Math.min(time, seal.roundDown(SealMap.ofAllKeys(wallClockMillis)).getMinTime()))
        .min()
        .orElse(SealMap.OPEN);
  }

  private static boolean determinesFloor(SourceProgress source, ProducerEntry member) {
    return source.isDeclared(member)
        || !member.record.hasSessionTimeout()
        || (isEstablished(source, member) && member.hasSealedTime());
  }
}
