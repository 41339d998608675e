package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest attempt to replace the active pipeline version.
 *
 * @param id chosen by the client
 * @param deployment the cluster's deployment after the activation
 * @param version the version to activate
 * @param components by name, how the components of {@code version} start
 * @param futureDatedSources the sources whose events of the far future the check of the change has
 *     seen. These do not delay the first complete windows
 * @param sourcesSealedAhead those that the check has seen with a seal beyond their last event; null
 *     if an earlier release checked
 * @param barrier {@link Barrier#ORIGIN} before the phase DRAINING
 * @param outputEnds the end of each output log of the active version; empty before the phase
 *     CHECKPOINTING
 * @param cancelReason empty unless the phase is CANCELLED
 * @param keepsSkips whether the skips of poison records continue, as in an automatic switch of
 *     rules
 * @param abandonedStages the stages of the active version that end where they stand, because a
 *     shard has diverged. {@code outputEnds} has their logs only after the activation
 */
public record Replacement(
    long id,
    Phase phase,
    Timeout timeout,
    Deployment deployment,
    PipelineVersion version,
    Map<String, ComponentStart> components,
    List<String> futureDatedSources,
    @SinceRevision(3) @Nullable List<String> sourcesSealedAhead,
    Barrier barrier,
    List<LogEnd> outputEnds,
    String cancelReason,
    @SinceRevision(value = PoisonDecisions.INHERITANCE_LEVEL, isOptional = true) boolean keepsSkips,
    @SinceRevision(5) List<Integer> abandonedStages)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.REPLACEMENT, 0, 0);

  /**
   * The limit of the phases that {@link Phase#isSwitching switch}, together.
   *
   * @param startMillis the wall clock time at which they began; 0 before that
   */
  public record Timeout(long durationMillis, long startMillis) {}

  /** The phases in their order. CANCELLED can follow any phase before ACTIVATED. */
  public enum Phase {
    /** Nodes compile the new bundle while the active version runs. */
    COMPILING,
    /** Steps and cuts pause, and shards report the source offsets where they pause. */
    PAUSING,
    /** Shards read the sources exactly to the barrier, and other stages' outputs to their ends. */
    DRAINING,
    /** Shards write a checkpoint, and the controllers close the version's written logs. */
    CHECKPOINTING,
    ACTIVATED,
    CANCELLED;

    /** Returns whether the active version is stopping at a barrier. */
    public boolean isSwitching() {
      return this == PAUSING || this == DRAINING || this == CHECKPOINTING;
    }

    public boolean isFinished() {
      return this == ACTIVATED || this == CANCELLED;
    }
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }

  public boolean abandonsStage(int stage) {
    return abandonedStages.contains(stage);
  }

  public Replacement withPause(long wallClockMillis) {
    Timeout started = new Timeout(timeout.durationMillis, wallClockMillis);
    return copyWith(Phase.PAUSING, started, barrier, outputEnds, cancelReason);
  }

  public Replacement withPhase(Phase newPhase) {
    return copyWith(newPhase, timeout, barrier, outputEnds, cancelReason);
  }

  public Replacement withBarrier(Barrier newBarrier) {
    return copyWith(Phase.DRAINING, timeout, newBarrier, outputEnds, cancelReason);
  }

  public Replacement withOutputEnds(List<LogEnd> ends) {
    return copyWith(Phase.CHECKPOINTING, timeout, barrier, ends, cancelReason);
  }

  public Replacement withCancelReason(String reason) {
    return copyWith(Phase.CANCELLED, timeout, barrier, outputEnds, reason);
  }

  private Replacement copyWith(
      Phase newPhase, Timeout newTimeout, Barrier newBarrier, List<LogEnd> ends, String reason) {
    return new Replacement(
        id,
        newPhase,
        newTimeout,
        deployment,
        version,
        components,
        futureDatedSources,
        sourcesSealedAhead,
        newBarrier,
        ends,
        reason,
        keepsSkips,
        abandonedStages);
  }
}
