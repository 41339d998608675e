package io.sealflow.protocol.seal;

import io.sealflow.protocol.batch.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A sealed region: an immutable interval map from seal key to the time before which the key is
 * sealed. An untimed seal uses only {@link #OPEN} and {@link #CLOSED}.
 */
public final class SealMap {
  /** The time of a key for which nothing is sealed. */
  public static final long OPEN = Long.MIN_VALUE;

  /** The time of a key that is sealed for all times. */
  public static final long CLOSED = Long.MAX_VALUE;

  public static final SealMap EMPTY = ofAllKeys(OPEN);
  public static final SealMap FULL = ofAllKeys(CLOSED);

  private static final int MAX_PRINTED_INTERVALS = 8;

  // The first interval starts at the least key, and adjacent intervals have different times.
  private final IntervalBlock[] blocks;

  /** The first head of each block, which a lookup can search without touching the blocks. */
  private final long[] blockHeads;

  private final int intervalCount;
  private final long encodedBytes;
  private final long minTime;
  private final long maxTime;

  SealMap(IntervalBlock[] blocks) {
    this.blocks = blocks;
    blockHeads = new long[blocks.length];
    int count = 0;
    long bytes = 0;
    long min = CLOSED;
    long max = OPEN;
    for (int index = 0; index < blocks.length; index++) {
      IntervalBlock block = blocks[index];
      blockHeads[index] = block.heads[0];
      count += block.size();
      bytes += block.encodedBytes;
      min = Math.min(min, block.minTime);
      max = Math.max(max, block.maxTime);
    }
    intervalCount = count;
    encodedBytes = bytes;
    minTime = min;
    maxTime = max;
  }

  /** Returns the region of all keys before {@code time}. */
  public static SealMap ofAllKeys(long time) {
    return new SealMap(
        new IntervalBlock[] {
          new IntervalBlock(
              new long[] {Long.MIN_VALUE},
              SealKey.NO_TAIL,
              IntervalBlock.NO_BOUNDS,
              new long[] {time})
        });
  }

  /** Returns the region of {@code ranges}, which may overlap, before {@code time}. */
  public static SealMap ofRanges(Collection<KeyRange> ranges, long time) {
    return ofRanges(ranges, KeyRange.UNKNOWN_FIELD_COUNT, time);
  }

  /** As {@link #ofRanges(Collection, long)}, for keys that have {@code keyFieldCount} values. */
  public static SealMap ofRanges(Collection<KeyRange> ranges, int keyFieldCount, long time) {
    List<KeyRange> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparing(KeyRange::first));
    SealMapBuilder builder =
        new SealMapBuilder().addInterval(Long.MIN_VALUE, SealKey.NO_TAIL, OPEN);
    int index = 0;
    while (index < sorted.size()) {
      SealKey first = sorted.get(index).first();
      SealKey end = sorted.get(index++).getEnd(keyFieldCount);
      for (; index < sorted.size() && KeyRange.isBelow(sorted.get(index).first(), end); index++) {
        SealKey candidate = sorted.get(index).getEnd(keyFieldCount);
        end = end != null && KeyRange.isBelow(end, candidate) ? candidate : end;
      }
      builder.addInterval(first.head(), first.tail(), time);
      if (end != null) {
        builder.addInterval(end.head(), end.tail(), OPEN);
      }
    }
    return builder.build();
  }

  /** Returns whether an event with {@code eventTime} is sealed by the time {@code sealedTime}. */
  public static boolean isSealed(long eventTime, long sealedTime) {
    return eventTime < sealedTime || sealedTime == CLOSED;
  }

  /** Returns {@code time - latenessMillis}, or {@link #OPEN} if that would underflow. */
  public static long subtractLateness(long time, long latenessMillis) {
    return time < OPEN + latenessMillis ? OPEN : time - latenessMillis;
  }

  /** Returns the time before which every key is sealed. */
  public long getMinTime() {
    return minTime;
  }

  /** Returns the time from which no key is sealed. */
  public long getMaxTime() {
    return maxTime;
  }

  public boolean isEmpty() {
    return maxTime == OPEN;
  }

  /** Returns whether all keys have the same time. */
  public boolean isUniform() {
    return intervalCount == 1;
  }

  /** Returns the time of a single int64 key. */
  public long getTime(long key) {
    return findTime(key, SealKey.NO_TAIL);
  }

  public long getTime(SealKey key) {
    return findTime(key.head(), key.tail());
  }

  /** Returns the time of the key in {@code row}; allocates only for ranges of other key types. */
  public long getTime(List<Column> keyColumns, int row) {
    if (isUniform()) {
      return minTime;
    }
    return SealKey.isSingleNumber(keyColumns)
        ? getTime(keyColumns.get(0).values()[row])
        : getTime(SealKey.ofRow(keyColumns, row));
  }

  /** Returns whether all keys from {@code first} to {@code last} have the same time. */
  public boolean isUniformBetween(SealKey first, SealKey last) {
    int block = findBlock(first.head(), first.tail());
    return block == findBlock(last.head(), last.tail())
        && blocks[block].findInterval(first.head(), first.tail())
            == blocks[block].findInterval(last.head(), last.tail());
  }

  /**
   * Passes the first key and the exclusive end of each interval that is not {@link #OPEN}, in
   * order. The end is null after the greatest key.
   */
  public void visitSealedIntervals(BiConsumer<SealKey, @Nullable SealKey> visitor) {
    for (IntervalCursor cursor = new IntervalCursor(this); !cursor.isAtEnd(); ) {
      SealKey first = cursor.getTime() == OPEN ? null : cursor.getStart();
      cursor.advance();
      if (first != null) {
        visitor.accept(first, cursor.isAtEnd() ? null : cursor.getStart());
      }
    }
  }

  /** Returns the region that is sealed in this map or in {@code other}. */
  public SealMap union(SealMap other) {
    if (other.maxTime <= minTime) {
      return this;
    }
    return maxTime <= other.minTime ? other : combine(other, Math::max);
  }

  /** Returns the union of one or more {@code regions}. It merges pairwise, in O(n log n). */
  public static SealMap unionRegions(Collection<SealMap> regions) {
    ArrayDeque<SealMap> queue = new ArrayDeque<>(regions);
    while (queue.size() > 1) {
      queue.add(queue.removeFirst().union(queue.removeFirst()));
    }
    return queue.getFirst();
  }

  /** Returns the region that is sealed in both this map and {@code other}. */
  public SealMap intersect(SealMap other) {
    if (maxTime <= other.minTime) {
      return this;
    }
    return other.maxTime <= minTime ? other : combine(other, Math::min);
  }

  /** Returns whether everything that {@code other} seals is sealed in this map. */
  public boolean covers(SealMap other) {
    return other.maxTime <= minTime || other.getAdvanceOver(this).isEmpty();
  }

  /** Returns this map for the keys whose time is above their time in {@code previous}. */
  public SealMap getAdvanceOver(SealMap previous) {
    return combine(previous, (time, previousTime) -> time > previousTime ? time : OPEN);
  }

  /**
   * Returns a part of this region that includes everything outside {@code known}, and has no more
   * intervals. Unlike {@link #getAdvanceOver}, it is not fragmented by the keys of {@code known}.
   */
  public SealMap omitKnown(SealMap known) {
    if (isUniform()) {
      return this;
    }
    SealMap reduced = combine(known, (time, knownTime) -> time > knownTime ? time : minTime);
    if (reduced.encodedBytes > SealLimits.PAGE_BYTES) {
      reduced = bridgeGaps(reduced);
    }
    return reduced.intervalCount < intervalCount ? reduced : this;
  }

  /**
   * Extends each time of {@code part} over the following omitted keys, as far as this region has
   * sealed it.
   */
  private SealMap bridgeGaps(SealMap part) {
    SealMapBuilder builder = new SealMapBuilder();
    IntervalCursor sealed = new IntervalCursor(this);
    IntervalCursor required = new IntervalCursor(part);
    long time = minTime;
    while (!sealed.isAtEnd() || !required.isAtEnd()) {
      int order = sealed.compareStart(required);
      IntervalCursor first = order <= 0 ? sealed : required;
      IntervalBlock block = first.getBlock();
      int index = first.getIndex();
      first.advance();
      if (order == 0) {
        required.advance();
      }
      if (required.getPreviousTime() > minTime || time > sealed.getPreviousTime()) {
        time = required.getPreviousTime();
      }
      builder.addInterval(block, index, time);
    }

    return builder.build();
  }

  /**
   * Returns this region for about {@code maxBytes} of intervals, from the one that holds {@code
   * first}, or from the least key if that is null.
   */
  public Page getPage(@Nullable SealKey first, long maxBytes) {
    if (first == null && encodedBytes <= maxBytes) {
      return new Page(this, null);
    }
    SealMapBuilder builder =
        new SealMapBuilder().addInterval(Long.MIN_VALUE, SealKey.NO_TAIL, minTime);
    IntervalCursor cursor = new IntervalCursor(this);
    if (first != null) {
      cursor.seekTo(first);
    }
    long bytes = 0;
    do {
      builder.addInterval(cursor.getBlock(), cursor.getIndex(), cursor.getTime());
      bytes += cursor.getBlock().estimateBytes(cursor.getIndex());
      cursor.advance();
    } while (!cursor.isAtEnd() && bytes < maxBytes);
    if (cursor.isAtEnd()) {
      return new Page(builder.build(), null);
    }

    SealKey next = cursor.getStart();
    return new Page(builder.addInterval(next.head(), next.tail(), minTime).build(), next);
  }

  /** A part of a region, and the key at which the next part starts, or null after the last. */
  public record Page(SealMap region, @Nullable SealKey next) {}

  /** Returns this map with each finite time rounded down to a multiple of {@code windowMillis}. */
  public SealMap roundDown(long windowMillis) {
    return mapTimes(
        time ->
            time == CLOSED || time < OPEN + windowMillis
                ? (time == CLOSED ? CLOSED : OPEN)
                : time - Math.floorMod(time, windowMillis));
  }

  public SealMap mapTimes(LongUnaryOperator function) {
    return combine(EMPTY, (time, unused) -> function.applyAsLong(time));
  }

  /** Returns the greatest time below {@link #CLOSED}, or {@link #OPEN} if there is none. */
  public long getMaxFiniteTime() {
    return maxTime < CLOSED ? maxTime : mapTimes(time -> time == CLOSED ? OPEN : time).maxTime;
  }

  public int getIntervalCount() {
    return intervalCount;
  }

  /** Returns an estimate of the encoded size. */
  public long getEncodedBytes() {
    return encodedBytes;
  }

  IntervalBlock[] getBlocks() {
    return blocks;
  }

  private long findTime(long head, byte[] tail) {
    IntervalBlock block = blocks[findBlock(head, tail)];
    return block.getTime(block.findInterval(head, tail));
  }

  int findBlock(long head, byte[] tail) {
    int low = 0;
    int high = blocks.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (blockHeads[middle] < head
          || (blockHeads[middle] == head && blocks[middle].compareStart(0, head, tail) <= 0)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private SealMap combine(SealMap other, LongBinaryOperator function) {
    return SealMapMerge.combine(this, other, function);
  }

  @Override
  public boolean equals(Object other) {
    return other == this
        || (other instanceof SealMap map
            && intervalCount == map.intervalCount
            && minTime == map.minTime
            && maxTime == map.maxTime
            && covers(map)
            && map.covers(this));
  }

  @Override
  public int hashCode() {
    return (intervalCount * 31 + Long.hashCode(minTime)) * 31 + Long.hashCode(maxTime);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    IntervalCursor cursor = new IntervalCursor(this);
    for (int index = 0; index < Math.min(intervalCount, MAX_PRINTED_INTERVALS); index++) {
      text.add((index == 0 ? "" : cursor.getStart()) + "..: " + cursor.getTime());
      cursor.advance();
    }
    if (intervalCount > MAX_PRINTED_INTERVALS) {
      text.add(intervalCount + " intervals");
    }
    return text.toString();
  }
}
