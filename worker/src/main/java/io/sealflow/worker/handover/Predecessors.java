package io.sealflow.worker.handover;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The shards of the previous version from whose final checkpoints a new shard takes its state. */
public final class Predecessors {
  private final Set<String> restoredComponents;
  private final Map<String, SealMap> closedSources = new TreeMap<>();
  private final List<FinalCheckpoint> checkpoints = new ArrayList<>();

  /** Finds the predecessors. The previous version must be handing over its state. */
  public Predecessors(
      ShardContext context,
      CompiledPipeline pipeline,
      Function<ShardId, FinalCheckpoint> finalCheckpoints) {
    var handover = Objects.requireNonNull(context.metadata().getHandover());
    closedSources.putAll(handover.closedSources());
    restoredComponents =
        context.getStage().components().stream()
            .filter(
                name -> handover.components().getOrDefault(name, ComponentStart.EMPTY).isRestored())
            .collect(Collectors.toSet());
    ShardRange keys = new ShardRange(context.id().shard(), context.getStage().shardCount());
    PipelineVersions versions = context.metadata().getVersions();
    PipelineVersion previous = versions.getVersion(context.getVersion().number() - 1);
    for (int stageId = previous.stages().start(); stageId < previous.stages().end(); stageId++) {
      Stage stage = versions.topology().stages().get(stageId);
      List<String> inherited =
          stage.components().stream().filter(restoredComponents::contains).toList();
      boolean keepsSharding = inherited.stream().allMatch(pipeline::keepsSharding);
      for (int shard = 0; shard < stage.shardCount() && !inherited.isEmpty(); shard++) {
        if (!keepsSharding || keys.overlaps(new ShardRange(shard, stage.shardCount()))) {
          checkpoints.add(finalCheckpoints.apply(new ShardId(stageId, shard)));
        }
      }
    }
  }

  /** Returns whether all checkpoints are on this node, and starts the downloads of the others. */
  public boolean requestCheckpoints() {
    boolean areAvailable = true;
    for (FinalCheckpoint checkpoint : checkpoints) {
      areAvailable &= checkpoint.requestCheckpoint();
    }
    return areAvailable;
  }

  public void discardCorruptCheckpoints() {
    checkpoints.forEach(FinalCheckpoint::discardCorruptCopy);
  }

  /** Returns the slices that open all checkpoints, and then start and run {@code restorer}. */
  public SlicedIo readCheckpoints(SlicedIo.ItemPart<InheritedState> restorer) {
    List<InheritedState.Snapshot> snapshots = new ArrayList<>();
    return SlicedIo.forEach(checkpoints, checkpoint -> checkpoint.openSnapshot(snapshots::add))
        .andThen(
            () -> restorer.start(new InheritedState(snapshots, restoredComponents, closedSources)));
  }
}
