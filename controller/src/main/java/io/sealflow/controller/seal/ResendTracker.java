package io.sealflow.controller.seal;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ArchiveRequests.ConfirmResend;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.JoinerDelay;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RestoredPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Ends the {@link PendingResend} of each member that has resent, finished or left, and each {@link
 * JoinerDelay} after its timeout.
 */
public final class ResendTracker {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long MIN_JOINER_DELAY_MILLIS = 10_000;
  private static final long MAX_JOINER_DELAY_MILLIS = 60_000;

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final SealProgress progress;

  /** A new leader starts the timeouts again. */
  private final Map<JoinerDelay, Long> delayStartNanos = new HashMap<>();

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
    context.getLoop().scheduleRepeating(PERIOD, this::deleteElapsedDelays);
  }

  /** The timeouts start once enough ingest nodes have their logs for a producer to open. */
  private void deleteElapsedDelays() {
    if (PendingDownloads.find(metadata) != null
        && countRestoredIngestNodes() < Replication.QUORUM) {
      return;
    }
    long nowNanos = context.getLoop().getMonotonicNanos();
    Transaction transaction = context.getStore().beginTransaction();
    for (JoinerDelay delay : metadata.getRecords(RecordKey.Kind.JOINER_DELAY, JoinerDelay.class)) {
      long timeoutMillis =
          Math.clamp(
              progress.getSources().get(delay.source()).getSource().sessionTimeoutMillis(),
              MIN_JOINER_DELAY_MILLIS,
              MAX_JOINER_DELAY_MILLIS);
      if (nowNanos - delayStartNanos.computeIfAbsent(delay, _ -> nowNanos)
          >= TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
        transaction.delete(delay.getKey());
      }
    }
    if (!transaction.isEmpty()) {
      context.getStore().commit(transaction, _ -> {});
    }
  }

  private long countRestoredIngestNodes() {
    return metadata.getNodes().stream()
        .filter(node -> node.isEligibleFor(NodeRole.INGEST))
        .filter(node -> !PendingDownloads.isPending(metadata, node.spec().id(), NodeRole.INGEST))
        .count();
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
