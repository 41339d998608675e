package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.Settlement;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a shard replica, from a checkpoint on. */
public interface ReplicaRun {
  /** Does a bounded amount of work; returns false if there was none that it could do. */
  boolean processInput();

  /** Holds the replica at {@code limit}, a frontier of an earlier run; null releases it. */
  void setInputLimit(@Nullable Frontier limit);

  boolean isAtInputLimit();

  boolean isAtBoundary();

  boolean isInStep();

  /** Returns the frontier without an unfinished chunk or step. */
  Frontier getCompletedFrontier();

  /** Returns the frontier that includes an unfinished chunk or step. */
  Frontier getStartedFrontier();

  Settlement settleState(List<String> components);

  List<OutputLog> getOutputs();

  boolean isOutputSettled();

  /** Returns whether an earlier run has stored output that this one has not computed. */
  boolean isRecomputing();
}
