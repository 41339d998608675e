package io.sealflow.gateway.http;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.SinkCopier;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The endpoints of consumers. They keep no state between requests. */
final class SinkEndpoints {
  private static final long DEFAULT_LIMIT = 10_000;
  private static final long MAX_LIMIT = 1_000_000;
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration YIELD_PERIOD = Duration.ofMillis(50);

  /** A consumer's read-ahead, its formatted batches, and the growing body with its copy. */
  private static final long READ_BYTES = 6L * Request.MAX_BODY_BYTES;

  private final SealflowClient client;
  private final MemoryPool memory;

  SinkEndpoints(SealflowClient client, MemoryPool memory) {
    this.memory = memory;
    this.client = client;
  }

  void readRecords(Request request, String sink) throws IOException, InterruptedException {
    long limit = request.getNumber("limit", DEFAULT_LIMIT, MAX_LIMIT);
    Duration wait = Duration.ofMillis(request.getNumber("wait_ms", 0, MAX_WAIT_MILLIS));
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    request.requireConsumerRole();
    ConsumerOptions options = createOptions(request, sink, request.getParameter("subscription"));
    long waitEndNanos = System.nanoTime() + wait.toNanos();
    boolean isComplete = false;
    while (!isComplete) {
      request.reserveMemory(memory, READ_BYTES);
      try (SinkConsumer consumer = client.openConsumer(options).join()) {
        SinkCopier copier = new SinkCopier(consumer, body, limit, false);
        isComplete = copyRecords(sink, consumer, copier, body, waitEndNanos);
        options = ConsumerOptions.of(sink).withCursor(copier.getCursor());
        request.setHeader("Sealflow-Cursor", copier.getCursor().toString());
      }
      if (!isComplete) {
        request.releaseMemory();
        Thread.sleep(YIELD_PERIOD);
      }
    }
    request.sendBytes(200, "application/jsonl", body.toByteArray());
  }

  /** Returns false if it has no record yet, and other reads wait for its memory. */
  private boolean copyRecords(
      String sink,
      SinkConsumer consumer,
      SinkCopier copier,
      ByteArrayOutputStream body,
      long waitEndNanos)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration wait = Duration.ofNanos(Math.max(0, waitEndNanos - startNanos));
    while (!copier.isAtLimit() && body.size() < Request.MAX_BODY_BYTES) {
      copier.copyBatches();
      long elapsedNanos = System.nanoTime() - startNanos;
      boolean isOverdue = elapsedNanos > wait.plus(READ_TIMEOUT).toNanos();
      if (isOverdue && copier.getRecordCount() == 0 && !consumer.hasCaughtUp()) {
        throw new HttpFailure(
            503, "UNAVAILABLE", "the replicas of the sink '" + sink + "' do not answer");
      }
      boolean hasCaughtUp = consumer.hasCaughtUp();
      if (isOverdue
          || (hasCaughtUp && (copier.getRecordCount() > 0 || elapsedNanos > wait.toNanos()))) {
        return true;
      }
      if (hasCaughtUp && memory.hasWaitingRequests()) {
        return false;
      }
    }
    return true;
  }

  void commitSubscription(Request request, String sink, String name) throws IOException {
    try (SinkConsumer consumer = openConsumer(request, sink, name)) {
      request.checkCredential();
      try {
        consumer.commit(consumer.getCursor()).join();
      } catch (CompletionException failure) {
        // A request that overlaps its own retry is no second consumer.
        if (!(failure.getCause() instanceof ConsumerException)
            || !isCommitted(sink, name, consumer.getCursor())) {
          throw failure;
        }
      }
      request.sendJson(200, Map.of("cursor", consumer.getCursor().toString()));
    }
  }

  void deleteSubscription(Request request, String sink, String name) throws IOException {
    request.requireConsumerRole();
    client.getAdminClient().deleteSubscription(sink, name).join();
    request.sendJson(200, Map.of());
  }

  private boolean isCommitted(String sink, String name, Cursor cursor) {
    try (SinkConsumer consumer =
        client.openConsumer(ConsumerOptions.of(sink).withSubscription(name)).join()) {
      return consumer.getCursor().equals(cursor);
    }
  }

  private SinkConsumer openConsumer(Request request, String sink, @Nullable String subscription) {
    request.requireConsumerRole();
    return client.openConsumer(createOptions(request, sink, subscription)).join();
  }

  private static ConsumerOptions createOptions(
      Request request, String sink, @Nullable String subscription) {
    String cursor = request.getParameter("cursor");
    return ConsumerOptions.of(sink)
        .withSubscription(subscription)
        .withCursor(cursor == null ? null : Cursor.parse(cursor));
  }
}
