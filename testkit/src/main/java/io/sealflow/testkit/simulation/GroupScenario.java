package io.sealflow.testkit.simulation;

import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Faults while three producer groups send, and up to 31 leases start and end. Besides the usual
 * promises, no member may expire before its group's timeout, and every ended lease must expire.
 */
final class GroupScenario {
  private static final int FIRST_SERVER_INDEX = SimulatedPipeline.INITIAL_PRODUCER_COUNT;
  private static final int FIRST_IMPORT_INDEX = 9;
  private static final int DECLARED_COUNT = 12;
  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(4);

  /** These leases become established. More of them could end as a silent majority. */
  private static final int LONG_LEASE_COUNT = 3;

  private final Simulation simulation;
  private final ClusterSimulation run;
  private final Map<Integer, Long> joinNanosByIndex = new HashMap<>();
  private long membershipVersion;

  GroupScenario(Simulation simulation, PipelineCache pipelines, SimulatedPipeline pipeline) {
    this.simulation = simulation;
    run = new ClusterSimulation(simulation, pipelines, declareGroups(pipeline));
    run.addMetadataListener(this::checkExpiries);
  }

  /** Returns the count of each injected fault, or throws if a promise is broken. */
  Map<Fault, Long> runScenario(boolean hasSlowNodes) {
    run.startPipeline();
    long lastEndNanos =
        Math.max(
            scheduleLeases(),
            hasSlowNodes
                ? new SlowNodeInjector(simulation, run.getWorkload()).scheduleFaults()
                : 0);
    run.runFaultRound(false);
    run.waitUntil("the end of the leases", () -> simulation.getElapsedNanos() > lastEndNanos);
    run.waitUntil("the expiry of the ended leases", () -> !hasEndedLeaseAsMember());
    run.finishInputs();
    run.checkOutputs();
    return run.getFaults().getCounts();
  }

  private static SimulatedPipeline declareGroups(SimulatedPipeline pipeline) {
    String groups =
        """
        producers:
              web: {members: %d, prefix: ''}
              servers: {members: %s, session_timeout: %ds, seal_period: 1s}
              imports: {members: %s, session_timeout: never}"""
            .formatted(
                FIRST_SERVER_INDEX,
                IntStream.range(FIRST_SERVER_INDEX, FIRST_IMPORT_INDEX).boxed().toList(),
                SERVER_TIMEOUT.toSeconds(),
                IntStream.range(FIRST_IMPORT_INDEX, DECLARED_COUNT).boxed().toList());
    Bundle bundle =
        Bundles.create(
            pipeline.bundle().pipelineText().replace("producers: " + FIRST_SERVER_INDEX, groups),
            pipeline.bundle().options());
    return new SimulatedPipeline(
        pipeline.variant(), bundle, new PipelineCompiler().compile(bundle), pipeline.analysis());
  }

  /** Returns the simulated time at which the last lease ends. */
  private long scheduleLeases() {
    RandomGenerator random = simulation.getRandom();
    List<ProducerHost> leases = run.getWorkload().getLateJoiners();
    long maxEndNanos = 0;
    for (int index = 0; index < leases.size(); index++) {
      Duration start = Duration.ofMillis(random.nextInt(6000));
      Duration end = start.plusMillis(random.nextInt(50, index < LONG_LEASE_COUNT ? 6000 : 1500));
      simulation.schedule(start, leases.get(index)::startIfStopped);
      simulation.schedule(end, leases.get(index)::crash);
      maxEndNanos = Math.max(maxEndNanos, end.toNanos());
    }
    return simulation.getElapsedNanos() + maxEndNanos;
  }

  private boolean hasEndedLeaseAsMember() {
    SealExplanation explanation =
        run.waitFor(
            "the producer set",
            run.getWorkload()
                .getAdmin()
                .explainSeal(SimulatedPipeline.EVENTS, null, SealMap.CLOSED));
    List<String> members =
        explanation.producers().stream()
            .filter(producer -> producer.state() == ProducerRecord.State.MEMBER)
            .map(SealExplanation.ProducerStatus::name)
            .toList();
    return run.getWorkload().getLateJoiners().stream()
        .anyMatch(lease -> !lease.isStarted() && members.contains(lease.getInput().name));
  }

  /** Checks each change of the first source's producer set once, on the first node to apply it. */
  private void checkExpiries(MetadataChange change) {
    for (MembershipChange membership : change.getUpdated(MembershipChange.class)) {
      if (membership.source() != 0 || membership.membershipVersion() <= membershipVersion) {
        continue;
      }
      membershipVersion = membership.membershipVersion();
      if (!membership.wasMember()) {
        joinNanosByIndex.put(membership.producerIndex(), simulation.getElapsedNanos());
      }
      change.getUpdated(ProducerRecord.class).stream()
          .filter(record -> record.source() == 0 && record.index() == membership.producerIndex())
          .filter(
              record ->
                  record.index() < DECLARED_COUNT && record.state() == ProducerRecord.State.EXPIRED)
          .forEach(this::checkExpiry);
    }
  }

  private void checkExpiry(ProducerRecord record) {
    Duration age =
        Duration.ofNanos(
            simulation.getElapsedNanos() - joinNanosByIndex.getOrDefault(record.index(), 0L));
    Duration timeout = record.index() < FIRST_SERVER_INDEX ? SOURCE_TIMEOUT : SERVER_TIMEOUT;
    Promise.SEALED.require(
        record.index() < FIRST_IMPORT_INDEX && age.compareTo(timeout) >= 0,
        () ->
            "producer %s has expired %s after its join, before the timeout of its group"
                .formatted(record.name(), age));
  }
}
