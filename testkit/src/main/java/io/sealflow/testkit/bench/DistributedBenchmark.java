package io.sealflow.testkit.bench;

import io.sealflow.client.SealflowClient;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.testkit.history.HistoryChecker;
import io.sealflow.testkit.history.HistoryFile;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.verify.SavedEvents;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadSettings;
import io.sealflow.transport.ClusterException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's part of a run on several machines. The processes share only the cluster, the
 * workload options and the start time.
 */
public final class DistributedBenchmark {
  private static final Logger LOGGER = LoggerFactory.getLogger(DistributedBenchmark.class);
  private static final Duration END_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final BenchCluster cluster;
  private final Workload workload;
  private final Instant startTime;

  public DistributedBenchmark(BenchCluster cluster, Workload workload, Instant startTime) {
    this.cluster = cluster;
    this.workload = workload;
    this.startTime = startTime;
  }

  /** Runs the producers in {@code producers}. A process that starts late resumes and catches up. */
  public PartialReport runProducers(Slice producers, ClientSettings clientSettings)
      throws InterruptedException {
    try (LoadGenerator load = new LoadGenerator(clientSettings)) {
      load.openSessions(cluster, workload, producers, clientSettings.clientCount(), false);
      RunContext context = createContext(_ -> {});
      LOGGER.info(
          "Opened {} producers; the load starts at {}", load.getDrivers().size(), startTime);
      load.startSending(context);
      double cores = UsageMonitor.measureOwnCores(context);
      List<HistoryRecord.Session> sessions = load.waitUntilSent();
      return createReport(context.recorder(), cores, sessions, null, null);
    }
  }

  /**
   * Reads all sinks and verifies the outputs of {@code keys}. The verifier of slice 0 also measures
   * the output latencies and the nodes, if it starts before the measured interval.
   */
  public PartialReport runVerifier(Slice keys)
      throws IOException, InterruptedException, ExecutionException {
    HistoryChecker checker = new HistoryChecker(workload, keys);
    Recorder recorder = new Recorder(workload.getSettings());
    ServerUsage usage = null;
    SavedEvents saved;
    // Deliveries are checked after the load, so that checking delays no later delivery.
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      Path historyFile = directory.getPath().resolve("history");
      try (HistoryFile history = new HistoryFile(historyFile);
          SealflowClient client = cluster.connect()) {
        RunContext context = createContext(history::appendRecord);
        Topology topology = fetchTopology(client);
        try (SinkReaders readers =
            new SinkReaders(client, topology, null, Benchmark.createDeliveryRecorder(context))) {
          if (keys.index() == 0
              && context.clock().getNanos() < workload.getSettings().getWarmUpNanos()) {
            recorder = context.recorder();
            usage = new UsageMonitor(cluster, context).measureServers();
          }
          context.clock().sleepUntil(workload.getSettings().getEndNanos());
          saved = waitUntilProducersEnded(client, topology);
          readers.readUntil(client.getAdminClient().waitUntilDrained(END_TIMEOUT).get());
        }
        history.appendRecord(new HistoryRecord.End(false));
      }
      LOGGER.info("Verifying the outputs of key slice {}", keys);
      HistoryFile.readRecords(historyFile, checker::addRecord);
    }
    PartialReport.Verification verification =
        new PartialReport.Verification(keys, saved.countsBySource(), checker.checkOutputs(saved));
    return createReport(recorder, 0, List.of(), verification, usage);
  }

  private Topology fetchTopology(SealflowClient client) {
    Deployment deployment = client.getAdminClient().getStatus().join().deployment();
    if (deployment == null || !deployment.topology().name().equals(workload.getPipeline().name())) {
      throw new IllegalArgumentException(
          "the cluster does not run the pipeline '"
              + workload.getPipeline().name()
              + "'; run 'sealflow bench deploy' first");
    }
    return deployment.topology();
  }

  /** Waits until every producer's log is closed and every window of the load is sealed. */
  private SavedEvents waitUntilProducersEnded(SealflowClient client, Topology topology)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(END_TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      if (workload.getSources().stream().allMatch(source -> isSealed(client, source))) {
        Optional<SavedEvents> saved =
            client.submit(() -> findSavedEvents(client.getMetadata(), topology)).join();
        if (saved.isPresent()) {
          return saved.get();
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new ClusterException(
        "some producer had not ended its stream "
            + END_TIMEOUT.toSeconds()
            + " s after the load; see 'sealflow producers list'");
  }

  private boolean isSealed(SealflowClient client, SourceLoad source) {
    WorkloadSettings settings = workload.getSettings();
    long lastWindowEndMillis =
        settings.createClock().getEventMillis(settings.getEndNanos())
            + Duration.ofDays(1).toMillis();
    return source.marks() == null
        || client
            .getAdminClient()
            .explainSeal(source.name(), null, lastWindowEndMillis)
            .thenApply(SealExplanation::closed)
            .exceptionally(_ -> false)
            .join();
  }

  /** Reads the saved prefixes from the controllers' records of closed logs. */
  private Optional<SavedEvents> findSavedEvents(ClusterMetadata metadata, Topology topology) {
    SavedEvents saved = SavedEvents.createEmpty(workload);
    for (int source = 0; source < topology.sources().size(); source++) {
      long[] counts = saved.getCounts(topology.sources().get(source).name());
      for (int producer = 0; producer < counts.length; producer++) {
        WrittenLog log =
            metadata.getWrittenLog(new LogGroup(LogGroup.Kind.SOURCE, source).getLog(producer));
        if (metadata.getDeployment() == null || log.status() != WrittenLog.Status.CLOSED) {
          return Optional.empty();
        }
        counts[producer] = log.baseState().lastSequence() + 1;
      }
    }
    return Optional.of(saved);
  }

  private RunContext createContext(Consumer<HistoryRecord> history) {
    return new RunContext(
        workload, LoadClock.startAt(startTime), new Recorder(workload.getSettings()), history);
  }

  private PartialReport createReport(
      Recorder recorder,
      double cores,
      List<HistoryRecord.Session> sessions,
      PartialReport.@Nullable Verification verification,
      @Nullable ServerUsage usage) {
    return new PartialReport(
        workload.getSettings(),
        startTime.toString(),
        recorder.getMeasurements(),
        cores,
        sessions,
        List.of(),
        verification,
        usage);
  }
}
