package io.sealflow.worker.input;

import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.worker.shard.Frontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides in which order a shard replica's engine gets rows and steps. */
public interface InputDriver {
  /**
   * Passes a bounded amount of input to the engine, or begins a step. Not called while a step runs.
   *
   * @param limit if not null, only input that this frontier includes is started
   * @return false if nothing can be done until more input or a step arrives
   */
  boolean processInput(@Nullable Frontier limit);

  /** Begins the next step if it is within {@code limit} and needs no further row. */
  default boolean beginReadyStep(@Nullable Frontier limit) {
    return false;
  }

  /**
   * Sets, for some sources, the offsets from which no entry is processed; null lifts them all. An
   * ordered shard reads what its cuts name, so its limits are the sequencer's.
   */
  default void setLimit(@Nullable List<GroupOffsets> ends) {}

  /** As {@link #setLimit}, but with the offsets of {@code limit} for each feed. */
  default void setFeedLimits(@Nullable Frontier limit) {}

  /**
   * In mode ARRIVAL, reads next what the writer has read up to {@code frontier}, and nothing beyond
   * it. Null returns to reading whatever arrives.
   */
  default void followWriter(@Nullable Frontier frontier) {}

  /** Requests the input below {@code frontier}, even if the followed writer has not read it. */
  default void requestInput(Frontier frontier) {}

  /** In mode ARRIVAL, takes no rows before {@link #setOrder}, unless a limit is set. */
  default void awaitOrder() {}

  /** Reads up to each of {@code points} in turn, before anything else. A limit cancels that. */
  default void setOrder(List<Frontier> points) {}

  /** In mode ARRIVAL, returns whether a server has had a backlog for this replica for a while. */
  default boolean isLagging() {
    return false;
  }

  /** Returns whether input stays in its logs until a step closes some of the open windows. */
  default boolean isOutOfStateMemory() {
    return false;
  }

  /** Returns whether input stays in its logs, and would cause no output before the next step. */
  default boolean isDeferringInput() {
    return false;
  }

  /**
   * In mode ARRIVAL, sets whether only the feeds on a cycle are read, unless a limit names others.
   */
  default void setFeedbackOnly(boolean isFeedbackOnly) {}

  /** In mode TABLE, returns whether the next entry waits for disk space. */
  default boolean awaitsDiskSpace() {
    return false;
  }

  /** Returns whether the engine has been flushed and {@link #getFrontier} describes its state. */
  boolean isAtBoundary();

  /** Returns whether input has arrived that needs no further step or cut to be processed. */
  boolean hasPendingInput();

  Frontier getFrontier();

  /** Returns {@link #getFrontier} without a chunk that the engine has got only in part. */
  default Frontier getCompletedFrontier() {
    return getFrontier();
  }

  /** Returns {@link #getFrontier} with the chunks that the engine is getting now. */
  default Frontier getStartedFrontier() {
    return getFrontier();
  }

  /** Returns the encoded bytes that have been read since the replica started. */
  long getReceivedBytes();

  void close();
}
