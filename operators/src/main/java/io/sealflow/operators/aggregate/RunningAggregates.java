package io.sealflow.operators.aggregate;

import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.Slots;
import java.util.List;

/** The aggregates of a component that emits a result for each record. */
interface RunningAggregates {
  /** Evaluates a chunk and records its failures in the empty {@code failures}. */
  AggregateState.Arguments evaluateArguments(Rows rows, Failures failures);

  /** Adds rows, and returns the values of the declared aggregates after each. */
  List<ValueVector> addRunningRows(Slots slots, AggregateState.Arguments chunk);
}
