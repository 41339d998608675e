package io.sealflow.controller.cluster;

import static io.sealflow.protocol.control.StallRequests.REPORT_PERIOD;
import static io.sealflow.protocol.control.StallRequests.STALL_TIME;
import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.seal.SourceStalls;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.StallRequests.GetStalls;
import io.sealflow.protocol.control.StallRequests.ReportStalledShards;
import io.sealflow.protocol.control.StallRequests.Stall;
import io.sealflow.protocol.control.StallRequests.StalledShard;
import io.sealflow.protocol.control.StallRequests.Stalls;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the alarms of stalled sources and stages, in the log, a metric and {@link GetStalls}. */
public final class StallService {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallService.class);
  private static final long REPORT_LIFETIME_NANOS = REPORT_PERIOD.toNanos() * 5 / 2;

  private record Report(long nanos, List<StalledShard> shards) {}

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final SourceStalls sourceStalls;
  private final Map<Integer, Report> reportsByNode = new HashMap<>();
  private Set<String> loggedSubjects = Set.of();

  public StallService(LeaderContext context, SourceStalls sourceStalls) {
    this.context = context;
    this.sourceStalls = sourceStalls;
    metadata = context.getMetadata();
    context.setCallHandler(GetStalls.class, (_, call) -> call.reply(new Stalls(findStalls())));
    context.setCallHandler(
        ReportStalledShards.class,
        (report, call) -> {
          reportsByNode.put(
              report.nodeId(), new Report(context.getLoop().getMonotonicNanos(), report.shards()));
          call.reply(new Done());
        });
    context
        .getMetrics()
        .addCollector(samples -> samples.add("sealflow_stalls", Map.of(), findStalls().size()));
    context
        .getProblems()
        .addFinder(
            Problem.Kind.STALL,
            () -> findStalls().stream().map(stall -> stall.cause() + " " + stall.remedy()));
    context.getLoop().scheduleRepeating(REPORT_PERIOD, this::logNewStalls);
  }

  private void logNewStalls() {
    List<Stall> stalls = findStalls();
    stalls.stream()
        .filter(stall -> !loggedSubjects.contains(stall.subject()))
        .forEach(stall -> LOGGER.warn("{} {}", stall.cause(), stall.remedy()));
    loggedSubjects = stalls.stream().map(Stall::subject).collect(Collectors.toSet());
  }

  private List<Stall> findStalls() {
    long minNanos = context.getLoop().getMonotonicNanos() - REPORT_LIFETIME_NANOS;
    reportsByNode.values().removeIf(report -> report.nanos() < minNanos);
    List<Stall> stalls = new ArrayList<>(sourceStalls.getStalls());
    Topology topology = metadata.getTopology();
    Map<Integer, Stall> stallsByStage = new TreeMap<>();
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      if (topology != null) {
        stallsByStage.computeIfAbsent(
            placement.stage(), stage -> findStall(topology.stages().get(stage), placement));
      }
    }
    stalls.addAll(stallsByStage.values());
    if (topology != null && lacksWorkersForPlacement()) {
      stalls.add(
          new Stall(
              topology.name(),
              "No shard runs, because fewer than three workers are live and not drained.",
              "Start or add workers, or run 'sealflow cluster drain NAME --cancel'."));
    }
    return stalls;
  }

  private boolean lacksWorkersForPlacement() {
    return metadata.getActivePlacements().isEmpty()
        && !metadata.getVersions().getActive().stages().isEmpty()
        && metadata.getNodes().stream().filter(node -> node.isEligibleFor(NodeRole.WORKER)).count()
            < Replication.REPLICA_COUNT;
  }

  private boolean isLiveWorker(int nodeId) {
    NodeRecord node = metadata.getNode(nodeId);
    return node != null && node.live() && node.hasRole(NodeRole.WORKER);
  }

  /** A shard commits output only while two replicas advance. */
  private @Nullable Stall findStall(Stage stage, ShardPlacement placement) {
    StalledShard shard = new StalledShard(placement.stage(), placement.shard());
    List<Integer> liveNodes = placement.nodes().stream().filter(this::isLiveWorker).toList();
    long stalledCount =
        liveNodes.stream()
            .map(reportsByNode::get)
            .filter(report -> report != null && report.shards().contains(shard))
            .count();
    String subject = "Shard %d of stage '%s'".formatted(placement.shard(), stage.name());
    if (liveNodes.size() < QUORUM) {
      return new Stall(
          stage.name(),
          "%s commits no output, because %d of its workers are live."
              .formatted(subject, liveNodes.size()),
          placement.nodes().stream().filter(metadata::isLive).count() > liveNodes.size()
              ? "Restore the role 'worker' of its nodes in the cluster file, and restart them."
              : "Start the workers that are down.");
    }
    if (stage.mode().readsCuts()
        && metadata.getVersions().getActive().stages().contains(placement.stage())
        && metadata.getNodes().stream()
            .noneMatch(node -> node.live() && node.hasRole(NodeRole.SEQUENCER))) {
      return new Stall(
          stage.name(),
          "Stage '%s' needs an order, and no sequencer is live.".formatted(stage.name()),
          "Start a node with the role 'sequencer'.");
    }
    return liveNodes.size() - stalledCount >= QUORUM
        ? null
        : new Stall(
            stage.name(),
            "%s has had work but no progress for %d s (components: %s)."
                .formatted(
                    subject,
                    STALL_TIME.toSeconds(),
                    stage.components().isEmpty() ? "none" : String.join(", ", stage.components())),
            "Resolve the alarms of sources, nodes, logs and earlier stages first; then read the logs of its workers.");
  }
}
