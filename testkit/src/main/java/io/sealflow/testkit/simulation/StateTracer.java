package io.sealflow.testkit.simulation;

import io.sealflow.node.NodeAssembly;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs journals, shards and backlogs every second, which shows where a stalled seed waits. */
final class StateTracer {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateTracer.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final List<ProducerInput> inputs;

  StateTracer(Simulation simulation, SimulatedCluster cluster, List<ProducerInput> inputs) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.inputs = inputs;
  }

  /** Starts logging if the debug level is enabled. It draws no random number. */
  void start() {
    if (LOGGER.isDebugEnabled()) {
      simulation.schedule(PERIOD, this::logState);
    }
  }

  private void logState() {
    LOGGER.debug(
        "Unresolved operations {}",
        inputs.stream()
            .map(input -> input.getOperations().size() - input.getFirstUnresolvedIndex())
            .toList());
    simulation.getNodes().stream().filter(SimulatedNode::isRunning).forEach(this::logNode);
    start();
  }

  private void logNode(SimulatedNode node) {
    NodeAssembly assembly = cluster.getAssembly(node);
    if (node.getMetric("sealflow_controller_leader") > 0) {
      LOGGER.debug(
          "Step {}, truncation {}",
          assembly.getMetadata().getLastStep(),
          assembly.getMetadata().getRecords(RecordKey.Kind.TRUNCATION, Truncation.class).stream()
              .map(truncation -> truncation.group() + Arrays.toString(truncation.offsets()))
              .toList());
    }
    StringBuilder journal = new StringBuilder();
    node.collectMetrics(
        (name, labels, value) -> {
          if (name.startsWith("sealflow_journal_") && !name.endsWith("_total")) {
            String key = labels.getOrDefault("group", name.substring("sealflow_journal_".length()));
            journal.append(' ').append(key).append('=').append((long) value);
          }
        });
    if (!journal.isEmpty()) {
      LOGGER.debug("{} journal{}", node, journal);
    }
    assembly.getShardStatuses().forEach(status -> logShard(node, status));
  }

  private static void logShard(SimulatedNode node, ShardStatus status) {
    ShardStatus.Checkpoint checkpoint = status.checkpoint();
    LOGGER.debug(
        "{} shard {}/{} step {} input {} output {} checkpoint {}{}",
        node,
        status.stage(),
        status.shard(),
        status.appliedStep(),
        formatOffsets(status.inputs()),
        status.outputs().stream().map(end -> end.log() + "@" + end.offset()).toList(),
        checkpoint == null ? "none" : formatOffsets(checkpoint.inputs()),
        status.hasPendingWork() ? " pending" : "");
  }

  private static String formatOffsets(List<ShardStatus.GroupOffsets> groups) {
    return groups.stream()
        .map(group -> group.group() + Arrays.toString(group.offsets()))
        .collect(Collectors.joining(" "))
        .replace(String.valueOf(Long.MAX_VALUE), "-");
  }
}
