package io.sealflow.testkit.bench;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.transport.ClusterException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every sink of a deployment, each on its own thread. */
final class SinkReaders implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> readers = new ArrayList<>();
  private volatile @Nullable List<LogPosition> ends;

  /** Reads every sink of {@code topology}. */
  SinkReaders(
      SealflowClient client,
      Topology topology,
      @Nullable String subscription,
      BiConsumer<String, SinkBatch> action) {
    this(client, topology.sinks().stream().map(Sink::name).toList(), subscription, action);
  }

  /**
   * Opens the consumers and starts to read.
   *
   * @param subscription if not null, it is committed regularly, so that the sinks are truncated
   * @param action receives the sink's name and each batch, on several threads
   */
  SinkReaders(
      SealflowClient client,
      List<String> sinks,
      @Nullable String subscription,
      BiConsumer<String, SinkBatch> action) {
    Map<String, CompletableFuture<SinkConsumer>> consumers = new LinkedHashMap<>();
    sinks.forEach(
        sink ->
            consumers.put(
                sink,
                client.openConsumer(ConsumerOptions.of(sink).withSubscription(subscription))));
    consumers.values().forEach(CompletableFuture::join);
    consumers.forEach(
        (sink, consumer) ->
            readers.add(
                executor.submit(
                    () -> {
                      readSink(
                          consumer.join(),
                          subscription != null,
                          batch -> action.accept(sink, batch));
                      return null;
                    })));
  }

  /** Waits until all records before {@code logEnds} have been read, and stops. */
  void readUntil(List<LogPosition> logEnds) throws InterruptedException, ExecutionException {
    ends = logEnds;
    try {
      for (Future<?> reader : readers) {
        reader.get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (TimeoutException exception) {
      throw new ClusterException(
          "committed output was not delivered within " + READ_TIMEOUT, exception);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void readSink(SinkConsumer consumer, boolean commits, Consumer<SinkBatch> action)
      throws InterruptedException {
    try (consumer) {
      long commitNanos = System.nanoTime();
      while (!hasReachedEnds(consumer)) {
        SinkBatch batch = consumer.poll(POLL_TIMEOUT);
        if (batch != null) {
          action.accept(batch);
          if (commits && System.nanoTime() - commitNanos > COMMIT_INTERVAL.toNanos()) {
            commitNanos = System.nanoTime();
            // A failed commit only delays truncation until the next one.
            var unused = consumer.commit(batch.getCursor());
          }
        }
      }
    }
  }

  private boolean hasReachedEnds(SinkConsumer consumer) {
    List<LogPosition> logEnds = ends;
    return logEnds != null && consumer.hasReached(logEnds);
  }
}
