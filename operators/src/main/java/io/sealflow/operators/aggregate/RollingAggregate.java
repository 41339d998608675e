package io.sealflow.operators.aggregate;

import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.time.EventTimes;
import io.sealflow.operators.time.RowQueue;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;

/** The state of one aggregate function over the records of a rolling window. */
interface RollingAggregate {
  /**
   * The rows that move the windows of their partitions, in order.
   *
   * @param size that of the window, in the unit of {@code times}
   */
  record Chunk(RowQueue.Partitions partitions, Column times, long size) {
    int getRowCount() {
      return partitions.slots().getCount();
    }

    /** Returns whether a record of {@code time} has left the window that ends with {@code row}. */
    boolean excludesTime(long time, int row) {
      return EventTimes.hasElapsed(time, size, times.values()[row]);
    }
  }

  /**
   * Moves each row's window to its time, and adds it if it is in the bitmap {@code mask}.
   *
   * @param arguments the times, the arguments, and the sort keys if the function has them
   * @param results receives the aggregate's value after each row
   * @param counts receives the number of included records, from a {@link SubtractingAggregate}
   */
  void addRows(Chunk chunk, Batch arguments, long[] mask, VectorBuilder results, long[] counts);
}
