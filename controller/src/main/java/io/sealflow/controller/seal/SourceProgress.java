package io.sealflow.controller.seal;

import io.sealflow.controller.agent.ReportRotation;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The committed marks of one source's producers, and the region that they all cover. */
final class SourceProgress {
  /** Time that is sealed further ahead of the wall clock follows it in steps of this size. */
  private static final long CLOCK_RESOLUTION_MILLIS = 1000;

  /** For each shard. Twice this is more than it gets between two steps in the steady state. */
  private static final long ROWS_PER_BACKLOG_STEP = 1 << 19;

  /** Rotating reports can be this much older, which is no sign of a backlog. */
  private static final long ROTATION_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private final int index;
  private final LongSupplier selfSealTime;
  private Source source;
  private final List<ProducerEntry> producers = new ArrayList<>();
  private final Map<String, ProducerEntry> producersByName = new HashMap<>();
  private final IntersectionTree memberMarks = new IntersectionTree();

  /** The log indexes of the expired producers that have not sealed everything. */
  private final BitSet returnableIndexes = new BitSet();

  private final RetiredNames retiredNames = new RetiredNames();
  private @Nullable List<ProducerEntry> cachedMembers;
  private ProducerGroups groups;
  private int memberCount;

  /**
   * Creates the progress of a source without producers.
   *
   * @param selfSealTime returns the time up to which a self-sealing source may close
   */
  SourceProgress(int index, Source source, LongSupplier selfSealTime) {
    this.selfSealTime = selfSealTime;
    this.index = index;
    this.source = source;
    groups = new ProducerGroups(source);
  }

  int getIndex() {
    return index;
  }

  /** Adopts the declaration of a new pipeline version, which has the same seal fields. */
  void setSource(Source declared) {
    source = declared;
    groups = new ProducerGroups(declared);
  }

  Source getSource() {
    return source;
  }

  /** Returns the present and former members, by log index. */
  List<ProducerEntry> getProducers() {
    return producers;
  }

  @Nullable ProducerEntry findProducer(String name) {
    return producersByName.get(name);
  }

  ProducerEntry requireProducer(String name) {
    ProducerEntry entry = findProducer(name);
    if (entry == null) {
      throw new ControlException(
          ControlException.Code.NOT_FOUND,
          "source '%s' has no producer '%s'".formatted(source.name(), name));
    }
    return entry;
  }

  int getMemberCount() {
    return memberCount;
  }

  List<ProducerEntry> getMembers() {
    if (cachedMembers == null) {
      cachedMembers = producers.stream().filter(producer -> producer.record.isMember()).toList();
    }
    return cachedMembers;
  }

  /** Returns the expired producer with the lowest log index that may return with events. */
  Optional<ProducerRecord> findFirstExpired() {
    return returnableIndexes.stream().mapToObj(index -> producers.get(index).record).findFirst();
  }

  RetiredNames getRetiredNames() {
    return retiredNames;
  }

  ProducerGroups getGroups() {
    return groups;
  }

  /** Returns whether a session of {@code member} has been heard for longer than its timeout. */
  boolean hasOutlastedTimeout(ProducerEntry member) {
    return member.record.isEstablished()
        || member.lease.isHeldBeyond(groups.getDeclaredTimeoutMillis(member.record));
  }

  /**
   * Returns the time that a joining producer starts with if it can expire: what would be closed
   * without the recent leases, at most {@code wallClockMillis}. With only the closed time,
   * overlapping leases would keep every window open (journal/short-sessions.md).
   */
  long findFloorTime(long wallClockMillis) {
    SealSpec seal = source.seal();
    if (seal == null || !seal.isTimed()) {
      return SealMap.OPEN;
    }
    long maxTime = seal.roundDown(SealMap.ofAllKeys(wallClockMillis)).getMinTime();
    return getMembers().stream()
        .filter(member -> !member.isFinished() && determinesFloor(member))
        .mapToLong(member -> Math.min(member.getSealedRegion().getMinTime(), maxTime))
        .min()
        .orElse(SealMap.OPEN);
  }

  private boolean determinesFloor(ProducerEntry member) {
    return groups.isDeclared(member.record.name())
        || !groups.canExpire(member.record)
        || (hasOutlastedTimeout(member) && member.hasSealedTime());
  }

  /** Returns whether more becomes closable when only the wall clock advances. */
  boolean isLimitedByClock(long wallClockMillis) {
    if (memberCount == 0) {
      return source.isSelfSealing();
    }
    return !returnableIndexes.isEmpty()
        && memberMarks.getIntersection().getMinTime() > getTimeLimit(wallClockMillis);
  }

  private long getTimeLimit(long wallClockMillis) {
    return source.isSelfSealing() ? selfSealTime.getAsLong() : wallClockMillis;
  }

  /** Takes a committed record. The records of new producers come in the order of their indexes. */
  void setRecord(ProducerRecord record, long nowNanos) {
    cachedMembers = null;
    if (record.index() == producers.size()) {
      producers.add(new ProducerEntry(record, nowNanos));
    } else {
      ProducerRecord previous = producers.get(record.index()).record;
      memberCount -= previous.isMember() ? 1 : 0;
      if (!previous.name().equals(record.name())) {
        producersByName.remove(previous.name());
        producers.set(record.index(), new ProducerEntry(record, nowNanos));
      }
    }
    memberCount += record.isMember() ? 1 : 0;
    ProducerEntry producer = producers.get(record.index());
    producersByName.put(record.name(), producer);
    producer.setRecord(record, nowNanos);
    updateMemberMarks(producer);
  }

  /** Adds {@code marks}, which with the known ones make up all marks below {@code offset}. */
  void addMarks(ProducerEntry producer, SealMap marks, long offset, SealMap closed, long nowNanos) {
    SealMap previous = producer.marks;
    producer.addMarks(marks, offset, closed, nowNanos);
    if (!producer.marks.equals(previous)) {
      producer.lastMarkNanos = nowNanos;
      updateMemberMarks(producer);
    }
  }

  private void updateMemberMarks(ProducerEntry producer) {
    memberMarks.setRegion(
        producer.record.index(),
        producer.record.isMember() ? producer.getSealedRegion() : SealMap.FULL);
    returnableIndexes.set(
        producer.record.index(),
        producer.record.state() == ProducerRecord.State.EXPIRED && !producer.isFinished());
  }

  /** Returns the region that the members' marks allow to close. */
  SealMap getClosableRegion(long wallClockMillis) {
    SealSpec seal = source.seal();
    if (seal == null || (memberCount == 0 && !source.isSelfSealing())) {
      return SealMap.EMPTY;
    }
    SealMap region = memberCount == 0 ? SealMap.FULL : memberMarks.getIntersection();
    if (!isLimitedByClock(wallClockMillis)) {
      return region;
    }
    // An expired producer may return with current events, however far the others have sealed. The
    // limit applies only to the time of all keys: keys that followed the clock would never close.
    long sealedTime = region.getMinTime();
    long resolutionMillis =
        source.isSelfSealing() || sealedTime <= wallClockMillis + CLOCK_RESOLUTION_MILLIS
            ? 1
            : CLOCK_RESOLUTION_MILLIS;
    SealMap limit = SealMap.ofAllKeys(getTimeLimit(wallClockMillis));
    long limitTime = seal.roundDown(limit.roundDown(resolutionMillis)).getMinTime();
    return region.mapTimes(time -> time == sealedTime ? limitTime : time);
  }

  /** Returns whether closing {@code region} after {@code closed} can release output. */
  boolean mayReleaseOutput(SealMap region, SealMap closed) {
    SealSpec seal = source.seal();
    return seal != null && seal.mayReleaseOutput(closed, region);
  }

  /**
   * Returns the oldest part of {@code closable} if that holds a backlog, and otherwise all of it.
   * One step for a whole backlog would delay the windows that have waited longest, and make workers
   * hold the state of all of them.
   */
  SealMap getNextRegion(SealMap closable, SourceClosure closure, int shardCount, long commitNanos) {
    SealSpec seal = source.seal();
    long closedTime = closure.region().getMinTime();
    long endTime = closable.getMinTime();
    if (seal == null || !seal.isTimed() || endTime <= closedTime) {
      return findFirstPage(closable, closure.region());
    }
    List<ProducerEntry> members = getMembers();
    long delayNanos =
        commitNanos + (ReportRotation.isUsed(source, producers.size()) ? ROTATION_DELAY_NANOS : 0);
    for (ProducerEntry member : members) {
      member.history.estimateEarlierMarks(
          closedTime, closure.getOffset(member.record.index()), seal.granularityMillis());
      endTime = Math.min(endTime, member.history.findStepEnd(closedTime, delayNanos));
    }
    NavigableMap<Long, Long> rowCountsByTime = new TreeMap<>();
    for (ProducerEntry member : members) {
      member.history.addRowCounts(closedTime, endTime, rowCountsByTime);
    }
    endTime = Math.min(endTime, findRowLimit(rowCountsByTime, ROWS_PER_BACKLOG_STEP * shardCount));
    return endTime < closable.getMinTime()
        ? SealMap.ofAllKeys(endTime)
        : findFirstPage(closable, closure.region());
  }

  /** Returns {@code closable}, or the first page of it that closes something if it is too large. */
  private static SealMap findFirstPage(SealMap closable, SealMap closed) {
    SealMap region = closable.omitKnown(closed);
    if (region.getEncodedBytes() <= SealLimits.PAGE_BYTES) {
      return closable;
    }
    SealMap.Page page = region.getPage(null, SealLimits.PAGE_BYTES);
    while (page.next() != null && closed.covers(page.region())) {
      page = region.getPage(page.next(), SealLimits.PAGE_BYTES);
    }
    return page.region();
  }

  /** Returns the first time with {@code maxRowCount} rows before it, if there are twice as many. */
  private static long findRowLimit(NavigableMap<Long, Long> rowCountsByTime, long maxRowCount) {
    long limitTime = SealMap.CLOSED;
    long rowCount = 0;
    for (Map.Entry<Long, Long> rows : rowCountsByTime.entrySet()) {
      rowCount += rows.getValue();
      limitTime = rowCount >= maxRowCount ? Math.min(limitTime, rows.getKey()) : limitTime;
    }
    return rowCount >= 2 * maxRowCount ? limitTime : SealMap.CLOSED;
  }

  /**
   * Returns the advance that closes {@code region}, or null if all of it is closed. Its positions
   * lie behind the covering mark of each member and at the end of each removed producer's log. A
   * major advance also repeats the minor ones before it.
   */
  SealStep.@Nullable SourceAdvance createAdvance(
      SealMap region, ClusterMetadata metadata, boolean isMinor) {
    SourceClosure closure = metadata.getClosure(index);
    boolean isRepeating = closure.awaitsMajorStep() && !isMinor;
    boolean isClosed = closure.region().covers(region);
    if (isClosed && !isRepeating) {
      return null;
    }
    SealMap newRegion = isClosed ? SealMap.EMPTY : region.omitKnown(closure.region());
    List<LogPosition> positions = new ArrayList<>();
    for (ProducerEntry producer : producers) {
      producer.history.dropMarks(closure.region().getMinTime());
      long closedOffset = closure.getOffset(producer.record.index());
      long offset =
          isClosed
              ? 0
              : Math.max(producer.findCoveringOffset(newRegion), producer.record.endOffset());
      if (offset > closedOffset || (isRepeating && closedOffset > 0)) {
        positions.add(new LogPosition(producer.record.getLog(), Math.max(offset, closedOffset)));
      }
    }
    if (isRepeating) {
      newRegion = newRegion.union(SealMap.ofAllKeys(closure.region().getMinTime()));
    }
    return new SealStep.SourceAdvance(
        index, newRegion, metadata.getProducerSet(index).membershipVersion(), positions);
  }
}
