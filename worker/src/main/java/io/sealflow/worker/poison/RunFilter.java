package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one run from the callbacks that are skipped, and from those that are known to fail. */
final class RunFilter implements CallbackFilter {
  private final ShardContext context;
  private final Skips skips;
  private final @Nullable Failure failure;
  private final List<PoisonRecord> failedRecords;
  private final ShardProgram program;
  private final boolean isVerifying;
  private final Supplier<Frontier> completedFrontier;
  private boolean hasStopped;
  private boolean hasOmittedFailure;

  RunFilter(
      ShardContext context,
      Skips skips,
      FailureFile.Contents failures,
      ShardProgram program,
      boolean isVerifying,
      Supplier<Frontier> completedFrontier) {
    this.context = context;
    this.skips = skips;
    this.program = program;
    this.isVerifying = isVerifying;
    this.completedFrontier = completedFrontier;
    failure = failures.failure();
    failedRecords =
        Stream.concat(
                Stream.ofNullable(failure).map(Failure::record), failures.otherRecords().stream())
            .toList();
  }

  @Override
  public List<PoisonRecord> getListedRecords() {
    return Stream.concat(skips.getRecords().stream(), failedRecords.stream()).toList();
  }

  @Override
  public List<PoisonRecord> getDeferredRecords() {
    return Stream.concat(
            program.pendingCorrections().stream().map(Decision::record),
            isVerifying ? failedRecords.stream() : Stream.empty())
        .toList();
  }

  @Override
  public List<PoisonRecord> getSingleDeferredRecords() {
    return program.pendingCorrections().stream()
        .filter(Decision::isSingleRecord)
        .map(Decision::record)
        .toList();
  }

  @Override
  public Action selectAction(Callback callback) {
    if (skips.isSkipped(callback, completedFrontier)) {
      return Action.SKIP;
    }
    if (failure == null || !failedRecords.contains(callback.record())) {
      return Action.RUN;
    }
    boolean isFailure = callback.record().equals(failure.record());
    if (isFailure && hasSucceededBefore(failure)) {
      return Action.RUN;
    }
    if (isVerifying && context.getStage().mode().hasWrittenOutputs()) {
      hasOmittedFailure |= isFailure;
      return Action.SKIP;
    }
    hasStopped = true;
    return Action.STOP;
  }

  /** Returns whether the run has ended before a callback instead of in one. */
  boolean hasStopped() {
    return hasStopped;
  }

  boolean hasOmittedFailure() {
    return hasOmittedFailure;
  }

  boolean isKnownToFail(PoisonRecord record) {
    return failedRecords.contains(record);
  }

  /** Returns whether the run needs an equal record that precedes the input of {@code known}. */
  private boolean hasSucceededBefore(Failure known) {
    Stage.Mode mode = context.getStage().mode();
    boolean needsEqualRecords =
        mode.hasWrittenOutputs()
            ? isVerifying
            : mode.isOrdered() || (known.kind() == Callback.Kind.RECORD && known.isInStep());
    return needsEqualRecords
        && !SkipPoints.hasReached(context, completedFrontier.get(), known.completed());
  }
}
