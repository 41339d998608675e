package io.sealflow.testkit.plan;

import io.sealflow.api.Schema;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.simulator.Simulation;
import io.sealflow.store.budget.NodeBudget;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadKind;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures the thread CPU time per event of one replica of the feeds and engines that read {@code
 * card_events}, at 2,000,000 events per simulated second. Arguments: the workload, the seconds (the
 * first half is warm-up), and planner options as {@code name=value}. {@code
 * -Dsealflow.sealIntervalMillis=10000} gives {@code main} one mark per hour.
 */
public final class EngineBenchmark {
  private static final long TICK_NANOS = 20_000_000;

  /** The ingest nodes that divide the producers among them, which makes batches smaller. */
  private static final int SERVER_COUNT = Integer.getInteger("sealflow.serverCount", 1);

  /** Divides the rate and the keys, so that one shard has the load of one of this many. */
  private static final int LOAD_DIVISOR = Integer.getInteger("sealflow.loadDivisor", 1);

  static final LogGroup CARD_EVENTS = new LogGroup(LogGroup.Kind.SOURCE, 0);

  private final CompiledPipeline pipeline;
  private final Topology topology;
  private final FeedEvaluator evaluator;
  private final Map<Integer, List<StageEngine>> engines = new TreeMap<>();
  private final Map<String, Long> nanosByActivity = new TreeMap<>();
  private final ArrayArena arena = new ArrayArena();
  private long sealedMillis = SealMap.OPEN;
  private long eventCount;
  private long shuffledBytes;
  private long outputRowCount;
  private long warmUpCollectionMillis;

  private EngineBenchmark(Workload workload, Map<String, String> options) {
    pipeline =
        new PipelineCompiler().compile(Bundles.create(workload.getFiles(), List.of(), options));
    topology = pipeline.getTopology();
    evaluator = pipeline.createEvaluator(CARD_EVENTS);
  }

  public static void main(String[] arguments) {
    long millis = 1000 * Long.parseLong(arguments[1]);
    Workload workload = createWorkload(arguments[0], millis);
    EngineBenchmark benchmark = new EngineBenchmark(workload, parseOptions(arguments, 2));
    SourceLoad load = workload.getSource(Workload.CARD_EVENTS);
    benchmark.warmUp(load, millis * 500_000);
    benchmark.run(load, millis * 500_000, millis * 1_000_000);
    benchmark.printResults();
  }

  static Map<String, String> parseOptions(String[] arguments, int firstIndex) {
    Map<String, String> options = new HashMap<>();
    for (String option : List.of(arguments).subList(firstIndex, arguments.length)) {
      options.put(option.split("=")[0], option.split("=")[1]);
    }
    return options;
  }

  static Workload createWorkload(String name, long millis) {
    WorkloadKind kind = WorkloadKind.valueOf(name.toUpperCase(Locale.ROOT));
    boolean isPivara = kind.isPivara();
    long start = WorkloadSettings.getDefaultStartMillis(kind);
    return new Workload(
        new WorkloadSettings(
            kind,
            1,
            2_000_000 / LOAD_DIVISOR,
            120,
            300_000 / LOAD_DIVISOR,
            20_000_000 / LOAD_DIVISOR,
            0,
            switch (kind) {
              case PIVARA, REALTIME -> 1;
              case VELOCITY -> 60;
              case MAIN, HISTORY, SEQUENCE -> 360;
            },
            start,
            Integer.getInteger("sealflow.sealIntervalMillis", isPivara ? 1000 : 100),
            0,
            millis));
  }

  /** A method of its own, so that a profile can exclude it. */
  private void warmUp(SourceLoad load, long endNanos) {
    run(load, 0, endNanos);
    nanosByActivity.clear();
    eventCount = 0;
    shuffledBytes = 0;
    warmUpCollectionMillis = getCollectionMillis();
  }

  private void run(SourceLoad load, long startNanos, long endNanos) {
    for (long nanos = startNanos + TICK_NANOS; nanos <= endNanos; nanos += TICK_NANOS) {
      List<byte[]> entries = generateEntries(load, nanos);
      for (int server = 0; server < SERVER_COUNT; server++) {
        int size = entries.size();
        serveEntries(
            entries.subList(size * server / SERVER_COUNT, size * (server + 1) / SERVER_COUNT));
      }
      if (load.marks() != null && load.marks().getSealedMillis(nanos) > sealedMillis) {
        sealedMillis = load.marks().getSealedMillis(nanos);
        SealMap region = SealMap.ofAllKeys(sealedMillis);
        applyStep(
            new SealStep(nanos, List.of(new SealStep.SourceAdvance(0, region, 0, List.of()))));
      }
    }
  }

  private List<byte[]> generateEntries(SourceLoad load, long nanos) {
    Schema schema = topology.sources().get(CARD_EVENTS.index()).schema();
    return IntStream.range(0, load.producerCount())
        .mapToObj(
            producer ->
                load.generateEvents(
                    producer,
                    load.countSequences(producer, nanos - TICK_NANOS),
                    load.countSequences(producer, nanos)))
        .map(events -> BatchCodec.encode(Timestamps.convertPrecisions(schema, events.batch())))
        .toList();
  }

  private void serveEntries(List<byte[]> entries) {
    eventCount += entries.stream().mapToInt(EncodedBatch::readRowCount).sum();
    FeedEvaluator.Evaluation evaluation =
        measure("codec: decode entries", () -> evaluator.evaluate(entries));
    for (int index = 0; index < topology.feeds().size(); index++) {
      Feed feed = topology.feeds().get(index);
      if (feed.origin().equals(CARD_EVENTS)) {
        for (int shard = 0; shard < getEngines(feed.stage()).size(); shard++) {
          serveShard(evaluation, index, shard);
        }
      }
    }
  }

  private void serveShard(FeedEvaluator.Evaluation evaluation, int feed, int shard) {
    int stage = topology.feeds().get(feed).stage();
    String name = topology.stages().get(stage).name();
    byte[] bytes = measure("feed: " + name, () -> evaluation.getRows(feed, shard).batch());
    if (bytes.length == 0) {
      return;
    }
    shuffledBytes += bytes.length;
    arena.reset();
    Batch decoded = measure("codec: decode feeds", () -> BatchDecoder.decode(bytes, arena));
    StageEngine engine = getEngines(stage).get(shard);
    measure(
        "accept: " + name,
        () -> {
          engine.acceptRows(feed, decoded);
          engine.flush();
          return engine;
        });
  }

  private void applyStep(SealStep step) {
    engines.forEach(
        (index, shards) -> {
          Stage stage = topology.stages().get(index);
          for (StageEngine engine :
              stage.stepSources().isEmpty() ? List.<StageEngine>of() : shards) {
            engine.beginStep(step);
            boolean isComplete = false;
            while (!isComplete) {
              isComplete = measure("step: " + stage.name(), engine::continueStep);
            }
          }
        });
  }

  private List<StageEngine> getEngines(int stage) {
    return engines.computeIfAbsent(
        stage,
        _ -> {
          var node = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {});
          StageEngine.Context context =
              new StageEngine.Context(
                  (_, rows) -> outputRowCount += rows.rowCount(),
                  node.getContext().disk(),
                  new NodeBudget(Long.MAX_VALUE));
          List<StageEngine> shards = new ArrayList<>();
          for (int shard = 0; shard < topology.stages().get(stage).shardCount(); shard++) {
            shards.add(pipeline.createEngine(stage, shard, context));
          }
          return shards;
        });
  }

  private <T> T measure(String activity, Supplier<T> action) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = action.get();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    nanosByActivity.merge(activity, nanos, Long::sum);
    return result;
  }

  private static long getCollectionMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  private void printResults() {
    nanosByActivity.put(
        "garbage collection", (getCollectionMillis() - warmUpCollectionMillis) * 1_000_000);
    nanosByActivity.forEach(
        (activity, nanos) ->
            System.out.printf("%8.1f  %s%n", (double) nanos / eventCount, activity));
    System.out.printf(
        "%8.1f  ns per event in total; %.1f shuffled bytes per event; %d output rows%n",
        (double) nanosByActivity.values().stream().mapToLong(Long::longValue).sum() / eventCount,
        (double) shuffledBytes / eventCount,
        outputRowCount);
  }
}
