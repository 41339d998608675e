package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.ShardRepairCheck;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.archive.ArchiveMessages.CheckpointResult;
import io.sealflow.protocol.archive.ArchiveMessages.CheckpointTask;
import io.sealflow.protocol.archive.ArchivedCheckpoint;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.wire.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent checkpoint of each active shard in the archive. It runs beside the restore points,
 * which take the latest complete copy, so a large checkpoint does not delay them.
 */
final class CheckpointCopier {
  private static final RecordCodec<ShardStatus.Checkpoint> POSITION_CODEC =
      RecordCodec.of(ShardStatus.Checkpoint.class);

  /** A replica whose checkpoints stay behind both peers' for this long is no longer the source. */
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(60).toNanos();

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int LASTING_FAILURE_COUNT = 30;
  private static final long LARGE_STATE_BYTES = 256 << 20;
  private static final int NO_NODE = -1;

  private static final class Shard {
    @Nullable ArchivedCheckpoint latest;

    /** The files that need no upload; those of {@link #latest} unless that has been discarded. */
    List<ArchivedCheckpoint.File> files = List.of();

    byte[] copiedPosition = {};
    int preferredNode = NO_NODE;
    int failureCount;
    long currentNanos;
    long checkedNanos = Long.MIN_VALUE;
    boolean isUploading;
    @Nullable String failure;
  }

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ShardReports reports;
  private final UploadClient uploads;
  private final Map<RecordKey, Shard> shards = new TreeMap<>();

  CheckpointCopier(
      LeaderContext context,
      ShardReports reports,
      UploadClient uploads,
      List<ArchivedCheckpoint> archived) {
    this.context = context;
    this.reports = reports;
    this.uploads = uploads;
    metadata = context.getMetadata();
    archived.forEach(checkpoint -> setLatest(getShard(checkpoint.getShardKey()), checkpoint));
  }

  /** Returns the latest copies from which their shards can resume. */
  List<ArchivedCheckpoint> getUsableCheckpoints() {
    discardOutdatedCopies();
    return shards.values().stream().flatMap(shard -> Stream.ofNullable(shard.latest)).toList();
  }

  @Nullable ArchivedCheckpoint findCheckpoint(RecordKey shardKey) {
    Shard shard = shards.get(shardKey);
    return shard == null ? null : shard.latest;
  }

  /** Returns the objects that a later restore point may name. */
  Stream<String> streamKeys() {
    return shards.values().stream()
        .flatMap(shard -> shard.files.stream())
        .flatMap(file -> file.contents().streamKeys());
  }

  /** Returns whether the upload for a shard without a usable copy runs, and has not failed yet. */
  boolean isUploadingFirstCopy() {
    return shards.values().stream()
        .anyMatch(shard -> shard.latest == null && shard.isUploading && shard.failureCount == 0);
  }

  /** Returns why the uploads of a shard keep failing, if those of any do. */
  Optional<String> findLastingFailure() {
    return shards.values().stream()
        .filter(shard -> shard.failureCount >= LASTING_FAILURE_COUNT)
        .flatMap(shard -> Stream.ofNullable(shard.failure))
        .findFirst();
  }

  void handleMissingObjects(Set<String> keys) {
    shards
        .values()
        .removeIf(
            shard ->
                shard.files.stream()
                    .flatMap(file -> file.contents().streamKeys())
                    .anyMatch(keys::contains));
  }

  void startUploads() {
    for (ShardPlacement placement : metadata.getActivePlacements()) {
      Shard shard = getShard(placement.getKey());
      if (shard.isUploading
          || (shard.latest != null && !reports.hasNewCheckpoint(placement, shard.checkedNanos))) {
        continue;
      }
      shard.checkedNanos = context.getLoop().getMonotonicNanos();
      Map<Integer, ShardStatus.Checkpoint> positions = reports.getUsableCheckpoints(placement);
      if (!positions.isEmpty() && !awaitsPreferredNode(shard, positions)) {
        int nodeId = selectNode(shard, positions, placement.stage() + placement.shard());
        byte[] position = encodePosition(placement, requireNonNull(positions.get(nodeId)));
        if (shard.latest == null || !Arrays.equals(position, shard.copiedPosition)) {
          startUpload(shard, placement, nodeId);
        }
      }
    }
  }

  /** A restart takes less time than the upload of a large state from another node. */
  private boolean awaitsPreferredNode(Shard shard, Map<Integer, ShardStatus.Checkpoint> positions) {
    return shard.latest != null
        && shard.preferredNode != NO_NODE
        && !positions.containsKey(shard.preferredNode)
        && shard.files.stream().mapToLong(file -> file.contents().sizeBytes()).sum()
            > LARGE_STATE_BYTES
        && context.getLoop().getMonotonicNanos() - shard.currentNanos < MAX_LAG_NANOS;
  }

  /** Replicas have different files, so a change of the node uploads the whole state. */
  private int selectNode(Shard shard, Map<Integer, ShardStatus.Checkpoint> positions, int hash) {
    long nowNanos = context.getLoop().getMonotonicNanos();
    ShardStatus.Checkpoint preferred = positions.get(shard.preferredNode);
    List<Integer> candidates = new ArrayList<>(positions.keySet());
    if (preferred != null) {
      candidates.removeIf(node -> sumOffsets(positions.get(node)) <= sumOffsets(preferred));
      shard.currentNanos = candidates.size() < Replication.QUORUM ? nowNanos : shard.currentNanos;
    }
    if (preferred == null || nowNanos - shard.currentNanos > MAX_LAG_NANOS) {
      shard.preferredNode =
          candidates.get(
              (hash + shard.failureCount / Replication.REPLICA_COUNT) % candidates.size());
      shard.currentNanos = nowNanos;
    }
    return shard.preferredNode;
  }

  private static long sumOffsets(ShardStatus.@Nullable Checkpoint position) {
    return requireNonNull(position).inputs().stream()
        .flatMapToLong(input -> Arrays.stream(input.offsets()))
        .filter(offset -> offset != Long.MAX_VALUE)
        .sum();
  }

  private byte[] encodePosition(ShardPlacement placement, ShardStatus.Checkpoint position) {
    Stage stage = metadata.getVersions().topology().stages().get(placement.stage());
    return POSITION_CODEC.encode(
        stage.stepSources().isEmpty()
            ? new ShardStatus.Checkpoint(position.inputs(), 0)
            : position);
  }

  private void startUpload(Shard shard, ShardPlacement placement, int nodeId) {
    shard.isUploading = true;
    var task = new CheckpointTask(placement.stage(), placement.shard(), shard.files);
    // The result is stored at once, so that no deletion sees it as neither running nor named.
    Futures.consumeOutcome(
        uploads
            .runTask(nodeId, task, CheckpointResult.class)
            .thenAccept(result -> setLatest(shard, result.checkpoint())),
        context.getLoop(),
        _ -> {
          shard.isUploading = false;
          shard.failure = null;
          shard.failureCount = 0;
        },
        failure -> {
          context.getLoop().schedule(RETRY_DELAY, () -> shard.isUploading = false);
          shard.failure = failure.getMessage();
          shard.checkedNanos = Long.MIN_VALUE;
          if (++shard.failureCount % Replication.REPLICA_COUNT == 0) {
            shard.preferredNode = NO_NODE;
          }
        });
  }

  private void setLatest(Shard shard, ArchivedCheckpoint checkpoint) {
    shard.latest = checkpoint;
    shard.files = checkpoint.files();
    shard.copiedPosition = POSITION_CODEC.encode(checkpoint.position());
    shard.preferredNode = checkpoint.nodeId();
  }

  private Shard getShard(RecordKey key) {
    return shards.computeIfAbsent(
        key,
        _ -> {
          Shard shard = new Shard();
          shard.currentNanos = context.getLoop().getMonotonicNanos();
          return shard;
        });
  }

  private void discardOutdatedCopies() {
    shards
        .keySet()
        .retainAll(
            metadata.getActivePlacements().stream()
                .map(ShardPlacement::getKey)
                .collect(Collectors.toSet()));
    for (Shard shard : shards.values()) {
      ArchivedCheckpoint copy = shard.latest;
      if (copy != null
          && (copy.decisionCount()
                  != PoisonDecisions.getDecisions(metadata, copy.stage(), copy.shard()).size()
              || !ShardRepairCheck.canResume(
                  metadata, copy.stage(), copy.shard(), copy.position()))) {
        shard.latest = null;
      }
    }
  }
}
