package io.sealflow.model;

import io.sealflow.columnar.time.TimeMapping;
import java.util.List;

/**
 * The windows of {@code sizeMillis} that start at every multiple of {@code everyMillis}, which
 * divides the size. A pane is the time between two starts.
 */
public record SlidingWindow(String timeField, long sizeMillis, long everyMillis) {
  /** The output field with the first time in the window. */
  public static final String START_FIELD = "window_start";

  /** The output field with the first time after the window. */
  public static final String END_FIELD = "window_end";

  /** Returns the term that closes the last window of a record, whose pane {@code term} closes. */
  public SealTerm extendToLastWindow(SealTerm term) {
    SealTerm.TimeField field = term.getTimeField(timeField);
    TimeMapping closing = field.closing().appendShift(everyMillis - sizeMillis);
    return new SealTerm(
        term.source(),
        term.keyCopies(),
        List.of(new SealTerm.TimeField(field.name(), field.window(), closing)));
  }

  /** Returns the number of panes in a window, which is also the number of windows of a record. */
  public int getPaneCount() {
    return (int) (sizeMillis / everyMillis);
  }
}
