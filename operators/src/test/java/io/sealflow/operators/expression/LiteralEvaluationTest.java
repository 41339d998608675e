package io.sealflow.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralEvaluationTest {
  private static final int ROW_COUNT = 5000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] values = random.longs(ROW_COUNT, -2000, 2000).toArray();
  private final boolean[] nulls = new boolean[ROW_COUNT];

  @Test
  void literalRetainsNoArrayOfABatchLength() {
    ValueEvaluator literal =
        ExpressionCompiler.SCALAR.compileValue(new Literal(FieldType.INT64, 7L));
    var array = new WeakReference<>(literal.evaluate(createScope()).column().values());

    System.gc();

    assertThat(array.get()).isNull();
    assertThat(literal.evaluate(createScope()).column().values())
        .hasSizeGreaterThanOrEqualTo(ROW_COUNT)
        .containsOnly(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {31, 32, 2000})
  void listOfAnyLengthSelectsItsValuesAndKeepsNulls(int literalCount) {
    for (int row = 0; row < ROW_COUNT; row += 7) {
      nulls[row] = true;
      values[row] = 0;
    }
    List<Long> listed = random.longs(literalCount - 1L, -2000, 2000).boxed().toList();
    List<Expression> literals =
        IntStream.range(0, literalCount)
            .<Expression>mapToObj(
                index -> new Literal(FieldType.INT64, index == 0 ? 0L : listed.get(index - 1)))
            .toList();
    var operand = new Expression.FieldReference(Field.of("id", FieldType.INT64), 0);

    TruthVector truth =
        ExpressionCompiler.SCALAR
            .compileCondition(new Expression.In(operand, literals))
            .evaluate(createScope());

    for (int row = 0; row < ROW_COUNT; row++) {
      boolean isListed = values[row] == 0 || listed.contains(values[row]);
      assertThat(Bitmaps.isSet(truth.trueRows(), row)).isEqualTo(!nulls[row] && isListed);
      assertThat(Bitmaps.isSet(truth.nullRows(), row)).isEqualTo(nulls[row]);
    }
  }

  private Scope createScope() {
    Column column = new Column(FieldType.INT64, values, nulls, Column.NO_DICTIONARY);
    return Scope.of(Rows.of(Batch.of(ROW_COUNT, column)));
  }
}
