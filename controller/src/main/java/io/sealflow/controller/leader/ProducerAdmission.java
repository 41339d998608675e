package io.sealflow.controller.leader;

import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogRequests.JoinSource;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.wire.Principal;
import java.util.function.Consumer;

/** What the coordinator of written logs needs from the producer sets. */
public interface ProducerAdmission {
  /**
   * Makes the producer a member, unless it is one, and passes its committed record to {@code
   * onMember}, possibly at once. The transaction that opens the log must {@code require} the
   * record's key while it is a member, and the writer must start with its floor sealed.
   *
   * @throws ControlException if the source is unknown or the name is invalid
   */
  void admitProducer(JoinSource join, Consumer<ProducerRecord> onMember);

  /** Returns whether {@code producer} is a member; throws if the source is unknown. */
  boolean isMember(String source, String producer);

  /** Throws a {@link ControlException} if {@code producer} is no member or is being removed. */
  void requireMembership(String source, String producer);

  /** Returns whether the producer of {@code log} leaves its set as soon as the log is closed. */
  boolean isRemovalPending(LogId log);

  /** Returns whether a replica has reported a message of the log's writer after {@code nanos}. */
  boolean hasContactSince(LogId log, long nanos);

  /** Records the size of the marks of a producer's log that are neither closed nor archived. */
  void recordUnclosedBytes(LogId log, long byteCount);

  /** Throws PERMISSION_DENIED unless {@code principal} may act as {@code producer}. */
  static void authorizeProducer(Principal principal, String source, String producer) {
    if (!principal.canProduce(source, producer)) {
      throw new ControlException(
          ControlException.Code.PERMISSION_DENIED,
          "%s may not act as producer '%s' of source '%s'".formatted(principal, producer, source));
    }
  }
}
