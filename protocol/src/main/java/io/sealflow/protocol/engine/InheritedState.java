package io.sealflow.protocol.engine;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealMap;
import java.io.DataInputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What a new shard takes over at a barrier.
 *
 * @param snapshots in any order, those of all old shards that have one of {@code
 *     restoredComponents} and an overlapping {@link ShardRange}. Others do no harm
 * @param restoredComponents the names of the components that keep their state and their waiting
 *     rows
 * @param closedSources by source name, what is closed at the barrier
 * @param isSamePlan whether the old shards ran the same plan, as in a resharding. The snapshots
 *     then say what is closed, and all components are restored
 */
public record InheritedState(
    List<Snapshot> snapshots,
    Set<String> restoredComponents,
    Map<String, SealMap> closedSources,
    boolean isSamePlan) {
  public InheritedState(
      List<Snapshot> snapshots,
      Set<String> restoredComponents,
      Map<String, SealMap> closedSources) {
    this(snapshots, restoredComponents, closedSources, false);
  }

  public static InheritedState ofParents(List<Snapshot> snapshots) {
    return new InheritedState(snapshots, Set.of(), Map.of(), true);
  }

  public boolean isRestored(String component) {
    return isSamePlan || restoredComponents.contains(component);
  }

  /**
   * The result of {@link StageEngine#writeSnapshot} of an old shard, and the directory with its
   * spill files.
   *
   * @param input supports {@code mark} and {@code reset}
   * @param onCorruption takes, on any thread, the name of a corrupt file that the reader has met
   * @param retained from the engine that wrote the snapshot
   */
  public record Snapshot(
      DataInputStream input,
      Disk spillDirectory,
      Consumer<String> onCorruption,
      RetainedState retained) {
    public Snapshot(DataInputStream input, Disk spillDirectory) {
      this(input, spillDirectory, fileName -> {}, RetainedState.NONE);
    }
  }
}
