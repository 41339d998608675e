package io.sealflow.worker;

import io.sealflow.worker.shard.Frontier;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the input of a replica whose whole output is committed. It follows one frontier at a time,
 * and only when asked, so that it costs nothing for each chunk.
 */
final class CommittedInput {
  private record Candidate(Frontier frontier, BooleanSupplier isCommitted) {}

  private final Supplier<Frontier> appliedFrontier;
  private final Supplier<BooleanSupplier> commitBarriers;
  private @Nullable Candidate candidate;
  private @Nullable Frontier committed;

  CommittedInput(Supplier<Frontier> appliedFrontier, Supplier<BooleanSupplier> commitBarriers) {
    this.appliedFrontier = appliedFrontier;
    this.commitBarriers = commitBarriers;
  }

  /** Called while the engine has emitted all output of the applied frontier. */
  void onBoundary() {
    if (candidate == null) {
      candidate = new Candidate(appliedFrontier.get(), commitBarriers.get());
    }
  }

  /** Returns the latest such frontier, or null if there is none yet. */
  @Nullable Frontier pollFrontier(boolean isAtBoundary) {
    acceptCandidate();
    if (isAtBoundary) {
      onBoundary();
      acceptCandidate();
    }
    return committed;
  }

  private void acceptCandidate() {
    if (candidate != null && candidate.isCommitted.getAsBoolean()) {
      committed = candidate.frontier;
      candidate = null;
    }
  }
}
