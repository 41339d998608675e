package io.sealflow.gateway.http;

import static io.sealflow.gateway.http.ProducerEndpoints.formatSealedTime;
import static java.util.Objects.requireNonNull;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.client.health.ClusterHealth;
import io.sealflow.client.health.LoadRanking;
import io.sealflow.model.SealTerm;
import io.sealflow.protocol.control.ActivityRequests.ActivityHistory;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.wire.Principal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status}.
 *
 * @param pipeline null before a deployment, and while no controller leads
 * @param alarms the messages of the stopped shard replicas, which {@code problems} has too
 */
record LiveStatus(
    String state,
    @Nullable String pipeline,
    List<Problem> problems,
    List<Node> nodes,
    List<String> alarms,
    List<Source> sources,
    List<Sink> sinks,
    List<OpenWindow> openWindows,
    List<LoadRanking.Entry> components,
    List<LoadRanking.Entry> shards,
    List<LoadRanking.HotKey> hotKeys,
    ActivityHistory history) {
  private static final int MAX_RANK_COUNT = 10;

  record Problem(String kind, String message) {}

  record Node(String name, boolean live, String state, String zone, boolean leader) {}

  record Source(
      String name,
      double eventsPerSecond,
      @Nullable String closedBefore,
      @Nullable Long sealLagMillis) {}

  /**
   * A sink, with the state of everything that leads to it.
   *
   * @param components its own component and all upstream ones
   * @param stoppedStages those that run one of them and have a shard that commits nothing
   */
  record Sink(String name, List<String> components, long lagSteps, List<String> stoppedStages) {}

  static LiveStatus create(ClusterHealth health, @Nullable Analysis analysis, Principal reader) {
    ClusterStatus status = health.status();
    return new LiveStatus(
        formatConstant(health.getState()),
        analysis == null ? null : analysis.pipeline().name(),
        health.problems().stream()
            .map(problem -> new Problem(formatConstant(problem.kind()), problem.message()))
            .toList(),
        health.nodes().stream().map(node -> describeNode(node, status)).toList(),
        status == null
            ? List.of()
            : status.alarms().stream().map(ClusterStatus.Alarm::message).distinct().toList(),
        health.sources().stream().map(LiveStatus::describeSource).toList(),
        analysis == null
            ? List.of()
            : analysis.pipeline().sinks().stream()
                .map(sink -> describeSink(sink.stream(), analysis, health))
                .toList(),
        analysis == null ? List.of() : findOpenWindows(analysis, health),
        health.loads().components(),
        selectTopShards(health.loads()),
        reader.hasRole(Principal.Role.ADMIN)
            ? health.loads().hotKeys().stream().limit(MAX_RANK_COUNT).toList()
            : List.of(),
        health.history());
  }

  /** A large cluster has thousands, and the page shows the first by each measure. */
  private static List<LoadRanking.Entry> selectTopShards(LoadRanking loads) {
    return Arrays.stream(LoadRanking.Measure.values())
        .flatMap(measure -> loads.selectTop(measure, MAX_RANK_COUNT).shards().stream())
        .distinct()
        .toList();
  }

  private static Node describeNode(ClusterHealth.Node node, @Nullable ClusterStatus status) {
    boolean isLive =
        status == null
            ? node.state() == ClusterHealth.NodeState.RUNNING
            : status.nodes().stream()
                .map(ClusterStatus.Node::record)
                .anyMatch(record -> record.live() && record.spec().id() == node.spec().id());
    return new Node(
        node.spec().name(),
        isLive,
        formatConstant(node.state()),
        node.spec().zone(),
        node.isLeader());
  }

  private static Source describeSource(ClusterHealth.SourceProgress source) {
    SealExplanation seal = source.seal();
    return new Source(
        source.name(),
        source.eventsPerSecond(),
        seal == null ? null : formatSealedTime(seal.closedBefore()),
        source.sealLagMillis());
  }

  private static Sink describeSink(String stream, Analysis analysis, ClusterHealth health) {
    Set<String> components = new LinkedHashSet<>();
    Queue<String> streams = new ArrayDeque<>(List.of(stream));
    while (!streams.isEmpty()) {
      String component = analysis.getStream(streams.remove()).component();
      if (component != null && components.add(component)) {
        requireNonNull(analysis.components().get(component))
            .component()
            .getInputs()
            .forEach(input -> streams.add(input.stream()));
      }
    }
    List<ClusterHealth.StageProgress> stages =
        health.stages().stream()
            .filter(stage -> stage.components().stream().anyMatch(components::contains))
            .toList();
    return new Sink(
        stream,
        List.copyOf(components),
        stages.stream().mapToLong(ClusterHealth.StageProgress::lagSteps).max().orElse(0),
        stages.stream()
            .filter(ClusterHealth.StageProgress::isStopped)
            .map(ClusterHealth.StageProgress::name)
            .toList());
  }

  private static List<OpenWindow> findOpenWindows(Analysis analysis, ClusterHealth health) {
    Map<String, SealExplanation> openSources = new HashMap<>();
    for (ClusterHealth.SourceProgress source : health.sources()) {
      SealExplanation seal = source.seal();
      if (seal != null && !seal.closed()) {
        openSources.put(source.name(), seal);
      }
    }
    Set<OpenWindow> windows = new LinkedHashSet<>();
    for (ComponentAnalysis component : analysis.components().values()) {
      for (SealTerm term : component.getAwaitedTerms()) {
        SealExplanation seal = openSources.get(term.source());
        if (seal != null) {
          windows.add(OpenWindow.create(component.getName(), term, seal));
        }
      }
    }
    return List.copyOf(windows);
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
