package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SINK;
import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.CallReply;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.simulator.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies of a call that arrive after its answer, or after it has taken effect. */
class DelayedCallTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private final SimulatedClient process = cluster.simulation.addClient();
  private final AdminClient admin = cluster.connect(process).getAdminClient();
  private final List<Call> recordedCalls = new ArrayList<>();

  @BeforeEach
  void deployPipeline() {
    cluster.deploy(2, Source.NO_TIMEOUT);
    createSubscription();
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender == process.getAddress() && message instanceof Call call) {
                recordedCalls.add(call);
              }
              return true;
            });
  }

  @Test
  void answeredRemovalsAreNotRepeatedInALaterTerm() {
    cluster.waitFor(admin.removeProducer(SOURCE, "0"));
    cluster.waitFor(admin.deleteSubscription(SINK, "billing"));
    cluster.openProducer("0");
    createSubscription();

    deliverCopiesInNextTerm();

    assertThat(isMember()).isTrue();
    assertThat(hasSubscription()).isTrue();
  }

  @Test
  void answeredJoinDoesNotBringBackARemovedProducer() {
    cluster.openProducer(process, "0").abort();
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));

    deliverCopiesInNextTerm();

    assertThat(isMember()).isFalse();
  }

  @Test
  void retryAfterALostReplyDoesNotUndoALaterChange() {
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != process.getAddress() || !(message instanceof CallReply));
    var calls =
        List.of(admin.removeProducer(SOURCE, "0"), admin.deleteSubscription(SINK, "billing"));
    cluster.waitUntil(() -> !isMember() && !hasSubscription());
    cluster.openProducer("0");
    createSubscription();

    cluster.consensus.deposeLeader();
    cluster.runForSeconds(5);

    assertThat(isMember()).isTrue();
    assertThat(hasSubscription()).isTrue();
    calls.forEach(
        call ->
            assertThatThrownBy(() -> cluster.waitFor(call))
                .hasMessageContaining("may have taken effect"));
  }

  private void deliverCopiesInNextTerm() {
    cluster.consensus.deposeLeader();
    cluster.runForSeconds(3);
    for (Call call : List.copyOf(recordedCalls)) {
      SimulatedControlPlane.CONTROLLER_IDS.forEach(
          nodeId -> process.getNetwork().getPeer(nodeId).send(call));
    }
    cluster.runForSeconds(3);
  }

  private void createSubscription() {
    cluster.call(Role.CONSUMER, new GetSubscription(SINK, "billing", true));
  }

  private boolean hasSubscription() {
    return cluster.getMetadata().getRecordVersion(RecordKey.ofSubscription(0, "billing")) > 0;
  }

  private boolean isMember() {
    return cluster.getMetadata().getProducers(0).getFirst().isMember();
  }
}
