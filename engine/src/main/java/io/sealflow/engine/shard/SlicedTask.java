package io.sealflow.engine.shard;

import io.sealflow.engine.buffer.LaneBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.operators.state.Lanes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A part of a seal step. */
interface SlicedTask {
  /** The sorted slices that one call processes; a few milliseconds. */
  int SLICES_PER_CALL = 1;

  /** The rows of lanes after which a call ends. */
  int LANE_ROWS_PER_CALL = 16_384;

  SlicedTask DONE = () -> true;

  /** Does a few milliseconds of the work; returns true when it is complete. */
  boolean proceed();

  /** Returns this work followed by {@code next}. */
  default SlicedTask andThen(SlicedTask next) {
    Deque<SlicedTask> remaining = new ArrayDeque<>(List.of(this, next));
    return () -> {
      while (!remaining.isEmpty() && remaining.element().proceed()) {
        remaining.remove();
      }
      return remaining.isEmpty();
    };
  }

  /** Returns the work of calling {@code action} for each lane with rows, and then {@code onEnd}. */
  static SlicedTask forEachLane(LaneBuffer lanes, IntConsumer action, Runnable onEnd) {
    PrimitiveIterator.OfInt remaining = IntStream.range(0, Lanes.COUNT).iterator();
    return () -> {
      for (int rowCount = 0; remaining.hasNext(); ) {
        if (rowCount >= LANE_ROWS_PER_CALL) {
          return false;
        }
        int lane = remaining.nextInt();
        if (lanes.getRowCount(lane) > 0) {
          rowCount += lanes.getRowCount(lane);
          action.accept(lane);
        }
      }
      onEnd.run();
      return true;
    };
  }

  /** Returns the work of passing all of {@code rows} to {@code action}. */
  static SlicedTask forEachSlice(SortedRows rows, Consumer<SortedRows.Slice> action) {
    return () -> {
      for (int count = 0; count < SLICES_PER_CALL; count++) {
        SortedRows.Slice slice = rows.nextSlice();
        if (slice == null) {
          return true;
        }
        action.accept(slice);
      }
      return false;
    };
  }
}
