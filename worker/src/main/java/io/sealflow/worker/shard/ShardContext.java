package io.sealflow.worker.shard;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.SkippedRecords;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Message;
import java.util.List;

/** The environment of one shard replica. */
public record ShardContext(
    NodeContext node,
    ClusterMetadata metadata,
    Feeds feeds,
    Topology topology,
    ShardId id,
    Listener listener) {
  /** The owner of the replica. */
  public interface Listener {
    /** The replica may have work to do. */
    void onReady();

    /** The replica's output to {@code log} differs from that of its peers or of an earlier run. */
    void onDiverged(LogId log, String detail);
  }

  public Stage getStage() {
    return topology.stages().get(id.stage());
  }

  public PipelineVersion getVersion() {
    return metadata.getVersions().getVersionOfStage(id.stage());
  }

  public List<SkippedRecords.Decision> getSkipDecisions() {
    return SkippedRecords.getDecisions(metadata, id.stage(), id.shard());
  }

  /** Identifies the computation to which the shard's checkpoints belong. */
  public String getFingerprint() {
    return getFingerprint(getSkipDecisions().size());
  }

  /** Returns the fingerprint after the first {@code skipCount} decisions to skip a record. */
  public String getFingerprint(int skipCount) {
    return getVersion().fingerprint() + (skipCount == 0 ? "" : "+" + skipCount);
  }

  public LogId getOutputLog(int output) {
    return new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(id.shard());
  }

  public List<LogId> getOutputLogs() {
    return getStage().outputs().stream().map(this::getOutputLog).toList();
  }

  public LogGroup getCutGroup() {
    return new LogGroup(LogGroup.Kind.CUTS, id.stage());
  }

  public boolean readsSteps() {
    return !getStage().stepSources().isEmpty();
  }

  public Frontier getInitialFrontier() {
    return new Frontier(
        getStage().feeds().stream()
            .map(feed -> GroupPosition.atStart(topology.feeds().get(feed).origin()))
            .toList(),
        0,
        0);
  }

  public List<Integer> getReplicaNodes() {
    return metadata.getShardNodes(id.stage(), id.shard());
  }

  /** Returns the other nodes that run the shard. */
  public List<Integer> getPeerNodes() {
    return getReplicaNodes().stream().filter(nodeId -> nodeId != node.node().id()).toList();
  }

  public void sendMessage(int nodeId, Message message) {
    node.network().getPeer(nodeId).send(message);
  }

  /** Returns start offsets for a subscription to the single log {@code logIndex}. */
  public static long[] createOffsets(int logIndex, long offset) {
    long[] offsets = new long[logIndex + 1];
    offsets[logIndex] = offset;
    return offsets;
  }

  /** Names the shard and its components, for logs and alarms. */
  public String getDescription() {
    return "shard %d of stage %s (components %s)"
        .formatted(id.shard(), getStage().name(), String.join(", ", getStage().components()));
  }
}
