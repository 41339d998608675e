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
   * session timeout. A gateway's session outlasts its client, so only appends count for it.
   */
  static boolean isEstablished(SourceProgress source, ProducerEntry member) {
    return member.joinNanos == ProducerEntry.NEVER
        || member.record.isEstablished()
        || !member.record.hasSessionTimeout()
        || (member.record.isProxied()
            ? exceedsTimeout(source, member.firstAppendNanos, member.lastAppendNanos)
            : exceedsTimeout(source, member.joinNanos, member.lastContactNanos));
  }

  /** As {@link #isEstablished}, but the idle time of a gateway's session counts too. */
  static boolean isLongLived(SourceProgress source, ProducerEntry member) {
    return isEstablished(source, member)
        || exceedsTimeout(source, member.joinNanos, member.lastContactNanos);
  }

  private static boolean exceedsTimeout(SourceProgress source, long startNanos, long endNanos) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(source.getSource().sessionTimeoutMillis());
    return startNanos != ProducerEntry.NEVER && endNanos > startNanos + timeoutNanos;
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
        || (isLongLived(source, member) && member.hasSealedTime());
  }
}
