package io.sealflow.protocol.log;

import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Objects;

/**
 * What a prefix of a producer's log implies for later entries. It outlives truncation.
 *
 * @param lastSequence the highest sequence number that was saved or refused, or {@link
 *     #NO_SEQUENCE}
 * @param marks the union of the producer's marks and join floors. Outside the producer, a large one
 *     may lack what steps have closed and what the log has archived.
 * @param refused the sequence numbers of refused events
 * @param skipped the sequence numbers below {@code lastSequence} that no event has used
 * @param digests of the saved events before those of {@code recentDigests}
 * @param eventTimes covers the events of the log, those of earlier names included
 * @param retiredSequenceCount the marks that refused the numbers below this one were not kept
 */
public record ProducerState(
    long lastSequence,
    SealMap marks,
    SequenceRanges refused,
    SequenceRanges skipped,
    @SinceRevision(2) EventDigests digests,
    @SinceRevision(2) EventTimeBound eventTimes,
    @SinceRevision(3) RecentDigests recentDigests,
    @SinceRevision(3) long retiredSequenceCount) {
  public static final long NO_SEQUENCE = -1;
  public static final int MAX_REFUSED_RANGES = 256;

  /** Refusals among this many last sequence numbers are remembered, however many runs they form. */
  public static final int RECENT_SEQUENCE_COUNT = 8192;

  public static final int MAX_SKIPPED_RANGES = 1024;
  public static final ProducerState INITIAL =
      new ProducerState(
          NO_SEQUENCE,
          SealMap.EMPTY,
          SequenceRanges.EMPTY,
          SequenceRanges.EMPTY,
          EventDigests.EMPTY,
          EventTimeBound.EMPTY,
          RecentDigests.EMPTY,
          0);

  public ProducerState {
    eventTimes =
        Objects.requireNonNullElse(
            eventTimes,
            lastSequence == NO_SEQUENCE ? EventTimeBound.EMPTY : EventTimeBound.UNKNOWN);
    digests = Objects.requireNonNullElse(digests, EventDigests.EMPTY);
    recentDigests = Objects.requireNonNullElse(recentDigests, RecentDigests.EMPTY);
  }

  /** Returns the state after {@code entry}, apart from its event times. */
  public ProducerState apply(LogEntry entry) {
    return applyWithoutDigests(entry).withDigestsOf(applyDigests(List.of(entry)));
  }

  /** As {@link #apply}, but leaves the digests unchanged. */
  public ProducerState applyWithoutDigests(LogEntry entry) {
    if (entry instanceof LogEntry.Mark mark) {
      return addMarks(mark.region());
    }
    if (entry instanceof LogEntry.Events events) {
      return new ProducerState(
          events.lastSequence(),
          marks,
          refused.addRanges(
              events.refusedSequences(),
              1,
              MAX_REFUSED_RANGES,
              events.lastSequence() - RECENT_SEQUENCE_COUNT + 1),
          skipped.addRanges(events.skippedRanges(), 2, MAX_SKIPPED_RANGES, Long.MAX_VALUE),
          digests,
          eventTimes,
          recentDigests,
          retiredSequenceCount);
    }
    return this;
  }

  /**
   * Returns this state with the digests and the last sequence number after {@code entries}. It
   * merges the ranges only once, so its time grows as the square of the entry count.
   */
  public ProducerState applyDigests(List<LogEntry> entries) {
    ProducerState state = this;
    long acknowledgedSequence = Long.MIN_VALUE;
    boolean isMergeDue = false;
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Events events) {
        state = state.appendDigests(events);
        if (events.digests() != null) {
          acknowledgedSequence =
              Math.max(acknowledgedSequence, events.digests().acknowledgedSequence());
          isMergeDue = true;
        }
      } else if (entry instanceof LogEntry.Acknowledged acknowledged) {
        acknowledgedSequence = Math.max(acknowledgedSequence, acknowledged.sequence());
        isMergeDue = true;
      } else if (entry instanceof LogEntry.Digests added) {
        state = state.withDigests(state.digests.append(added.points()), state.recentDigests);
      }
    }
    return isMergeDue ? state.mergeDigests(acknowledgedSequence) : state;
  }

  public ProducerState withoutDigests() {
    return withDigestsOf(INITIAL);
  }

  public ProducerState withDigestsOf(ProducerState other) {
    return withDigests(other.digests, other.recentDigests);
  }

  public ProducerState addMarks(SealMap region) {
    return withMarks(marks.union(region));
  }

  public ProducerState withMarks(SealMap newMarks) {
    return new ProducerState(
        lastSequence,
        newMarks,
        refused,
        skipped,
        digests,
        eventTimes,
        recentDigests,
        retiredSequenceCount);
  }

  /** Returns this state with event times that also cover {@code bound}. */
  public ProducerState addEventTimes(EventTimeBound bound) {
    return eventTimes.covers(bound)
        ? this
        : new ProducerState(
            lastSequence,
            marks,
            refused,
            skipped,
            digests,
            eventTimes.union(bound),
            recentDigests,
            retiredSequenceCount);
  }

  /** Returns what is kept of a name that no longer has a log. */
  public ProducerState retire() {
    return new ProducerState(
        lastSequence,
        SealMap.EMPTY,
        refused,
        skipped,
        digests,
        EventTimeBound.EMPTY,
        recentDigests,
        lastSequence + 1);
  }

  /** Returns how many leading sequence numbers were used by entries without digests. */
  public long getLegacySequenceCount() {
    List<RecentDigests.SchemaChange> changes = recentDigests.schemaChanges();
    return changes.isEmpty() ? lastSequence + 1 : changes.get(0).firstSequence();
  }

  /** Returns the digests of all saved events, as far as they are kept. */
  public EventDigests getAllDigests() {
    return digests
        .appendEntries(recentDigests.entries())
        .unionPoints(recentDigests.requests().decodePoints());
  }

  /** Returns about how much memory the digests take. */
  public long getDigestBytes() {
    return 16L * digests.size()
        + RequestDigests.countBytes(recentDigests.requests().pages())
        + 128L * recentDigests.entries().size()
        + recentDigests.entries().stream().mapToLong(EntrySizes::estimateBytes).sum();
  }

  /** Returns about the size of the parts that can be large. */
  public long estimateBytes() {
    return marks.getEncodedBytes() + getDigestBytes();
  }

  /** Returns this state with the digests of only the first events. */
  public ProducerState truncateDigests() {
    return withDigests(
        getAllDigests().truncate(),
        new RecentDigests(List.of(), 0, RequestDigests.EMPTY, recentDigests.schemaChanges()));
  }

  public ProducerState withRequestDigests(RequestDigests requests) {
    return withDigests(digests, recentDigests.withRequests(requests));
  }

  private ProducerState appendDigests(LogEntry.Events events) {
    EntryDigests added = events.digests();
    return new ProducerState(
        events.lastSequence(),
        marks,
        refused,
        skipped,
        added != null && recentDigests.entries().isEmpty()
            ? digests.appendUncomparableRange(lastSequence)
            : digests,
        eventTimes,
        added == null ? recentDigests : retainLegacyPoints().addEntry(lastSequence + 1, added),
        retiredSequenceCount);
  }

  /** Earlier releases stored no boundaries of requests, so any of their points may be one. */
  private RecentDigests retainLegacyPoints() {
    return recentDigests.schemaChanges().isEmpty()
        ? recentDigests.withRequests(recentDigests.requests().appendPoints(digests))
        : recentDigests;
  }

  private ProducerState mergeDigests(long acknowledgedSequence) {
    int entryCount = recentDigests.countMergeableEntries(acknowledgedSequence);
    if (entryCount == 0) {
      return this;
    }
    DigestMerger merger = new DigestMerger(digests, lastSequence);
    RecentDigests remaining = recentDigests.removeEntries(entryCount, merger);
    return withDigests(merger.build(), remaining);
  }

  private ProducerState withDigests(EventDigests merged, RecentDigests recent) {
    return new ProducerState(
        lastSequence, marks, refused, skipped, merged, eventTimes, recent, retiredSequenceCount);
  }
}
