package io.sealflow.worker.sequencer;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import java.util.List;

/** The messages between sequencers. */
public final class SequencerMessages implements MessageCatalog {
  /** States that the sender writes the cut logs {@code logs}. */
  @MessageType(id = 430)
  public record SequencerHeartbeat(List<LogId> logs) implements Message {}
}
