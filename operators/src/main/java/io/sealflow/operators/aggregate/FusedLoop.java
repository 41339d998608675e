package io.sealflow.operators.aggregate;

import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Applies several {@link RowUpdate}s in one pass over a chunk. Each combination runs in its own
 * copy of {@link FusedLoopTemplate}, in which the updates are constants, so the compiler produces
 * the loop that one would write for it (journal/fused-logic.md).
 */
interface FusedLoop {
  int UPDATE_COUNT = 4;

  /** Deployments have few combinations, and all shards of a node share their compiled loops. */
  Map<Shape, FusedLoop> LOOPS = new ConcurrentHashMap<>();

  /**
   * What a loop computes.
   *
   * @param updates {@link #UPDATE_COUNT} of them
   * @param isRunning whether it writes the value of each update after each row
   */
  record Shape(List<RowUpdate> updates, boolean isRunning) {}

  /**
   * The data of one update.
   *
   * @param mask the bitmap of the included rows
   * @param running receives the values, if the loop writes them
   */
  record Operand(long[] values, long[] mask, VectorBuilder running) {}

  /** Applies all rows of {@code slots} in order; there is an operand for each update. */
  void addRows(Slots slots, List<Operand> operands);

  static FusedLoop getOrCreate(Shape shape) {
    return LOOPS.computeIfAbsent(shape, FusedLoop::defineLoop);
  }

  private static FusedLoop defineLoop(Shape shape) {
    try (InputStream template = FusedLoop.class.getResourceAsStream("FusedLoopTemplate.class")) {
      Class<?> copy =
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(template.readAllBytes(), shape, true)
              .lookupClass();
      return (FusedLoop) copy.getDeclaredConstructor().newInstance();
    } catch (IOException | ReflectiveOperationException exception) {
      throw new IllegalStateException("the loop for " + shape + " cannot be defined", exception);
    }
  }
}
