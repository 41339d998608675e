package io.sealflow.protocol.lookup;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.topology.Sink;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a replica of a table has applied. Two replicas at one position give the same answers.
 *
 * @param history metadata that has the applied steps and expiry
 * @param version the pipeline version; all logs of earlier ones are applied
 * @param offsets for each output of the sink in that version, the next offset by log index
 */
public record TablePosition(HistoryPosition history, int version, List<long[]> offsets) {
  /** The position that every replica has reached. */
  public static final TablePosition START =
      new TablePosition(HistoryPosition.UNKNOWN, 0, List.of());

  public long getOffset(int outputIndex, int logIndex) {
    return outputIndex < offsets.size() && logIndex < offsets.get(outputIndex).length
        ? offsets.get(outputIndex)[logIndex]
        : 0;
  }

  /** Returns whether all entries before {@code other} precede this position. */
  public boolean hasEntriesOf(TablePosition other) {
    if (version != other.version) {
      return version > other.version;
    }
    for (int outputIndex = 0; outputIndex < other.offsets.size(); outputIndex++) {
      long[] otherOffsets = other.offsets.get(outputIndex);
      for (int logIndex = 0; logIndex < otherOffsets.length; logIndex++) {
        if (getOffset(outputIndex, logIndex) < otherOffsets[logIndex]) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns whether {@code metadata} shows that this position of the table of {@code sinkName} is
   * lost. Logs advance without a metadata version, so a restore can lose only its offsets.
   */
  public boolean isLost(ClusterMetadata metadata, String sinkName) {
    return history.hasDiverged(metadata)
        || ArchiveRestore.listSince(metadata, history).stream()
            .anyMatch(
                restore ->
                    version > restore.pipelineVersion()
                        || !restore.containsPositions(getLogPositions(metadata, sinkName)));
  }

  private List<LogPosition> getLogPositions(ClusterMetadata metadata, String sinkName) {
    Sink sink =
        offsets.isEmpty() ? null : metadata.getVersions().getVersion(version).findSink(sinkName);
    List<Integer> outputs = sink == null ? List.of() : sink.outputs();
    List<LogPosition> positions = new ArrayList<>();
    for (int outputIndex = 0;
        outputIndex < Math.min(outputs.size(), offsets.size());
        outputIndex++) {
      LogGroup group = new LogGroup(LogGroup.Kind.OUTPUT, outputs.get(outputIndex));
      for (int logIndex = 0; logIndex < offsets.get(outputIndex).length; logIndex++) {
        positions.add(new LogPosition(group.getLog(logIndex), getOffset(outputIndex, logIndex)));
      }
    }
    return positions;
  }

  public boolean hasReached(TablePosition other) {
    return history.version() >= other.history.version() && hasEntriesOf(other);
  }

  /** Returns the least position that has reached both this one and {@code other}. */
  public TablePosition mergeWith(TablePosition other) {
    if (hasReached(other)) {
      return this;
    }
    HistoryPosition latest = history.version() >= other.history.version() ? history : other.history;
    if (version != other.version) {
      TablePosition later = version > other.version ? this : other;
      return new TablePosition(latest, later.version, later.offsets);
    }
    return new TablePosition(
        latest,
        version,
        IntStream.range(0, offsets.size())
            .mapToObj(
                index -> GroupPosition.getMaxOffsets(offsets.get(index), other.offsets.get(index)))
            .toList());
  }
}
