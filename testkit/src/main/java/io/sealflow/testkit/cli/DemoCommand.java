package io.sealflow.testkit.cli;

import static java.util.Objects.requireNonNull;

import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.report.TextReport;
import io.sealflow.cli.ExitStatus;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.SealflowClient;
import io.sealflow.gateway.format.JsonLinesWriter;
import io.sealflow.gateway.format.LookupText;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.testkit.bench.BenchCluster;
import io.sealflow.testkit.bench.Benchmark;
import io.sealflow.testkit.bench.ClientSettings;
import io.sealflow.testkit.bench.FaultPlan;
import io.sealflow.testkit.history.HistoryChecker;
import io.sealflow.testkit.history.HistoryFile;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.history.Verdict;
import io.sealflow.testkit.oracle.Tuple;
import io.sealflow.testkit.workload.InProcessRun;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadKind;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code sealflow demo}. */
@Command(
    name = "demo",
    description =
        "Analyzes the example pipeline, runs it on a local cluster and verifies the result.")
@SuppressWarnings("NullAway.Init")
final class DemoCommand implements Callable<Integer> {
  private static final int SHOWN_ROW_COUNT = 3;
  private static final int MERCHANT_COUNT = 1_000;
  private static final long RATE = 50_000;
  private static final long COMPARISON_RATE = 10_000;
  private static final long DURATION_MILLIS = 4_000;

  /** An hour of event time takes two seconds. */
  private static final long TIME_SCALE = 1_800;

  private static final String HOLDS = "fraud_holds";

  @Spec private CommandSpec spec;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the events. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    Workload workload = createWorkload(RATE);
    output.printf(
        "== Analysis of examples/merchant-risk/pipeline.yaml%n%n%s%n%n",
        TextReport.render(Analyzer.analyze(workload.getPipeline())).strip());
    output.printf(
        "== Run on three node processes, with holds from %,d cents an hour%n%n",
        workload.getHoldThresholdCents());
    StringWriter answers = new StringWriter();
    Verdict verdict =
        runOnCluster(workload.withSinkKey(HOLDS, "merchant_id"), output, new PrintWriter(answers));
    verdict.violations().forEach(output::println);
    output.printf(
        "%s: %,d saved events from %d producers, against an independent oracle.%n%n",
        verdict.verified() ? "Verified" : "NOT verified",
        verdict.savedEvents(),
        workload.getSettings().producerCount());

    output.printf("== Three replicas receive the same events in different orders%n%n");
    Workload smallWorkload = createWorkload(COMPARISON_RATE);
    compareReplicas(
        "Without coordination", smallWorkload, PlannerOptions.CoordinationMode.NONE, output);
    boolean isConsistent =
        compareReplicas(
            "With the planned seals",
            smallWorkload,
            PlannerOptions.CoordinationMode.PLANNED,
            output);
    output.printf("%n== Is this merchant on hold? The cluster's answers%n%n%s", answers);
    return verdict.verified() && isConsistent ? ExitStatus.SUCCESS : ExitStatus.INVALID_INPUT;
  }

  private Workload createWorkload(long rate) {
    long startMillis = WorkloadSettings.getDefaultStartMillis(WorkloadKind.MAIN);
    return new Workload(
        new WorkloadSettings(
            WorkloadKind.MAIN,
            seed,
            rate,
            120,
            MERCHANT_COUNT,
            100_000,
            0,
            TIME_SCALE,
            startMillis,
            100,
            0,
            DURATION_MILLIS));
  }

  private static Verdict runOnCluster(Workload workload, PrintWriter output, PrintWriter answers)
      throws IOException, InterruptedException, ExecutionException {
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      Path historyFile = directory.getPath().resolve("history");
      try (LocalCluster cluster =
          LocalCluster.start(
              directory.getPath(),
              ClusterLayout.DEFAULT.withSharedNodes().withoutOptimizingCompiler())) {
        new Benchmark(
                workload,
                Map.of(),
                new ClientSettings(1, Duration.ofMillis(50), false),
                FaultPlan.NONE)
            .recordRun(BenchCluster.of(cluster), historyFile);
        lookUpMerchants(BenchCluster.of(cluster), answers);
      }
      Verdict verdict = HistoryChecker.checkFile(historyFile);
      Map<String, Batch> firstBatches = new HashMap<>();
      HistoryFile.readRecords(
          historyFile,
          record -> {
            if (record instanceof HistoryRecord.Delivery delivery) {
              firstBatches.computeIfAbsent(
                  delivery.sink(), _ -> BatchCodec.decode(delivery.batch()));
            }
          });
      for (Map.Entry<String, Long> sink : verdict.sinkRecords().entrySet()) {
        output.printf("%s: %,d records, starting with%n", sink.getKey(), sink.getValue());
        Batch batch = firstBatches.getOrDefault(sink.getKey(), Batch.of(0));
        JsonLinesWriter writer =
            new JsonLinesWriter(
                output,
                requireNonNull(workload.getPipeline().getStreamSchemas().get(sink.getKey())));
        writer.writeBatch(batch.slice(0, Math.min(SHOWN_ROW_COUNT, batch.rowCount())));
        writer.flush();
        output.println();
      }
      return verdict;
    }
  }

  /** Prints on how many holds the replicas disagree; returns true if on none. */
  private static boolean compareReplicas(
      String title, Workload workload, PlannerOptions.CoordinationMode mode, PrintWriter output) {
    InProcessRun run =
        new InProcessRun(workload, Map.of(PlannerOptions.COORDINATION, mode.toString()));
    Map<String, List<String>> eventsByPartition = new LinkedHashMap<>();
    for (int replica = 0; replica < InProcessRun.REPLICA_COUNT; replica++) {
      for (Tuple hold : requireNonNull(run.getSinks(replica).get(HOLDS))) {
        eventsByPartition
            .computeIfAbsent(
                "merchant " + hold.get(0) + " at " + Instant.ofEpochMilli(hold.getLong(1)),
                _ -> new ArrayList<>(Collections.nCopies(InProcessRun.REPLICA_COUNT, "no hold")))
            .set(replica, "event " + hold.get(2) + " (" + hold.get(3) + " cents)");
      }
    }
    List<String> differences =
        eventsByPartition.entrySet().stream()
            .filter(entry -> Set.copyOf(entry.getValue()).size() > 1)
            .map(entry -> entry.getKey() + ": " + String.join(" | ", entry.getValue()))
            .toList();
    output.printf(
        "%s, they disagree on %d of %d holds.%n",
        title, differences.size(), eventsByPartition.size());
    differences.stream().limit(SHOWN_ROW_COUNT).forEach(line -> output.println("  " + line));
    return differences.isEmpty();
  }

  /** Prints the answers for the busiest merchant that has a hold, and the busiest that has none. */
  private static void lookUpMerchants(BenchCluster cluster, PrintWriter output) throws IOException {
    try (SealflowClient client = cluster.connect()) {
      List<Long> merchants = LongStream.rangeClosed(1, MERCHANT_COUNT).boxed().toList();
      List<LookupAnswer> answers = client.openTable(HOLDS).join().lookUpKeys(merchants).join();
      for (boolean isHeld : List.of(true, false)) {
        int index = answers.stream().map(LookupAnswer::isPresent).toList().indexOf(isHeld);
        output.printf(
            "$ sealflow get %s %d%n%s",
            HOLDS,
            merchants.get(index),
            new String(LookupText.formatAnswer(answers.get(index)), StandardCharsets.UTF_8));
      }
    }
  }
}
