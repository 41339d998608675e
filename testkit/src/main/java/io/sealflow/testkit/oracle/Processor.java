package io.sealflow.testkit.oracle;

import io.sealflow.api.Schema;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reference implementation of one component. Any runtime exception fails the record. */
interface Processor {
  /** Receives a processor's results. */
  interface Emitter {
    void emit(int output, Tuple row);

    /** Emits the running result of {@code record}, which is null if {@code having} omits it. */
    default void emitResult(Tuple record, Supplier<@Nullable Tuple> result) {
      Tuple row = result.get();
      if (row != null) {
        emit(0, row);
      }
    }

    /** Runs {@code action}; if it throws, {@code input} is recorded as an error. */
    void runGuarded(Tuple input, Runnable action);
  }

  void processRecord(int input, Tuple row);

  /** Closes every partition. */
  default void closePartitions() {}

  static int[] findIndexes(Schema schema, List<String> fields) {
    return fields.stream().mapToInt(schema::requireIndex).toArray();
  }

  static int[] findOtherIndexes(Schema schema, List<String> fields) {
    return findIndexes(
        schema, schema.getNames().stream().filter(name -> !fields.contains(name)).toList());
  }
}
