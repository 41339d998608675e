package io.sealflow.controller.seal;

import io.sealflow.controller.agent.NodeMessages.LogReport;
import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.seal.MarkPruner;
import io.sealflow.protocol.seal.SealMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the leader knows of one producer. Times are monotonic nanoseconds. */
final class ProducerEntry {
  static final long NEVER = Long.MIN_VALUE;

  final MarkHistory history = new MarkHistory();

  private final MarkPruner pruner = new MarkPruner();

  ProducerRecord record;

  /**
   * The union of the committed marks below {@link #marksOffset} and the archived ones; may lack the
   * closed region.
   */
  SealMap marks = SealMap.EMPTY;

  long marksOffset;

  /** The end offset of its archived marks, which a new leader knows before the earlier ones. */
  long archivedOffset;

  /** Whether its last call showed that it has little or no capacity for further seals of keys. */
  boolean isAtUnclosedLimit;

  /** The source's last step when the producer reported that. */
  long unclosedLimitStep;

  long committedOffset;

  /** When {@link #committedOffset} last advanced, or when this term began. */
  long lastCommitNanos;

  /** When its last sequence number last advanced, or when this term began. */
  private long lastEventNanos;

  long lastMarkNanos;
  long lastContactNanos = NEVER;

  /** Why an alarm names it, or null. Its record follows this value. */
  ProducerRecord.@Nullable StallCause stallCause;

  /** Null until the first check for stalls since it joined. */
  @Nullable SealDelay sealDelay;

  /** When a silent majority last paused its timeout. */
  long lastPauseNanos = NEVER;

  /** When the producer last joined or asked to open its log, or when this term began. */
  long sessionStartNanos;

  long nextResendNanos = NEVER;

  Lease lease;

  /**
   * Null until a call to join has been answered since its state changed or this term began. The
   * record has the state only from feature level 5.
   */
  private @Nullable State stateAfterWithdrawal;

  private long lastSequence = -1;

  /** Covers the entries below {@link #eventTimesOffset}. */
  EventTimeBound eventTimes = EventTimeBound.EMPTY;

  long eventTimesOffset;

  ProducerEntry(ProducerRecord record, long nowNanos) {
    this.record = record;
    lastCommitNanos = nowNanos;
    lastEventNanos = nowNanos;
    lastMarkNanos = nowNanos;
    sessionStartNanos = nowNanos;
    lease = new Lease(nowNanos);
    stallCause = record.stallCause();
  }

  /** Takes a later committed record of the same name. */
  void setRecord(ProducerRecord next, long nowNanos) {
    if (next.state() != record.state()) {
      sessionStartNanos = nowNanos;
      lease = new Lease(nowNanos);
      stallCause = null;
      sealDelay = null;
      stateAfterWithdrawal = null;
    }
    record = next;
  }

  void recordExplicitJoin() {
    stateAfterWithdrawal = State.MEMBER;
  }

  /** Records that the name has joined only so that a gateway can run a request. */
  void recordImplicitJoin(State previousState) {
    stateAfterWithdrawal = Objects.requireNonNullElse(stateAfterWithdrawal, previousState);
  }

  /** Returns the state before an implicit join, or MEMBER if the membership has another reason. */
  State getStateAfterWithdrawal() {
    return Objects.requireNonNullElse(
        stateAfterWithdrawal, Objects.requireNonNullElse(record.stateBeforeJoin(), State.MEMBER));
  }

  /** Adds {@code newMarks}, which with the known ones make up all marks below {@code offset}. */
  void addMarks(SealMap newMarks, long offset, SealMap closed, long nowNanos) {
    marks = pruner.pruneMarks(marks.union(newMarks), region -> region.omitKnown(closed));
    marksOffset = offset;
    history.addMark(new MarkPosition(marks.getMinTime(), getMarksEndOffset(), 0), nowNanos);
  }

  /** Returns an offset below which the producer has sealed all of {@link #marks}. */
  long getMarksEndOffset() {
    return Math.max(marksOffset, archivedOffset);
  }

  /**
   * Returns the first known offset whose marks cover {@code region}, which all marks together do.
   * The offset of the last mark would make workers buffer all that this producer is ahead of the
   * slowest one (journal/catching-up.md).
   */
  long findCoveringOffset(SealMap region) {
    return history.findCoveringOffset(region.getMaxTime(), getMarksEndOffset());
  }

  /** Returns whether the producer has sealed everything, so that nothing ever waits for it. */
  boolean isFinished() {
    return marks.getMinTime() == SealMap.CLOSED;
  }

  /** Returns the region in which the producer writes no further event. */
  SealMap getSealedRegion() {
    return marks.union(SealMap.ofAllKeys(record.floor().getMinTime()));
  }

  /** Returns whether the producer has sealed a time beyond its floor. */
  boolean hasSealedTime() {
    return marks.getMinTime() > record.floor().getMinTime();
  }

  /**
   * Must precede {@link #addMarks} for {@code report}. The committed offset is no evidence of a new
   * event or seal, because a retry appends an acknowledgement.
   */
  void recordAppends(LogReport report, long nowNanos) {
    if (report.committedOffset() > committedOffset) {
      committedOffset = report.committedOffset();
      lastCommitNanos = nowNanos;
    }
    boolean hasNewSeal =
        record.isProxied() && report.marksOffset() > marksOffset && !marks.covers(report.marks());
    // Until it commits a later entry, a replica may report the state of the log's former name.
    long reportedSequence =
        report.committedOffset() > record.endOffset() ? report.lastSequence() : -1;
    if (reportedSequence > lastSequence) {
      lastEventNanos = nowNanos;
    }
    if (reportedSequence > lastSequence || hasNewSeal) {
      lastSequence = Math.max(lastSequence, reportedSequence);
      lease.recordAppend(nowNanos);
    }
  }

  /**
   * Returns when a gateway's client last joined or appended an entry. For a self-sealing source the
   * gateway appends marks without a request, so only new events count.
   */
  long getLastRequestNanos(boolean isSelfSealing) {
    return Math.max(isSelfSealing ? lastEventNanos : lastCommitNanos, sessionStartNanos);
  }

  void addEventTimes(EventTimeBound bound, long offset) {
    eventTimes = eventTimes.union(bound);
    eventTimesOffset = Math.max(eventTimesOffset, offset);
  }
}
