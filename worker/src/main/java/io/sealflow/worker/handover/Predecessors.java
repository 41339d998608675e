package io.sealflow.worker.handover;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.StageShards;
import io.sealflow.store.RunFileName;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The shards from whose final checkpoints a new shard takes its state. */
public final class Predecessors {
  private final List<FinalCheckpoint> checkpoints;
  private final Function<List<InheritedState.Snapshot>, InheritedState> createState;

  /** Finds the predecessors, which must be handing over their state. */
  public Predecessors(
      ShardContext context,
      CompiledPipeline pipeline,
      Function<ShardId, FinalCheckpoint> finalCheckpoints) {
    List<ShardId> shards;
    if (context.isChild()) {
      shards = findParents(context);
      createState = InheritedState::ofParents;
    } else {
      Handover handover = Objects.requireNonNull(context.metadata().getHandover());
      Set<String> restoredComponents =
          context.getStage().components().stream()
              .filter(
                  name ->
                      handover.components().getOrDefault(name, ComponentStart.EMPTY).isRestored())
              .collect(Collectors.toSet());
      shards = findReplacedShards(context, pipeline, restoredComponents);
      createState =
          snapshots ->
              new InheritedState(
                  snapshots, restoredComponents, new TreeMap<>(handover.closedSources()));
    }
    checkpoints = shards.stream().map(finalCheckpoints).toList();
  }

  private static List<ShardId> findParents(ShardContext context) {
    StageShards shards = context.getShards();
    return shards.getParents(context.id().shard()).stream()
        .filter(parent -> context.getKeyRange().overlaps(shards.getKeyRange(parent)))
        .mapToObj(parent -> new ShardId(context.id().stage(), parent))
        .toList();
  }

  private static List<ShardId> findReplacedShards(
      ShardContext context, CompiledPipeline pipeline, Set<String> restoredComponents) {
    List<ShardId> replaced = new ArrayList<>();
    PipelineVersions versions = context.metadata().getVersions();
    for (int stage : versions.getVersion(context.getVersion().number() - 1).stages().toList()) {
      StageShards shards = versions.getShards(stage);
      List<String> inherited =
          shards.stage().components().stream().filter(restoredComponents::contains).toList();
      if (!inherited.isEmpty()) {
        List<Integer> holders =
            inherited.stream().allMatch(pipeline::keepsSharding)
                ? shards.findLatestShards(context.getKeyRange())
                : shards.getLatestShards().toList();
        holders.forEach(shard -> replaced.add(new ShardId(stage, shard)));
      }
    }
    return replaced;
  }

  /** Returns whether all checkpoints are on this node, and starts the downloads of the others. */
  public boolean requestCheckpoints() {
    boolean areAvailable = true;
    for (FinalCheckpoint checkpoint : checkpoints) {
      areAvailable &= checkpoint.requestCheckpoint();
    }
    return areAvailable;
  }

  /** Returns whether no node offers one of the requested checkpoints. */
  public boolean hasUnavailableCheckpoint() {
    return checkpoints.stream().anyMatch(FinalCheckpoint::isUnavailable);
  }

  public void discardCorruptCheckpoints() {
    checkpoints.forEach(FinalCheckpoint::discardCorruptCopy);
  }

  /**
   * Returns the slices that open all checkpoints, and then start and run {@code restorer}. The runs
   * of several predecessors are verified first. Otherwise one corrupt replica of each, on different
   * nodes, would corrupt all replicas of this shard, and the intact copies would be retired.
   */
  public SlicedIo readCheckpoints(SlicedIo.ItemPart<InheritedState> restorer) {
    List<InheritedState.Snapshot> snapshots = new ArrayList<>();
    // Opened at once, because another successor may discard a copy between two slices.
    List<SlicedIo> openings =
        checkpoints.stream()
            .map(checkpoint -> checkpoint.openSnapshot(checkpoints.size() > 1, snapshots::add))
            .toList();
    return SlicedIo.forEach(openings, opening -> opening)
        .andThen(
            () ->
                restorer
                    .start(createState.apply(snapshots))
                    .onCorruption(fileName -> reportCorruptRun(snapshots, fileName)));
  }

  /**
   * Any phase of a restore can read the runs of all {@code snapshots}. Unless the copy with the
   * corrupt run is discarded, each further restore would fail at the same block. The other copies
   * must stay, because they can be the last intact replicas of their shards.
   */
  private static void reportCorruptRun(List<InheritedState.Snapshot> snapshots, String fileName) {
    if (RunFileName.parseName(fileName) != null) {
      snapshots.forEach(snapshot -> snapshot.onCorruption().accept(fileName));
    }
  }
}
