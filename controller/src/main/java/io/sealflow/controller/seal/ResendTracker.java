package io.sealflow.controller.seal;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ArchiveRequests.ConfirmResend;
import io.sealflow.protocol.control.HealthRequests.Problem;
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
import java.util.stream.Stream;

/**
 * Ends the {@link PendingResend} of each member that has resent, finished or left, and each {@link
 * JoinerDelay} after its timeout.
 */
public final class ResendTracker {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long MIN_JOINER_DELAY_MILLIS = 10_000;

  /** Less than the time after which commands take a pending step for a stall. */
  private static final long MAX_JOINER_DELAY_MILLIS = 25_000;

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
    context.getProblems().addFinder(Problem.Kind.ARCHIVE, this::findDelayedSources);
  }

  /** Names the sources that would close something without their delay. */
  private Stream<String> findDelayedSources() {
    long wallClockMillis = context.getLoop().getWallClockMillis();
    return progress.getSources().stream()
        .filter(source -> JoinerDelay.isDelayed(metadata, source.getIndex()))
        .filter(
            source ->
                !metadata
                    .getClosure(source.getIndex())
                    .region()
                    .covers(source.getClosableRegion(wallClockMillis)))
        .map(
            source ->
                "Windows of source '%s' stay open for %d s after the restore and after each member has opened, so that producers which joined after the restore point can resend. Start those now."
                    .formatted(
                        source.getSource().name(),
                        TimeUnit.MILLISECONDS.toSeconds(getDelayMillis(source))));
  }

  private static long getDelayMillis(SourceProgress source) {
    return Math.clamp(
        source.getSource().sessionTimeoutMillis(),
        MIN_JOINER_DELAY_MILLIS,
        MAX_JOINER_DELAY_MILLIS);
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
      long timeoutMillis = getDelayMillis(progress.getSources().get(delay.source()));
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
