package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The entries and steps that must be retained for a replica to continue from a frontier. */
public final class ResumeOffsets {
  private ResumeOffsets() {}

  /** Returns the offsets; a log that the shard does not read gets {@link Long#MAX_VALUE}. */
  public static List<GroupOffsets> getOffsets(
      ShardContext context, Frontier frontier, List<OutputPosition> outputs) {
    Stage.Mode mode = context.getStage().mode();
    List<GroupOffsets> offsets = new ArrayList<>();
    for (GroupPosition feed : frontier.feeds()) {
      offsets.add(
          mode.readsOneLog()
              ? createShardOffsets(context, feed.group(), feed.getOffset(context.id().shard()))
              : new GroupOffsets(feed.group(), feed.offsets()));
    }
    if (mode.readsCuts()) {
      // A new sequencer continues from the last cut, so that one is always retained.
      long cutOffset = Math.max(0, frontier.cutOffset() - 1);
      offsets.add(new GroupOffsets(context.getCutGroup(), new long[] {cutOffset}));
    } else if (mode.hasWrittenOutputs()) {
      List<LogId> logs = context.getOutputLogs();
      for (int index = 0; index < logs.size(); index++) {
        offsets.add(
            createShardOffsets(context, logs.get(index).group(), outputs.get(index).offset()));
      }
    }
    return offsets;
  }

  /** Returns whether an entry or a step that follows the frontier may have been deleted. */
  public static boolean isExpired(
      ShardContext context, Frontier frontier, List<OutputPosition> outputs) {
    for (GroupOffsets offsets : getOffsets(context, frontier, outputs)) {
      long[] truncationOffsets = context.metadata().getTruncation(offsets.group()).offsets();
      for (int logIndex = 0; logIndex < truncationOffsets.length; logIndex++) {
        if (offsets.getOffset(logIndex) < truncationOffsets[logIndex]) {
          return true;
        }
      }
    }
    return context.readsSteps() && frontier.step() < context.metadata().getTrimmedStep();
  }

  private static GroupOffsets createShardOffsets(
      ShardContext context, LogGroup group, long offset) {
    long[] offsets = new long[context.getShards().getLogCount()];
    Arrays.fill(offsets, Long.MAX_VALUE);
    offsets[context.id().shard()] = offset;
    return new GroupOffsets(group, offsets);
  }
}
