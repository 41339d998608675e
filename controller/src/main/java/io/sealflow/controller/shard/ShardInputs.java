package io.sealflow.controller.shard;

import io.sealflow.protocol.control.ShardStatus.Checkpoint;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The logs and steps that one shard reads, as the components of a vector. Checkpoints and
 * truncation offsets are compared as such vectors.
 */
final class ShardInputs {
  private final List<LogId> logs;
  private final boolean readsSteps;

  ShardInputs(Topology topology, LogLocator locator, int stageIndex, int shard) {
    Stage stage = topology.stages().get(stageIndex);
    Set<LogId> readLogs = new LinkedHashSet<>();
    for (int feed : stage.feeds()) {
      LogGroup origin = topology.feeds().get(feed).origin();
      IntStream.range(0, locator.getLogCount(origin))
          .filter(logIndex -> stage.readsLog(shard, logIndex))
          .mapToObj(origin::getLog)
          .forEach(readLogs::add);
    }
    if (stage.mode().readsCuts()) {
      readLogs.add(new LogGroup(LogGroup.Kind.CUTS, stageIndex).getLog(0));
    }
    if (stage.mode().hasWrittenOutputs()) {
      for (int output : stage.outputs()) {
        readLogs.add(new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(shard));
      }
    }
    logs = List.copyOf(readLogs);
    readsSteps = !stage.stepSources().isEmpty();
  }

  /** Returns the logs, in the order of the vector's components. The step follows them. */
  List<LogId> getLogs() {
    return logs;
  }

  boolean readsSteps() {
    return readsSteps;
  }

  long[] getTruncationVector(ClusterMetadata metadata) {
    long[] vector = new long[logs.size() + 1];
    Truncation truncation = null;
    for (int index = 0; index < logs.size(); index++) {
      LogId log = logs.get(index);
      if (truncation == null || !truncation.group().equals(log.group())) {
        truncation = metadata.getTruncation(log.group());
      }
      vector[index] = truncation.getOffset(log.index());
    }
    vector[logs.size()] = readsSteps ? metadata.getTrimmedStep() : 0;
    return vector;
  }

  /** Returns where a replica resumes; without a checkpoint, at the start of everything. */
  long[] getCheckpointVector(@Nullable Checkpoint checkpoint) {
    long[] vector = new long[logs.size() + 1];
    if (checkpoint == null) {
      return vector;
    }
    for (int index = 0; index < logs.size(); index++) {
      vector[index] = GroupOffsets.getMinOffset(checkpoint.inputs(), logs.get(index));
    }
    vector[logs.size()] = checkpoint.appliedStep();
    return vector;
  }

  /** Converts a vector from the time when the shard read {@code earlierLogs}; new logs are at 0. */
  long[] convertVector(long[] earlierVector, List<LogId> earlierLogs) {
    Map<LogId, Long> offsets = new HashMap<>();
    earlierLogs.forEach(log -> offsets.put(log, earlierVector[offsets.size()]));
    long[] vector = new long[logs.size() + 1];
    for (int index = 0; index < logs.size(); index++) {
      vector[index] = offsets.getOrDefault(logs.get(index), 0L);
    }
    vector[logs.size()] = earlierVector[earlierLogs.size()];
    return vector;
  }

  /** Returns whether everything that a replica reads after {@code checkpoint} is retained. */
  static boolean isUsable(long[] checkpoint, long[] truncation) {
    return IntStream.range(0, checkpoint.length).allMatch(i -> checkpoint[i] >= truncation[i]);
  }
}
