package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that one component has in one table. A snapshot stores the table's blocks once, and a
 * {@link Description} for each component that shares it.
 *
 * @param name identifies the table among those of the component
 */
public record NamedTable(String name, PartitionTable table, StateLayout layout) {
  /**
   * The names of the key columns of the blocks, and the positions of the fields among their words
   * and objects.
   *
   * @param presenceFlag null if the component has a partition in every row
   */
  public record Description(
      List<String> keyFields, List<StateField> fields, StateLayout.@Nullable Flag presenceFlag) {}

  /** Selects the partitions to restore. */
  public interface KeyFilter {
    KeyFilter ALL = _ -> null;

    /**
     * Returns ascending rows of {@code keys}, whose first columns are the gate, or null for all.
     */
    int @Nullable [] findRows(Batch keys);
  }

  /** Describes each of {@code sharers} in the blocks of a {@link TableSnapshot} that starts now. */
  public static List<Description> describeSharers(List<NamedTable> sharers) {
    return StoredWords.assignColumns(sharers).stream().map(StoredWords::describe).toList();
  }

  /** Returns the heap of one partition, without the objects and strings that it refers to. */
  public long getSlotBytes() {
    return table.getStore().getSlotBytes();
  }

  /** Returns the description of the blocks of {@link #startSnapshot}. */
  public Description describe() {
    return describeSharers(List.of(this)).getFirst();
  }

  /** Starts a snapshot of this component's state alone, which only this release reads. */
  public TableSnapshot startSnapshot(TableSnapshot.BlockSink sink) {
    return new TableSnapshot(List.of(this), SoftwareRelease.CURRENT.maxLevel(), sink);
  }

  /** Returns a reader of all partitions of blocks with the description {@code stored}. */
  public BlockRestorer createRestorer(Description stored) {
    return new BlockRestorer(List.of(new FieldCopier(stored, this)), KeyFilter.ALL, 1);
  }

  /** Restores all partitions into {@code target}, through their encoding. */
  public void copyTo(NamedTable target) throws IOException {
    try (TableSnapshot snapshot = startSnapshot(target.createRestorer(describe())::restoreBlock)) {
      for (boolean isComplete = false; !isComplete; ) {
        isComplete = snapshot.writeNextBlock();
      }
    }
  }
}
