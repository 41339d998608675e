package io.sealflow.controller.shard;

import io.sealflow.protocol.control.ShardStatus.Checkpoint;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The logs and steps that one shard reads, as the components of a vector. Checkpoints and
 * truncation offsets are compared as such vectors. Every shard may read thousands of logs, so they
 * are handled as ranges.
 */
final class ShardInputs {
  /** The logs of {@code group} from {@code firstIndex} on, which are consecutive components. */
  private record LogRange(LogGroup group, int firstIndex, int logCount) {}

  private final List<LogRange> ranges;
  private final int logCount;
  private final boolean readsSteps;

  ShardInputs(Topology topology, LogLocator locator, int stageIndex, int shard) {
    Stage stage = topology.stages().get(stageIndex);
    Map<LogGroup, LogRange> rangesByGroup = new LinkedHashMap<>();
    for (int feed : stage.feeds()) {
      LogGroup origin = topology.feeds().get(feed).origin();
      rangesByGroup.put(
          origin,
          stage.mode().readsOneLog()
              ? new LogRange(origin, shard, 1)
              : new LogRange(origin, 0, locator.getLogCount(origin)));
    }
    if (stage.mode().readsCuts()) {
      LogGroup cuts = new LogGroup(LogGroup.Kind.CUTS, stageIndex);
      rangesByGroup.put(cuts, new LogRange(cuts, 0, 1));
    }
    if (stage.mode().hasWrittenOutputs()) {
      for (int output : stage.outputs()) {
        // In a cycle, a feed already reads all logs of the output.
        rangesByGroup.computeIfAbsent(
            new LogGroup(LogGroup.Kind.OUTPUT, output), group -> new LogRange(group, shard, 1));
      }
    }
    ranges = List.copyOf(rangesByGroup.values());
    logCount = ranges.stream().mapToInt(LogRange::logCount).sum();
    readsSteps = !stage.stepSources().isEmpty();
  }

  /** Returns the logs, in the order of the vector's components. The step follows them. */
  List<LogId> getLogs() {
    List<LogId> logs = new ArrayList<>();
    for (LogRange range : ranges) {
      for (int index = 0; index < range.logCount; index++) {
        logs.add(range.group.getLog(range.firstIndex + index));
      }
    }
    return logs;
  }

  long[] getTruncationVector(ClusterMetadata metadata) {
    return createVector(
        ranges.stream()
            .map(
                range ->
                    new GroupOffsets(range.group, metadata.getTruncation(range.group).offsets()))
            .toList(),
        readsSteps ? metadata.getTrimmedStep() : 0);
  }

  /** Returns where a replica resumes; without a checkpoint, at the start of everything. */
  long[] getCheckpointVector(@Nullable Checkpoint checkpoint) {
    return checkpoint == null
        ? createVector(List.of(), 0)
        : createVector(checkpoint.inputs(), checkpoint.appliedStep());
  }

  /** Converts a vector from the time when the shard read {@code earlierLogs}; new logs are at 0. */
  long[] convertVector(long[] earlierVector, List<LogId> earlierLogs) {
    Map<LogId, Long> offsets = new HashMap<>();
    earlierLogs.forEach(log -> offsets.put(log, earlierVector[offsets.size()]));
    List<LogId> logs = getLogs();
    long[] vector = new long[logCount + 1];
    for (int index = 0; index < logCount; index++) {
      vector[index] = offsets.getOrDefault(logs.get(index), 0L);
    }
    vector[logCount] = earlierVector[earlierLogs.size()];
    return vector;
  }

  /** Lowers {@code limits} to {@code vector}. */
  void lowerLimits(long[] vector, TruncationLimits limits) {
    int start = 0;
    for (LogRange range : ranges) {
      limits.lowerOffsets(
          range.group, range.firstIndex, Arrays.copyOfRange(vector, start, start + range.logCount));
      start += range.logCount;
    }
    if (readsSteps) {
      limits.lowerStep(vector[logCount]);
    }
  }

  /** Returns whether everything that a replica reads after {@code checkpoint} is retained. */
  static boolean isUsable(long[] checkpoint, long[] truncation) {
    for (int index = 0; index < checkpoint.length; index++) {
      if (checkpoint[index] < truncation[index]) {
        return false;
      }
    }
    return true;
  }

  /** Takes the least offset of a group that is listed several times, and 0 for an absent one. */
  private long[] createVector(List<GroupOffsets> groups, long step) {
    long[] vector = new long[logCount + 1];
    int start = 0;
    for (LogRange range : ranges) {
      boolean isListed = false;
      for (GroupOffsets offsets : groups) {
        if (offsets.group().equals(range.group)) {
          for (int index = 0; index < range.logCount; index++) {
            long offset = offsets.getOffset(range.firstIndex + index);
            vector[start + index] = isListed ? Math.min(vector[start + index], offset) : offset;
          }
          isListed = true;
        }
      }
      start += range.logCount;
    }
    vector[logCount] = step;
    return vector;
  }
}
