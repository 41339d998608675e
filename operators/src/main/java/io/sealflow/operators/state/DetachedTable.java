package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.protocol.env.Disk;
import io.sealflow.store.HashRange;
import io.sealflow.store.StoreManifest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a table whose engine has ended. They equal its last snapshot, so a table with
 * the same layout can take them instead of restoring that snapshot (journal/replacement.md).
 */
public final class DetachedTable {
  /** The position of one component's state in the slots. */
  private record Placement(List<StateField> fields, StateLayout.@Nullable Flag presenceFlag) {}

  /** The slots of tables with equal formats are interchangeable. */
  private record Format(
      List<Field> fields,
      List<Field> windowFields,
      SlotFormat slots,
      List<Placement> placements,
      List<Codec<Object>> codecs,
      List<String> shardFields,
      HashRange hashes) {
    static Format of(StoredPartitions stored) {
      return new Format(
          stored.table.getFields(),
          stored.table.getWindowFields(),
          stored.table.getStore().format,
          stored.sharers.stream()
              .map(
                  named ->
                      new Placement(named.layout().getFields(), named.layout().getPresenceFlag()))
              .toList(),
          stored.sharers.getFirst().layout().getCodecs(),
          stored.shardKey.fields(),
          stored.shardKey.hashes());
    }
  }

  private final Format format;
  private final PartitionTable partitions;

  /** Unlike the snapshot's, it has the partitions that have been written to runs since. */
  private final StoreManifest files;

  private final long partitionBytes;
  private final long maxFirstWord;
  private final long heapBytes;

  private DetachedTable(StoredPartitions stored) {
    format = Format.of(stored);
    files = stored.entries.createManifest();
    partitionBytes = stored.partitionBytes;
    maxFirstWord = stored.maxFirstWord;
    heapBytes = stored.estimateHeapBytes();
    PartitionTable table = stored.table;
    partitions =
        new PartitionTable(
            table.getFields(), table.getWindowColumns(), stored.sharers.getFirst().layout());
    partitions.swapPartitions(table);
    partitions.getStore().stored = null;
  }

  /**
   * Takes the partitions of {@code table}, whose cache can only be closed afterwards. Returns null
   * if they may differ from the last snapshot, or have objects of a component's classes.
   */
  public static @Nullable DetachedTable detachTable(PartitionTable table) {
    StoredPartitions stored = table.getStoredPartitions();
    boolean isDetachable =
        table.getStore().flags.matchesSnapshot
            && table.getStore().snapshot == null
            && !table.isCoalescing()
            && table.getWindows().stream().allMatch(window -> window.pinCount == 0)
            && stored.sharers.stream().noneMatch(named -> named.layout().hasUserCodec());
    return isDetachable ? new DetachedTable(stored) : null;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Moves the partitions to the table of {@code restorer}, which reads their snapshot. Returns
   * false, and changes nothing, unless that table is empty and has their format.
   *
   * @param directory has the files of the ended engine
   */
  public boolean tryAttach(BlockRestorer restorer, Disk directory) {
    PartitionTable table = restorer.getCopiers().getFirst().getTable();
    StoredPartitions target = table.getStoredPartitions();
    if (table.getWindowCount() > 0
        || table.hasFiles()
        || !restorer.isIdentity()
        || !format.equals(Format.of(target))) {
      return false;
    }
    target.entries.inheritFiles(files, directory, format.hashes);
    table.swapPartitions(partitions);
    table.getStore().flags.matchesSnapshot = false;
    target.attachSlots();
    target.partitionBytes = partitionBytes;
    target.maxFirstWord = maxFirstWord;
    return true;
  }
}
