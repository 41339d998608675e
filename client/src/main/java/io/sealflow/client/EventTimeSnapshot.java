package io.sealflow.client;

import io.sealflow.protocol.seal.SealMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of a {@link ConfirmedEventTime} from which a restarted producer continues.
 *
 * @param confirmedTime the highest time that counts
 * @param latenessMillis the lateness within which that time needed no vote
 * @param lastArrivalMillis when the last event arrived, by the clock
 * @param areWriteTimesBounds whether that event had happened before it was written
 * @param hasEarlierSession whether an unknown number of events preceded the counted ones
 * @param eventCount the events of the {@link FeedHistory}, which is unknown if this is 0
 * @param firstTimes the times of the first of those events
 * @param voteCount the events of the unfinished vote
 * @param voteGapMillis how far their original times advance for each event
 * @param voteTimes the earliest time in each block of that vote, from the last block to the first
 */
public record EventTimeSnapshot(
    long confirmedTime,
    long latenessMillis,
    long lastArrivalMillis,
    boolean areWriteTimesBounds,
    boolean hasEarlierSession,
    long eventCount,
    List<Long> firstTimes,
    int voteCount,
    long voteGapMillis,
    List<Long> voteTimes) {
  public static final EventTimeSnapshot NONE =
      new EventTimeSnapshot(SealMap.OPEN, 0, 0, false, false, 0, List.of(), 0, 0, List.of());

  private static final int RADIX = Character.MAX_RADIX;
  private static final int HEADER_NUMBER_COUNT = 7;

  /** Returns a snapshot that knows only the unconfirmed time of the last event. */
  public static EventTimeSnapshot ofJump(long time) {
    return new EventTimeSnapshot(
        SealMap.OPEN, 0, 0, false, false, 0, List.of(), 1, 0, List.of(time));
  }

  /** Returns the inverse of {@link #formatText}. */
  public static EventTimeSnapshot parseText(String text) {
    long[] numbers =
        Arrays.stream(text.split(",")).mapToLong(part -> Long.parseLong(part, RADIX)).toArray();
    Arrays.parallelPrefix(numbers, HEADER_NUMBER_COUNT, numbers.length, Long::sum);
    List<Long> times = Arrays.stream(numbers).skip(HEADER_NUMBER_COUNT).boxed().toList();
    int voteIndex = 1 + (int) Math.min(numbers[1], FeedHistory.FIRST_TIME_COUNT);
    return new EventTimeSnapshot(
        times.get(0),
        numbers[4],
        numbers[5],
        numbers[6] != 0,
        numbers[0] != 0,
        numbers[1],
        times.subList(1, voteIndex),
        Math.toIntExact(numbers[2]),
        numbers[3],
        times.subList(voteIndex, times.size()));
  }

  /** Returns numbers in base 36, of which each time is the difference to its predecessor. */
  public String formatText() {
    long[] numbers =
        Stream.of(
                List.of(hasEarlierSession ? 1L : 0L, eventCount, (long) voteCount),
                List.of(
                    voteGapMillis,
                    latenessMillis,
                    lastArrivalMillis,
                    areWriteTimesBounds ? 1L : 0L,
                    confirmedTime),
                firstTimes,
                voteTimes)
            .flatMap(List::stream)
            .mapToLong(Long::longValue)
            .toArray();
    for (int index = numbers.length - 1; index > HEADER_NUMBER_COUNT; index--) {
      numbers[index] -= numbers[index - 1];
    }
    return Arrays.stream(numbers)
        .mapToObj(number -> Long.toString(number, RADIX))
        .collect(Collectors.joining(","));
  }

  /**
   * Returns {@link #voteTimes} for the first {@code voteCount} of {@code times}. A minimum lets no
   * outlier gain votes.
   */
  static List<Long> compressVote(long[] times, int voteCount) {
    return Stream.iterate(voteCount, end -> end > 0, end -> findBlockStart(end, voteCount))
        .map(end -> Arrays.stream(times, findBlockStart(end, voteCount), end).min().orElseThrow())
        .toList();
  }

  /** Returns a time for each event of the vote that does not exceed its original one. */
  long[] expandVote() {
    long[] times = new long[voteCount];
    int end = voteCount;
    for (long time : voteTimes) {
      int start = findBlockStart(end, voteCount);
      Arrays.fill(times, start, end, time);
      end = start;
    }
    return times;
  }

  /** A block has half as many events as follow it, so the feed's gaps explain its span. */
  private static int findBlockStart(int endIndex, int voteCount) {
    return Math.max(0, endIndex - Math.max(1, (voteCount - endIndex) / 2));
  }
}
