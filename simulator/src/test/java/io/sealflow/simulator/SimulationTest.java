package io.sealflow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.TestMessages.Ping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final List<Integer> received = new ArrayList<>();

  @Test
  void repeatsExactlyForTheSameSeed() {
    List<Integer> first = exchangeUnderFaults(1);

    assertThat(exchangeUnderFaults(1)).isEqualTo(first);
    assertThat(exchangeUnderFaults(2)).isNotEqualTo(first);
    assertThat(Set.copyOf(first)).hasSizeLessThan(first.size()).hasSizeLessThan(200);
    assertThat(first).isNotEqualTo(first.stream().sorted().toList());
  }

  @Test
  void deliversInOrderAndInOneFrameWithoutFaults() {
    Simulation simulation = createPair(1);
    sendPings(simulation.getNode(0), 1, 100);
    simulation.runFor(SECOND);

    assertThat(received).isEqualTo(IntStream.range(0, 100).boxed().toList());
    assertThat(simulation.getNetwork().getFrameCount()).isEqualTo(1);
    assertThat(simulation.getNetwork().getMessageCount(Ping.class)).isEqualTo(100);
  }

  @Test
  void deliversQueuedMessagesOnceAndInOrderWhenABandwidthLimitEnds() {
    Simulation simulation = createPair(1);
    simulation.getNetwork().setBandwidth(0, 1, 10);
    sendPings(simulation.getNode(0), 1, 100);
    simulation.runFor(SECOND.multipliedBy(2));
    assertThat(received).hasSizeBetween(1, 20);
    simulation.getNetwork().setBandwidth(0, 1, Long.MAX_VALUE);
    simulation.runFor(SECOND);
    List<Integer> expected = IntStream.range(0, 100).boxed().toList();
    assertThat(received).isEqualTo(expected);

    simulation.runFor(Duration.ofMinutes(5));
    assertThat(received).isEqualTo(expected);
  }

  @Test
  void cutsOneDirection() {
    Simulation simulation = createPair(1);
    simulation.getNetwork().cut(0, 1);
    sendPings(simulation.getNode(0), 1, 5);
    sendPings(simulation.getNode(1), 0, 2);
    simulation.runFor(SECOND);

    assertThat(received).containsExactly(0, 1);
  }

  @Test
  void defersMessagesAndSkipsMissedTicksDuringAPause() {
    Simulation simulation = createPair(1);
    SimulatedNode node = simulation.getNode(1);
    node.getLoop().scheduleRepeating(Duration.ofMillis(10), () -> received.add(-1));
    node.pause();
    sendPings(simulation.getNode(0), 1, 2);
    simulation.runFor(SECOND);
    assertThat(received).isEmpty();

    node.resume();
    simulation.runFor(Duration.ZERO);
    assertThat(received).containsExactlyInAnyOrder(-1, 0, 1);
  }

  @Test
  void dropsTheTasksOfAnEarlierStart() {
    Simulation simulation = createPair(1);
    SimulatedNode node = simulation.getNode(1);
    long incarnation = node.getContext().incarnation();
    node.getLoop().execute(() -> received.add(-1));
    node.restart();
    simulation.runFor(SECOND);

    assertThat(received).isEmpty();
    assertThat(node.getContext().incarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void refusesASenderWithoutTheRole() {
    Simulation simulation = createPair(1);
    sendPings(simulation.addClient(), 1, 1);
    simulation.runFor(SECOND);

    assertThat(received).isEmpty();
    assertThat(simulation.getNetwork().getRefusalCount()).isEqualTo(1);
  }

  @Test
  void namesTheSeedOfAFailure() {
    Simulation simulation = createPair(42);
    simulation.getNode(1).getLoop().execute(() -> received.remove(0));

    assertThatThrownBy(() -> simulation.runFor(SECOND))
        .hasMessageContainingAll("Seed 42", "node 1");
  }

  private List<Integer> exchangeUnderFaults(long seed) {
    received.clear();
    Simulation simulation = createPair(seed);
    simulation.getNetwork().setFaults(0.1, 0.1, 0.1);
    sendPings(simulation.getNode(0), 1, 200);
    simulation.runFor(SECOND);
    return List.copyOf(received);
  }

  private Simulation createPair(long seed) {
    Simulation simulation = new Simulation(seed);
    for (int id = 0; id < 2; id++) {
      simulation.addNode(
          id,
          NodeRole.WORKER,
          context ->
              context.network().setHandler(Ping.class, (peer, ping) -> received.add(ping.value())));
    }
    return simulation;
  }

  private static void sendPings(SimulatedProcess sender, int receiverId, int count) {
    for (int value = 0; value < count; value++) {
      sender.getNetwork().getPeer(receiverId).send(new Ping(value));
    }
  }
}
