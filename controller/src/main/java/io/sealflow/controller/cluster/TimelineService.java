package io.sealflow.controller.cluster;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.HistoryChecks;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.SubscriptionRequests;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.LegacyCursorAcceptance;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Timeline;
import java.time.Duration;
import java.util.List;

/** Starts the {@link Timeline} of a term, and tells consumers whether their history is lost. */
public final class TimelineService {
  private static final int MAX_TIMELINE_COUNT = 4096;

  /** Longer than a new leader takes to find out which nodes are absent. */
  private static final Duration DELETION_DELAY = Duration.ofMinutes(1);

  private final LeaderContext context;
  private final ClusterMetadata metadata;

  /** Must be the first service of a term, so that the timeline precedes its other changes. */
  public TimelineService(LeaderContext context) {
    this.context = context;
    metadata = context.getMetadata();
    context.setCallHandler(SubscriptionRequests.CheckHistory.class, this::checkHistory);
    context.setCallHandler(
        SubscriptionRequests.AcceptLegacyCursors.class,
        (_, call) ->
            CallTransactions.commitAndReply(
                context.getStore(),
                call,
                transaction -> {
                  transaction.put(new LegacyCursorAcceptance());
                  return new Done();
                }));
    startTimeline();
  }

  private void startTimeline() {
    int number = HistoryPosition.getLatest(metadata).timeline().number() + 1;
    Transaction transaction = context.getStore().beginTransaction();
    transaction.put(
        new Timeline(
            number,
            ArchiveRestore.createTimelineId(metadata, context.getLoop().getRandom().nextLong())));
    if (number > MAX_TIMELINE_COUNT) {
      context.getLoop().schedule(DELETION_DELAY, this::deleteOldTimelines);
    }
    context
        .getStore()
        .commit(
            transaction,
            isApplied -> {
              if (!isApplied) {
                startTimeline();
              }
            });
  }

  /** The disk of an absent node can be checked only while its timeline is retained. */
  private void deleteOldTimelines() {
    if (!metadata.getNodes().stream().allMatch(node -> node.live() || node.isDeparted())) {
      context.getLoop().schedule(DELETION_DELAY, this::deleteOldTimelines);
      return;
    }
    List<Timeline> timelines = metadata.getRecords(RecordKey.Kind.TIMELINE, 0, Timeline.class);
    Transaction transaction = context.getStore().beginTransaction();
    timelines.stream()
        .limit(Math.clamp(timelines.size() - MAX_TIMELINE_COUNT, 0, MAX_TIMELINE_COUNT))
        .forEach(timeline -> transaction.delete(timeline.getKey()));
    context.getStore().commit(transaction, _ -> {});
  }

  private void checkHistory(
      SubscriptionRequests.CheckHistory request,
      LeaderContext.IncomingCall<SubscriptionRequests.HistoryCheck> call) {
    HistoryChecks.checkCursor(
        context,
        request.position(),
        // A restore loses log entries even if it keeps the metadata version.
        isContained ->
            call.reply(
                new SubscriptionRequests.HistoryCheck(
                    isContained
                        && ArchiveRestore.listSince(metadata, request.position()).isEmpty())));
  }
}
