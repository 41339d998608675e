package io.sealflow.cli;

import io.sealflow.cli.run.FileRun;
import io.sealflow.cli.run.InputFiles;
import io.sealflow.cli.run.InputSender;
import io.sealflow.cli.run.RejectionFile;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.planner.PipelineCompiler;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code sealflow run}. */
@Command(
    name = "run",
    description = "Runs a pipeline over CSV or JSON Lines files on a local cluster.")
@SuppressWarnings("NullAway.Init")
final class RunCommand implements Callable<Integer> {
  private static final String REJECTED = "rejected";
  private static final long INPUT_BYTES_PER_SHARD = 128_000_000;
  private static final int CORES_PER_SHARD = 8;
  private static final int MAX_CORES_OF_SHARED_NODES = 4;

  @Spec private CommandSpec spec;
  @Mixin private PipelineOptions pipelineOptions;

  @Option(
      names = "--input",
      required = true,
      arity = "1..*",
      paramLabel = "SOURCE=PATH",
      description = "A file, or a directory of files. Each file is one producer of SOURCE.")
  private List<String> inputArguments;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Receives SINK.jsonl for each sink, errors.jsonl and rejected.jsonl.")
  private Path outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Map<String, List<Path>> inputs = listInputs();
    int shardCount = pipelineOptions.getShardCount(chooseShardCount(inputs));
    Bundle bundle = pipelineOptions.loadBundle(shardCount);
    Topology topology = new PipelineCompiler().compile(bundle).getTopology();
    checkNames(topology, inputs);
    PrintWriter progress = spec.commandLine().getErr();
    Files.createDirectories(outputDirectory);
    // The files are complete before they replace those of an earlier run.
    try (var staging = TemporaryDirectory.createIn(outputDirectory);
        var clusterDirectory = TemporaryDirectory.create()) {
      Path rejectedPath =
          Files.createFile(staging.getPath().resolve(REJECTED + FileRun.FILE_SUFFIX));
      RejectionFile rejections = new RejectionFile(rejectedPath);
      InputSender sender = new InputSender(rejections, progress);
      Map<String, Long> recordCounts;
      progress.println("Starting a local cluster");
      try (rejections;
          var cluster =
              LocalCluster.start(clusterDirectory.getPath(), chooseLayout(inputs, shardCount));
          var run = new FileRun(cluster, sender, progress)) {
        recordCounts = run.execute(bundle, topology, inputs, staging.getPath());
      }
      moveFiles(staging.getPath());

      return reportOutcome(recordCounts, rejections);
    }
  }

  /** A path without {@code SOURCE=} belongs to the source before it, as after a shell glob. */
  private Map<String, List<Path>> listInputs() throws IOException {
    Map<String, List<Path>> inputs = new LinkedHashMap<>();
    List<Path> files = null;
    for (String argument : inputArguments) {
      boolean namesSource = argument.matches("[\\w-]+=.+");
      String[] parts = namesSource ? argument.split("=", 2) : new String[] {"", argument};
      files = namesSource ? inputs.computeIfAbsent(parts[0], _ -> new ArrayList<>()) : files;
      if (files == null) {
        throw new CommandException(
            ExitStatus.USAGE, "--input needs SOURCE=PATH, but is '" + argument + "'");
      }
      files.addAll(InputFiles.listFiles(Path.of(parts[1])));
    }
    return inputs;
  }

  private static int chooseShardCount(Map<String, List<Path>> inputs) {
    return Math.clamp(
        Math.ceilDiv(sumFileSizes(inputs), INPUT_BYTES_PER_SHARD), 1, getMaxShardCount());
  }

  private static long sumFileSizes(Map<String, List<Path>> inputs) {
    return inputs.values().stream()
        .flatMap(List::stream)
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  /** One controller is enough, because the run ends if any node fails. */
  private static ClusterLayout chooseLayout(Map<String, List<Path>> inputs, int shardCount) {
    int workerCount = 3 * Math.min(shardCount, getMaxShardCount());
    // A file is one log, which three nodes store.
    int ingestCount = Math.min(workerCount, 3 * InputFiles.countFiles(inputs));
    ClusterLayout layout = new ClusterLayout(1, ingestCount, workerCount);
    boolean sharesNodes =
        sumFileSizes(inputs) < INPUT_BYTES_PER_SHARD
            || Runtime.getRuntime().availableProcessors() <= MAX_CORES_OF_SHARED_NODES;
    return sharesNodes ? layout.withSharedNodes() : layout;
  }

  private static int getMaxShardCount() {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_SHARD);
  }

  private void checkNames(Topology topology, Map<String, List<Path>> inputs) {
    List<String> sources = topology.sources().stream().map(Source::name).toList();
    for (String name : inputs.keySet()) {
      if (!sources.contains(name)) {
        throw new IllegalArgumentException(
            "the pipeline has no source '" + name + "'; its sources are " + sources);
      }
    }
    if (topology.sinks().stream().anyMatch(sink -> sink.name().equals(REJECTED))) {
      throw new IllegalArgumentException(
          "the sink 'rejected' would overwrite the file of rejected rows; rename it");
    }
    sources.stream()
        .filter(name -> !inputs.containsKey(name))
        .forEach(
            name ->
                spec.commandLine()
                    .getErr()
                    .println("The source " + name + " has no --input and is empty"));
  }

  private void moveFiles(Path staging) throws IOException {
    try (Stream<Path> files = Files.list(staging)) {
      for (Path file : files.toList()) {
        DurableFiles.moveFile(file, outputDirectory.resolve(file.getFileName()));
      }
    }
  }

  private int reportOutcome(Map<String, Long> recordCounts, RejectionFile rejections) {
    recordCounts.forEach(
        (sink, count) ->
            spec.commandLine().getOut().printf("%s: %,d records%n", getOutputFile(sink), count));
    PrintWriter error = spec.commandLine().getErr();
    long errorCount = recordCounts.getOrDefault(Sink.ERRORS, 0L);
    if (errorCount > 0) {
      error.printf(
          "error: %,d failed in a component, listed in %s%n",
          errorCount, getOutputFile(Sink.ERRORS));
    }
    if (rejections.getCount() > 0) {
      error.println("error: " + rejections.describeRejections(getOutputFile(REJECTED)));
    }
    return errorCount + rejections.getCount() == 0 ? ExitStatus.SUCCESS : ExitStatus.INVALID_INPUT;
  }

  private Path getOutputFile(String name) {
    return outputDirectory.resolve(name + FileRun.FILE_SUFFIX);
  }
}
