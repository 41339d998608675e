package io.sealflow.gateway.http;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.SinkCopier;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The endpoints of consumers. They keep no state between requests. */
final class SinkEndpoints {
  private static final long DEFAULT_LIMIT = 10_000;
  private static final long MAX_LIMIT = 1_000_000;
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final SealflowClient client;

  SinkEndpoints(SealflowClient client) {
    this.client = client;
  }

  void readRecords(Request request, String sink) throws IOException, InterruptedException {
    long limit = request.getNumber("limit", DEFAULT_LIMIT, MAX_LIMIT);
    Duration wait = Duration.ofMillis(request.getNumber("wait_ms", 0, MAX_WAIT_MILLIS));
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (SinkConsumer consumer =
        openConsumer(request, sink, request.getParameter("subscription"))) {
      SinkCopier copier = new SinkCopier(consumer, body, limit, false);
      long startNanos = System.nanoTime();
      while (!copier.isAtLimit() && body.size() < Request.MAX_BODY_BYTES) {
        copier.copyBatches();
        long elapsedNanos = System.nanoTime() - startNanos;
        boolean isOverdue = elapsedNanos > wait.plus(READ_TIMEOUT).toNanos();
        if (isOverdue && copier.getRecordCount() == 0 && !consumer.hasCaughtUp()) {
          throw new HttpFailure(
              503, "UNAVAILABLE", "the replicas of the sink '" + sink + "' do not answer");
        }
        if (isOverdue
            || (consumer.hasCaughtUp()
                && (copier.getRecordCount() > 0 || elapsedNanos > wait.toNanos()))) {
          break;
        }
      }
      request.setHeader("Sealflow-Cursor", copier.getCursor().toString());
    }
    request.sendBytes(200, "application/jsonl", body.toByteArray());
  }

  void commitSubscription(Request request, String sink, String name) throws IOException {
    try (SinkConsumer consumer = openConsumer(request, sink, name)) {
      consumer.commit(consumer.getCursor()).join();
      request.sendJson(200, Map.of("cursor", consumer.getCursor().toString()));
    }
  }

  void deleteSubscription(Request request, String sink, String name) throws IOException {
    request.requireConsumerRole();
    client.getAdminClient().deleteSubscription(sink, name).join();
    request.sendJson(200, Map.of());
  }

  private SinkConsumer openConsumer(Request request, String sink, @Nullable String subscription) {
    request.requireConsumerRole();
    String cursor = request.getParameter("cursor");
    return client
        .openConsumer(
            ConsumerOptions.of(sink)
                .withSubscription(subscription)
                .withCursor(cursor == null ? null : Cursor.parse(cursor)))
        .join();
  }
}
