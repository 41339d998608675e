package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPosition;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages by which stages get other shard counts; see {@link Resharding}. */
public final class ReshardingMessages implements MessageCatalog {
  /**
   * Starts a resharding of each stage whose shard count differs. Fails with CONFLICT if {@code
   * activeVersion} is no longer active, or a replacement or a resharding is running. Repeating the
   * id of {@code request} has no effect.
   *
   * @param shardCounts by the index of a stage in the active version's plan
   */
  @MessageType(id = 284, senders = Role.ADMIN)
  public record StartResharding(
      Resharding.Request request, int activeVersion, List<Integer> shardCounts)
      implements ControlRequest<Done> {
    @Override
    public boolean needsCurrentStamp() {
      return true;
    }

    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /**
   * The shards of the active version.
   *
   * @param shardCounts by the index of a stage in its plan
   * @param options the planner options that yield those; null if they are those of its bundle
   * @param reshardings those of the latest request
   */
  public record ShardLayout(
      List<Integer> shardCounts,
      @Nullable Map<String, String> options,
      List<ReshardingProgress> reshardings) {}

  /** The progress of a {@link Resharding}. */
  public record ReshardingProgress(
      long requestId, String stageName, Resharding.Phase phase, String cancelReason) {}

  /**
   * How far one replica of a parent has come.
   *
   * @param position null before the phase PAUSING
   * @param outputs the end of each of its output logs; empty before the state DRAINED
   */
  public record ParentStatus(
      int stage,
      int shard,
      long attemptId,
      State state,
      @Nullable ShardPosition position,
      List<LogEnd> outputs) {
    /** Each state implies the earlier ones. */
    public enum State {
      RUNNING,
      /** Its checkpoint has most of its state in files that the final checkpoint will share. */
      FLUSHED,
      /** {@code position} includes all input whose output it has ever voted for. */
      PAUSED,
      /**
       * Its logs are committed up to {@code outputs}, and hold exactly the output of that input.
       */
      DRAINED,
      /** It holds a durable checkpoint of {@code position}, and goes no further by itself. */
      CHECKPOINTED
    }
  }

  /**
   * A worker's part in the running reshardings, sent to the leader whenever it changes.
   *
   * @param sequence orders the reports of one incarnation
   * @param copiedParents the placement keys of the parents whose files it has copied
   */
  @MessageType(id = 285)
  public record ReshardingReport(
      long incarnation, long sequence, List<ParentStatus> parents, Set<RecordKey> copiedParents)
      implements Message {
    public ReshardingReport withSequence(long newSequence) {
      return new ReshardingReport(incarnation, newSequence, parents, copiedParents);
    }
  }
}
