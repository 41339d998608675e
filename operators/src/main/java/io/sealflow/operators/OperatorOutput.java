package io.sealflow.operators;

import io.sealflow.operators.row.ErrorSink;
import io.sealflow.protocol.batch.Batch;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/** Receives the output of a {@link StatefulOperator}. */
public interface OperatorOutput extends ErrorSink {

  /** Accepts at least one row, with all columns of the component's output at {@code output}. */
  void emit(int output, Batch rows);

  /**
   * Returns whether the record that is being processed has an earlier {@link RecordVersions
   * version}.
   */
  default boolean hasEarlierVersion() {
    return false;
  }

  /** Runs {@code emitter}, whose rows get the current version instead of that of the record. */
  default void emitWithCurrentVersion(Runnable emitter) {
    emitter.run();
  }

  /**
   * Takes errors that must wait for the close of their partition, whose gate values are {@code
   * keys}. Returns false if the operator has to keep them in its own state.
   */
  default boolean holdErrors(Batch keys, Batch errors) {
    return false;
  }

  /**
   * Returns the work of emitting the held errors of a sliding aggregate's closed panes.
   *
   * @param firstOpenPane maps a time of the input to the first pane that it leaves open
   */
  default BooleanSupplier releaseErrorsBefore(LongUnaryOperator firstOpenPane) {
    return () -> true;
  }
}
