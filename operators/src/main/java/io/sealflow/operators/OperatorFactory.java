package io.sealflow.operators;

import io.sealflow.operators.state.ScratchStore;
import io.sealflow.protocol.engine.CallbackPolicy;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Describes a stateful or custom component and creates its operators. */
public interface OperatorFactory {
  /** Returns false only if the component never emits an error. */
  boolean canFail();

  /** Returns the effective gate, in the order that selectors and partial rows use. */
  List<String> getGateFields();

  /**
   * Returns the columns of {@code input} that the component reads or copies, the gate included.
   * Fields that only {@code order_by} names are included only for {@code top}.
   */
  BitSet getReadColumns(int input);

  /**
   * Returns a new combiner, if the component is a built-in whose state is commutative. A threshold
   * may use it only if it is monotone.
   */
  default Optional<Combiner> createCombiner() {
    return Optional.empty();
  }

  /** Returns whether {@link OperatorOptions#isSpeculative} may be set. */
  default boolean canSpeculate() {
    return false;
  }

  /** Returns a factory whose operators run custom code, if they have any, under {@code policy}. */
  default OperatorFactory withCallbackPolicy(CallbackPolicy policy) {
    return this;
  }

  StatefulOperator createOperator(OperatorOptions options, OperatorOutput output);

  /** Returns a factory whose operators keep the backups of large objects in {@code store}. */
  default OperatorFactory withScratchStore(ScratchStore store) {
    return this;
  }
}
