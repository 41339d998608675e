package io.sealflow.testkit.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.parallel.ParallelPipeline;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.testkit.oracle.Oracle;
import io.sealflow.testkit.oracle.Tuple;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random pipelines on a {@link ParallelPipeline} with the oracle. */
class ParallelPipelineTest {
  private final Map<LogId, List<Tuple>> logs = new ConcurrentSkipListMap<>();

  @ParameterizedTest
  @MethodSource("io.sealflow.testkit.plan.PlannedExecutionTest#getSeeds")
  void matchesOracle(long seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    String text =
        switch ((int) (seed % 6)) {
          case 0 -> RandomPipelines.generateJoinChain(random);
          case 1 -> RandomPipelines.generateEventTimeChain(random);
          case 2 -> RandomPipelines.generateReferenceChain(random);
          default -> RandomPipelines.generateText(random, random.nextInt(2, 9));
        };
    Map<String, String> options =
        Map.of(
            "shards",
            String.valueOf(random.nextInt(1, 5)),
            "coordination",
            random.nextInt(8) == 0 ? "global_order" : "planned",
            "estimate_rates",
            "false",
            "record_order",
            "true");
    CompiledPipeline compiled = new PipelineCompiler().compile(Bundles.create(text, options));
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));
    Oracle oracle = new Oracle(analysis, getClass().getClassLoader());

    for (RandomWorkload workload : runPipeline(compiled, random)) {
      oracle.addEvents(workload.getSourceName(), workload.getEvents());
    }

    Map<String, List<Tuple>> sinks = readSinks(compiled.getTopology());
    var result = oracle.addRecordedOrders(sinks).evaluatePipeline();
    assertThat(result.findViolations(analysis.pipeline(), sinks)).as(text).isEmpty();
  }

  /** Emits the number of threads that have used its static field. */
  public static final class ThreadCounter implements Component {
    private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      THREADS.add(Thread.currentThread());
      output.setLong(output.getField("thread_count"), THREADS.size()).emit();
    }
  }

  @Test
  void threadsShareNoStaticFieldOfAJar() throws IOException {
    String text =
        """
        pipeline: threads
        sources:
          events: {fields: {id: int64}}
        components:
          counter:
            type: custom
            class: %s
            inputs: {events: events}
            outputs: {out: {thread_count: int64}}
            paths: [{from: events, to: out, label: CW, gate: [id]}]
        sinks: [counter.out]
        """
            .formatted(ThreadCounter.class.getName());
    String fileName = ThreadCounter.class.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar);
        InputStream input = getClass().getClassLoader().getResourceAsStream(fileName)) {
      zip.putNextEntry(new ZipEntry(fileName));
      input.transferTo(zip);
    }
    CompiledPipeline compiled =
        new PipelineCompiler()
            .compile(
                Bundles.create(
                    new PipelineFiles("pipeline.yaml", text, Map.of()),
                    List.of(jar.toByteArray()),
                    Map.of("shards", "6")));

    runPipeline(compiled, new Random(1));

    assertThat(logs).hasSizeGreaterThan(2);
    assertThat(readSinks(compiled.getTopology()).get("counter.out"))
        .extracting(row -> row.get(0))
        .containsOnly(1L);
  }

  private List<RandomWorkload> runPipeline(CompiledPipeline compiled, Random random)
      throws IOException {
    var sources = compiled.getTopology().sources();
    var workloads = sources.stream().map(source -> new RandomWorkload(source, random)).toList();
    // A small limit causes spills, rounds that end within a step, and blocked stages.
    long memoryLimitBytes = 1L << random.nextInt(8, 24);
    try (var directory = TemporaryDirectory.create();
        var pipeline =
            new ParallelPipeline(
                compiled,
                new ParallelPipeline.Settings(
                    3,
                    directory.openDisk(),
                    memoryLimitBytes,
                    null,
                    CallbackFilter.of(List.of(), null),
                    this::recordBatch))) {
      SortedMap<Integer, SealMap> regions = new TreeMap<>();
      for (int round = 0; round < RandomWorkload.ROUND_COUNT; round++) {
        for (int index = 0; index < sources.size(); index++) {
          int source = index;
          workloads
              .get(source)
              .runRound(
                  round,
                  12,
                  batch ->
                      pipeline.addRows(
                          pipeline.evaluateEvents(source, List.of(BatchCodec.encode(batch)))),
                  region -> regions.put(source, region));
        }
        pipeline.closeRegions(regions);
        regions.clear();
      }
      for (int source = 0; source < sources.size(); source++) {
        if (sources.get(source).seal() != null) {
          regions.put(source, SealMap.FULL);
        }
      }
      pipeline.closeRegions(regions);
    }
    return workloads;
  }

  private void recordBatch(LogId log, Batch batch) {
    List<Tuple> rows = logs.computeIfAbsent(log, _ -> new ArrayList<>());
    for (int row = 0; row < batch.rowCount(); row++) {
      rows.add(Tuple.copyOf(batch.getRow(row)));
    }
  }

  private Map<String, List<Tuple>> readSinks(Topology topology) {
    Map<String, List<Tuple>> sinks = new HashMap<>();
    for (Sink sink : topology.sinks()) {
      sinks.put(
          sink.name(),
          logs.entrySet().stream()
              .filter(log -> sink.outputs().contains(log.getKey().group().index()))
              .flatMap(log -> log.getValue().stream())
              .toList());
    }
    return sinks;
  }
}
