package io.sealflow.controller.shard;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogId;
import java.util.List;

/** Retains logs and steps for a reader that is no shard and no consumer. */
public interface TruncationHold {
  TruncationHold NONE = new TruncationHold() {};

  TruncationHold ALL =
      new TruncationHold() {
        @Override
        public long getOffsetLimit(LogId log) {
          return 0;
        }

        @Override
        public List<ShardStatus.Checkpoint> getCheckpoints(int stage, int shard) {
          return List.of(new ShardStatus.Checkpoint(List.of(), 0));
        }
      };

  /** Returns whether no offset, and no expiry of a sink, may advance now. */
  default boolean isPaused() {
    return false;
  }

  /** Runs {@code action}, instead of an earlier one, between this pause and the next. */
  default void runAfterPause(Runnable action) {}

  /** Returns whether a replacement or resharding must wait, so that this hold can advance. */
  default boolean shouldDelaySwitch() {
    return false;
  }

  /** Returns the offset from which {@code log} must be retained. */
  default long getOffsetLimit(LogId log) {
    return Long.MAX_VALUE;
  }

  /** Returns positions from which an active shard must stay able to resume. */
  default List<ShardStatus.Checkpoint> getCheckpoints(int stage, int shard) {
    return List.of();
  }
}
