package io.sealflow.testkit.cli;

import io.sealflow.cli.ClusterOptions;
import io.sealflow.cli.CommandException;
import io.sealflow.cli.ExitStatus;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.TemporaryDirectory;
import io.sealflow.testkit.bench.BenchCluster;
import io.sealflow.testkit.bench.Benchmark;
import io.sealflow.testkit.bench.FaultKind;
import io.sealflow.testkit.bench.FaultPlan;
import io.sealflow.testkit.bench.LookupPlan;
import io.sealflow.testkit.bench.NodeCounts;
import io.sealflow.testkit.bench.PartialReport;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code sealflow bench}. */
@Command(
    name = "bench",
    description = {
      "Offers an open-loop load to a new local cluster, or to the empty one that --cluster names, and verifies every output.",
      "The subcommands spread one run over several machines."
    },
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      BenchDeployCommand.class,
      BenchProduceCommand.class,
      BenchVerifyCommand.class,
      BenchMergeCommand.class
    })
@SuppressWarnings("NullAway.Init")
final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private BenchLoadOptions loadOptions;
  @Mixin private BenchFormatOption formatOption;
  @Mixin private BenchPlanOptions planOptions;
  @Mixin private BenchClientOptions clientOptions;
  @Mixin private BenchLookupOptions lookupOptions;
  @Mixin private ClusterOptions clusterOptions;

  @Option(names = "--faults", description = "Inject faults of all kinds, one at a time.")
  private boolean injectsAllFaults;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      split = ",",
      description = "Inject only these kinds: ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> faultKinds = new ArrayList<>();

  @Option(
      names = "--outage",
      paramLabel = "SECONDS",
      split = ",",
      description =
          "How long a fault lasts. With several values, the faults take them in rotation and keep the order of --fault. Default: 3.")
  private List<Double> outageSeconds = List.of(3.0);

  @Option(
      names = "--recovery",
      paramLabel = "SECONDS",
      description = "The time between faults. Default: 4.")
  private double recoverySeconds = 4;

  @Option(
      names = "--spare-leader",
      description = "Zone faults hit a zone without the controller leader. Default: its zone.")
  private boolean sparesLeader;

  @Option(
      names = "--replace",
      description =
          "Replace pivara under load: a new threshold and component, twice the shards, and back. A --fault hits the last switch.")
  private boolean replacesPipeline;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Keep the history, for 'sealflow check'.")
  private @Nullable Path historyFile;

  @Option(
      names = "--controllers",
      paramLabel = "N",
      description = "Local controller nodes. Default: 3.")
  private int controllerCount = 3;

  @Option(
      names = "--ingest-nodes",
      paramLabel = "N",
      description = "Local ingest nodes. Default: enough for the workload and the rate.")
  private @Nullable Integer ingestCount;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Local worker nodes. Default: enough for the workload and the rate.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--share-processes",
      negatable = true,
      description =
          "Run a zone's workers in one process, and its ingest nodes in another. Default: unless faults are injected.")
  private @Nullable Boolean sharesProcesses;

  @Option(names = "--tls", description = "Encrypt the local cluster's loopback connections too.")
  private boolean encryptsLoopback;

  @Option(
      names = "--setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of the local cluster, such as memory=2GiB.")
  private Map<String, String> clusterSettings = new TreeMap<>();

  @Option(
      names = "--directory",
      paramLabel = "PATH",
      description =
          "A new directory that keeps the local cluster's data and logs. Default: a temporary one.")
  private @Nullable Path keptDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload plain = loadOptions.createWorkload();
    LookupPlan lookups = lookupOptions.createPlan(plain);
    Workload workload = lookups == null ? plain : lookups.declareTable(plain);
    FaultPlan faultPlan = createFaultPlan();
    if (replacesPipeline
        && (!workload.getSettings().kind().isPivara() || faultPlan.kinds().size() > 1)) {
      throw new CommandException(
          ExitStatus.USAGE, "--replace needs --workload pivara, and takes one --fault at most");
    }
    BenchCluster given = clusterOptions.isSpecified() ? openCluster(clusterOptions) : null;
    NodeCounts defaults = NodeCounts.of(workload.getSettings());
    NodeCounts local =
        new NodeCounts(
            Objects.requireNonNullElse(ingestCount, defaults.ingestCount()),
            Objects.requireNonNullElse(workerCount, defaults.workerCount()));
    Benchmark benchmark =
        new Benchmark(
                workload,
                planOptions.getPlannerOptions(
                    given != null ? given.file().countStageWorkers() : local.workerCount()),
                clientOptions.getSettings(workload.getSettings().rate()),
                faultPlan)
            .withLookups(lookups);
    try (TemporaryDirectory temporary = TemporaryDirectory.create()) {
      Path history = historyFile != null ? historyFile : temporary.getPath().resolve("history");
      PartialReport run;
      if (given != null) {
        run = benchmark.recordRun(given, history);
      } else {
        try (LocalCluster cluster =
            LocalCluster.start(
                keptDirectory != null ? keptDirectory : temporary.getPath(),
                createLayout(local, faultPlan))) {
          run = benchmark.recordRun(BenchCluster.of(cluster), history);
        }
      }
      return formatOption.printReport(spec, benchmark.verifyRun(run, history));
    }
  }

  static BenchCluster openCluster(ClusterOptions options) {
    ClusterFile file = ClusterFile.read(options.getClusterPath());
    return new BenchCluster(file, options.readCredential(file), null);
  }

  private ClusterLayout createLayout(NodeCounts counts, FaultPlan faultPlan) {
    Map<String, String> settings = new TreeMap<>(clusterSettings);
    if (encryptsLoopback) {
      settings.put(ClusterFile.ENCRYPT_LOOPBACK, "true");
    }
    return new ClusterLayout(
        controllerCount,
        counts.ingestCount(),
        counts.workerCount(),
        lookupOptions.getGatewayCount(),
        settings,
        Objects.requireNonNullElse(sharesProcesses, faultPlan.kinds().isEmpty())
            ? ClusterLayout.Sharing.PROCESSES
            : ClusterLayout.Sharing.NONE,
        lookupOptions.getWorkerCount());
  }

  private FaultPlan createFaultPlan() {
    List<FaultKind> kinds =
        injectsAllFaults && faultKinds.isEmpty() ? List.of(FaultKind.values()) : faultKinds;
    if (!kinds.isEmpty() && clusterOptions.isSpecified()) {
      throw new CommandException(
          ExitStatus.USAGE, "faults need a cluster that bench starts itself; omit --cluster");
    }
    return new FaultPlan(
        kinds,
        outageSeconds.stream().map(BenchLoadOptions::convertSeconds).toList(),
        BenchLoadOptions.convertSeconds(recoverySeconds),
        sparesLeader,
        replacesPipeline);
  }
}
