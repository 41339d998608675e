package io.sealflow.operators.expression;

import com.google.re2j.Pattern;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Gives a large pattern the stack that it may need. RE2/J follows empty transitions recursively,
 * and where a stack overflows would differ between replicas.
 */
final class DeepPatterns {
  /** Exceeds an interpreted frame of that recursion, which has one for each instruction at most. */
  private static final long STACK_BYTES_PER_INSTRUCTION = 256;

  /** What every thread that evaluates expressions can spare. */
  private static final long SPARE_STACK_BYTES = 512 << 10;

  private DeepPatterns() {}

  /** Returns a function that runs {@code function}, which uses {@code pattern}, on such a stack. */
  static Function<Object[], Object> provideStack(
      Pattern pattern, Function<Object[], Object> function) {
    long stackBytes = pattern.programSize() * STACK_BYTES_PER_INSTRUCTION;
    if (stackBytes <= SPARE_STACK_BYTES) {
      return function;
    }
    // Idle threads end after a minute, so the pool needs no shutdown.
    Executor threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("regexp")
                .daemon()
                .stackSize(stackBytes + SPARE_STACK_BYTES)
                .factory());
    return values -> {
      try {
        return CompletableFuture.supplyAsync(() -> function.apply(values), threads).join();
      } catch (CompletionException failure) {
        throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
      }
    };
  }
}
