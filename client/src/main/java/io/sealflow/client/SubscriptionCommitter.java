package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.PendingCommits;
import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.wire.Principal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores a consumer's cursors in its named subscription. Runs on the event loop. */
final class SubscriptionCommitter {
  private final ControllerClient controllers;

  private final SinkSubscription opened;
  private final @Nullable Principal delegator;
  private final Duration timeout;
  private final PendingCommits pendingCommits;
  private final long committerId;
  private long lastRevision;

  /** The last commit of another consumer that this one has started from or has reported. */
  private SinkSubscription.CommitId predecessor;

  /** The latest cursor that is stored or has been sent. Only a consumer can compare its rows. */
  private @Nullable Cursor latestCursor;

  SubscriptionCommitter(
      ControllerClient controllers,
      PendingCommits pendingCommits,
      long committerId,
      SinkSubscription opened,
      @Nullable Principal delegator,
      Duration timeout) {
    this.controllers = controllers;
    this.pendingCommits = pendingCommits;
    this.committerId = committerId;
    this.opened = opened;
    this.delegator = delegator;
    this.timeout = timeout;
    lastRevision = opened.revision();
    predecessor = opened.getCommitId();
    latestCursor = findCursor(opened);
  }

  /** Returns the cursor that the subscription held when it was opened; null before any commit. */
  @Nullable Cursor getOpenedCursor() {
    return parseCursor(opened);
  }

  /** Returns the positions that the subscription held when it was opened. */
  List<LogPosition> getOpenedPositions() {
    return opened.positions();
  }

  boolean wasOpenedBeyond(Cursor cursor) {
    Cursor stored = findCursor(opened);
    return stored != null && cursor.isBehind(stored);
  }

  void commit(Cursor cursor, List<LogPosition> positions, CompletableFuture<Void> result) {
    if (latestCursor != null && cursor.isBehind(latestCursor)) {
      result.completeExceptionally(
          new ControlException(
              ControlException.Code.CONFLICT,
              "the cursor of subscription '%s' would move back from %s to %s"
                  .formatted(opened.name(), latestCursor, cursor)));
      return;
    }
    latestCursor = cursor;
    SinkSubscription proposed =
        new SinkSubscription(
            opened.sink(),
            opened.name(),
            ++lastRevision,
            positions,
            cursor.toString().getBytes(StandardCharsets.UTF_8),
            committerId);
    CommitSubscription request =
        new CommitSubscription(proposed, predecessor, cursor.getHistory(), delegator);
    Runnable endCommit = pendingCommits.beginCommit(opened.name());
    controllers.call(
        request,
        timeout,
        stored -> {
          endCommit.run();
          handleReply(request, stored, result);
        },
        failure -> {
          endCommit.run();
          result.completeExceptionally(failure);
        });
  }

  private void handleReply(
      CommitSubscription request, SinkSubscription stored, CompletableFuture<Void> result) {
    if (stored.committerId() == committerId) {
      result.complete(null);
      return;
    }
    if (request.predecessor().equals(predecessor)) {
      predecessor = stored.getCommitId();
      latestCursor = findCursor(stored);
    }
    result.completeExceptionally(
        new ConsumerException(
            ConsumerException.Code.SUBSCRIPTION_CONFLICT,
            "another consumer has committed to the subscription '"
                + opened.name()
                + "', or has created it again"));
  }

  /** The controllers store any bytes. A state that is no cursor may be replaced by any cursor. */
  private static @Nullable Cursor findCursor(SinkSubscription subscription) {
    try {
      return parseCursor(subscription);
    } catch (ConsumerException invalid) {
      return null;
    }
  }

  private static @Nullable Cursor parseCursor(SinkSubscription subscription) {
    return subscription.consumerState().length == 0
        ? null
        : Cursor.parse(new String(subscription.consumerState(), StandardCharsets.UTF_8));
  }
}
