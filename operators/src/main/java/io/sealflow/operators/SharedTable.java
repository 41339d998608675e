package io.sealflow.operators;

import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One state table for a speculative threshold and a combinable aggregate with the same rows and the
 * same partitions, so that a row costs one probe instead of two.
 *
 * <p>The threshold's operator is created first. The aggregate's then creates the table, and closes
 * it. The aggregate gets its rows from {@link Speculation#offerRows} alone, so the offered rows
 * need its columns too.
 */
public final class SharedTable {
  private final StateLayout layout = new StateLayout();
  private @Nullable PartitionTable table;
  private BiConsumer<Slots, Rows> fold = (_, _) -> {};

  public StateLayout getLayout() {
    return layout;
  }

  /** Sets the table; {@code ownerFold} adds a chunk of rows to its owner's state. */
  public void attachOwner(PartitionTable ownedTable, BiConsumer<Slots, Rows> ownerFold) {
    table = ownedTable;
    fold = ownerFold;
  }

  public PartitionTable getTable() {
    return Objects.requireNonNull(table, "the owner of the shared table has not been created");
  }

  /** Passes a chunk of offered rows to the owner. */
  public void foldRows(Slots slots, Rows rows) {
    fold.accept(slots, rows);
  }
}
