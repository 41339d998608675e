package io.sealflow.protocol.metadata;

import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Locates written logs by their segments and computed logs by the placement of their shard. */
final class MetadataLogLocator implements LogLocator {
  private final ClusterMetadata metadata;
  private final @Nullable String zone;

  MetadataLogLocator(ClusterMetadata metadata, @Nullable String zone) {
    this.metadata = metadata;
    this.zone = zone;
  }

  @Override
  public int getLogCount(LogGroup group) {
    Topology topology = metadata.getTopology();
    if (topology == null) {
      return 0;
    }
    return switch (group.kind()) {
      case SOURCE -> metadata.getProducerSet(group.index()).producerCount();
      case OUTPUT -> metadata.getVersions().getWriters(group).getLogCount();
      case CUTS -> 1;
    };
  }

  @Override
  public OptionalLong findEndOffset(LogId log) {
    LogEnd end =
        isOutput(log.group())
            ? metadata.getVersions().getWriters(log.group()).findLogEnd(log)
            : null;
    return end == null ? OptionalLong.empty() : OptionalLong.of(end.offset());
  }

  @Override
  public int getGenerationEnd(LogGroup group, int firstIndex) {
    return isOutput(group)
        ? metadata.getVersions().getWriters(group).getSiblings(firstIndex).end()
        : getLogCount(group);
  }

  private boolean isOutput(LogGroup group) {
    return group.kind() == LogGroup.Kind.OUTPUT && metadata.getDeployment() != null;
  }

  @Override
  public List<Integer> getReplicaNodes(LogId log, long offset) {
    List<Integer> nodes = new ArrayList<>(getUnsortedNodes(log, offset));
    nodes.sort(Comparator.comparingInt(this::getRank));
    return nodes;
  }

  @Override
  public long getPlacementEnd(LogId log, long offset) {
    WrittenLog.Segment segment = metadata.getWrittenLog(log).findSegment(offset);
    return segment == null ? offset + 1 : segment.endOffset();
  }

  @Override
  public List<Integer> getLastReplicaNodes(LogId log) {
    WrittenLog.Segment segment = findLastSegment(log);
    return segment == null ? getUnsortedNodes(log, 0) : segment.getNodeIds();
  }

  @Override
  public WrittenLog.@Nullable Segment findLastSegment(LogId log) {
    List<WrittenLog.Segment> segments = metadata.getWrittenLog(log).segments();
    return segments.isEmpty() ? null : segments.get(segments.size() - 1);
  }

  @Override
  public long getShardPlacementVersion(LogId log) {
    Topology topology = metadata.getTopology();
    return topology != null && topology.hasComputedLogs(log.group())
        ? metadata.getRecordVersion(
            ShardPlacement.getKey(getStage(topology, log.group()), log.index()))
        : 0;
  }

  @Override
  public List<Integer> getWriterNodes(LogId log) {
    return isOutput(log.group())
        ? metadata.getShardNodes(
            getStage(metadata.getVersions().topology(), log.group()), log.index())
        : List.of();
  }

  @Override
  public long getPlacementVersion(LogId log) {
    return metadata.getPlacementVersion(log);
  }

  @Override
  public long getTruncationOffset(LogId log) {
    return metadata.getTruncationOffset(log);
  }

  private List<Integer> getUnsortedNodes(LogId log, long offset) {
    Topology topology = metadata.getTopology();
    if (topology != null && log.group().kind() == LogGroup.Kind.OUTPUT) {
      int stage = getStage(topology, log.group());
      if (!topology.stages().get(stage).mode().hasWrittenOutputs()) {
        return metadata.getShardNodes(stage, log.index());
      }
    }
    return metadata.getWrittenLog(log).getReplicaNodes(offset);
  }

  private static int getStage(Topology topology, LogGroup outputGroup) {
    return topology.outputs().get(outputGroup.index()).stage();
  }

  private int getRank(int nodeId) {
    NodeRecord node = metadata.getNode(nodeId);
    if (node == null || !node.live()) {
      return 2;
    }
    return node.spec().zone().equals(zone) ? 0 : 1;
  }
}
