package io.sealflow.protocol.control;

import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard replica has come in a {@link Replacement}.
 *
 * @param inputs one element for each feed: the next offsets that the replica would read
 * @param step the last step that it has applied or skipped; ignored if it reads no steps
 * @param outputs the end of each of its output logs; ignored in the state PAUSED
 * @param failure why the replacement must be cancelled, or null
 * @param tails the computed logs of a replica whose stage the replacement abandons; otherwise empty
 */
public record BarrierStatus(
    int stage,
    int shard,
    State state,
    List<ShardStatus.GroupOffsets> inputs,
    long step,
    List<LogEnd> outputs,
    @Nullable String failure,
    @SinceRevision(5) List<LogTail> tails) {
  /** Each state implies the earlier ones. */
  public enum State {
    /** It reads no source beyond {@code inputs} until it knows the barrier or a cancellation. */
    PAUSED,
    /**
     * It has read the sources exactly to the barrier and applied the barrier's step. Its output
     * logs are committed up to {@code outputs}, and hold exactly the output of {@code inputs}.
     */
    DRAINED,
    /** It holds a durable checkpoint of {@code inputs}, and its output logs up to their ends. */
    CHECKPOINTED
  }
}
