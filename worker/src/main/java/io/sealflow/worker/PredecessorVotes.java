package io.sealflow.worker;

import io.sealflow.worker.shard.ShardContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the computed entries that were committed with a vote of this replica's predecessor: an
 * earlier process, whose disk may have been replaced by an empty or old one, or another node. Each
 * such entry is stored on a peer, so the ends that both peers have reported since are a bound.
 */
final class PredecessorVotes {
  private final long[] endOffsets;

  /**
   * Creates the bounds; {@code isNewShard} is true if this process was among its first replicas.
   */
  PredecessorVotes(ShardContext context, boolean isNewShard) {
    endOffsets = new long[context.getStage().outputs().size()];
    Arrays.fill(endOffsets, isNewShard ? 0 : Long.MAX_VALUE);
  }

  /** Returns the bound of each output log, which is {@link Long#MAX_VALUE} while it is unknown. */
  long[] getEndOffsets() {
    return endOffsets.clone();
  }

  void updateEndOffsets(@Nullable ShardReplica replica) {
    lowerEndOffsets(replica == null ? null : replica.getPeerStoredOffsets());
  }

  void lowerEndOffsets(long @Nullable [] offsets) {
    if (offsets != null) {
      Arrays.setAll(endOffsets, index -> Math.min(endOffsets[index], offsets[index]));
    }
  }
}
