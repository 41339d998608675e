package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.SinkSubscription;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores a consumer's cursors in its named subscription. Runs on the event loop. */
final class SubscriptionCommitter {
  private final ControllerClient controllers;

  private final SinkSubscription opened;
  private final Duration timeout;
  private long lastRevision;

  SubscriptionCommitter(ControllerClient controllers, SinkSubscription opened, Duration timeout) {
    this.controllers = controllers;

    this.opened = opened;
    this.timeout = timeout;
    lastRevision = opened.revision();
  }

  /** Returns the cursor that the subscription held when it was opened; null before any commit. */
  @Nullable Cursor getOpenedCursor() {
    return opened.consumerState().length == 0
        ? null
        : Cursor.parse(new String(opened.consumerState(), StandardCharsets.UTF_8));
  }

  /** Returns the positions that the subscription held when it was opened. */
  List<LogPosition> getOpenedPositions() {
    return opened.positions();
  }

  void commit(Cursor cursor, List<LogPosition> positions, CompletableFuture<Void> result) {
    SinkSubscription proposed =
        new SinkSubscription(
            opened.sink(),
            opened.name(),
            ++lastRevision,
            positions,
            cursor.toString().getBytes(StandardCharsets.UTF_8));
    controllers.call(
        new CommitSubscription(proposed, cursor.getHistory()),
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
