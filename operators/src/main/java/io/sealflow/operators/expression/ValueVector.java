package io.sealflow.operators.expression;

import io.sealflow.protocol.batch.Column;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The value of an expression for each row. A failure is a value too, so that conditional
 * expressions can evaluate every operand over all rows and ignore those that they do not select.
 *
 * @param wideValues for rows whose exact value is a decimal or derives from a sum, and exceeds its
 *     type but not 128 bits. Such a row also has the failure OVERFLOW, which stands unless its
 *     consumer handles wide values.
 */
public record ValueVector(
    Column column, Failures failures, @Nullable BigInteger @Nullable [] wideValues) {
  public static ValueVector of(Column column, int rowCount) {
    return new ValueVector(column, new Failures(rowCount), null);
  }

  /** Returns the rows at {@code indexes}. */
  public ValueVector gather(int[] indexes) {
    Failures gatheredFailures = new Failures(indexes.length);
    @Nullable BigInteger[] gatheredWide =
        wideValues == null ? null : new BigInteger[indexes.length];
    for (int row = 0; !failures.isEmpty() && row < indexes.length; row++) {
      gatheredFailures.add(row, failures.getCode(indexes[row]));
      if (gatheredWide != null) {
        gatheredWide[row] = getWideValue(indexes[row]);
      }
    }
    return new ValueVector(
        column.gather(indexes, 0, indexes.length), gatheredFailures, gatheredWide);
  }

  @Nullable BigInteger getWideValue(int row) {
    return wideValues == null ? null : wideValues[row];
  }

  BigInteger getExactValue(int row) {
    BigInteger wide = getWideValue(row);
    return wide == null ? BigInteger.valueOf(column.values()[row]) : wide;
  }

  BigDecimal getExactDecimal(int row) {
    return new BigDecimal(getExactValue(row), column.type().getScale());
  }

  /** Adds the failures, except those of wide values, to {@code target}. */
  void addHardFailures(Failures target) {
    for (int row : failures.getFailedRows()) {
      if (getWideValue(row) == null) {
        target.add(row, failures.getCode(row));
      }
    }
  }
}
