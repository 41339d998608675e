package io.sealflow.cli.backtest;

import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.parallel.ParallelPipeline;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Runs a pipeline in this process over the sources of an archive, which it only reads. */
public final class Backtest {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

  /** More shards would divide each span of events into batches that are too short. */
  public static final int DEFAULT_SHARD_COUNT = Math.min(THREAD_COUNT, 16);

  /** The pipeline takes up to three times its limit, and reading ahead the remainder. */
  private static final long PIPELINE_MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 6;

  /** For the archived objects, and as much again for the rows that result from them. */
  private static final long READ_AHEAD_BYTES = Math.min(PIPELINE_MEMORY_BYTES / 4, 256 << 20);

  private final Archive archive;
  private final CompiledPipeline compiled;
  private final List<ArchivedSource> sources;
  private final ArchivedSkips skips;
  private final PrintWriter progress;

  /**
   * Throws unless {@code archived}, which was read from {@code archive}, has the input of {@code
   * bundle}.
   */
  public Backtest(
      Archive archive,
      ArchivedPipeline archived,
      Bundle bundle,
      EventSelection selection,
      PrintWriter progress) {
    this.progress = progress;
    this.archive = archive;
    Bundle inherited = archived.inheritRules(bundle);
    skips = ArchivedSkips.select(archived.metadata(), bundle);
    sources =
        StoredPlans.read(inherited).topology().sources().stream()
            .map(source -> archived.openSource(source, selection))
            .toList();
    compiled =
        selection.sealsAll()
            ? new PipelineCompiler().compile(inherited)
            : compileCompleteWindows(inherited);
    if (selection.hasTimeRange()) {
      reportUntimedSources();
    }
    progress.println(
        "Reading the archive as of " + Instant.ofEpochMilli(archived.point().timeMillis()));
  }

  public Topology getTopology() {
    return compiled.getTopology();
  }

  /** Writes one file for each sink into {@code directory}; returns the record count of each. */
  public Map<String, Long> writeSinks(Path directory) throws IOException {
    long startNanos = System.nanoTime();
    try (var files = new SinkFiles(getTopology().sinks(), directory);
        var spillDirectory = TemporaryDirectory.create();
        var pipeline =
            new ParallelPipeline(
                compiled,
                new ParallelPipeline.Settings(
                    THREAD_COUNT,
                    spillDirectory.openDisk(),
                    PIPELINE_MEMORY_BYTES,
                    CallbackPolicy.DEFAULT_TIMEOUT,
                    skips,
                    files::appendBatch));
        var evaluations = new EvaluationQueue(THREAD_COUNT, READ_AHEAD_BYTES)) {
      long eventCount =
          new ArchiveReplay(archive, sources, pipeline, evaluations, READ_AHEAD_BYTES)
              .replaySources();
      Map<String, Long> recordCounts = files.joinParts();
      progress.printf(
          "Processed %,d events in %.1f s%n", eventCount, (System.nanoTime() - startNanos) / 1e9);
      sources.forEach(this::reportOpenRegion);
      return recordCounts;
    }
  }

  /** Components start at {@code --from} as they do when a replacement resets them. */
  private CompiledPipeline compileCompleteWindows(Bundle bundle) {
    Map<String, Long> lastOmittedTimes = new TreeMap<>();
    for (ArchivedSource source : sources) {
      Long time = source.findLastOmittedTime();
      if (time != null) {
        lastOmittedTimes.put(source.getName(), time);
      }
    }
    if (lastOmittedTimes.isEmpty()) {
      return new PipelineCompiler().compile(bundle);
    }
    progress.println("Windows that begin before --from are omitted, unless you pass --seal-all");
    ChangeReport report =
        ChangeAnalyzer.analyze(
            new ChangeAnalyzer.Running(bundle, Map.of(), Map.of()),
            bundle,
            Set.of(),
            Bundles.analyze(bundle).components().keySet());
    return new PipelineCompiler().compile(report.bundle()).startAfter(lastOmittedTimes);
  }

  private void reportUntimedSources() {
    List<ArchivedSource> untimed =
        sources.stream().filter(source -> !source.hasEventTime()).toList();
    if (untimed.size() == sources.size()) {
      throw new IllegalArgumentException(
          "--from and --to need a source that the cluster has sealed on a time");
    }
    for (ArchivedSource source : untimed) {
      progress.printf(
          "The source %s was not sealed on a time, so --from and --to do not apply to it%n",
          source.getName());
    }
  }

  private void reportOpenRegion(ArchivedSource source) {
    SealMap region = source.getFinalRegion();
    if (region != null && region.getMinTime() != SealMap.CLOSED) {
      progress.printf(
          "The source %s is %s for all keys; --seal-all also emits the incomplete results%n",
          source.getName(),
          region.getMinTime() == SealMap.OPEN
              ? "not closed"
              : "closed before " + Instant.ofEpochMilli(region.getMinTime()));
    }
  }
}
