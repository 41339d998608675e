package io.sealflow.protocol.metadata;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of the shard count of one stage, and of the stages that inherit its order.
 *
 * @param stages each after the one whose order it inherits
 * @param attemptId changes whenever the shards resume without having switched
 * @param children the placements of the new shards; empty before the phase COPYING
 * @param barriers by key group, where the shards of the first stage end; empty before the phase
 *     DRAINING
 * @param outputEnds the ends of the parents' logs, by stage, shard and output; empty before the
 *     phase CHECKPOINTING
 * @param cancelReason why the last attempt has failed; empty if none has
 */
public record Resharding(
    Request request,
    List<Integer> stages,
    int shardCount,
    Phase phase,
    long attemptId,
    List<ShardPlacement> children,
    List<ShardPosition> barriers,
    List<LogEnd> outputEnds,
    String cancelReason)
    implements MetadataRecord {
  /**
   * What the reshardings of one command have in common.
   *
   * @param id chosen by the client
   * @param options the planner options that yield the new shard counts
   * @param timeoutMillis the limit of the time from the first pause to the activation
   */
  public record Request(long id, Map<String, String> options, long timeoutMillis) {}

  /** The phases in their order. A failed attempt returns to FLUSHING. */
  public enum Phase {
    /** The parents run, and write most of their state to files. */
    FLUSHING,
    /** The parents run, and the workers of the children copy those files. */
    COPYING,
    /** The parents stop where they are, and report that position. */
    PAUSING,
    /** The parents read exactly to the barriers. */
    DRAINING,
    /** The parents write a checkpoint, and the controllers close their written logs. */
    CHECKPOINTING,
    ACTIVATED,
    CANCELLED;

    /** Returns whether the parents are stopping at a barrier. */
    public boolean isSwitching() {
      return this == PAUSING || this == DRAINING || this == CHECKPOINTING;
    }

    public boolean isFinished() {
      return this == ACTIVATED || this == CANCELLED;
    }
  }

  public static List<Resharding> getAll(ClusterMetadata metadata) {
    return metadata.getRecords(RecordKey.Kind.RESHARDING, Resharding.class);
  }

  public static List<Resharding> getRunning(ClusterMetadata metadata) {
    return getAll(metadata).stream().filter(each -> !each.phase.isFinished()).toList();
  }

  /** Returns the unfinished resharding that includes {@code stage}, or null. */
  public static @Nullable Resharding findRunning(ClusterMetadata metadata, int stage) {
    return getRunning(metadata).stream()
        .filter(each -> each.stages.contains(stage))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the output logs of the latest shards of {@code stage} may be about to end. */
  public static boolean isCheckpointing(ClusterMetadata metadata, int stage) {
    Resharding running = findRunning(metadata, stage);
    return running != null && running.phase == Phase.CHECKPOINTING;
  }

  public static RecordKey getKey(int firstStage) {
    return RecordKey.of(RecordKey.Kind.RESHARDING, firstStage, 0);
  }

  @Override
  public RecordKey getKey() {
    return getKey(stages.get(0));
  }

  /**
   * Returns the barrier of {@code shard}, which is one of the {@code parents} of the first stage.
   */
  public ShardPosition getBarrier(IdRange parents, int shard) {
    return barriers.get(ShardGeneration.getKeyGroup(parents, shard, barriers.size()));
  }

  public Resharding withChildren(Phase newPhase, List<ShardPlacement> placements) {
    return new Resharding(
        request,
        stages,
        shardCount,
        newPhase,
        attemptId,
        placements,
        barriers,
        outputEnds,
        cancelReason);
  }

  public Resharding withBarriers(List<ShardPosition> positions) {
    return new Resharding(
        request,
        stages,
        shardCount,
        Phase.DRAINING,
        attemptId,
        children,
        positions,
        outputEnds,
        cancelReason);
  }

  public Resharding withOutputEnds(List<LogEnd> ends) {
    return new Resharding(
        request,
        stages,
        shardCount,
        Phase.CHECKPOINTING,
        attemptId,
        children,
        barriers,
        ends,
        cancelReason);
  }

  /** Ends the attempt. {@code nextPhase} is FLUSHING, ACTIVATED or CANCELLED. */
  public Resharding endAttempt(Phase nextPhase, String reason) {
    return new Resharding(
        request,
        stages,
        shardCount,
        nextPhase,
        attemptId + 1,
        List.of(),
        List.of(),
        List.of(),
        reason);
  }
}
