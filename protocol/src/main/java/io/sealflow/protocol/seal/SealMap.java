package io.sealflow.protocol.seal;

import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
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

  // Interval i starts at the key (heads[i], tails[i]), and interval 0 at the least key. Adjacent
  // intervals have different times. tails is null if every tail is empty.
  private final long[] heads;
  private final byte @Nullable [] @Nullable [] tails;
  private final long[] times;
  private final long minTime;
  private final long maxTime;

  private SealMap(Builder builder) {
    heads = Arrays.copyOf(builder.heads, builder.count);
    tails = builder.tails == null ? null : Arrays.copyOf(builder.tails, builder.count);
    times = Arrays.copyOf(builder.times, builder.count);
    long min = CLOSED;
    long max = OPEN;
    for (long time : times) {
      min = Math.min(min, time);
      max = Math.max(max, time);
    }
    minTime = min;
    maxTime = max;
  }

  /** Returns the region of all keys before {@code time}. */
  public static SealMap ofAllKeys(long time) {
    return new Builder(time, 1).build();
  }

  /** Returns the region of {@code ranges}, which may overlap, before {@code time}. */
  public static SealMap ofRanges(Collection<KeyRange> ranges, long time) {
    List<KeyRange> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparing(KeyRange::first));
    Builder builder = new Builder(OPEN, 2 * sorted.size() + 1);
    int index = 0;
    while (index < sorted.size()) {
      SealKey first = sorted.get(index).first();
      SealKey last = first;
      for (; index < sorted.size() && sorted.get(index).first().compareTo(last) <= 0; index++) {
        SealKey candidate = sorted.get(index).last();
        last = candidate.compareTo(last) > 0 ? candidate : last;
      }
      builder.addInterval(first.head(), first.tail(), time);
      SealKey end = last.getSuccessor();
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
    return times.length == 1;
  }

  /** Returns the time of a single int64 key. */
  public long getTime(long key) {
    return times[findInterval(key, SealKey.NO_TAIL)];
  }

  public long getTime(SealKey key) {
    return times[findInterval(key.head(), key.tail())];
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

  /** Returns the region that is sealed in this map or in {@code other}. */
  public SealMap union(SealMap other) {
    if (other.maxTime <= minTime) {
      return this;
    }
    return maxTime <= other.minTime ? other : combine(other, Math::max);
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
    return other.getAdvanceOver(this).isEmpty();
  }

  /** Returns this map for the keys whose time is above their time in {@code previous}. */
  public SealMap getAdvanceOver(SealMap previous) {
    return combine(previous, (time, previousTime) -> time > previousTime ? time : OPEN);
  }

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

  public int getIntervalCount() {
    return times.length;
  }

  /** Returns the least key of an interval; it ends where the next one starts. */
  public SealKey getIntervalStart(int interval) {
    return new SealKey(heads[interval], getTail(interval));
  }

  public long getIntervalTime(int interval) {
    return times[interval];
  }

  long getHead(int interval) {
    return heads[interval];
  }

  byte[] getTail(int interval) {
    byte[] tail = tails == null ? null : tails[interval];
    return tail == null ? SealKey.NO_TAIL : tail;
  }

  private int findInterval(long head, byte[] tail) {
    int low = 0;
    int high = times.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (compareStart(middle, head, tail) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private int compareStart(int interval, long head, byte[] tail) {
    return heads[interval] != head
        ? Long.compare(heads[interval], head)
        : Arrays.compareUnsigned(getTail(interval), tail);
  }

  private SealMap combine(SealMap other, LongBinaryOperator function) {
    Builder builder =
        new Builder(
            function.applyAsLong(times[0], other.times[0]), times.length + other.times.length);
    int left = 1;
    int right = 1;
    while (left < times.length || right < other.times.length) {
      int order;
      if (left == times.length || right == other.times.length) {
        order = left == times.length ? 1 : -1;
      } else {
        order = compareStart(left, other.heads[right], other.getTail(right));
      }
      long head = order <= 0 ? heads[left] : other.heads[right];
      byte[] tail = order <= 0 ? getTail(left) : other.getTail(right);
      left += order <= 0 ? 1 : 0;
      right += order >= 0 ? 1 : 0;
      builder.addInterval(
          head, tail, function.applyAsLong(times[left - 1], other.times[right - 1]));
    }
    return builder.build();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SealMap map
        && Arrays.equals(times, map.times)
        && Arrays.equals(heads, map.heads)
        && Arrays.deepEquals(tails, map.tails);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(heads) * 31 + Arrays.hashCode(times);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    for (int interval = 0; interval < Math.min(times.length, MAX_PRINTED_INTERVALS); interval++) {
      text.add((interval == 0 ? "" : getIntervalStart(interval)) + "..: " + times[interval]);
    }
    if (times.length > MAX_PRINTED_INTERVALS) {
      text.add(times.length + " intervals");
    }
    return text.toString();
  }

  /** Collects intervals in ascending order of their start and merges equal neighbors. */
  static final class Builder {
    private final long[] heads;
    private final long[] times;
    private byte @Nullable [] @Nullable [] tails;
    private int count = 1;

    Builder(long firstTime, int capacity) {
      heads = new long[capacity];
      times = new long[capacity];
      heads[0] = Long.MIN_VALUE;
      times[0] = firstTime;
    }

    /** Adds an interval, or replaces the last one if it has the same start. */
    void addInterval(long head, byte[] tail, long time) {
      if (heads[count - 1] == head && Arrays.equals(getLastTail(), tail)) {
        count--;
      }
      if (count > 0 && times[count - 1] == time) {
        return;
      }
      if (tails == null && tail.length > 0) {
        tails = new byte[heads.length][];
      }
      if (tails != null) {
        tails[count] = tail.length == 0 ? null : tail;
      }
      heads[count] = head;
      times[count++] = time;
    }

    private byte[] getLastTail() {
      byte[] tail = tails == null ? null : tails[count - 1];
      return tail == null ? SealKey.NO_TAIL : tail;
    }

    SealMap build() {
      if (tails != null && Arrays.stream(tails, 0, count).allMatch(tail -> tail == null)) {
        tails = null;
      }
      return new SealMap(this);
    }
  }
}
