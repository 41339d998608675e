package io.sealflow.testkit.simulation;

import io.sealflow.api.FieldType;
import io.sealflow.client.ProducerException;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RecentDigests;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.testkit.oracle.Tuple;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The replayable input of one producer name, as an upstream queue would hold it, with the outcome
 * that any session has reported for each part.
 */
final class ProducerInput {
  /** A batch of events or a mark. */
  sealed interface Operation {}

  /** Events with consecutive sequence numbers. */
  record Send(long firstSequence, List<Event> events) implements Operation {}

  record Seal(List<KeyRange> ranges, long beforeMillis) implements Operation {}

  /** An event, and what its producer has been told about it. */
  static final class Event {
    final Tuple values;
    final boolean isLate;
    boolean isSaved;
    boolean isRefused;

    Event(Tuple values, boolean isLate) {
      this.values = values;
      this.isLate = isLate;
    }
  }

  private static final List<KeyRange> ALL_KEYS =
      List.of(KeyRange.of(Long.MIN_VALUE, Long.MAX_VALUE));
  private static final long MAX_DISORDER_MILLIS = 300;

  /** A producer's log retains the digest or the refusal of at least this many last events. */
  private static final int RETAINED_OUTCOME_COUNT =
      Math.min(RecentDigests.MIN_EVENT_COUNT, ProducerState.MAX_REFUSED_RANGES);

  final String source;
  final String name;

  /** If false, a successor omits the marks that an earlier session has sent, saved or not. */
  private final boolean replaysMarks;

  private final long firstEventId;
  private final List<Operation> operations = new ArrayList<>();
  private final BitSet resolvedOperations = new BitSet();
  private final List<Event> events = new ArrayList<>();
  private SealMap generatedMarks = SealMap.EMPTY;
  private final BitSet sentOperations = new BitSet();
  private SealMap sentMarks = SealMap.EMPTY;
  private boolean mayBeOutsideProducerSet;
  private int erasureCount;

  /** Whether no session has learned yet which operations the last restore has lost. */
  private boolean awaitsRewind;

  private long restoredSequence = Long.MAX_VALUE;
  private long requiredSequence = -1;

  ProducerInput(String source, String name, long firstEventId, boolean replaysMarks) {
    this.replaysMarks = replaysMarks;
    this.source = source;
    this.name = name;
    this.firstEventId = firstEventId;
  }

  /** Appends events from shortly before {@code nowMillis}, a few of them late, or a mark. */
  void generateOperation(RandomGenerator random, long nowMillis, int burstRowCount) {
    if (random.nextInt(3) > 0) {
      List<Event> batch = new ArrayList<>();
      long firstSequence = events.size();
      for (int count = random.nextInt(1, random.nextInt(20) == 0 ? burstRowCount : 5);
          count > 0;
          count--) {
        batch.add(generateEvent(random, nowMillis));
      }
      operations.add(new Send(firstSequence, batch));
    } else if (random.nextBoolean()) {
      generateSeal(nowMillis - MAX_DISORDER_MILLIS);
    } else {
      long firstKey = random.nextLong(SimulatedPipeline.KEY_COUNT);
      KeyRange range = KeyRange.of(firstKey, firstKey + random.nextLong(4));
      addSeal(List.of(range), nowMillis - random.nextLong(MAX_DISORDER_MILLIS));
      if (random.nextBoolean()) {
        // Its refusal depends on a mark that may still be uncommitted.
        long sequence = events.size();
        Event late = addEvent(firstKey, generatedMarks.getTime(firstKey) - 1, 1);
        operations.add(new Send(sequence, List.of(late)));
      }
    }
  }

  /** Appends a mark for all keys; {@link SealMap#CLOSED} ends the stream. */
  void generateSeal(long beforeMillis) {
    addSeal(ALL_KEYS, beforeMillis);
  }

  List<Operation> getOperations() {
    return operations;
  }

  List<Event> getEvents() {
    return events;
  }

  /** Returns the index of the first operation whose outcome no session has reported. */
  int getFirstUnresolvedIndex() {
    return resolvedOperations.nextClearBit(0);
  }

  boolean isResolved() {
    return !awaitsRewind && getFirstUnresolvedIndex() == operations.size();
  }

  /** Returns the highest number of an event that is known to be saved, or -1. */
  long getLastAcknowledgedSequence() {
    int sequence = events.size() - 1;
    while (sequence >= 0 && !events.get(sequence).isSaved) {
      sequence--;
    }
    return awaitsRewind ? requiredSequence : sequence;
  }

  int getErasureCount() {
    return erasureCount;
  }

  void recordErasure() {
    erasureCount++;
    awaitsRewind = true;
    restoredSequence = Long.MAX_VALUE;
  }

  /** Requires that the last restore has kept the events up to {@code sequence}. */
  void requireSavedSequence(long sequence) {
    requiredSequence = sequence;
    Promise.SAVED_ONCE.require(
        restoredSequence >= sequence,
        () ->
            "the backup of %s covered event %d, but the restore ends at %d"
                .formatted(this, sequence, restoredSequence));
  }

  /** At the first opening after a restore, forgets the outcomes after {@code lastSavedSequence}. */
  void recordOpening(long lastSavedSequence) {
    if (!awaitsRewind) {
      return;
    }
    awaitsRewind = false;
    restoredSequence = lastSavedSequence;
    requireSavedSequence(requiredSequence);
    for (Event event : events.subList((int) lastSavedSequence + 1, events.size())) {
      event.isSaved = false;
      event.isRefused = false;
    }
    int index = operations.size();
    while (index > 0
        && !(operations.get(index - 1) instanceof Send send
            && send.firstSequence() + send.events().size() - 1 <= lastSavedSequence)) {
      index--;
    }
    resolvedOperations.clear(index, operations.size());
  }

  void recordResolved(int operationIndex) {
    resolvedOperations.set(operationIndex);
  }

  /** Returns whether a session sends {@code seal}, and if so records that it was sent. */
  boolean claimSeal(int operationIndex, Seal seal) {
    if (!replaysMarks
        && sentOperations.get(operationIndex)
        && seal.beforeMillis() != SealMap.CLOSED) {
      return false;
    }
    sentOperations.set(operationIndex);
    sentMarks = sentMarks.union(SealMap.ofRanges(seal.ranges(), seal.beforeMillis()));
    return true;
  }

  SealMap getSentMarks() {
    return sentMarks;
  }

  /** Records that windows may close without this producer from now on. */
  void recordAbsence() {
    mayBeOutsideProducerSet = true;
  }

  /** Returns whether this producer cannot be a reason to keep {@code key} open below the time. */
  boolean permitsRelease(long key, long beforeMillis) {
    return mayBeOutsideProducerSet || sentMarks.getTime(key) >= beforeMillis;
  }

  /** Checks the outcome of {@code send} against the marks and against its earlier outcomes. */
  void recordOutcome(Send send, SendResult result) {
    Map<Integer, ProducerException.Code> refusals = new HashMap<>();
    result.refusals().forEach(refusal -> refusals.put(refusal.row(), refusal.code()));
    for (int row = 0; row < send.events().size(); row++) {
      Event event = send.events().get(row);
      ProducerException.Code code = refusals.get(row);
      event.isSaved |= code == null;
      event.isRefused |= code != null && code != ProducerException.Code.OUTCOME_UNKNOWN;
      Supplier<String> subject = () -> "event " + event.values + " of " + this + " (" + code + ")";
      Promise.SAVED_ONCE.require(
          !(event.isSaved && event.isRefused), () -> subject.get() + " was saved and refused");
      Promise.SAVED_ONCE.require(
          code != ProducerException.Code.OUTCOME_UNKNOWN
              || send.firstSequence() + row < events.size() - RETAINED_OUTCOME_COUNT,
          () -> subject.get() + " has no outcome, but is among the last " + RETAINED_OUTCOME_COUNT);
      Promise.SEALED.require(
          !(event.isSaved && event.isLate && replaysMarks),
          () -> subject.get() + " was saved after its mark");
      Promise.SEALED.require(
          !event.isRefused || event.isLate || mayBeOutsideProducerSet,
          () -> subject.get() + " was refused, but its window is open");
    }
  }

  @Override
  public String toString() {
    return "producer " + source + "/" + name;
  }

  private Event generateEvent(RandomGenerator random, long nowMillis) {
    long key = random.nextLong(SimulatedPipeline.KEY_COUNT);
    long sealedTime = generatedMarks.getTime(key);
    long time = nowMillis - random.nextLong(2 * MAX_DISORDER_MILLIS);
    if (random.nextInt(12) > 0) {
      time = Math.max(time, sealedTime);
    }
    return addEvent(key, time, random.nextLong(-20, 50));
  }

  private Event addEvent(long key, long time, long amount) {
    long eventId = firstEventId + events.size();
    // Half of the events have a fraction of a millisecond, which does not ascend with their ids.
    long micros =
        time * Timestamps.MICROS_PER_MILLI + Math.max(0, Math.floorMod(eventId * 773, 2000) - 1000);
    Tuple values =
        Tuple.of(
            eventId,
            source.equals(SimulatedPipeline.CAPTURES)
                ? time
                : Timestamps.toObject(FieldType.TIMESTAMP_MICROS, micros),
            key,
            amount);
    events.add(new Event(values, time < generatedMarks.getTime(key)));
    return events.getLast();
  }

  private void addSeal(List<KeyRange> ranges, long beforeMillis) {
    long time =
        beforeMillis == SealMap.CLOSED
            ? beforeMillis
            : beforeMillis - Math.floorMod(beforeMillis, SimulatedPipeline.TICK_MILLIS);
    generatedMarks = generatedMarks.union(SealMap.ofRanges(ranges, time));
    operations.add(new Seal(ranges, time));
  }
}
