package io.sealflow.operators.state;

import io.sealflow.protocol.engine.MemoryBudget;
import java.util.List;
import java.util.function.Supplier;

/**
 * Where the windows of one table spill.
 *
 * @param sharers the components that have state in the table
 * @param files returns the file for the next spill
 */
record SpillTarget(List<NamedTable> sharers, MemoryBudget budget, Supplier<ScratchFile> files) {
  PartitionTable getTable() {
    return sharers.getFirst().table();
  }
}
