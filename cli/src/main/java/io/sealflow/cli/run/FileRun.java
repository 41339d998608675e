package io.sealflow.cli.run;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.control.ControllerClient;
import io.sealflow.protocol.log.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Runs a pipeline over files on an empty local cluster. Each file is one producer. */
public final class FileRun implements AutoCloseable {
  /** The suffix of each sink's file. */
  public static final String FILE_SUFFIX = ".jsonl";

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int CORES_PER_CLIENT = 8;
  private static final long HEALTH_CHECK_MILLIS = 200;

  private final LocalCluster cluster;
  private final InputSender sender;
  private final PrintWriter progress;
  private final List<SealflowClient> clients = new ArrayList<>();
  private final ExecutorService readerThreads = Executors.newFixedThreadPool(CORE_COUNT);
  private final ExecutorService writerThreads = Executors.newCachedThreadPool();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private int fileCount;

  public FileRun(LocalCluster cluster, InputSender sender, PrintWriter progress) {
    this.progress = progress;
    this.cluster = cluster;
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
    do {
      clients.add(cluster.connect());
    } while (clients.size() < Math.min(fileCount, CORE_COUNT / CORES_PER_CLIENT));
    SealflowClient client = clients.getFirst();
    Topology deployed = replaceProducers(topology, inputs);
    progress.println("Deploying the pipeline");
    await(client.getAdminClient().deploy(bundle, deployed));

    CompletableFuture<List<LogPosition>> ends = new CompletableFuture<>();
    Map<String, CompletableFuture<Long>> copies = new LinkedHashMap<>();
    for (Sink sink : deployed.sinks()) {
      copies.put(
          sink.name(), startTask(writerThreads, () -> copySink(sink.name(), directory, ends)));
    }
    progress.println("Reading the input");
    List<CompletableFuture<?>> sends = new ArrayList<>();
    for (Source source : deployed.sources()) {
      List<Path> files = inputs.getOrDefault(source.name(), List.of());
      for (int index = 0; index < source.initialProducers().size(); index++) {
        SealflowClient connection = clients.get(sends.size() % clients.size());
        String name = source.initialProducers().get(index);
        List<Path> ownFiles = files.isEmpty() ? files : List.of(files.get(index));
        sends.add(startTask(readerThreads, () -> sendFiles(connection, source, name, ownFiles)));
      }
    }
    await(CompletableFuture.allOf(sends.toArray(CompletableFuture[]::new)));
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
    readerThreads.shutdownNow();
    writerThreads.shutdownNow();
    clients.forEach(SealflowClient::close);
    // The nodes' data is of no further use, and an orderly exit takes half a second.
    cluster.getNodes().parallelStream().forEach(node -> cluster.kill(node.id()));
  }

  private static Topology replaceProducers(Topology topology, Map<String, List<Path>> inputs) {
    List<Source> sources = new ArrayList<>();
    for (Source source : topology.sources()) {
      int producerCount = Math.max(1, inputs.getOrDefault(source.name(), List.of()).size());
      List<String> names = IntStream.range(0, producerCount).mapToObj(Integer::toString).toList();
      sources.add(
          new Source(source.name(), source.schema(), source.seal(), names, Source.NO_TIMEOUT));
    }
    List<Sink> sinks =
        topology.sinks().stream()
            .map(sink -> new Sink(sink.name(), sink.schema(), sink.outputs(), Sink.UNTIL_CONSUMED))
            .toList();
    return new Topology(
        topology.name(), sources, topology.stages(), topology.feeds(), topology.outputs(), sinks);
  }

  private long sendFiles(SealflowClient client, Source source, String name, List<Path> files)
      throws IOException {
    ProducerOptions options =
        ProducerOptions.of(source.name(), name).withTimeout(ControllerClient.NO_TIMEOUT);
    options =
        options.withMaxBufferedEvents(
            Math.max(options.maxBufferedEvents(), InputSender.MAX_BUFFERED_EVENTS / fileCount));
    long nextSequence = 0;
    try (Producer producer = client.openProducer(options).join()) {
      for (Path file : files) {
        nextSequence =
            sender.sendInput(
                file.toString(),
                new FileInputStream(file.toFile()),
                producer,
                producer::sendBatch,
                nextSequence);
      }
      if (source.seal() != null) {
        producer.sealAll().join();
      }
    }
    return nextSequence;
  }

  private long copySink(String sink, Path directory, CompletableFuture<List<LogPosition>> ends)
      throws IOException, InterruptedException {
    ConsumerOptions options =
        ConsumerOptions.of(sink).withSubscription("run").withTimeout(ControllerClient.NO_TIMEOUT);
    try (SinkConsumer consumer = clients.getFirst().openConsumer(options).join()) {
      return new SinkFile(consumer, directory.resolve(sink + FILE_SUFFIX)).copyRecords(ends);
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
        cluster.checkRunning();
      }
    }
  }
}
