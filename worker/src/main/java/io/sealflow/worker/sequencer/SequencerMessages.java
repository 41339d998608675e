package io.sealflow.worker.sequencer;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.worker.shard.ShardId;
import java.util.List;

/** The messages of sequencers. */
public final class SequencerMessages implements MessageCatalog {
  /** States that the sender writes the cut logs {@code logs}. */
  @MessageType(id = 430)
  public record SequencerHeartbeat(List<LogId> logs) implements Message {}

  /**
   * States that a replica of {@code shard}, which is on a cycle, has applied the cuts below {@code
   * cutOffset} and has journal space for further records.
   */
  @MessageType(id = 431)
  public record CycleCredit(ShardId shard, long cutOffset) implements Message {}

  /**
   * Asks the replicas of {@code stage} on a node for a {@link CycleCredit}.
   *
   * @param isWindowFull whether they also report each cut that they apply in the next few ticks
   */
  @SinceRevision(CycleCreditRequest.FEATURE_LEVEL)
  @MessageType(id = 432)
  public record CycleCreditRequest(int stage, boolean isWindowFull) implements Message {
    /** Below this level, replicas send every credit to all sequencers unasked. */
    static final int FEATURE_LEVEL = 5;
  }
}
