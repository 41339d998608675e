package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.protocol.batch.Batch;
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

  /** Returns the description of the blocks of a snapshot that starts now. */
  public Description describe() {
    return new Description(
        table.getFields().stream().map(Field::name).toList(),
        layout.getFields().stream()
            .map(
                field ->
                    field.kind() == StateField.Kind.STRING_CODE
                        ? field.withLabels(layout.getStringPool().getStrings())
                        : field)
            .toList(),
        layout.getPresenceFlag());
  }

  /**
   * Starts a snapshot of the whole table, with the state of all components that share it. An
   * earlier snapshot must be complete or closed.
   */
  public TableSnapshot startSnapshot(TableSnapshot.BlockSink sink) {
    return new TableSnapshot(this, sink);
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
