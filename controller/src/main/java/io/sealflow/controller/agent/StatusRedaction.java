package io.sealflow.controller.agent;

import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ClusterStatus.PendingStep;
import io.sealflow.protocol.control.ClusterStatus.SourceStatus;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes records, seal keys and failure texts from the status for a consumer that is limited to
 * sinks. It keeps the offsets and steps by which {@code consume} waits for saved input.
 */
public final class StatusRedaction {
  private static final String ALARM =
      "the replica has stopped; 'sealflow cluster status' shows why";

  private StatusRedaction() {}

  public static ClusterStatus redactFor(Principal reader, ClusterStatus status) {
    if (!reader.isLimitedToSinks()) {
      return status;
    }
    return new ClusterStatus(
        status.leaderId(),
        status.nodes(),
        status.missingNodes(),
        status.deployment(),
        status.pipelineVersion(),
        null,
        status.placements(),
        status.parentEnds(),
        status.sources().stream().map(StatusRedaction::redactSource).toList(),
        status.lastStep(),
        status.alarms().stream()
            .map(
                alarm ->
                    new ClusterStatus.Alarm(
                        alarm.stage(), alarm.shard(), alarm.nodeId(), ALARM, alarm.isDiverged()))
            .toList(),
        status.featureLevel());
  }

  static List<ShardStatus> redactFor(Principal reader, List<ShardStatus> shards) {
    return reader.isLimitedToSinks()
        ? shards.stream().map(StatusRedaction::redactShard).toList()
        : shards;
  }

  private static SourceStatus redactSource(SourceStatus source) {
    return new SourceStatus(
        source.lastStep(),
        redactStep(source.pendingStep()),
        source.openSegments(),
        source.logs(),
        source.readLimits());
  }

  /** Without the keys, the reader has to wait until no step is pending at all. */
  private static @Nullable PendingStep redactStep(@Nullable PendingStep step) {
    return step == null || (step.closable().isUniform() && step.closed().isUniform())
        ? step
        : new PendingStep(SealMap.FULL, SealMap.EMPTY);
  }

  private static ShardStatus redactShard(ShardStatus shard) {
    return new ShardStatus(
        shard.stage(),
        shard.shard(),
        shard.inputs(),
        shard.appliedStep(),
        shard.outputs(),
        shard.committedInput(),
        shard.hasPendingWork(),
        shard.checkpoint(),
        shard.rebuildProgress(),
        shard.busyNanos(),
        null,
        shard.alarm() == null ? null : ALARM,
        null,
        List.of(),
        false,
        0,
        shard.isDeferringInput(),
        shard.stepSliceCount(),
        shard.isDiverged());
  }
}
