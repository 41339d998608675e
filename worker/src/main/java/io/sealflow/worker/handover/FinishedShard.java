package io.sealflow.worker.handover;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A replica of a shard that has ended. It only stores, repairs and serves its computed output logs.
 */
public final class FinishedShard {
  private final ShardContext context;
  private final List<OutputLog> logs = new ArrayList<>();
  private final List<LogPosition> ends = new ArrayList<>();

  /**
   * Opens the logs at the ends that the metadata records.
   *
   * @param committedOffsets for each output, the offset below which the local entries are committed
   */
  public FinishedShard(ShardContext context, ComputedLogs computedLogs, long[] committedOffsets) {
    this.context = context;
    for (LogId log : context.getOutputLogs()) {
      LogEnd end =
          Stream.concat(
                  context.getShards().streamLogEnds(), context.getVersion().outputEnds().stream())
              .filter(candidate -> candidate.log().equals(log))
              .findFirst()
              .orElseThrow();
      if (!context.getStage().mode().hasWrittenOutputs()) {
        OutputPosition position = new OutputPosition(end.offset(), end.hash());
        logs.add(computedLogs.openEndedLog(context, log, committedOffsets[ends.size()], position));
      }
      ends.add(new LogPosition(log, end.offset()));
    }
  }

  public ShardStatus getStatus() {
    boolean isComplete = logs.stream().allMatch(OutputLog::isComplete);
    return new ShardStatus(
        context.id().stage(),
        context.id().shard(),
        List.of(),
        context.metadata().getLastStep(),
        ends,
        null,
        !isComplete,
        null,
        isComplete ? 0 : 1 + logs.stream().mapToLong(OutputLog::getRepairedEntryCount).sum(),
        0,
        null,
        null);
  }

  public void close() {
    logs.forEach(OutputLog::close);
  }
}
