package io.sealflow.operators;

import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a built-in with state keyed by the effective gate, or of any custom component.
 *
 * <p>Each method emits its output before it returns, and the receiver must not call back into the
 * same operator. The sequence of rows on each output, and of errors, depends only on the sequence
 * of input rows, closes and time advances. Batch boundaries and dictionaries do depend on how the
 * input was divided, and their arrays are reused, so the receiver copies the rows into new batches.
 */
public interface StatefulOperator {
  /** Applies {@code rows} in order. They need the columns of {@link OperatorFactory}. */
  void process(int input, Rows rows);

  /** As {@link #process}, but may stop when a slice ends. Returns the count of applied rows. */
  default int processPrefix(int input, Rows rows) {
    process(input, rows);
    return rows.getRowCount();
  }

  /** Returns how many rows can be applied now without more growth than one slice allows. */
  default int getMaxRowCount() {
    return Integer.MAX_VALUE;
  }

  /**
   * Requests the partitions of {@code rows} that are only in cold files, for the next {@link
   * io.sealflow.operators.state.StateCache#startPrefetch}. Returns whether there may be any.
   */
  default boolean requestState(int input, Rows rows) {
    return false;
  }

  /** As {@link #requestState}, for rows of {@link #mergePartials}. */
  default boolean requestPartialState(Rows partials) {
    return false;
  }

  /** Sets the {@link RecordVersions version} of the rows that {@link #process} gets next. */
  default void selectVersion(long version) {}

  /** Applies rows of {@link Combiner#getPartialSchema}, if the factory has a combiner. */
  default void mergePartials(Rows partials) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " has no combiner");
  }

  /** Returns the speculation of an operator that has {@link OperatorOptions#isSpeculative}. */
  default Speculation getSpeculation() {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot speculate");
  }

  /**
   * Starts to close the partitions that {@code selector} matches. Only {@link #continueClose} may
   * be called until it returns true. Costs one {@code matchWindow} per open window if none closes.
   *
   * @param isStateRetained true while readers may still arrive: final and held output is emitted,
   *     once, but the state stays until a later close with false
   */
  void beginClose(PartitionSelector selector, boolean isStateRetained);

  /**
   * Does a few milliseconds of the close; returns true when it is complete. Partitions are emitted
   * in canonical order of the window fields, then of the other gate fields.
   */
  boolean continueClose();

  /**
   * Under release {@code prefix}: all rows whose time field is less than {@code timeMillis} have
   * been processed. Fires timers and frees expired state. Times never decrease.
   *
   * @return false if timers remain after a few milliseconds; the call must then be repeated before
   *     any other
   */
  default boolean advanceTime(long timeMillis) {
    return true;
  }

  /**
   * Undoes rows that a {@link Speculation} has applied, in this operator or in the one whose state
   * it has restored.
   */
  default void retractRows(Rows rows) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot speculate");
  }

  /**
   * No further row of {@code input} has a time below that of its key in {@code times}; at the
   * previous step, those were {@code previous}. Emits the results that this completes, and frees
   * state.
   *
   * @return does a few milliseconds of that work, and returns true when it is complete. Nothing
   *     else may be called until then
   */
  default BooleanSupplier advanceInput(int input, InputTimes previous, InputTimes times) {
    return () -> true;
  }

  /**
   * Returns the work of removing the state that no longer affects this operator, and in which
   * replicas may therefore differ. It is run as that of {@link #advanceInput}.
   *
   * @param timeMillis as for {@link #advanceTime}; {@code Long.MIN_VALUE} without release by prefix
   */
  default BooleanSupplier settleState(long timeMillis) {
    return () -> true;
  }

  /** Returns the key of the first of {@code rows} for the status, or null if there is none. */
  default @Nullable String formatKey(int input, Rows rows) {
    return null;
  }

  /** As {@link #formatKey}, for one of the rows of {@link #mergePartials}. */
  default @Nullable String formatPartialKey(Rows partials, int row) {
    return null;
  }

  /** Returns the whole state, to be stored, or to be restored into a new operator. */
  List<NamedTable> getTables();

  /** Starts to rebuild what derives from the tables, after all of them have been restored. */
  default SlicedIo finishRestore() {
    return SlicedIo.DONE;
  }

  /** Returns the number of partitions that have state. */
  long getPartitionCount();
}
