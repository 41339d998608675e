package io.sealflow.testkit.bench;

import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.testkit.history.HistoryChecker;
import io.sealflow.testkit.history.HistoryFile;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.history.SessionCheck;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A whole run in one process: deploys, offers the load, records a history and checks it. */
public final class Benchmark {
  private static final Logger LOGGER = LoggerFactory.getLogger(Benchmark.class);
  private static final Duration START_DELAY = Duration.ofMillis(200);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

  /** Without coordination, replicas may never agree on the remaining output. */
  private static final Duration UNCOORDINATED_DRAIN_TIMEOUT = Duration.ofSeconds(10);

  private static final String SUBSCRIPTION = "bench";

  private final Workload workload;
  private final Map<String, String> plannerOptions;
  private final ClientSettings clientSettings;
  private final FaultPlan faultPlan;
  private final @Nullable PivaraChange change;
  private @Nullable LookupPlan lookupPlan;
  private Map<String, Object> lookupValues = Map.of();

  public Benchmark(
      Workload workload,
      Map<String, String> plannerOptions,
      ClientSettings clientSettings,
      FaultPlan faultPlan) {
    this.workload = workload;
    this.plannerOptions = plannerOptions;
    this.clientSettings = clientSettings;
    this.faultPlan = faultPlan;
    change = faultPlan.replacesPipeline() ? new PivaraChange(workload) : null;
  }

  /** Adds lookups to the run. The workload must be a result of {@link LookupPlan#declareTable}. */
  public Benchmark withLookups(@Nullable LookupPlan plan) {
    lookupPlan = plan;
    return this;
  }

  /**
   * Runs on a cluster without a deployment, writes {@code historyFile}, and returns the unverified
   * measurements.
   */
  public PartialReport recordRun(BenchCluster cluster, Path historyFile)
      throws IOException, InterruptedException, ExecutionException {
    Topology topology =
        cluster.deployBundle(
            BenchCluster.createBundle(
                workload,
                change == null ? workload.getFiles() : change.getFiles(false),
                plannerOptions));
    try (HistoryFile history = new HistoryFile(historyFile);
        LookupLoad lookups =
            lookupPlan == null ? null : new LookupLoad(lookupPlan, cluster, workload);
        SealflowClient client = cluster.connect();
        LoadGenerator load = new LoadGenerator(clientSettings)) {
      history.appendRecord(new HistoryRecord.Start(workload.getSettings()));
      load.openSessions(
          cluster,
          workload,
          Slice.ALL,
          clientSettings.clientCount(),
          faultPlan.kinds().contains(FaultKind.PRODUCER_PAUSE));
      Instant startTime = Instant.now().plus(START_DELAY);
      RunContext context =
          new RunContext(
              workload,
              LoadClock.startAt(startTime),
              new Recorder(workload.getSettings()),
              history::appendRecord);
      LOGGER.info(
          "Offering {} events/s: {} ms of warm-up, then {} ms",
          workload.getSettings().rate(),
          workload.getSettings().warmUpMillis(),
          workload.getSettings().durationMillis());
      if (lookups != null) {
        lookups.startSending(context.clock());
      }
      PartialReport report = offerLoad(cluster, client, topology, load, context, startTime);
      if (lookups != null) {
        lookupValues = lookups.finishRun(context.history());
      }
      history.appendRecord(new HistoryRecord.End(faultPlan.hasFaults()));
      return report;
    }
  }

  /** Adds the verdict on {@code historyFile} to the result of {@link #recordRun}. */
  public BenchReport verifyRun(PartialReport run, Path historyFile) throws IOException {
    LOGGER.info("Verifying every output");
    PartialReport.Verification verification =
        new PartialReport.Verification(
            Slice.ALL,
            SessionCheck.findSavedEvents(workload, run.sessions()).countsBySource(),
            HistoryChecker.checkFile(historyFile));
    // The history check has covered the sessions.
    return new BenchReport(
        List.of(
            new PartialReport(
                run.settings(),
                run.startTime(),
                run.measurements(),
                run.clientCpuCores(),
                List.of(),
                run.faults(),
                verification,
                run.serverUsage())),
        lookupValues);
  }

  private PartialReport offerLoad(
      BenchCluster cluster,
      SealflowClient client,
      Topology topology,
      LoadGenerator load,
      RunContext context,
      Instant startTime)
      throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newCachedThreadPool();
    // A run with faults reads the sinks twice, so it lets nothing be truncated.
    String subscription = faultPlan.hasFaults() ? null : SUBSCRIPTION;
    try (SinkReaders readers =
            new SinkReaders(client, topology, subscription, routeDeliveries(context));
        ReplacementDriver replacements =
            change == null
                ? null
                : new ReplacementDriver(client, context, change, plannerOptions)) {
      load.startSending(context);
      Future<ServerUsage> usage =
          executor.submit(new UsageMonitor(cluster, context)::measureServers);
      Future<Double> clientCores = executor.submit(() -> UsageMonitor.measureOwnCores(context));
      List<PartialReport.InjectedFault> faults =
          disturbRun(
              faultPlan.hasFaults()
                  ? new FaultInjector(faultPlan, cluster, client.getAdminClient(), load, context)
                  : null,
              replacements);
      List<HistoryRecord.Session> sessions = load.waitUntilSent();
      sessions.forEach(context.history());
      ServerUsage serverUsage = usage.get();
      LOGGER.info("The load has ended; waiting until the pipeline has processed its backlog");
      List<LogPosition> ends = waitUntilDrained(cluster, client, context);
      readers.readUntil(ends);
      if (replacements != null) {
        replacements.checkOutputs(ends);
      }
      if (faultPlan.hasFaults()) {
        rereadSinks(client, topology, ends, context);
      }
      if (workload.getSource(Workload.CARD_EVENTS).marks() != null) {
        context.history().accept(Probes.sendLateEvent(client, workload));
      }
      return new PartialReport(
          workload.getSettings(),
          startTime.toString(),
          context.recorder().getMeasurements(),
          clientCores.get(),
          sessions,
          faults,
          null,
          serverUsage);
    } finally {
      executor.shutdownNow();
    }
  }

  private static List<PartialReport.InjectedFault> disturbRun(
      @Nullable FaultInjector faults, @Nullable ReplacementDriver replacements)
      throws InterruptedException {
    if (replacements != null) {
      return replacements.runSwitches(faults);
    }
    return faults == null ? List.of() : faults.injectFaults();
  }

  /** The history holds only the sinks of the workload's own pipeline. */
  private BiConsumer<String, SinkBatch> routeDeliveries(RunContext context) {
    BiConsumer<String, SinkBatch> recorder = createDeliveryRecorder(context);
    return (sink, batch) -> {
      if (change != null && change.hasSink(sink)) {
        change.addBatch(sink, batch);
      } else {
        recorder.accept(sink, batch);
      }
    };
  }

  /** Returns an action that times each delivered batch and adds it to the history. */
  static BiConsumer<String, SinkBatch> createDeliveryRecorder(RunContext context) {
    OutputTimer timer = new OutputTimer(context);
    return (sink, batch) -> {
      long nanos = context.clock().getNanos();
      timer.recordDelivery(sink, batch, nanos);
      context
          .history()
          .accept(
              new HistoryRecord.Delivery(
                  sink, batch.getEntry(), nanos, BatchCodec.encode(batch.getRows())));
    };
  }

  /**
   * Returns the ends of the output logs. A failure is a violation, so that the report still
   * appears.
   */
  private List<LogPosition> waitUntilDrained(
      BenchCluster cluster, SealflowClient client, RunContext context) {
    if (cluster.processes() != null) {
      cluster.processes().checkRunning();
    }
    boolean isUncoordinated =
        PlannerOptions.parse(plannerOptions).coordination() == PlannerOptions.CoordinationMode.NONE;
    try {
      return client
          .getAdminClient()
          .waitUntilDrained(isUncoordinated ? UNCOORDINATED_DRAIN_TIMEOUT : DRAIN_TIMEOUT)
          .join();
    } catch (CompletionException exception) {
      context
          .history()
          .accept(
              new HistoryRecord.Probe(
                  "the end of the run",
                  "a drained pipeline",
                  String.valueOf(exception.getCause())));
      return List.of();
    }
  }

  private void rereadSinks(
      SealflowClient client, Topology topology, List<LogPosition> ends, RunContext context)
      throws InterruptedException, ExecutionException {
    BiConsumer<String, SinkBatch> action =
        (sink, batch) ->
            context
                .history()
                .accept(
                    new HistoryRecord.Reread(
                        sink, batch.getEntry(), BatchCodec.encode(batch.getRows())));
    List<String> sinks =
        topology.sinks().stream()
            .map(Sink::name)
            .filter(sink -> change == null || !change.hasSink(sink))
            .toList();
    try (SinkReaders readers = new SinkReaders(client, sinks, null, action)) {
      readers.readUntil(ends);
    }
  }
}
