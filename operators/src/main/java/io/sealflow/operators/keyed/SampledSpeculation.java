package io.sealflow.operators.keyed;

import io.sealflow.operators.Speculation;
import io.sealflow.operators.row.Rows;
import java.util.function.Consumer;

/** Passes every offered row to {@code sampler}, because most of them are never processed. */
record SampledSpeculation(Speculation speculation, Consumer<Rows> sampler) implements Speculation {
  @Override
  public Outcome offerRows(Rows rows, boolean isApplyAllowed) {
    sampler.accept(rows);
    return speculation.offerRows(rows, isApplyAllowed);
  }

  @Override
  public int[] findRelevantRows(Rows rows) {
    return speculation.findRelevantRows(rows);
  }

  @Override
  public void includeRows(Rows rows) {
    speculation.includeRows(rows);
  }
}
