package io.sealflow.operators.keyed;

import io.sealflow.operators.InputTimes;
import io.sealflow.operators.Speculation;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What distinguishes one stateful component from another. {@link KeyedOperator} drives it. */
public interface OperatorLogic {
  /** Applies 1 to {@link Slots#CHUNK_ROW_COUNT} rows in order. */
  void processChunk(int input, Rows rows);

  /** As {@link #processChunk}, but may stop after any row. Returns the count of applied rows. */
  default int processPrefix(int input, Rows rows) {
    processChunk(input, rows);
    return rows.getRowCount();
  }

  /** Returns the heap that a row may add to the state besides one partition of each table. */
  default long getCreatedRowBytes() {
    return 0;
  }

  /** See {@link io.sealflow.operators.StatefulOperator#selectVersion}. */
  default void selectVersion(long version) {}

  /** Applies a chunk of partial rows, if the component has a combiner. */
  default void mergeChunk(Rows partials) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " has no combiner");
  }

  default void retractChunk(Rows rows) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot speculate");
  }

  /** Returns the state that is in a table of another operator. */
  default List<NamedTable> getBorrowedTables() {
    return List.of();
  }

  default Speculation getSpeculation() {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot speculate");
  }

  /** See {@link io.sealflow.operators.StatefulOperator#advanceTime}. */
  default boolean advanceTime(long timeMillis) {
    return true;
  }

  /** See {@link io.sealflow.operators.StatefulOperator#advanceInput}. */
  default BooleanSupplier advanceInput(int input, InputTimes previous, InputTimes times) {
    return () -> true;
  }

  /** See {@link io.sealflow.operators.StatefulOperator#settleState}. */
  default BooleanSupplier settleState(long timeMillis) {
    return () -> true;
  }

  /** Rebuilds what derives from the tables, after a snapshot has been read into them. */
  default SlicedIo onRestore() {
    return SlicedIo.DONE;
  }
}
