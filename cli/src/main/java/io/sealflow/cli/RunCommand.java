package io.sealflow.cli;

import io.sealflow.cli.backtest.ArchivedPipeline;
import io.sealflow.cli.backtest.Backtest;
import io.sealflow.cli.backtest.EventSelection;
import io.sealflow.cli.run.FileRun;
import io.sealflow.cli.run.InputFiles;
import io.sealflow.cli.run.InputSender;
import io.sealflow.cli.run.RejectionFile;
import io.sealflow.cli.run.RunLayout;
import io.sealflow.cli.run.SinkFile;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.RuleVersion;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.ObjectStore;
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
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code sealflow run}. */
@Command(
    name = "run",
    description = "Runs a pipeline over CSV or JSON Lines files, or over a cluster's archive.")
@SuppressWarnings("NullAway.Init")
final class RunCommand implements Callable<Integer> {
  private static final class Input {
    @Option(
        names = "--input",
        required = true,
        arity = "1..*",
        paramLabel = "SOURCE=PATH",
        description = "A file, or a directory of files. Each file is one producer of SOURCE.")
    private List<String> arguments = new ArrayList<>();

    @ArgGroup(exclusive = false)
    private @Nullable BacktestOptions backtestOptions;
  }

  private interface Execution {
    /** Writes one file for each sink into {@code directory}; returns the record count of each. */
    Map<String, Long> writeSinks(Path directory, RejectionFile rejections)
        throws IOException, InterruptedException, ExecutionException;
  }

  private static final String REJECTED = "rejected";

  @Spec private CommandSpec spec;
  @Mixin private PipelineOptions pipelineOptions;

  @ArgGroup(multiplicity = "1")
  private Input input;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Receives SINK.jsonl for each sink, errors.jsonl and rejected.jsonl.")
  private Path outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (input.backtestOptions != null) {
      return runBacktest(input.backtestOptions);
    }
    Map<String, List<Path>> inputs = listInputs();
    try (var clusterDirectory = TemporaryDirectory.create()) {
      CompletableFuture<Void> credentials =
          CompletableFuture.runAsync(
              () -> LocalCluster.createLoopbackCredentials(clusterDirectory.getPath()));
      Bundle bundle;
      try {
        bundle = pipelineOptions.loadBundle(1, null);
      } finally {
        credentials.join();
      }
      return runBundle(bundle, inputs, clusterDirectory.getPath());
    }
  }

  private int runBundle(Bundle loaded, Map<String, List<Path>> inputs, Path clusterDirectory)
      throws IOException, InterruptedException, ExecutionException {

    Topology loadedTopology = new PipelineCompiler().compile(loaded).getTopology();
    checkNames(loadedTopology, inputs);
    RunLayout layout = RunLayout.ofInputs(inputs, loadedTopology.stages().size());
    int shardCount = pipelineOptions.getShardCount(layout.chooseShardCount());
    Bundle bundle = setShardCount(loaded, shardCount);
    Topology topology =
        shardCount == 1 ? loadedTopology : new PipelineCompiler().compile(bundle).getTopology();

    PrintWriter progress = spec.commandLine().getErr();
    return replaceOutput(
        topology,
        (directory, rejections) -> {
          try (var run =
              new FileRun(
                  () -> LocalCluster.start(clusterDirectory, layout.chooseNodes(shardCount)),
                  new InputSender(rejections, progress),
                  progress)) {
            return run.execute(bundle, topology, inputs, directory);
          }
        });
  }

  private int runBacktest(BacktestOptions options)
      throws IOException, InterruptedException, ExecutionException {
    EventSelection selection = options.parseSelection();
    try (ObjectStore store = options.openStore()) {
      Archive archive = new Archive(store);
      ArchivedPipeline archived = ArchivedPipeline.readLatest(archive);
      Bundle bundle =
          pipelineOptions.loadBundle(Backtest.DEFAULT_SHARD_COUNT, archived.decodeBundle());
      Backtest backtest =
          new Backtest(archive, archived, bundle, selection, spec.commandLine().getErr());
      return replaceOutput(
          backtest.getTopology(), (directory, _) -> backtest.writeSinks(directory));
    }
  }

  /** The files of {@code execution} are complete before they replace those of an earlier run. */
  private int replaceOutput(Topology topology, Execution execution)
      throws IOException, InterruptedException, ExecutionException {
    if (topology.sinks().stream().anyMatch(sink -> sink.name().equals(REJECTED))) {
      throw new IllegalArgumentException(
          "the sink 'rejected' would overwrite the file of rejected rows; rename it");
    }
    Files.createDirectories(outputDirectory);
    try (var staging = TemporaryDirectory.createIn(outputDirectory)) {
      RejectionFile rejections =
          new RejectionFile(
              Files.createFile(staging.getPath().resolve(REJECTED + SinkFile.SUFFIX)));
      Map<String, Long> recordCounts;
      try (rejections) {
        recordCounts = execution.writeSinks(staging.getPath(), rejections);
      }
      moveFiles(staging.getPath());
      return reportOutcome(recordCounts, rejections);
    }
  }

  private static Bundle setShardCount(Bundle bundle, int shardCount) {
    Map<String, String> options = new TreeMap<>(bundle.options());
    options.put(PlannerOptions.SHARDS, Integer.toString(shardCount));
    return Bundles.planBundle(
        new Bundle(bundle.pipelineText(), bundle.tables(), bundle.jars(), options),
        RuleVersion.CURRENT);
  }

  /** A path without {@code SOURCE=} belongs to the source before it, as after a shell glob. */
  private Map<String, List<Path>> listInputs() throws IOException {
    Map<String, List<Path>> inputs = new LinkedHashMap<>();
    List<Path> files = null;
    for (String argument : input.arguments) {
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

  private void checkNames(Topology topology, Map<String, List<Path>> inputs) {
    List<String> sources = topology.sources().stream().map(Source::name).toList();
    for (String name : inputs.keySet()) {
      if (!sources.contains(name)) {
        throw new IllegalArgumentException(
            "the pipeline has no source '" + name + "'; its sources are " + sources);
      }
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
            spec.commandLine()
                .getOut()
                .printf("%s: %s%n", getOutputFile(sink), Counts.formatCount(count, "record")));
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
    return outputDirectory.resolve(name + SinkFile.SUFFIX);
  }
}
