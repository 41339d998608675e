package io.sealflow.operators;

import io.sealflow.operators.row.Rows;

/**
 * Lets an order-sensitive operator apply rows on arrival while no order of them can cause output.
 *
 * <p>The caller retains the applied rows until their seal. Before it passes a conflicting row to
 * {@link StatefulOperator#process}, it retracts the unsealed applied rows of that row's partition,
 * and passes them in canonical order too. It may retract any other unsealed row at any time.
 */
public interface Speculation {
  /**
   * Ascending row indexes. A row that is neither applied nor deferred has no effect in any order.
   *
   * @param deferred the rows that must be processed in canonical order
   * @param conflicting the deferred rows of partitions in which the order may matter
   */
  record Outcome(int[] applied, int[] deferred, int[] conflicting) {}

  /** Takes every row of the input once. Applies none of them unless {@code isApplyAllowed}. */
  Outcome offerRows(Rows rows, boolean isApplyAllowed);

  /** Returns the indexes of those deferred rows that can still have an effect. */
  int[] findRelevantRows(Rows rows);

  /**
   * Takes restored rows that will be processed in canonical order, and that the owner of a shared
   * table has seen.
   */
  void includeRows(Rows rows);
}
