package io.sealflow.engine.shard;

import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.StoredTable;
import io.sealflow.operators.state.DetachedTable;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.memory.MemoryReservation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The detached tables of one engine, by their first member in its snapshot. */
final class RetainedTables implements RetainedState {
  private record Key(Section.Owner owner, String name) {}

  private final Map<Key, DetachedTable> tables = new HashMap<>();
  private final MemoryReservation reservation;

  RetainedTables(List<TaskRunner> runners, MemoryReservation reservation) {
    this.reservation = reservation;
    Set<PartitionTable> visitedTables = new HashSet<>();
    for (TaskRunner runner : runners) {
      for (NamedTable named : runner.getTables()) {
        DetachedTable detached =
            visitedTables.add(named.table()) ? DetachedTable.detachTable(named.table()) : null;
        if (detached != null) {
          tables.put(new Key(Section.Owner.of(runner.getTask()), named.name()), detached);
          reservation.addBytes(detached.getHeapBytes());
        }
      }
    }
  }

  /** Removes and returns the table of which {@code stored} is the snapshot, or returns null. */
  @Nullable DetachedTable takeTable(StoredTable stored) {
    StoredTable.Member first = stored.members().getFirst();
    DetachedTable detached = tables.remove(new Key(first.owner(), first.name()));
    reservation.addBytes(detached == null ? 0 : -detached.getHeapBytes());
    return detached;
  }

  @Override
  public long getHeapBytes() {
    return reservation.getBytes();
  }

  @Override
  public void close() {
    tables.clear();
    reservation.close();
  }
}
