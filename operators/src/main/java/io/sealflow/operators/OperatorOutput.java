package io.sealflow.operators;

import io.sealflow.operators.row.ErrorSink;
import io.sealflow.protocol.batch.Batch;

/** Receives the output of a {@link StatefulOperator}. */
public interface OperatorOutput extends ErrorSink {

  /** Accepts at least one row, with all columns of the component's output at {@code output}. */
  void emit(int output, Batch rows);
}
