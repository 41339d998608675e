package io.sealflow.controller.replacement;

import static io.sealflow.protocol.id.Replication.QUORUM;
import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.StageHandover;
import io.sealflow.protocol.topology.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Frees what ended shards hold: their checkpoints once their successors have their own, and each
 * shard once its output logs are truncated to their ends.
 */
public final class VersionRetirer {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ShardReports reports;
  private boolean isCommitting;

  public VersionRetirer(LeaderContext context, ShardReports reports) {
    this.context = context;
    this.reports = reports;
    metadata = context.getMetadata();
    context.getLoop().scheduleRepeating(PERIOD, this::retireVersions);
  }

  /** Retires the version before the active one, if it is still handing over its state. */
  static void retirePreviousVersion(ClusterMetadata metadata, Transaction transaction) {
    if (metadata.getHandover() != null) {
      PipelineVersions versions = metadata.getVersions();
      PipelineVersion previous = versions.getVersion(versions.getActive().number() - 1);
      transaction.put(previous.createRetiredRecord(versions.getActive()));
    }
  }

  private void retireVersions() {
    if (isCommitting || metadata.getDeployment() == null) {
      return;
    }
    Transaction transaction = context.getStore().beginTransaction();
    List<ShardPlacement> active = metadata.getActivePlacements();
    if (metadata.getHandover() != null
        && active.stream().allMatch(placement -> reports.countCheckpoints(placement) >= QUORUM)) {
      retirePreviousVersion(metadata, transaction);
      transaction.delete(Handover.KEY);
      active.forEach(placement -> transaction.require(placement.getKey()));
    }
    endStageHandovers(active, transaction);
    deleteEmptyShards(transaction);
    if (!transaction.isEmpty()) {
      isCommitting = true;
      context.getStore().commit(transaction, _ -> isCommitting = false);
    }
  }

  private void endStageHandovers(List<ShardPlacement> active, Transaction transaction) {
    for (StageHandover handover :
        metadata.getRecords(RecordKey.Kind.STAGE_HANDOVER, StageHandover.class)) {
      List<ShardPlacement> children =
          active.stream().filter(placement -> placement.stage() == handover.stage()).toList();
      if (handover.keepsParents()
          && children.stream().allMatch(child -> reports.countCheckpoints(child) >= QUORUM)) {
        transaction.put(new StageHandover(handover.stage(), handover.starts(), false));
        children.forEach(child -> transaction.require(child.getKey()));
      }
    }
  }

  private void deleteEmptyShards(Transaction transaction) {
    PipelineVersions versions = metadata.getVersions();
    List<ShardPlacement> retired =
        metadata.getShardPlacements().stream()
            .filter(
                each ->
                    metadata.getShardState(each.stage(), each.shard())
                        == PipelineVersion.State.RETIRED)
            .toList();
    if (retired.isEmpty()) {
      return;
    }
    Map<LogId, Long> ends =
        versions.getOutputEnds().stream().collect(Collectors.toMap(LogEnd::log, LogEnd::offset));
    for (ShardPlacement placement : retired) {
      Stage stage = versions.topology().stages().get(placement.stage());
      if (stage.mode().hasWrittenOutputs()
          || stage.outputs().stream()
              .map(output -> new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(placement.shard()))
              .allMatch(
                  log -> metadata.getTruncationOffset(log) >= requireNonNull(ends.get(log)))) {
        transaction.delete(placement.getKey());
      }
    }
  }
}
