package io.sealflow.operators.expression;

import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import java.util.List;

/**
 * What an expression reads.
 *
 * @param aggregates for each row, the values of the aggregates that the compiler was given
 */
public record Scope(Rows rows, List<ValueVector> aggregates) {
  public static Scope of(Rows rows) {
    return new Scope(rows, List.of());
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  ArrayArena getArena() {
    return rows.getArena();
  }

  public Scope select(int[] indexes) {
    return new Scope(
        rows.select(indexes, indexes.length),
        aggregates.stream().map(vector -> vector.gather(indexes)).toList());
  }
}
