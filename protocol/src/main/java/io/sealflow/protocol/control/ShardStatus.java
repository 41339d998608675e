package io.sealflow.protocol.control;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one shard replica, as its worker reports it.
 *
 * @param inputs the entries that the replica has processed, for each group that it reads
 * @param appliedStep the last step that it has finished or skipped
 * @param outputs the committed end of each of the shard's output logs, as far as it knows
 * @param committedInput input whose whole output lies below {@code outputs}, or null. It trails the
 *     processed input by about one status query.
 * @param hasPendingWork whether it is restoring, has input that it can process without a further
 *     step, or has output that is not yet committed
 * @param checkpoint its newest checkpoint that is durable and whose output is committed. The worker
 *     keeps it, or a newer one, for as long as it holds the shard.
 * @param rebuildProgress 0 unless it is being rebuilt from a peer; then a count that rises while
 *     the rebuild advances. A rebuild ends with the replica's first checkpoint of its own.
 * @param busyNanos the time for which the replica has run since its node started it
 * @param poisonStop null unless it has stopped, and an operator's decision can resume it
 * @param alarm why the replica has stopped; names the component if one is at fault
 * @param cuts in an ordered mode, cuts that include those from which {@code outputs} derive
 * @param recordEnds for each of {@code outputs}, that of a prefix which includes the committed
 *     entries; empty if unknown
 * @param isDelayingOutput whether a quorum needs it, and it keeps falling behind a current peer
 * @param checkpointBytes the size of all files of {@code checkpoint}
 * @param isDeferringInput whether it has committed all output that it can produce without a further
 *     step, and leaves the rest of its input in the logs to save memory or disk space
 * @param stepSliceCount rises while it works on a step, which can take minutes with a large state
 * @param isDiverged whether it has stopped because its output is not deterministic
 */
public record ShardStatus(
    int stage,
    int shard,
    List<GroupOffsets> inputs,
    long appliedStep,
    List<LogPosition> outputs,
    @Nullable Progress committedInput,
    boolean hasPendingWork,
    @Nullable Checkpoint checkpoint,
    long rebuildProgress,
    long busyNanos,
    @Nullable PoisonStop poisonStop,
    @Nullable String alarm,
    @Nullable LogDependency cuts,
    List<RecordEnd> recordEnds,
    boolean isDelayingOutput,
    long checkpointBytes,
    @SinceRevision(value = 5, isOptional = true) boolean isDeferringInput,
    @SinceRevision(value = 5, isOptional = true) long stepSliceCount,
    @SinceRevision(value = 5, isOptional = true) boolean isDiverged) {
  /** Creates a status whose outputs depend on no cuts. */
  public ShardStatus(
      int stage,
      int shard,
      List<GroupOffsets> inputs,
      long appliedStep,
      List<LogPosition> outputs,
      @Nullable Progress committedInput,
      boolean hasPendingWork,
      @Nullable Checkpoint checkpoint,
      long rebuildProgress,
      long busyNanos,
      @Nullable PoisonStop poisonStop,
      @Nullable String alarm) {
    this(
        stage,
        shard,
        inputs,
        appliedStep,
        outputs,
        committedInput,
        hasPendingWork,
        checkpoint,
        rebuildProgress,
        busyNanos,
        poisonStop,
        alarm,
        null,
        List.of(),
        false,
        0,
        false,
        0,
        false);
  }

  /**
   * Where a replica has stopped.
   *
   * @param decisionCount the shard's decisions that it knows
   * @param point input that includes the origin of all output for which the replica has voted. In a
   *     stage with computed logs, the start of the record's step, cut or entry
   * @param countPoint for an unordered write, input that includes the record
   * @param outputEnds for each computed log, the end of entries that precede the record; empty if
   *     that is unknown
   */
  public record PoisonStop(
      PoisonRecord record,
      int decisionCount,
      InputPoint point,
      SkipMode skipMode,
      @Nullable InputPoint countPoint,
      @SinceRevision(value = 5, isOptional = true) List<LogPosition> outputEnds) {
    public PoisonStop(PoisonRecord record, int decisionCount, InputPoint point, SkipMode skipMode) {
      this(record, decisionCount, point, skipMode, null, List.of());
    }

    /** In mode ARRIVAL, returns whether a run to {@code later} is known to run the callback. */
    public boolean isIncludedIn(InputPoint later) {
      return skipMode == SkipMode.ONE_RECORD
          || (skipMode == SkipMode.FROM_STEP && point.step() < later.step());
    }

    public boolean isSkippable() {
      return skipMode != SkipMode.FORBIDDEN && skipMode != SkipMode.UNKNOWN;
    }
  }

  /** Where a skip of the record of a {@link PoisonStop} can take effect. */
  public enum SkipMode {
    /** Nowhere, because it would change output for which the replica may have voted. */
    FORBIDDEN,
    /** Nowhere yet, because the replica may have lost votes for the output of the record. */
    UNKNOWN,
    /** At each replica's checkpoint. */
    FROM_CHECKPOINT,
    /** At one input point for all replicas. The callback ran when the record arrived. */
    FROM_POINT,
    /** As {@link #FROM_POINT}, but the record had waited, and its callback ran in the next step. */
    FROM_STEP,
    /** At one of the equal records. The point includes the record, but no output stems from it. */
    ONE_RECORD
  }

  /** Entries and steps that a replica has processed. */
  public record Progress(List<GroupOffsets> inputs, long appliedStep) {}

  /**
   * Where a replica resumes reading after it restores a checkpoint.
   *
   * @param inputs one element for each feed; in mode ORDER also the cut log, and in mode ARRIVAL
   *     also the shard's own output logs. A group that is missing is retained from offset 0.
   */
  public record Checkpoint(List<GroupOffsets> inputs, long appliedStep) {}

  /** The next offset to read in each log of {@code group}; 0 for logs beyond the array's length. */
  public record GroupOffsets(LogGroup group, long[] offsets) {
    /** Returns the least offset of {@code log} in {@code inputs}, or 0 if its group is absent. */
    public static long getMinOffset(List<GroupOffsets> inputs, LogId log) {
      long offset = Long.MAX_VALUE;
      for (GroupOffsets input : inputs) {
        if (input.group().equals(log.group())) {
          offset = Math.min(offset, input.getOffset(log.index()));
        }
      }
      return offset == Long.MAX_VALUE ? 0 : offset;
    }

    /** Returns the offsets of {@code group} in {@code groups}, or null if it is not listed. */
    public static long @Nullable [] findOffsets(
        @Nullable List<GroupOffsets> groups, LogGroup group) {
      for (GroupOffsets listed : groups == null ? List.<GroupOffsets>of() : groups) {
        if (listed.group().equals(group)) {
          return listed.offsets();
        }
      }
      return null;
    }

    public long getOffset(int logIndex) {
      return logIndex < offsets.length ? offsets[logIndex] : 0;
    }
  }
}
