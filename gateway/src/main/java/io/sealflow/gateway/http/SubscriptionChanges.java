package io.sealflow.gateway.http;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.client.SubscriptionCreation;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.SubscriptionRequests.LastDeletion;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Creates and deletes subscriptions, unless the request may precede the name's last deletion. */
final class SubscriptionChanges {
  private static final int MAX_TOKEN_COUNT = 1024;

  private final SealflowClient client;

  /** The least known upper bound of the local time of each recent deletion. */
  private final LinkedHashMap<Long, Long> deletionNanosByToken = new LinkedHashMap<>();

  SubscriptionChanges(SealflowClient client) {
    this.client = client;
  }

  SinkConsumer openConsumer(Request request, ConsumerOptions options) {
    return runOpening(request, options, Function.identity());
  }

  /**
   * Returns a consumer that tells where it starts. It is closed, so that it reads nothing ahead.
   */
  SinkConsumer findStart(Request request, ConsumerOptions options) {
    return runOpening(
        request,
        options,
        consumer -> {
          consumer.close();
          return consumer;
        });
  }

  private <T> T runOpening(
      Request request, ConsumerOptions options, Function<SinkConsumer, T> onOpened) {
    try {
      return client
          .openConsumer(options, new SubscriptionCreation(false, null, request.getPrincipal()))
          .thenApply(onOpened)
          .join();
    } catch (CompletionException failure) {
      String name = options.subscription();
      if (name == null
          || !(failure.getCause() instanceof ControlException cause)
          || cause.getCode() != ControlException.Code.NOT_FOUND) {
        throw failure;
      }
      long token = fetchDeletionToken(request, options.sink(), name);
      return client
          .openConsumer(options, new SubscriptionCreation(true, token, request.getPrincipal()))
          .thenApply(onOpened)
          .join();
    }
  }

  void deleteSubscription(Request request, String sink, String name) {
    long token = fetchDeletionToken(request, sink, name);
    client.getAdminClient().deleteSubscription(sink, name, token, request.getPrincipal()).join();
    // A bound that precedes the response admits the connection's next request at any latency.
    client
        .getAdminClient()
        .getLastDeletion(sink, name)
        .thenApply(this::recordDeletion)
        .orTimeout(FailFastSemaphore.STALL_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
        .exceptionally(_ -> 0L)
        .join();
  }

  /** Throws status 503 unless {@code request} was sent after the last deletion of {@code name}. */
  void checkSentAfterDeletion(Request request, String sink, String name) {
    fetchDeletionToken(request, sink, name);
  }

  private long fetchDeletionToken(Request request, String sink, String name) {
    LastDeletion deletion = client.getAdminClient().getLastDeletion(sink, name).join();
    if (!request.isSentAfter(recordDeletion(deletion))) {
      throw new HttpFailure(
          503,
          "UNAVAILABLE",
          "the request may have been sent before subscription '%s' was last deleted; repeat the request"
              .formatted(name));
    }
    request.checkCredential();
    return deletion.token();
  }

  /** Returns an upper bound of the local time of {@code deletion}. */
  private synchronized long recordDeletion(LastDeletion deletion) {
    long nanos =
        deletionNanosByToken.merge(
            deletion.token(), System.nanoTime() - deletion.ageNanos(), Math::min);
    if (deletionNanosByToken.size() > MAX_TOKEN_COUNT) {
      deletionNanosByToken.pollFirstEntry();
    }
    return nanos;
  }
}
