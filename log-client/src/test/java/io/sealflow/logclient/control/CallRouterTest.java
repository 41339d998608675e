package io.sealflow.logclient.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.CallStamp;
import io.sealflow.protocol.control.ForwardingMessages.ForwardCall;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallRouterTest {
  private static final List<Integer> CONTROLLER_IDS = List.of(0, 1, 2, 3, 4);
  private static final int LEADER_ID = 0;

  private final List<Integer> proxyIds = new ArrayList<>();

  @Test
  void sendsThroughAllFollowersAfterTheFirstProxyTimesOut() {
    Simulation simulation = new Simulation(1);
    CONTROLLER_IDS.forEach(id -> simulation.addNode(id, NodeRole.CONTROLLER, this::bootController));
    SimulatedClient client = simulation.addClient();
    CallRouter router = new CallRouter(client.getNetwork(), CONTROLLER_IDS);
    for (int followerId : List.of(1, 2)) {
      router.recordTimeout(LEADER_ID);
      router.recordLeaderHint(followerId, LEADER_ID);
    }
    Call call = new Call(1, CallStamp.NONE, CallStamp.NONE, new byte[0]);

    client.getLoop().execute(() -> router.sendCall(LEADER_ID, call));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(proxyIds).containsExactlyInAnyOrder(1, 2, 3, 4);
  }

  private void bootController(NodeContext context) {
    context
        .network()
        .setHandler(ForwardCall.class, (peer, call) -> proxyIds.add(context.node().id()));
  }
}
