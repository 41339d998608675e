package io.sealflow.worker.handover;

import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.LogTail;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.id.LogId;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A closed replica of a stage that the running replacement abandons. It reports what it has read,
 * and the entries from which the controllers derive the ends of its computed logs.
 */
public final class AbandonedShard {
  private final long[] committedOffsets;
  private @Nullable BarrierStatus status;

  /**
   * The replica's logs must be closed.
   *
   * @param committedOffsets for each output, the offset below which the local entries are committed
   */
  public AbandonedShard(
      ShardContext context, Journal journal, Frontier frontier, long[] committedOffsets) {
    this.committedOffsets = committedOffsets;
    List<GroupOffsets> inputs = frontier.getMaxOffsets();
    List<LogTail> tails = new ArrayList<>();
    if (!context.getStage().mode().hasWrittenOutputs()) {
      for (LogId log : context.getOutputLogs()) {
        tails.add(readTail(journal, log, committedOffsets[tails.size()]));
      }
    }
    journal.sync(
        () ->
            status =
                new BarrierStatus(
                    context.id().stage(),
                    context.id().shard(),
                    BarrierStatus.State.PAUSED,
                    inputs,
                    frontier.step(),
                    List.of(),
                    null,
                    tails));
  }

  private static LogTail readTail(Journal journal, LogId log, long committedOffset) {
    long firstOffset = Math.max(journal.getStartOffset(log), committedOffset - 1);
    long[] hashes =
        LongStream.range(firstOffset, journal.getEndOffset(log))
            .map(offset -> journal.getTag(log, offset, LogTail.ABSENT))
            .toArray();
    return new LogTail(log, committedOffset, firstOffset, hashes);
  }

  public long[] getCommittedOffsets() {
    return committedOffsets;
  }

  /** Returns null until the reported entries are durable. */
  public @Nullable BarrierStatus getStatus() {
    return status;
  }
}
