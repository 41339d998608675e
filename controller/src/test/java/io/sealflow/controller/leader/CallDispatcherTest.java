package io.sealflow.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.CallMessages;
import io.sealflow.protocol.control.StallRequests.GetStalls;
import io.sealflow.protocol.control.StallRequests.Stalls;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.ScriptedLoadLoop;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CallDispatcherTest {
  private static final int CALL_COUNT = 1000;

  private final Simulation simulation = new Simulation(1);
  private final List<Runnable> arrivals = new ArrayList<>();
  private final AtomicInteger handledCount = new AtomicInteger();

  @Test
  void burstOfCallsYieldsTheEventLoopAndIsHandledOnce() {
    simulation.addNode(
        0,
        NodeRole.CONTROLLER,
        context -> {
          ScriptedLoadLoop loop = new ScriptedLoadLoop(context.loop());
          CallDispatcher dispatcher = new CallDispatcher(1, new ClusterMetadata(), loop);
          dispatcher.setHandler(
              GetStalls.class,
              (_, call) -> {
                loop.addClockNanos(Duration.ofMillis(1).toNanos());
                handledCount.incrementAndGet();
                call.reply(new Stalls(List.of()));
              });
          context
              .network()
              .setHandler(
                  CallMessages.Call.class,
                  (peer, call) -> arrivals.add(() -> dispatcher.handleCall(peer, call)));
        });
    SimulatedClient process = simulation.addClient();
    ControllerClient client =
        new ControllerClient(process.getLoop(), process.getNetwork(), List.of(0));
    List<Stalls> replies = new ArrayList<>();
    for (int index = 0; index < CALL_COUNT; index++) {
      client.call(new GetStalls(), ControllerClient.NO_TIMEOUT, replies::add, _ -> {});
    }

    // The first copy of a call only obtains the term's stamp.
    dispatchArrivalsAtOnce();
    dispatchArrivalsAtOnce();
    assertThat(handledCount).hasValue(10);

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(replies).hasSize(CALL_COUNT);
    assertThat(handledCount).hasValue(CALL_COUNT);
  }

  private void dispatchArrivalsAtOnce() {
    simulation.runFor(Duration.ofSeconds(1));
    arrivals.forEach(Runnable::run);
    arrivals.clear();
  }
}
