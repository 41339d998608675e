package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static io.sealflow.controller.log.LogCluster.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A client sends through changing proxies while nodes fail. It abandons requests that are still on
 * their way, opens its name, and gives their numbers to other events.
 */
class SessionTokenTest {
  private static final ProducerOptions OPTIONS = ProducerOptions.of(SOURCE, "first");

  private LogCluster cluster;
  private RandomGenerator random;
  private List<SealflowClient> proxies;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.sealflow.controller.log.RandomLogFaultTest#getSeeds")
  void openingIsFinalAndPositionCoversAcknowledgedEvents(long seed) {
    cluster = new LogCluster(seed, 3);
    random = cluster.simulation.getRandom();
    proxies =
        Stream.generate(() -> cluster.connect(cluster.simulation.addClient())).limit(3).toList();
    cluster.simulation.getNetwork().setFaults(0.02, 0.05, 0.1);
    List<Long> expectedIds = new ArrayList<>();
    SessionToken token = null;
    for (long id = 0; id < 16; id++) {
      injectFault();
      long sequence = expectedIds.size();
      if (random.nextBoolean()) {
        cluster.await(sendEvent(token, sequence, id));
        expectedIds.add(id);
        assertThat(
                cluster
                    .await(pickProxy().getAdminClient().getProducerPosition(SOURCE, "first"))
                    .lastSequence())
            .isEqualTo(sequence);
      } else {
        scheduleEvent(random.nextInt(40), token, sequence, id);
        cluster.runFor(random.nextInt(40));
        ConnectorProducer opened =
            cluster.await(pickProxy().openProducer(OPTIONS, new SessionStart.ProxiedOpening(null)));
        if (opened.getLastSavedSequence() == sequence) {
          expectedIds.add(id);
        }
        scheduleEvent(random.nextInt(500), token, sequence + 100, -id);
        token = opened.getSessionToken();
      }
    }

    cluster.runFor(5000);
    cluster.openProducer();
    cluster.runUntil(
        () -> cluster.isFullyReplicated(FIRST_LOG, cluster.getRecord(FIRST_LOG).baseOffset()));
    assertThat(cluster.getServedIds(FIRST_LOG)).isEqualTo(expectedIds);
  }

  private void injectFault() {
    SimulatedNode node = cluster.ingestNodes.get(random.nextInt(3));
    switch (random.nextInt(10)) {
      case 0 -> cluster.consensus.deposeLeader();
      case 1 -> node.restart();
      case 2 -> {
        node.pause();
        cluster.simulation.schedule(Duration.ofSeconds(2), node::resume);
      }
      default -> {}
    }
  }

  private void scheduleEvent(long delayMillis, SessionToken token, long sequence, long id) {
    cluster.simulation.schedule(
        Duration.ofMillis(delayMillis), () -> sendEvent(token, sequence, id));
  }

  private CompletableFuture<Long> sendEvent(SessionToken token, long sequence, long id) {
    return pickProxy()
        .openProducer(OPTIONS, new SessionStart.Continuation(token))
        .thenCompose(producer -> producer.send(sequence, List.of(id, 100, 1)));
  }

  private SealflowClient pickProxy() {
    return proxies.get(random.nextInt(proxies.size()));
  }
}
