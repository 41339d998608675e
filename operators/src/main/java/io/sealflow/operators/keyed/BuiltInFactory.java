package io.sealflow.operators.keyed;

import io.sealflow.model.Signature;
import io.sealflow.operators.Combiner;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.StatefulOperator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The factory of a stateful built-in.
 *
 * @param readColumns for each input
 * @param combiners null if the state cannot be combined
 */
public record BuiltInFactory(
    Signature signature,
    List<BitSet> readColumns,
    boolean canFail,
    boolean canSpeculate,
    @Nullable Supplier<Combiner> combiners,
    Function<OperatorContext, OperatorLogic> logic)
    implements OperatorFactory {
  /** Returns the factory of a built-in that copies all columns and never fails. */
  public static BuiltInFactory createCopying(
      Signature signature, Function<OperatorContext, OperatorLogic> logic) {
    List<BitSet> readColumns = new ArrayList<>();
    for (Signature.Input input : signature.inputs()) {
      readColumns.add(new BitSet());
      readColumns.getLast().set(0, input.schema().size());
    }
    return new BuiltInFactory(signature, readColumns, false, false, null, logic);
  }

  /** Returns this factory with {@code newLogic}, which needs each record in its order. */
  public BuiltInFactory withOrderedLogic(Function<OperatorContext, OperatorLogic> newLogic) {
    return new BuiltInFactory(signature, readColumns, canFail, false, null, newLogic);
  }

  @Override
  public List<String> getGateFields() {
    return signature.getEffectiveGate();
  }

  @Override
  public BitSet getReadColumns(int input) {
    return (BitSet) readColumns.get(input).clone();
  }

  @Override
  public Optional<Combiner> createCombiner() {
    return Optional.ofNullable(combiners).map(Supplier::get);
  }

  @Override
  public StatefulOperator createOperator(OperatorOptions options, OperatorOutput output) {
    OperatorContext context = new OperatorContext(signature, options, output);
    List<BitSet> columns =
        IntStream.range(0, readColumns.size()).mapToObj(this::getReadColumns).toList();
    // A logic may follow event time, and only the placement tells which field that is.
    String timeField = options.timeField();
    for (int input = 0; timeField != null && input < columns.size(); input++) {
      columns.get(input).set(context.getInputSchema(input).requireIndex(timeField));
    }
    return new KeyedOperator(context, columns, logic.apply(context));
  }
}
