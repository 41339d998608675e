package io.sealflow.plan;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.SealTerm;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a component starts that has not seen the input before a replacement's barrier. It ignores
 * every window that may hold such input.
 *
 * @param field the field of the component's gate that names the window
 * @param terms the terms that close the windows; each has {@code field}
 * @param lastPartialValue the greatest ignored value of {@code field}; null until the barrier is
 *     known
 * @param followsRoundedTimers whether timers upstream may have fired before the barrier with their
 *     times rounded up to a window
 */
public record WindowStart(
    String component,
    String field,
    List<SealTerm> terms,
    @Nullable Long lastPartialValue,
    boolean followsRoundedTimers) {
  /** The {@code lastPartialValue} if the sources had no event before the barrier. */
  public static final long NONE = Long.MIN_VALUE;

  /**
   * Returns a time that no input before the barrier exceeds. A source may be sealed before {@code
   * lastEventTime + 1}, and a timer that this seal has fired may be rounded up to that time.
   */
  long getLastInputTime(long lastEventTime) {
    return followsRoundedTimers
        ? TimeMapping.IDENTITY.appendShift(1).apply(lastEventTime)
        : lastEventTime;
  }

  /** Returns this start with the window of {@code lastEventTime} as its last partial one. */
  WindowStart startAfter(long lastEventTime) {
    long value =
        terms.stream().mapToLong(term -> getWindow(term, lastEventTime)).max().orElseThrow();
    return new WindowStart(
        component, field, terms, lastEventTime == NONE ? NONE : value, followsRoundedTimers);
  }

  /** Returns the greatest event time that lies in an ignored window, or {@link #NONE}. */
  long findLastIgnoredTime() {
    long value = Objects.requireNonNull(lastPartialValue);
    return findLastTime(time -> terms.stream().anyMatch(term -> getWindow(term, time) <= value));
  }

  /** Returns the least value of {@code field} for which the component emits. */
  public long findFirstCompleteValue() {
    long time = findLastIgnoredTime();
    long next = time == Long.MAX_VALUE ? time : time + 1;
    return terms.stream().mapToLong(term -> getWindow(term, next)).min().orElseThrow();
  }

  private long getWindow(SealTerm term, long eventTime) {
    return term.getTimeField(field).window().apply(eventTime);
  }

  private static long findLastTime(LongPredicate isEarlyEnough) {
    long low = NONE;
    long high = Long.MAX_VALUE;
    while (low < high) {
      long middle = high - ((high - low) >>> 1);
      if (isEarlyEnough.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
