package io.sealflow.operators.aggregate;

import io.sealflow.operators.InputTimes;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The windows of a sliding aggregate that one step closes for each group. As a selector, it matches
 * the closed windows, and their first panes, which no later window has.
 */
final class WindowAdvance implements PartitionSelector {
  private final Panes panes;
  private final InputTimes previous;
  private final InputTimes times;
  private final long commonStart;
  private final long commonEnd;
  private final long maxStart;
  private final long maxEnd;
  private @Nullable Batch closingGroups;
  private boolean isScanDeferred;

  WindowAdvance(Panes panes, InputTimes previous, InputTimes times) {
    this.panes = panes;
    this.previous = previous;
    this.times = times;
    commonStart = panes.getFirstOpenWindow(previous.getMinMillis());
    commonEnd = panes.getFirstOpenWindow(times.getMinMillis());
    maxStart = panes.getFirstOpenWindow(previous.getMaxMillis());
    maxEnd = Math.max(commonEnd, panes.getFirstOpenWindow(times.findMaxAdvancedMillis(previous)));
  }

  /** Returns the window before which all groups were closed at the previous step. */
  long getCommonStart() {
    return commonStart;
  }

  /** Returns the window before which all groups are now closed. */
  long getCommonEnd() {
    return commonEnd;
  }

  /** Returns a window from which on this step closes none. */
  long getMaxEnd() {
    return maxEnd;
  }

  /** Returns for each group its first open window before this step. */
  long[] getStarts(Batch keys) {
    return getFirstOpenWindows(previous, keys);
  }

  /** Returns for each group its first open window after this step. */
  long[] getEnds(Batch keys) {
    return getFirstOpenWindows(times, keys);
  }

  private long[] getFirstOpenWindows(InputTimes inputTimes, Batch keys) {
    return Arrays.stream(inputTimes.getTimes(keys)).map(panes::getFirstOpenWindow).toArray();
  }

  /** Returns those {@code rows} of {@code keys} for which this step closes {@code window}. */
  int[] selectClosingRows(long window, Batch keys, int[] rows) {
    if (window >= maxStart && window < commonEnd) {
      return rows;
    }
    long[] starts = getStarts(keys);
    long[] ends = getEnds(keys);
    return Arrays.stream(rows).filter(row -> window >= starts[row] && window < ends[row]).toArray();
  }

  /** See {@link InputTimes#findAdvances}; an advance within a pane is omitted. */
  @Nullable List<InputTimes.Term> findAdvances() {
    return times.findAdvances(previous, panes::getFirstOpenWindow);
  }

  /** Returns those {@code groups} for which this step closes a window. */
  Batch selectClosingGroups(Batch groups) {
    long[] starts = getStarts(groups);
    long[] ends = getEnds(groups);
    int[] rows = IntStream.range(0, ends.length).filter(row -> starts[row] < ends[row]).toArray();
    return groups.gather(rows, 0, rows.length);
  }

  /** Sets the results of {@link #getCandidateKeys} and {@link #isScanDeferred}. */
  void restrictSelection(Batch closingGroups, boolean isScanDeferred) {
    this.closingGroups = closingGroups;
    this.isScanDeferred = isScanDeferred;
  }

  @Override
  public @Nullable Batch getCandidateKeys() {
    return closingGroups;
  }

  @Override
  public boolean isScanDeferred() {
    return isScanDeferred;
  }

  @Override
  public Match matchWindow(Batch window) {
    long number = window.getColumn(0).values()[0];
    if (number < commonEnd) {
      return Match.ALL;
    }
    return number < maxEnd ? Match.SOME : Match.NONE;
  }

  @Override
  public void matchPartitions(Batch gateValues, boolean[] isMatch) {
    long[] ends = getEnds(gateValues);
    long[] numbers = gateValues.columns().getLast().values();
    for (int row = 0; row < ends.length; row++) {
      isMatch[row] = numbers[row] < ends[row];
    }
  }
}
