package io.sealflow.testkit.bench;

import io.sealflow.client.SealflowClient;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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
  private final boolean usesProducerCredential;

  LoadGenerator(ClientSettings settings) {
    batchInterval = settings.batchInterval();
    usesProducerCredential = settings.usesProducerCredential();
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
    Credential credential =
        usesProducerCredential ? issueProducerCredential(cluster.file()) : cluster.credential();
    int isolatedCount = isolatesFirst ? 1 : 0;
    int number = 0;
    for (SourceLoad source : workload.getSources()) {
      for (int index = 0; index < source.producerCount(); index++) {
        if (slice.contains(number++)) {
          int position = drivers.size() - isolatedCount;
          int clientIndex = position < 0 ? 0 : isolatedCount + position % clientCount;
          if (clientIndex == clients.size()) {
            clients.add(SealflowClient.connect(cluster.file(), credential));
          }
          drivers.add(new ProducerDriver(clients.get(clientIndex), source, index));
        }
      }
    }
    drivers.forEach(
        driver -> driver.limitBuffer(Runtime.getRuntime().maxMemory() / 3 / drivers.size()));
    drivers.stream()
        .map(driver -> driver.callOnLoop(ProducerDriver::openSession))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static Credential issueProducerCredential(ClusterFile cluster) {
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      Path file = directory.getPath().resolve("producer.pem");
      CertificateAuthority.issueCredential(
          cluster, new Principal(Principal.Role.PRODUCER, "*"), file);
      return Credential.read(file);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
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
