package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore issues epochs again, so a reply to an earlier start may hold another history. */
class DelayedFetchTest {
  private final LogCluster cluster = new LogCluster(1, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedEntriesAreStoredOnlyByTheStartThatRequestedThem(boolean restartsAgain) {
    cluster.await(cluster.openProducer().send(List.of(0, 100, 1)));
    SimulatedNode requester = cluster.ingestNodes.get(2);
    List<FetchedEntries> delayedReplies = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              if (receiver == 2 && message instanceof FetchedEntries reply) {
                delayedReplies.add(reply);
                return false;
              }
              return true;
            });
    requester.getDisk().wipe();
    requester.restart();
    cluster.runUntil(() -> delayedReplies.stream().anyMatch(reply -> !reply.entries().isEmpty()));
    List<FetchedEntries> replies = List.copyOf(delayedReplies);
    if (restartsAgain) {
      requester.restart();
    }
    cluster.runFor(2000);

    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> !(message instanceof FetchedEntries) || replies.contains(message));
    SimulatedNode peer = cluster.ingestNodes.getFirst();
    peer.getLoop().execute(() -> replies.forEach(peer.getContext().network().getPeer(2)::send));
    cluster.runFor(2000);

    assertThat(cluster.getRole(2).containsCommitted(FIRST_LOG, 0)).isEqualTo(!restartsAgain);
  }
}
