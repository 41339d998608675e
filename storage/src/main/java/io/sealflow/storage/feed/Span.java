package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.id.LogGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An offset range in each of some logs, which are read and evaluated together. An entry index
 * counts the span's entries by log, then by offset.
 */
final class Span {
  private final LogGroup group;
  private final List<Range> logRanges = new ArrayList<>();

  /** By entry index, the step that a marker completes, or 0; null if there is no marker. */
  private final long @Nullable [] completedSteps;

  /**
   * Creates a span without the logs whose range is empty.
   *
   * @param completedSteps by entry index, the step that a marker completes, or 0
   */
  Span(
      LogGroup group,
      int[] logIndexes,
      long[] startOffsets,
      long[] endOffsets,
      long[] completedSteps) {
    this.group = group;
    int entryIndex = 0;
    boolean hasMarker = false;
    for (int index = 0; index < logIndexes.length; index++) {
      long step = 0;
      for (long offset = startOffsets[index]; offset < endOffsets[index]; offset++) {
        step = Math.max(step, completedSteps[entryIndex++]);
      }
      if (startOffsets[index] < endOffsets[index]) {
        logRanges.add(
            new Range(logIndexes[index], startOffsets[index], endOffsets[index], step, 0));
      }
      hasMarker |= step != 0;
    }
    this.completedSteps = hasMarker ? completedSteps : null;
  }

  LogGroup getGroup() {
    return group;
  }

  boolean isEmpty() {
    return logRanges.isEmpty();
  }

  /** Returns one range for each log, in ascending order of log index. */
  List<Range> getLogRanges() {
    return logRanges;
  }

  /** Returns one range for each entry; {@code rowCounts} is null if no entry has a row. */
  List<Range> getEntryRanges(int @Nullable [] rowCounts) {
    List<Range> ranges = new ArrayList<>();
    for (Range range : logRanges) {
      for (long offset = range.fromOffset(); offset < range.toOffset(); offset++) {
        int entryIndex = ranges.size();
        int rowCount = rowCounts == null ? 0 : rowCounts[entryIndex];
        ranges.add(
            new Range(
                range.logIndex(), offset, offset + 1, getCompletedStep(entryIndex), rowCount));
      }
    }
    return ranges;
  }

  /** Some entries of a span, and their ascending entry indexes in it. */
  record Slice(Span span, int[] entryIndexes) {}

  /**
   * Returns the entries that a reader can take next. Both functions take a log index.
   *
   * @param getOffset returns the reader's next offset; it takes nothing of a log that it has not
   *     read up to this span
   */
  Slice slice(IntToLongFunction getOffset, IntToLongFunction getLimit) {
    int[] logIndexes = logRanges.stream().mapToInt(Range::logIndex).toArray();
    long[] startOffsets = new long[logIndexes.length];
    long[] endOffsets = new long[logIndexes.length];
    IntStream.Builder selected = IntStream.builder();
    long firstEntryIndex = 0;
    for (int index = 0; index < logIndexes.length; index++) {
      Range range = logRanges.get(index);
      startOffsets[index] = getOffset.applyAsLong(range.logIndex());
      endOffsets[index] =
          startOffsets[index] < range.fromOffset()
              ? startOffsets[index]
              : Math.min(range.toOffset(), getLimit.applyAsLong(range.logIndex()));
      for (long offset = startOffsets[index]; offset < endOffsets[index]; offset++) {
        selected.add((int) (firstEntryIndex + offset - range.fromOffset()));
      }
      firstEntryIndex += range.toOffset() - range.fromOffset();
    }
    int[] entryIndexes = selected.build().toArray();
    long[] steps = Arrays.stream(entryIndexes).mapToLong(this::getCompletedStep).toArray();
    return new Slice(new Span(group, logIndexes, startOffsets, endOffsets, steps), entryIndexes);
  }

  /** Returns the approximate size on the heap. */
  long getSizeBytes() {
    return 64 + 48L * logRanges.size() + (completedSteps == null ? 0 : 8L * completedSteps.length);
  }

  private long getCompletedStep(int entryIndex) {
    return completedSteps == null ? 0 : completedSteps[entryIndex];
  }
}
