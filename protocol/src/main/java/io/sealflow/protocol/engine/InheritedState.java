package io.sealflow.protocol.engine;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealMap;
import java.io.DataInputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a shard of a new version of the pipeline takes over at a barrier.
 *
 * @param snapshots in any order, those of all old shards that have one of {@code
 *     restoredComponents} and an overlapping {@link ShardRange}. Others do no harm
 * @param restoredComponents the names of the components that keep their state and their waiting
 *     rows
 * @param closedSources by source name, what is closed at the barrier
 */
public record InheritedState(
    List<Snapshot> snapshots, Set<String> restoredComponents, Map<String, SealMap> closedSources) {
  /**
   * The result of {@link StageEngine#writeSnapshot} of an old shard, and the directory with its
   * spill files.
   *
   * @param input supports {@code mark} and {@code reset}
   * @param onCorruption runs, on any thread, if one of these files is corrupt
   */
  public record Snapshot(DataInputStream input, Disk spillDirectory, Runnable onCorruption) {
    public Snapshot(DataInputStream input, Disk spillDirectory) {
      this(input, spillDirectory, () -> {});
    }
  }
}
