package io.sealflow.controller.seal;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ArchiveRequests.ConfirmResend;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RestoredPosition;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/** Ends the {@link PendingResend} of each member that has resent, finished or left. */
public final class ResendTracker {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final SealProgress progress;

  public ResendTracker(LeaderContext context, SealProgress progress) {
    this.context = context;
    this.progress = progress;
    metadata = context.getMetadata();
    context.setCallHandler(
        ConfirmResend.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> confirmResend(request, transaction)));
    context.getLoop().scheduleRepeating(PERIOD, this::deleteObsoleteRecords);
  }

  /** Only the session knows its writer's id. */
  private Done confirmResend(ConfirmResend request, Transaction transaction) {
    ProducerRecord producer = metadata.getProducer(request.log());
    if (producer == null
        || metadata.getWrittenLog(request.log()).writerId() != request.writerId()) {
      return new Done();
    }
    if (PendingResend.find(metadata, producer) != null) {
      transaction.delete(PendingResend.getKey(producer.source(), producer.name()));
    }
    RestoredPosition position = RestoredPosition.find(metadata, producer);
    if (position != null && !position.hasResent()) {
      transaction.put(
          new RestoredPosition(
              position.source(), position.producer(), position.lastSequence(), true));
    }
    return new Done();
  }

  private void deleteObsoleteRecords() {
    Set<RecordKey> keys = new LinkedHashSet<>();
    metadata
        .getRecords(RecordKey.Kind.PENDING_RESEND, PendingResend.class)
        .forEach(resend -> keys.add(resend.getKey()));
    if (keys.isEmpty()) {
      return;
    }
    for (SourceProgress source : progress.getSources()) {
      source.getMembers().stream()
          .filter(member -> !member.isFinished() && metadata.isActiveSource(source.getIndex()))
          .forEach(it -> keys.remove(PendingResend.getKey(source.getIndex(), it.record.name())));
    }
    if (!keys.isEmpty()) {
      Transaction transaction = context.getStore().beginTransaction();
      keys.forEach(transaction::delete);
      context.getStore().commit(transaction, _ -> {});
    }
  }
}
