package io.sealflow.worker.poison;

import io.sealflow.worker.shard.OutputPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run that only examines the input. It takes no checkpoint, and its state is discarded. */
public sealed interface Probe permits WriteCount, OutputVerification {
  /** The outcome of a bounded amount of work. */
  enum Status {
    RUNNING,
    WAITING,
    FINISHED
  }

  /** Follows the restore of the state. */
  void start(ReplicaRun run);

  Status proceed(ReplicaRun run);

  default void onTick() {}

  /** Returns the ends of the logs with which the run compares its output, or null if it votes. */
  @Nullable List<OutputPosition> getComparedEnds(List<OutputPosition> starts);
}
