package io.sealflow.operators;

import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One state table for components with the same partitions, so that a row costs one cache miss
 * instead of several. Snapshots keep their state apart.
 *
 * <p>A speculative threshold shares it with a combinable aggregate of the same rows. The
 * threshold's operator is created first. The aggregate's then creates the table, and closes it. The
 * aggregate gets its rows from {@link Speculation#offerRows} alone, so the offered rows need its
 * columns too.
 *
 * <p>Components whose partitions never close {@link #join} it one after another: either custom
 * ones, or running aggregates and thresholds.
 */
public final class SharedTable {
  private final StateLayout layout;
  private final List<StateLayout.Flag> presenceFlags = new ArrayList<>();
  private boolean isAllStateExpiring = true;
  private int endedCount;
  private @Nullable PartitionTable table;
  private BiConsumer<Slots, Rows> fold = (_, _) -> {};

  public SharedTable() {
    this(new StateLayout());
  }

  public SharedTable(StateLayout layout) {
    this.layout = layout;
  }

  public StateLayout getLayout() {
    return layout;
  }

  /** Sets the table; {@code ownerFold} adds a chunk of rows to its owner's state. */
  public void attachOwner(PartitionTable ownedTable, BiConsumer<Slots, Rows> ownerFold) {
    table = ownedTable;
    fold = ownerFold;
  }

  public boolean hasTable() {
    return table != null;
  }

  /** Adds a component, whose layout is complete, to the empty table. */
  public void join(PartitionTable emptyTable, StateLayout componentLayout, boolean hasExpiry) {
    table = emptyTable;
    emptyTable.applyLayout(componentLayout);
    presenceFlags.add(Objects.requireNonNull(componentLayout.getPresenceFlag()));
    isAllStateExpiring &= hasExpiry;
  }

  /** Returns whether any custom component has a partition in the slot of {@code row}. */
  public boolean isSlotUsed(Slots slots, int row) {
    for (StateLayout.Flag flag : presenceFlags) {
      if (flag.isSet(slots.getWords(row), slots.getOffset(row))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether no custom component has state after the end of the stream. */
  public boolean isAllStateExpiring() {
    return isAllStateExpiring;
  }

  /** Records the end of the stream for one custom component; returns true for the last one. */
  public boolean recordEndOfStream() {
    return ++endedCount == presenceFlags.size();
  }

  public PartitionTable getTable() {
    return Objects.requireNonNull(table, "the owner of the shared table has not been created");
  }

  /** Passes a chunk of offered rows to the owner. */
  public void foldRows(Slots slots, Rows rows) {
    fold.accept(slots, rows);
  }
}
