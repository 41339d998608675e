package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.env.MachineMemory;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica of a restricted writer's log dies, and the process of another restarts. */
class RestartBesideDeadReplicaTest {
  private LogCluster cluster;
  private Producer producer;
  private int sentCount;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.sealflow.controller.log.RandomLogFaultTest#getSeeds")
  void busyProducerContinuesOnTwoReplicas(long seed) {
    openProducer(seed);
    RandomGenerator random = cluster.simulation.getRandom();
    int deadId = random.nextInt(3);
    SimulatedNode restarted = cluster.ingestNodes.get((deadId + 1 + random.nextInt(2)) % 3);
    boolean diesFirst = random.nextBoolean();
    sendEvents(random.nextInt(20, 100));

    (diesFirst ? cluster.ingestNodes.get(deadId) : restarted).crash();
    sendEvents(random.nextBoolean() ? 0 : random.nextInt(300));
    (diesFirst ? restarted : cluster.ingestNodes.get(deadId)).crash();
    sendEvents(random.nextInt(300));
    restarted.restart();

    cluster.await(sendEvent());
    cluster.runFor(1000);
    assertThat(cluster.getServedIds(FIRST_LOG))
        .isEqualTo(LongStream.range(0, sentCount).boxed().toList());
  }

  /** A start on another machine leaves the slots of the first machine outdated. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votesPassOnlyFromEachStartToTheNext(boolean hasRunElsewhere) {
    openProducer(1);
    sendEvents(10);
    cluster.runFor(100);
    SimulatedNode node = cluster.ingestNodes.get(1);
    MachineMemory memory = node.getContext().disk().openMachineMemory();
    long[] firstSlot = memory.readSlots().getFirst();
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.TailReport));
    cluster.ingestNodes.get(2).crash();
    node.restart();
    cluster.runFor(2000);

    if (hasRunElsewhere) {
      memory.writeSlot(0, firstSlot);
    }
    node.restart();
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    CompletableFuture<?> acknowledgement = sendEvent();
    cluster.runFor(10_000);

    assertThat(acknowledgement.isDone()).isEqualTo(!hasRunElsewhere);
  }

  private void openProducer(long seed) {
    cluster = new LogCluster(seed, 3);
    producer =
        cluster.openProducer(
            cluster.simulation.addClient(new Principal(Principal.Role.PRODUCER, "*")));
  }

  private void sendEvents(int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      var _ = sendEvent();
      cluster.runFor(cluster.simulation.getRandom().nextInt(1, 6));
    }
  }

  private CompletableFuture<?> sendEvent() {
    return producer.send(List.of(sentCount++, 100, 1));
  }
}
