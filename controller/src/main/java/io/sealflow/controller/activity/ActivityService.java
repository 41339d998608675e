package io.sealflow.controller.activity;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.control.ActivityRequests;
import io.sealflow.protocol.control.ActivityRequests.ActivityHistory;
import io.sealflow.protocol.control.ActivityRequests.ActivitySample;
import io.sealflow.protocol.control.ActivityRequests.GetActivityHistory;
import io.sealflow.protocol.control.ActivityRequests.InputEnds;
import io.sealflow.protocol.control.ActivityRequests.ReportActivity;
import io.sealflow.protocol.control.ActivityRequests.ShardActivity;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the nodes' activity on the leader: for the problem of lag, and for the plots. */
public final class ActivityService {
  private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(5);
  private static final int MAX_SAMPLE_COUNT = 60;
  private static final Duration LOAD_WINDOW = Duration.ofSeconds(6);

  private record Report(long receivedNanos, ReportActivity activity) {}

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final SealProgress progress;
  private final OutputEnds outputEnds;
  private final Map<Integer, Report> reportsByNode = new TreeMap<>();
  private final Map<Integer, DelayTrend> trendsByStage = new HashMap<>();
  private final Deque<ActivitySample> samples = new ArrayDeque<>();

  public ActivityService(LeaderContext context, SealProgress progress, ShardReports shardReports) {
    this.context = context;
    this.progress = progress;
    metadata = context.getMetadata();
    outputEnds = new OutputEnds(context, shardReports);
    new SubscriptionLags(context, outputEnds);
    context.setCallHandler(ReportActivity.class, (report, call) -> call.reply(addReport(report)));
    context.setCallHandler(
        GetActivityHistory.class,
        (_, call) ->
            call.reply(new ActivityHistory(SAMPLE_PERIOD.toMillis(), List.copyOf(samples))));
    context
        .getProblems()
        .addFinder(Problem.Kind.LAG, () -> new LagCauses(context).describe(findProblemShards()));
    context.getLoop().scheduleRepeating(SAMPLE_PERIOD, this::takeSample);
  }

  private InputEnds addReport(ReportActivity report) {
    reportsByNode.put(report.nodeId(), new Report(context.getLoop().getMonotonicNanos(), report));
    return new InputEnds(report.inputGroups().stream().map(this::getEnds).toList());
  }

  private GroupOffsets getEnds(LogGroup group) {
    long[] offsets = new long[metadata.createLogLocator(null).getLogCount(group)];
    Arrays.setAll(
        offsets,
        index ->
            group.kind() == LogGroup.Kind.SOURCE
                ? progress.getCommittedOffset(group.getLog(index))
                : outputEnds.getRecordEnd(group.getLog(index)));
    return new GroupOffsets(group, offsets);
  }

  /** A node with nothing to report sends nothing, so a report ends soon after the next is due. */
  private List<ReportActivity> getReports() {
    long periodNanos = ActivityRequests.getReportPeriod(metadata.getNodes().size()).toNanos();
    long minNanos = context.getLoop().getMonotonicNanos() - periodNanos * 5 / 2;
    reportsByNode.values().removeIf(report -> report.receivedNanos() < minNanos);
    return reportsByNode.values().stream().map(Report::activity).toList();
  }

  private List<LaggingShard> findProblemShards() {
    return findLaggingShards().stream()
        .filter(
            shard -> {
              DelayTrend trend = trendsByStage.get(shard.getActivity().stage());
              return shard.getDelayMillis() >= ActivityRequests.PROBLEM_DELAY.toMillis()
                  || (trend != null && trend.hasGrown());
            })
        .toList();
  }

  /** Returns the shards that have no quorum of current replicas. */
  private List<LaggingShard> findLaggingShards() {
    Map<List<Integer>, List<LaggingShard.Replica>> replicasByShard = new HashMap<>();
    for (ReportActivity report : getReports()) {
      for (ShardActivity shard : report.delayedShards()) {
        replicasByShard
            .computeIfAbsent(List.of(shard.stage(), shard.shard()), _ -> new ArrayList<>())
            .add(new LaggingShard.Replica(report.nodeId(), shard));
      }
    }
    List<LaggingShard> shards = new ArrayList<>();
    for (ShardPlacement placement : metadata.getActivePlacements()) {
      List<Integer> liveIds = placement.nodes().stream().filter(metadata::isLive).toList();
      List<LaggingShard.Replica> delayed =
          replicasByShard
              .getOrDefault(List.of(placement.stage(), placement.shard()), List.of())
              .stream()
              .filter(replica -> liveIds.contains(replica.nodeId()))
              .sorted(Comparator.comparingLong(replica -> replica.activity().delayMillis()))
              .toList();
      int decisiveIndex = Replication.QUORUM - 1 - (liveIds.size() - delayed.size());
      if (decisiveIndex >= 0 && decisiveIndex < delayed.size()) {
        List<Integer> currentIds = new ArrayList<>(liveIds);
        currentIds.removeAll(delayed.stream().map(LaggingShard.Replica::nodeId).toList());
        shards.add(new LaggingShard(delayed.subList(decisiveIndex, delayed.size()), currentIds));
      }
    }
    return shards;
  }

  private void takeSample() {
    Map<LogId, Double> rates = new HashMap<>();
    for (ReportActivity report : getReports()) {
      report.eventRates().forEach((log, rate) -> rates.merge(log, rate, Math::max));
    }
    List<LaggingShard> lagging = findLaggingShards();
    updateTrends(lagging);
    samples.add(
        new ActivitySample(
            rates.values().stream().mapToDouble(Double::doubleValue).sum(),
            lagging.stream().mapToLong(LaggingShard::getDelayMillis).max().orElse(0),
            metadata.getNodes().stream()
                .filter(NodeRecord::live)
                .mapToDouble(node -> context.getLoads().getBusyShare(node.spec().id(), LOAD_WINDOW))
                .max()
                .orElse(0)));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  private void updateTrends(List<LaggingShard> lagging) {
    Map<Integer, Long> delaysByStage = new HashMap<>();
    metadata.getActivePlacements().forEach(placement -> delaysByStage.put(placement.stage(), 0L));
    lagging.forEach(
        shard ->
            delaysByStage.merge(shard.getActivity().stage(), shard.getDelayMillis(), Math::max));
    trendsByStage.keySet().retainAll(delaysByStage.keySet());
    delaysByStage.forEach(
        (stage, delayMillis) ->
            trendsByStage.computeIfAbsent(stage, _ -> new DelayTrend()).addSample(delayMillis));
  }
}
