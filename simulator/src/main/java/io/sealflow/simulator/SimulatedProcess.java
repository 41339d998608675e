package io.sealflow.simulator;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node or a client in a {@link Simulation}. */
public abstract class SimulatedProcess {
  private final Simulation simulation;
  private final int address;
  private final Principal principal;
  private @Nullable SimulatedEndpoint endpoint;
  private long clockSkewMillis;
  private long cpuNanos;
  private long taskCostNanos;
  private double cpuSpeed = 1;

  SimulatedProcess(Simulation simulation, int address, Principal principal) {
    this.simulation = simulation;
    this.address = address;
    this.principal = principal;
  }

  /** Returns the address in the {@link SimulatedNetwork}: a node's id, or below -1 for a client. */
  public final int getAddress() {
    return address;
  }

  /** Returns the event loop of the latest start. */
  public final EventLoop getLoop() {
    return getEndpoint().getLoop();
  }

  /** Returns the network of the latest start. */
  public final Network getNetwork() {
    return getEndpoint();
  }

  /** Kills the process. Unsynced writes stay in the page cache. */
  public final void crash() {
    getEndpoint().getLoop().stop();
  }

  /** Suspends the process. Timers and arriving messages wait until {@link #resume}. */
  public final void pause() {
    getEndpoint().getLoop().setPaused(true);
  }

  public final void resume() {
    getEndpoint().getLoop().setPaused(false);
  }

  /** Returns whether the process exists, even if it is paused. */
  public final boolean isRunning() {
    return endpoint != null && !endpoint.getLoop().isStopped();
  }

  public final boolean isPaused() {
    return isRunning() && getEndpoint().getLoop().isPaused();
  }

  /**
   * Makes the running task take {@code nanos} longer, at normal speed. The process's clock
   * advances, and its other tasks and the messages that it sends afterwards wait.
   */
  public final void consumeCpu(long nanos) {
    cpuNanos += nanos;
    getEndpoint().getLoop().consumeCpu((long) ((double) nanos / cpuSpeed));
  }

  /** Returns the sum of all arguments of {@link #consumeCpu}. */
  public final long getCpuNanos() {
    return cpuNanos;
  }

  /** Sets the speed of this machine, as a multiple of the normal one. */
  public final void setCpuSpeed(double speed) {
    cpuSpeed = speed;
  }

  /** Makes every task take {@code cost}, as on a machine whose processor is withheld. */
  public final void setTaskCost(Duration cost) {
    taskCostNanos = cost.toNanos();
  }

  final long getTaskCostNanos() {
    return taskCostNanos;
  }

  /** Sets the offset of this machine's wall clock from true time. */
  public final void setClockSkew(Duration skew) {
    clockSkewMillis = skew.toMillis();
  }

  @Override
  public final String toString() {
    return (address >= 0 ? "node " : "client ") + address;
  }

  final long getClockSkewMillis() {
    return clockSkewMillis;
  }

  final Principal getPrincipal() {
    return principal;
  }

  /** Replaces the running process, if any, by one with a new event loop and no handlers. */
  final SimulatedLoop startProcess() {
    if (endpoint != null) {
      crash();
    }
    SimulatedLoop loop = new SimulatedLoop(simulation, this);
    endpoint = new SimulatedEndpoint(simulation.getNetwork(), this, loop);
    simulation.getNetwork().attach(address, endpoint);
    return loop;
  }

  private SimulatedEndpoint getEndpoint() {
    return Objects.requireNonNull(endpoint);
  }
}
