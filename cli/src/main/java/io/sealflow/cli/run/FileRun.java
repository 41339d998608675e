package io.sealflow.cli.run;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.FormattedBatch;
import io.sealflow.gateway.format.DecimalNotation;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a pipeline over files on a local cluster of its own. Each file is one producer. */
public final class FileRun implements AutoCloseable {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int CORES_PER_CLIENT = 8;
  private static final long HEALTH_CHECK_MILLIS = 200;

  private final Supplier<LocalCluster> clusterStarter;
  private final InputSender sender;
  private final PrintWriter progress;
  private final List<SealflowClient> clients = new ArrayList<>();
  private final ExecutorService readerThreads = Executors.newFixedThreadPool(CORE_COUNT);
  private final ExecutorService writerThreads = Executors.newCachedThreadPool();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final CompletableFuture<Void> deployment = new CompletableFuture<>();
  private @Nullable LocalCluster cluster;
  private int fileCount;

  public FileRun(Supplier<LocalCluster> clusterStarter, InputSender sender, PrintWriter progress) {
    this.progress = progress;
    this.clusterStarter = clusterStarter;
    this.sender = sender;
  }

  /**
   * Writes one file for each sink into {@code directory}; returns the record count of each sink.
   *
   * @param inputs the files by source name; a source that is not listed is empty
   */
  public Map<String, Long> execute(
      Bundle bundle, Topology topology, Map<String, List<Path>> inputs, Path directory)
      throws InterruptedException, ExecutionException {
    fileCount = InputFiles.countFiles(inputs);
    Topology deployed = replaceProducers(topology, inputs);
    CompletableFuture<Void> sends = startSending(deployed, inputs);
    progress.println("Starting a local cluster");
    cluster = clusterStarter.get();
    do {
      clients.add(cluster.connect());
    } while (clients.size() < Math.min(fileCount, CORE_COUNT / CORES_PER_CLIENT));
    SealflowClient client = clients.getFirst();
    await(client.getAdminClient().deploy(bundle, deployed));
    deployment.complete(null);
    progress.println("Reading the input");

    CompletableFuture<List<LogPosition>> ends = new CompletableFuture<>();
    Map<String, CompletableFuture<Long>> copies = new LinkedHashMap<>();
    for (Sink sink : deployed.sinks()) {
      copies.put(
          sink.name(), startTask(writerThreads, () -> copySink(sink.name(), directory, ends)));
    }
    await(sends);
    progress.printf("%,d records saved; computing the results%n", sender.getSavedCount());
    ends.complete(await(client.getAdminClient().waitUntilDrained(ControllerClient.NO_TIMEOUT)));
    Map<String, Long> recordCounts = new LinkedHashMap<>();
    for (var copy : copies.entrySet()) {
      recordCounts.put(copy.getKey(), await(copy.getValue()));
    }
    return recordCounts;
  }

  @Override
  public void close() {
    deployment.cancel(false);
    readerThreads.shutdownNow();
    writerThreads.shutdownNow();
    clients.forEach(SealflowClient::close);
    if (cluster != null) {
      try (LocalCluster started = cluster) {
        // The nodes' data is of no further use, and an orderly exit takes half a second.
        started.getNodes().parallelStream().forEach(node -> started.kill(node.id()));
      }
    }
  }

  private CompletableFuture<Void> startSending(Topology topology, Map<String, List<Path>> inputs) {
    List<CompletableFuture<?>> sends = new ArrayList<>();
    for (Source source : topology.sources()) {
      List<Path> files = inputs.getOrDefault(source.name(), List.of());
      for (int index = 0; index < source.initialProducers().size(); index++) {
        int clientIndex = sends.size();
        String name = source.initialProducers().get(index);
        Path file = files.isEmpty() ? null : files.get(index);
        sends.add(startTask(readerThreads, () -> sendFile(clientIndex, source, name, file)));
      }
    }
    return CompletableFuture.allOf(sends.toArray(CompletableFuture[]::new));
  }

  private static Topology replaceProducers(Topology topology, Map<String, List<Path>> inputs) {
    List<Source> sources = new ArrayList<>();
    for (Source source : topology.sources()) {
      int producerCount = Math.max(1, inputs.getOrDefault(source.name(), List.of()).size());
      List<String> names = IntStream.range(0, producerCount).mapToObj(Integer::toString).toList();
      sources.add(
          new Source(
              source.name(),
              source.schema(),
              source.seal(),
              names,
              Source.NO_TIMEOUT,
              source.timestampFormats(),
              source.maxSealLeadMillis(),
              List.of(),
              null,
              List.of(),
              0,
              source.zones(),
              source.fieldPaths(),
              0,
              source.assignedField(),
              source.maxEntryRowCount()));
    }
    List<Sink> sinks =
        topology.sinks().stream().map(sink -> sink.withRetention(Sink.UNTIL_CONSUMED)).toList();
    return new Topology(
        topology.name(), sources, topology.stages(), topology.feeds(), topology.outputs(), sinks);
  }

  /** Returns the last sequence number. {@code file} is null for an empty source. */
  private long sendFile(int clientIndex, Source source, String name, @Nullable Path file)
      throws IOException {
    ProducerOptions defaults =
        ProducerOptions.of(source.name(), name).withTimeout(ControllerClient.NO_TIMEOUT);
    int bufferShare = InputSender.MAX_BUFFERED_EVENTS / fileCount;
    ProducerOptions options =
        defaults.withMaxBufferedEvents(Math.max(defaults.maxBufferedEvents(), bufferShare));
    CompletableFuture<Producer> opening =
        deployment.thenCompose(
            _ -> clients.get(clientIndex % clients.size()).openProducer(options));
    if (file != null) {
      sender.sendFile(file, source, opening, fileCount);
    }
    try (Producer producer = opening.join()) {
      if (source.seal() != null) {
        producer.sealAll().join();
      }
      return producer.getLastSavedSequence();
    }
  }

  private long copySink(String sink, Path directory, CompletableFuture<List<LogPosition>> ends)
      throws IOException, InterruptedException {
    ConsumerOptions options =
        ConsumerOptions.of(sink).withSubscription("run").withTimeout(ControllerClient.NO_TIMEOUT);
    try (SinkConsumer consumer = clients.getFirst().openConsumer(options).join();
        SinkFile file = new SinkFile(directory, sink)) {
      CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);
      while (!ends.isDone() || !consumer.hasReached(ends.join())) {
        for (FormattedBatch batch :
            FormattedBatch.pollBatches(
                consumer,
                FormattedBatch.POLL_TIMEOUT,
                Long.MAX_VALUE,
                false,
                DecimalNotation.NUMBER)) {
          file.appendRecords(batch.batch().getEntry().log(), batch.text(), batch.rowCount());
          // Commits only let the cluster free its disks.
          lastCommit = lastCommit.isDone() ? consumer.commit(batch.getCursor()) : lastCommit;
        }
      }
      return file.joinParts();
    }
  }

  private <T> CompletableFuture<T> startTask(ExecutorService threads, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    threads.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (Exception | Error exception) {
            failure.completeExceptionally(exception);
          }
        });
    return result;
  }

  /** Waits for {@code future}, unless a task or a node fails first. */
  private <T> T await(CompletableFuture<T> future) throws InterruptedException, ExecutionException {
    CompletableFuture<Object> first = CompletableFuture.anyOf(future, failure);
    while (true) {
      try {
        first.get(HEALTH_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        return future.get();
      } catch (TimeoutException stillRunning) {
        Objects.requireNonNull(cluster).checkRunning();
      }
    }
  }
}
