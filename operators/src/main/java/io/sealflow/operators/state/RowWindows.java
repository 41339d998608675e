package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import java.util.function.IntFunction;

/** Assigns the rows of a chunk to their windows, with few searches of the window index. */
final class RowWindows {
  private static final int RECENT_WINDOW_COUNT = 8;

  private RowWindows() {}

  /** Returns the window of each row, or only one if all rows are in it. */
  static WindowTable[] findWindows(
      List<Field> windowFields, Batch values, long[] hashes, IntFunction<WindowTable> findWindow) {
    int rowCount = values.rowCount();
    EncodedKeys encoded =
        values.columns().stream().allMatch(Column::isConstant)
            ? null
            : EncodedKeys.encode(windowFields, values, hashes);
    if (encoded == null || encoded.isConstant(rowCount)) {
      return new WindowTable[] {findWindow.apply(0)};
    }
    WindowTable[] rowWindows = new WindowTable[rowCount];
    int[] recentRows = new int[RECENT_WINDOW_COUNT];
    int lookupCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int recent = Math.min(lookupCount, RECENT_WINDOW_COUNT) - 1;
      while (recent >= 0 && !encoded.haveEqualWords(row, recentRows[recent])) {
        recent--;
      }
      if (recent >= 0) {
        rowWindows[row] = rowWindows[recentRows[recent]];
      } else {
        recentRows[lookupCount++ % RECENT_WINDOW_COUNT] = row;
        rowWindows[row] = findWindow.apply(row);
      }
    }
    return rowWindows;
  }
}
