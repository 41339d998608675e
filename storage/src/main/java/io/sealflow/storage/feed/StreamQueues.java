package io.sealflow.storage.feed;

import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one priority that may be ready.
 *
 * <p>They share the background threads by weighted fair queuing, with the size of their chunks as
 * the weight. The reader of a dense feed has the most work to do and limits itself by its credit.
 * That of a sparse feed has no limit, and would leave the others idle while it reads.
 *
 * <p>The weight falls with the square of the lag, so that one offset near the end of the logs gets
 * more than the many offsets of a zone that has returned. That does not apply to a server that has
 * just started: all its readers replay, and outputs wait for the one that is furthest behind.
 */
final class StreamQueues {
  private final SequencedSet<Member> unplanned = new LinkedHashSet<>();
  private final SequencedSet<Member> awaitingBackground = new LinkedHashSet<>();
  private double virtualTime;
  private boolean prefersShortLag = true;

  void setPrefersShortLag(boolean isPreferred) {
    prefersShortLag = isPreferred;
  }

  boolean isEmpty() {
    return unplanned.isEmpty() && awaitingBackground.isEmpty();
  }

  void clear() {
    unplanned.clear();
    awaitingBackground.clear();
  }

  void addUnplanned(Member member) {
    unplanned.add(member);
  }

  @Nullable Member pollUnplanned() {
    return unplanned.isEmpty() ? null : unplanned.removeFirst();
  }

  boolean isAwaitingBackground(Member member) {
    return awaitingBackground.contains(member);
  }

  void addAwaitingBackground(Member member) {
    // The stream may come from the other priority, whose virtual time is unrelated.
    member.virtualTime = Math.min(member.virtualTime, getNextTime(member));
    awaitingBackground.add(member);
  }

  @Nullable Member pollAwaitingBackground() {
    if (awaitingBackground.isEmpty()) {
      return null;
    }
    Member first =
        Collections.min(awaitingBackground, Comparator.comparingDouble(each -> each.virtualTime));
    awaitingBackground.remove(first);
    virtualTime = Math.max(virtualTime, first.virtualTime);
    return first;
  }

  /** Charges an evaluated span to each stream that gets it, whichever of them caused it. */
  void recordSpan(Member member) {
    member.virtualTime = getNextTime(member);
    if (unplanned.remove(member)) {
      unplanned.add(member);
    }
  }

  private double getNextTime(Member member) {
    double lag = prefersShortLag ? 1 + member.cursor.getMeanBacklog() : 1;
    return virtualTime + lag * lag / Math.max(1, member.getStream().getLastChunkBytes());
  }
}
