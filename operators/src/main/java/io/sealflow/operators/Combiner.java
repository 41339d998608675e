package io.sealflow.operators;

import io.sealflow.api.Schema;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import java.util.OptionalInt;

/** Pre-aggregates rows before a shuffle. Keeps no state between calls. Not thread-safe. */
public interface Combiner {
  /** Returns the gate fields followed by the fields of the partial state. */
  Schema getPartialSchema();

  /**
   * Returns the column of the partial rows that counts their records, if an aggregate needs one.
   */
  OptionalInt findCountColumn();

  /** Returns false if one of {@code rows} fails in the operator, which then needs the records. */
  boolean canCombine(Rows rows);

  /**
   * Returns one row for each gate value of {@code rows}, for {@link
   * StatefulOperator#mergePartials}. It cannot fail: a component whose aggregate arguments can fail
   * has no combiner.
   */
  Batch combine(Rows rows);
}
