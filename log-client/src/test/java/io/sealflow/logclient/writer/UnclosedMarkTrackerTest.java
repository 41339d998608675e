package io.sealflow.logclient.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.CallMessages;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.ClosedRegionRequests.FetchClosedRegion;
import io.sealflow.protocol.log.ClosedRegionRequests.UnclosedMarks;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class UnclosedMarkTrackerTest {
  private static final SealMap CLOSED_REGION = createSparseRegion(-10_000, 1_000);
  private static final long PAGE_BYTES = 256;

  @Test
  void tickBetweenTwoPagesLosesNoPartOfTheClosedRegion() {
    SealMap startMarks = createSparseRegion(0, 300_000);
    assertThat(startMarks.getEncodedBytes()).isGreaterThan(SealLimits.PAGE_BYTES);
    Simulation simulation = new Simulation(1);
    simulation.addNode(0, NodeRole.CONTROLLER, UnclosedMarkTrackerTest::startController);
    SimulatedClient process = simulation.addClient();
    var controller = new ControllerClient(process.getLoop(), process.getNetwork(), List.of(0));
    WriteWindow window = new WriteWindow(0, ProducerState.INITIAL.addMarks(startMarks), null);
    UnclosedMarkTracker tracker =
        new UnclosedMarkTracker(
            new LogWriters(process.getLoop(), process.getNetwork(), controller),
            new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0),
            window);

    CompletableFuture<Boolean> download = new CompletableFuture<>();
    tracker.downloadClosedRegion(1, null, () -> download.complete(true), Assertions::fail);
    process.getLoop().scheduleRepeating(Duration.ofMillis(50), tracker::handleTick);
    simulation.runUntil(download::isDone, Duration.ofSeconds(30));

    assertThat(window.getCommittedState().marks().covers(CLOSED_REGION.union(startMarks))).isTrue();
  }

  private static SealMap createSparseRegion(long firstKey, int keyCount) {
    return SealMap.ofRanges(
        LongStream.range(0, keyCount)
            .mapToObj(index -> KeyRange.of(firstKey + 2 * index, firstKey + 2 * index))
            .toList(),
        SealMap.CLOSED);
  }

  /** Answers each call after 30 ms, so that the download spans several ticks. */
  private static void startController(NodeContext context) {
    context
        .network()
        .setHandler(
            CallMessages.Call.class,
            (peer, call) -> {
              byte[] reply =
                  MessageCodec.decode(new WireReader(call.request()))
                          instanceof FetchClosedRegion request
                      ? RecordCodec.of(SealMap.Page.class)
                          .encodeWithLevel(
                              CLOSED_REGION.getPage(request.first(), PAGE_BYTES),
                              peer.getFeatureLevel())
                      : RecordCodec.of(UnclosedMarks.class)
                          .encodeWithLevel(
                              new UnclosedMarks(SealMap.EMPTY), peer.getFeatureLevel());
              context
                  .loop()
                  .schedule(
                      Duration.ofMillis(30),
                      () -> peer.send(new CallMessages.CallReply(call.callId(), reply)));
            });
  }
}
