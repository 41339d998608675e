package io.sealflow.worker;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.protocol.seal.SealStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Metadata that each node follows with a lag, and the most eager truncation that is allowed. */
final class FakeControlPlane {
  private final ClusterMetadata metadata = new ClusterMetadata();
  private final List<MetadataDelta> deltas = new ArrayList<>();

  ClusterMetadata getMetadata() {
    return metadata;
  }

  ClusterMetadata followMetadata(EventLoop loop) {
    ClusterMetadata copy = new ClusterMetadata();
    copy.installSnapshot(metadata.createSnapshot(MetadataScope.NODE));
    loop.scheduleRepeating(
        Duration.ofMillis(loop.getRandom().nextInt(5, 40)),
        () -> {
          for (long version = copy.getVersion(); version < deltas.size(); version++) {
            copy.applyDelta(version + 1, deltas.get((int) version));
          }
        });
    return copy;
  }

  void putRecord(MetadataRecord record) {
    commitDelta(new MetadataDelta(List.of(record), List.of(), null, 0));
  }

  void addStep(SealStep.SourceAdvance advance) {
    SealStep step = new SealStep(metadata.getLastStep() + 1, List.of(advance));
    commitDelta(new MetadataDelta(List.of(), List.of(), step, 0));
  }

  boolean isUsable(ShardStatus.@Nullable Checkpoint checkpoint) {
    if (checkpoint == null) {
      return false;
    }
    for (GroupOffsets input : checkpoint.inputs()) {
      long[] truncated = metadata.getTruncation(input.group()).offsets();
      if (IntStream.range(0, truncated.length).anyMatch(i -> input.getOffset(i) < truncated[i])) {
        return false;
      }
    }
    return true;
  }

  /**
   * Truncates behind two usable checkpoints of every shard.
   *
   * @param limits the offsets that the sinks' readers and the ends of the logs allow
   */
  void truncateLogs(List<ShardStatus> statuses, Map<LogGroup, long[]> limits) {
    long trimmedStep = metadata.getLastStep();
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      boolean readsSteps =
          !FakePipeline.TOPOLOGY.stages().get(placement.stage()).stepSources().isEmpty();
      List<ShardStatus.Checkpoint> checkpoints =
          statuses.stream()
              .filter(s -> s.stage() == placement.stage() && s.shard() == placement.shard())
              .map(ShardStatus::checkpoint)
              .filter(this::isUsable)
              .filter(c -> !readsSteps || c.appliedStep() >= metadata.getTrimmedStep())
              .sorted(Comparator.comparingLong(FakeControlPlane::getProgress).reversed())
              .limit(2)
              .toList();
      if (checkpoints.size() < 2) {
        return;
      }
      for (ShardStatus.Checkpoint checkpoint : checkpoints) {
        trimmedStep = readsSteps ? Math.min(trimmedStep, checkpoint.appliedStep()) : trimmedStep;
        for (GroupOffsets input : checkpoint.inputs()) {
          long[] limit = limits.get(input.group());
          Arrays.setAll(limit, index -> Math.min(limit[index], input.getOffset(index)));
        }
      }
    }
    List<MetadataRecord> records = new ArrayList<>();
    limits.forEach((group, offsets) -> records.add(new Truncation(group, offsets)));
    commitDelta(new MetadataDelta(records, List.of(), null, trimmedStep));
  }

  private static long getProgress(ShardStatus.Checkpoint checkpoint) {
    return checkpoint.inputs().stream()
        .flatMapToLong(input -> Arrays.stream(input.offsets()))
        .filter(offset -> offset != Long.MAX_VALUE)
        .sum();
  }

  private void commitDelta(MetadataDelta delta) {
    deltas.add(delta);
    metadata.applyDelta(deltas.size(), delta);
  }
}
