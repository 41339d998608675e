package io.sealflow.controller.activity;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.protocol.control.ActivityRequests.ShardActivity;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the stages in which a lag begins, and the component or the nodes that cause it. */
final class LagCauses {
  private static final Duration LOAD_WINDOW = Duration.ofSeconds(10);
  private static final int MAX_LISTED_NODE_COUNT = 3;

  /** A shard with this share of a core cannot be helped by another worker. */
  private static final double DOMINANT_SHARE = 0.5;

  private final ClusterMetadata metadata;
  private final NodeLoads loads;

  LagCauses(LeaderContext context) {
    metadata = context.getMetadata();
    loads = context.getLoads();
  }

  Stream<String> describe(List<LaggingShard> shards) {
    Map<Integer, LaggingShard> slowestByStage =
        shards.stream()
            .collect(
                Collectors.toMap(
                    shard -> shard.getActivity().stage(),
                    shard -> shard,
                    BinaryOperator.maxBy(Comparator.comparingLong(LaggingShard::getDelayMillis)),
                    TreeMap::new));
    return slowestByStage.values().stream()
        .filter(shard -> !followsLaggingStage(shard, slowestByStage))
        .map(this::describeShard);
  }

  /** Stages are in topological order, so the first of a cycle is still named. */
  private boolean followsLaggingStage(LaggingShard shard, Map<Integer, LaggingShard> delayed) {
    Topology topology = Objects.requireNonNull(metadata.getTopology());
    int stageIndex = shard.getActivity().stage();
    return shard.getActivity().busyShare() < DOMINANT_SHARE
        && topology.stages().get(stageIndex).feeds().stream()
            .map(feed -> topology.feeds().get(feed).origin())
            .filter(origin -> origin.kind() == LogGroup.Kind.OUTPUT)
            .map(origin -> topology.outputs().get(origin.index()).stage())
            .anyMatch(earlier -> earlier < stageIndex && delayed.containsKey(earlier));
  }

  private String describeShard(LaggingShard shard) {
    ShardActivity activity = shard.getActivity();
    Stage stage = Objects.requireNonNull(metadata.getTopology()).stages().get(activity.stage());
    return "Shard %d of stage '%s' is %d s behind, and delays what follows it. %s"
        .formatted(
            activity.shard(),
            stage.name(),
            activity.delayMillis() / 1000,
            describeCause(shard, stage));
  }

  private String describeCause(LaggingShard shard, Stage stage) {
    List<NodeRecord> workers =
        shard.replicas().stream()
            .map(replica -> Objects.requireNonNull(metadata.getNode(replica.nodeId())))
            .toList();
    ToDoubleFunction<NodeRecord> workerLoad =
        node -> loads.getBusyShare(node.spec().id(), LOAD_WINDOW);
    List<NodeRecord> fastWorkers =
        shard.currentNodeIds().stream()
            .map(nodeId -> Objects.requireNonNull(metadata.getNode(nodeId)))
            .filter(node -> workerLoad.applyAsDouble(node) < DOMINANT_SHARE)
            .toList();
    if (!fastWorkers.isEmpty()
        && workerLoad.applyAsDouble(workers.getFirst()) >= NodeLoads.HIGH_LOAD) {
      return ("Its workers %s are slower than %s, which keeps up. Unless they are catching up, check"
              + " their CPU, or add workers and drain them.")
          .formatted(listBusiest(workers, workerLoad), listBusiest(fastWorkers, workerLoad));
    }
    if (shard.getActivity().busyShare() >= DOMINANT_SHARE) {
      return ("Its components (%s) take %s of a core. Unless it is catching up, give the stage more"
              + " shards with 'sealflow deploy --replace', or look for one hot key with 'sealflow"
              + " cluster status --hot-keys'.")
          .formatted(
              String.join(", ", stage.components()), formatShare(shard.getActivity().busyShare()));
    }
    if (workerLoad.applyAsDouble(workers.getFirst()) >= NodeLoads.HIGH_LOAD) {
      return "Its workers are overloaded: %s. Unless they are catching up, add workers."
          .formatted(listBusiest(workers, workerLoad));
    }
    return ("It waits for input or for its disk on %s. The busiest ingest nodes are %s. Check their"
            + " CPU, disks and network, and drain a slow one or add more.")
        .formatted(
            listBusiest(workers, workerLoad),
            listBusiest(
                metadata.getNodes().stream()
                    .filter(node -> node.live() && node.hasRole(NodeRole.INGEST))
                    .toList(),
                node -> loads.getIngestLoad(node.spec().id(), LOAD_WINDOW)));
  }

  private static String listBusiest(List<NodeRecord> nodes, ToDoubleFunction<NodeRecord> load) {
    return nodes.stream()
        .sorted(Comparator.comparingDouble(load).reversed())
        .limit(MAX_LISTED_NODE_COUNT)
        .map(node -> "%s (%s)".formatted(node.spec().name(), formatShare(load.applyAsDouble(node))))
        .collect(Collectors.joining(", "));
  }

  private static String formatShare(double share) {
    return String.format(Locale.ROOT, "%.0f%%", 100 * Math.min(1, share));
  }
}
