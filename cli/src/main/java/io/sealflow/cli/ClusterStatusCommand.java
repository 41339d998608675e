package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.ClusterHealth;
import io.sealflow.client.health.HealthCheck;
import io.sealflow.client.health.LoadRanking;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ReplacementMessages.ReplacementStatus;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.UnreachableClusterException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the {@link ClusterHealth}. */
@Command(
    name = "status",
    description =
        "Lists the nodes, the rates and lags, and every problem. Exits with 3 if there is one.")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-16s %-10s %-22s %-11s %6s %8s  %s%n";
  private static final Duration POLL_DELAY = Duration.ofMillis(250);

  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--sort",
      paramLabel = "MEASURE",
      description = "Ranks components and shards by delay, cpu or state. Default: delay.")
  private LoadRanking.Measure measure = LoadRanking.Measure.DELAY;

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "The length of each ranking. Default: 5.")
  private int rankCount = 5;

  @Option(names = "--hot-keys", description = "Also print the busiest keys. For administrators.")
  private boolean printsHotKeys;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "First waits this long until there is no problem and every node is live or drained, so"
              + " that the next node may restart. Exits with 3 otherwise.")
  private @Nullable Duration waitTimeout;

  @Override
  public Integer call() throws InterruptedException {
    if (rankCount < 0) {
      throw new IllegalArgumentException("--top must not be negative, but is " + rankCount);
    }
    ClusterFile cluster = ClusterFile.read(options.getClusterPath());
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    Credential credential = options.readCredential(cluster);
    if (printsHotKeys && !credential.getPrincipal().hasRole(Principal.Role.ADMIN)) {
      throw new IllegalArgumentException("--hot-keys needs an administrator's credential");
    }
    ClusterHealth health;
    String archiveSummary;
    long startNanos = System.nanoTime();
    try (var client = connectClient(cluster, credential, startNanos)) {
      health = queryHealth(new HealthCheck(client), startNanos);
      archiveSummary = health.status() == null ? "" : ArchiveReports.describeArchive(client);
      if (health.status() != null && credential.getPrincipal().hasRole(Principal.Role.ADMIN)) {
        ClusterRevocations.reportStoredRevocations(cluster, client.getAdminClient());
      }
    }
    output.printf(ROW_FORMAT, "NODE", "ZONE", "ADDRESS", "STATE", "SHARDS", "SEGMENTS", "ROLES");
    health.nodes().forEach(node -> printNode(output, node));
    printPipeline(output, health);
    output.print(archiveSummary);
    LoadRanking ranking = health.loads().selectTop(measure, rankCount);
    ActivityTables.printRanking(
        output, "COMPONENT (with its stage's delay, CPU)", ranking.components());
    ActivityTables.printRanking(output, "SHARD", ranking.shards());
    if (printsHotKeys) {
      ActivityTables.printHotKeys(output, ranking.hotKeys());
    }
    ActivityTables.printHistory(output, health.history());
    health.problems().forEach(problem -> output.println(problem.message()));
    output.printf("The cluster is %s.%n", formatConstant(health.getState()));
    if (waitTimeout != null && health.problems().isEmpty() && !health.toleratesRestart()) {
      output.println("Not every node is live, so a restart could delay outputs or lose data.");
    }
    return (waitTimeout == null ? health.problems().isEmpty() : health.toleratesRestart())
        ? ExitStatus.SUCCESS
        : ExitStatus.CLUSTER_FAILURE;
  }

  private SealflowClient connectClient(ClusterFile cluster, Credential credential, long startNanos)
      throws InterruptedException {
    List<Integer> nodeIds = cluster.nodes().stream().map(NodeSpec::id).toList();
    while (true) {
      try {
        return SealflowClient.connect(cluster, credential, nodeIds);
      } catch (UnreachableClusterException failure) {
        if (!isWithinWaitTimeout(startNanos)) {
          throw failure;
        }
        Thread.sleep(POLL_DELAY);
      }
    }
  }

  private boolean isWithinWaitTimeout(long startNanos) {
    return waitTimeout != null
        && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(waitTimeout) < 0;
  }

  private ClusterHealth queryHealth(HealthCheck check, long startNanos)
      throws InterruptedException {
    ClusterHealth health = check.queryHealth();
    while (!health.toleratesRestart() && isWithinWaitTimeout(startNanos)) {
      Thread.sleep(POLL_DELAY);
      health = check.queryHealth();
    }
    return health;
  }

  private static void printNode(PrintWriter output, ClusterHealth.Node node) {
    NodeSpec spec = node.spec();
    String roles =
        spec.roles().stream()
            .sorted()
            .map(ClusterStatusCommand::formatConstant)
            .collect(Collectors.joining(", "));
    output.printf(
        ROW_FORMAT,
        spec.name(),
        spec.zone(),
        spec.host() + ":" + spec.port(),
        formatConstant(node.state()),
        Objects.toString(node.shardCount(), "-"),
        Objects.toString(node.segmentCount(), "-"),
        roles + (node.isLeader() ? " (leader)" : ""));
  }

  private static void printPipeline(PrintWriter output, ClusterHealth health) {
    ClusterStatus status = health.status();
    if (status == null) {
      return;
    }
    status.nodes().stream()
        .filter(node -> node.controller() && node.record().draining())
        .forEach(
            node ->
                output.printf(
                    "%s is still a controller, and must keep running until %d others vote.%n",
                    node.record().spec().name(), ControllerSet.MIN_REMAINING_COUNT));
    if (status.getHighestLevel() > status.featureLevel()) {
      output.println(ClusterUpgradeCommand.describeProgress(status));
    }
    Deployment deployment = status.deployment();
    output.println(
        deployment == null
            ? "No pipeline is deployed."
            : "Pipeline %s, last seal step %d."
                .formatted(deployment.topology().name(), status.lastStep()));
    if (deployment != null) {
      output.println(describeVersion(status, deployment));
    }
    for (ClusterHealth.SourceProgress source : health.sources()) {
      Long lagMillis = source.sealLagMillis();
      output.printf(
          Locale.ROOT,
          "Source %s: %,.0f events/s%s.%n",
          source.name(),
          source.eventsPerSecond(),
          lagMillis == null
              ? ""
              : String.format(Locale.ROOT, ", closed up to %,.1f s ago", lagMillis / 1e3));
    }
    health.stages().stream()
        .filter(stage -> stage.lagSteps() > 0)
        .max(Comparator.comparingLong(ClusterHealth.StageProgress::lagSteps))
        .ifPresent(
            stage ->
                output.printf(
                    "The slowest stage, %s, is %s behind.%n",
                    stage.name(), Counts.formatCount(stage.lagSteps(), "step")));
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String describeVersion(ClusterStatus status, Deployment deployment) {
    ReplacementStatus replacement = status.replacement();
    String active =
        "It runs version %d (fingerprint %.12s)."
            .formatted(status.pipelineVersion(), deployment.fingerprint());
    if (replacement == null || replacement.phase() == Replacement.Phase.ACTIVATED) {
      return active;
    }
    return active
        + (replacement.phase() == Replacement.Phase.CANCELLED
            ? " The last replacement was cancelled: " + replacement.cancelReason() + "."
            : " A replacement is in the phase " + replacement.phase() + ".");
  }
}
