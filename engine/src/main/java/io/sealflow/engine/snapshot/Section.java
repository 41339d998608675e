package io.sealflow.engine.snapshot;

import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SpilledRun;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.plan.Task;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The description of rows in a snapshot. It names what its blocks hold, so that an engine of
 * another plan can restore them.
 */
public sealed interface Section {
  /**
   * A task. A component that was split has one for each output, with equal state.
   *
   * @param part the stream of such a task, and otherwise empty
   */
  record Owner(String component, String part, boolean isPrimary) {
    public static Owner of(Task task) {
      boolean isSplit = task.outputs().size() < task.component().getOutputs().size();
      return new Owner(
          task.getName(), isSplit ? task.outputs().getFirst().stream() : "", task.isPrimary());
    }

    /** Returns whether this task continues {@code stored}. */
    public boolean continues(Owner stored) {
      return component.equals(stored.component)
          && (part.equals(stored.part)
              || stored.part.isEmpty()
              || (part.isEmpty() && stored.isPrimary));
    }
  }

  /**
   * An input for which rows wait.
   *
   * @param maskBits it takes the rows whose mask has one of these bits, or all if they are 0
   */
  record Reader(Owner owner, String input, long maskBits) {}

  /**
   * The rows of a buffer that are on disk. They include rows that have been released.
   *
   * @param order how each run is sorted
   * @param released the released rows; null without runs, and in the snapshots of earlier releases
   */
  record Spill(
      List<RowOrder.Key> order,
      List<SpilledRun> runs,
      @SinceRevision(3) @Nullable ClosedRegion released) {
    public static final Spill NONE = new Spill(List.of(), List.of());

    public Spill(List<RowOrder.Key> order, List<SpilledRun> runs) {
      this(order, runs, null);
    }

    public static Spill of(RowBuffer buffer) {
      List<SpilledRun> runs = buffer.getSpilledRuns();
      return new Spill(buffer.getOrder().keys(), runs, runs.isEmpty() ? null : buffer.getRegion());
    }
  }

  /**
   * Input that its readers have yet to process. Each block is a batch with {@code fields}, and then
   * the mask if there is one.
   *
   * @param isApplied whether a speculation has added the rows to its reader's state
   */
  record WaitingRows(List<Reader> readers, List<String> fields, boolean isApplied, Spill spill)
      implements Section {}

  /**
   * Output that waits for its partition. Each block is a batch with {@code fields}, and then the
   * row numbers.
   */
  record HeldRows(Owner owner, String stream, List<String> fields, long nextRowNumber, Spill spill)
      implements Section {}
}
