package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.SinkSubscription;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Stores a consumer's cursors in its named subscription. Runs on the event loop. */
final class SubscriptionCommitter {
  private final ControllerClient controllers;
  private final SinkLogs sinkLogs;
  private final SinkSubscription opened;
  private final Duration timeout;
  private long lastRevision;

  SubscriptionCommitter(
      ControllerClient controllers, SinkLogs sinkLogs, SinkSubscription opened, Duration timeout) {
    this.controllers = controllers;
    this.sinkLogs = sinkLogs;
    this.opened = opened;
    this.timeout = timeout;
    lastRevision = opened.revision();
  }

  /** Returns the cursor that the subscription held when it was opened. */
  Cursor getOpenedCursor() {
    if (opened.consumerState().length > 0) {
      return Cursor.parse(new String(opened.consumerState(), StandardCharsets.UTF_8));
    }
    return sinkLogs.createCursor(
        log ->
            opened.positions().stream()
                .filter(position -> position.log().equals(log))
                .mapToLong(LogPosition::offset)
                .sum());
  }

  void commit(Cursor cursor, CompletableFuture<Void> result) {
    SinkSubscription proposed =
        new SinkSubscription(
            opened.sink(),
            opened.name(),
            ++lastRevision,
            sinkLogs.getPositions(cursor),
            cursor.toString().getBytes(StandardCharsets.UTF_8));
    controllers.call(
        new CommitSubscription(proposed),
        timeout,
        stored -> {
          if (isConflict(proposed, stored)) {
            result.completeExceptionally(
                new ConsumerException(
                    ConsumerException.Code.SUBSCRIPTION_CONFLICT,
                    "another consumer has committed to the subscription '" + opened.name() + "'"));
          } else {
            result.complete(null);
          }
        },
        result::completeExceptionally);
  }

  private boolean isConflict(SinkSubscription proposed, SinkSubscription stored) {
    return stored.revision() > lastRevision
        || (stored.revision() == proposed.revision()
            && !Arrays.equals(stored.consumerState(), proposed.consumerState()));
  }
}
