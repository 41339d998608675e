package io.sealflow.testkit.bench;

import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The producers of one process, spread over some clients. */
final class LoadGenerator implements AutoCloseable {
  private final List<SealflowClient> clients = new ArrayList<>();
  private final List<ProducerDriver> drivers = new ArrayList<>();
  private final Duration batchInterval;

  LoadGenerator(Duration batchInterval) {
    this.batchInterval = batchInterval;
  }

  /**
   * Opens the sessions of the producers in {@code slice}, numbered through all sources.
   *
   * @param isolatesFirst whether the first producer gets a client of its own, so that it can be
   *     paused
   */
  void openSessions(
      BenchCluster cluster,
      Workload workload,
      Slice slice,
      int clientCount,
      boolean isolatesFirst) {
    int isolatedCount = isolatesFirst ? 1 : 0;
    int number = 0;
    for (SourceLoad source : workload.getSources()) {
      for (int index = 0; index < source.producerCount(); index++) {
        if (slice.contains(number++)) {
          int position = drivers.size() - isolatedCount;
          int clientIndex = position < 0 ? 0 : isolatedCount + position % clientCount;
          if (clientIndex == clients.size()) {
            clients.add(cluster.connect());
          }
          drivers.add(new ProducerDriver(clients.get(clientIndex), source, index));
        }
      }
    }
    drivers.stream()
        .map(driver -> driver.callOnLoop(ProducerDriver::openSession))
        .toList()
        .forEach(CompletableFuture::join);
  }

  List<ProducerDriver> getDrivers() {
    return drivers;
  }

  void startSending(RunContext context) {
    for (SealflowClient client : clients) {
      List<ProducerDriver> ownDrivers =
          drivers.stream().filter(driver -> driver.getClient().equals(client)).toList();
      client
          .getLoop()
          .execute(
              () -> {
                client.addCloseListener(
                    cause ->
                        ownDrivers.forEach(
                            driver -> driver.getCompletion().completeExceptionally(cause)));
                sendScheduled(client.getLoop(), ownDrivers, context);
              });
    }
  }

  /** Waits until every producer has ended its stream, and returns all sessions. */
  List<HistoryRecord.Session> waitUntilSent() {
    return drivers.stream().flatMap(driver -> driver.getCompletion().join().stream()).toList();
  }

  @Override
  public void close() {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      drivers.forEach(driver -> executor.execute(driver::closeSession));
    }
    clients.forEach(SealflowClient::close);
  }

  /** Runs at each multiple of the batch interval, so that marks leave at their scheduled times. */
  private void sendScheduled(EventLoop loop, List<ProducerDriver> ownDrivers, RunContext context) {
    long nextNanos =
        (Math.floorDiv(context.clock().getNanos(), batchInterval.toNanos()) + 1)
            * batchInterval.toNanos();
    sendInSlices(
        loop,
        ownDrivers.iterator(),
        context,
        () -> {
          if (!ownDrivers.stream().allMatch(driver -> driver.getCompletion().isDone())) {
            Duration delay = Duration.ofNanos(Math.max(0, nextNanos - context.clock().getNanos()));
            loop.schedule(delay, () -> sendScheduled(loop, ownDrivers, context));
          }
        });
  }

  /**
   * Yields after each batch interval. Generating a backlog for all producers takes hundreds of
   * milliseconds, in which the client would neither send entries nor read acknowledgements.
   */
  private void sendInSlices(
      EventLoop loop, Iterator<ProducerDriver> remaining, RunContext context, Runnable onSent) {
    long nanos = context.clock().getNanos();
    while (remaining.hasNext()) {
      if (context.clock().getNanos() - nanos > batchInterval.toNanos()) {
        loop.schedule(Duration.ZERO, () -> sendInSlices(loop, remaining, context, onSent));
        return;
      }
      remaining.next().sendScheduled(nanos, context);
    }
    onSent.run();
  }
}
