package io.sealflow.worker.arrival;

import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.arrival.ArrivalMessages.StreamStart;
import io.sealflow.worker.shard.ShardContext;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells the writer of each row that this replica produces, once in each stream. */
final class ConfirmationSender {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  private final ShardContext context;
  private final LogId log;
  private final OutputDifference difference;
  private final OutputGate gate;
  private @Nullable Integer receiverId;
  private long streamId;
  private long nextSequence;

  ConfirmationSender(
      ShardContext context, LogId log, OutputDifference difference, OutputGate gate) {
    this.gate = gate;
    this.context = context;
    this.log = log;
    this.difference = difference;
  }

  /** Sends the whole difference, which replaces all earlier confirmations. */
  void startStream(int writerId) {
    if (isWritable(writerId)
        && !(Objects.equals(receiverId, writerId) && gate.hasHeldStreamStart())) {
      receiverId = writerId;
      streamId = context.node().loop().getRandom().nextLong();
      nextSequence = 0;
      OutputDifference.State state = difference.createState();
      sendHashes(
          writerId,
          new StreamStart(difference.getOffset(), state.loggedHashes(), state.counts()),
          difference.getPending());
    }
  }

  /** Confirms {@code rows}, which have been added to the difference. */
  void confirmRows(int writerId, PendingOutput rows) {
    if (!Objects.equals(receiverId, writerId)) {
      startStream(writerId);
    } else if (isWritable(writerId)) {
      sendHashes(writerId, null, List.of(rows));
    }
  }

  private boolean isWritable(int writerId) {
    return gate.hasCapacity() && context.node().network().getPeer(writerId).isWritable();
  }

  private void sendHashes(int writerId, @Nullable StreamStart start, List<PendingOutput> outputs) {
    ByteArrayOutputStream hashes = new ByteArrayOutputStream();
    for (PendingOutput output : outputs) {
      if (hashes.size() >= MAX_MESSAGE_BYTES) {
        sendMessage(writerId, start, hashes);
      }
      hashes.writeBytes(output.encodeHashes());
    }
    sendMessage(writerId, start, hashes);
  }

  private void sendMessage(
      int writerId, @Nullable StreamStart start, ByteArrayOutputStream hashes) {
    gate.sendConfirmation(
        writerId,
        new Confirmation(
            log, streamId, nextSequence, nextSequence == 0 ? start : null, hashes.toByteArray()));
    nextSequence++;
    hashes.reset();
  }
}
