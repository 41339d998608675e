package io.sealflow.simulator;

import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine with a disk that outlives the starts of its node process. */
public final class SimulatedNode extends SimulatedProcess {
  private final NodeSpec spec;
  private final Consumer<NodeContext> boot;
  private final SimulatedDisk disk;
  private final List<Consumer<Metrics.Samples>> collectors = new ArrayList<>();
  private @Nullable NodeContext context;

  SimulatedNode(Simulation simulation, NodeSpec spec, Consumer<NodeContext> boot) {
    super(simulation, spec.id(), new Principal(Principal.Role.NODE, spec.name()));
    this.spec = spec;
    this.boot = boot;
    disk = new SimulatedDisk(simulation, this);
  }

  /** Starts the node with a new incarnation, killing it first if it runs. */
  public void restart() {
    SimulatedLoop loop = startProcess();
    collectors.clear();
    long incarnation = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    NodeContext started =
        new NodeContext(spec, incarnation, loop, getNetwork(), disk.mount(loop), collectors::add);
    context = started;
    loop.runTask(() -> boot.accept(started));
  }

  /** Kills the node. Each unsynced sector survives or not, as does each suffix of name changes. */
  public void losePower() {
    crash();
    disk.losePower(true);
  }

  /** Kills the node and drops every unsynced write and name change. */
  public void loseUnsyncedData() {
    crash();
    disk.losePower(false);
  }

  public NodeSpec getSpec() {
    return spec;
  }

  /** Returns the context of the latest start. */
  public NodeContext getContext() {
    return Objects.requireNonNull(context);
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the sum of the current samples of the metric {@code name}. */
  public double getMetric(String name) {
    double[] sum = new double[1];
    Metrics.Samples samples =
        (sampleName, labels, value) -> sum[0] += sampleName.equals(name) ? value : 0;
    collectMetrics(samples);
    return sum[0];
  }

  public void collectMetrics(Metrics.Samples samples) {
    collectors.forEach(collector -> collector.accept(samples));
  }
}
