package io.sealflow.logclient.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.CallMessages;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogMessages.Acknowledgements;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogMessages.AppendStatus;
import io.sealflow.protocol.log.LogMessages.Appends;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The writer against scripted replicas, and a controller that never advises a roll. */
class QuorumWriterTest implements LogWriter.Listener {
  private static final LogId LOG = new LogGroup(LogGroup.Kind.CUTS, 0).getLog(0);
  private static final int CONTROLLER_ID = 3;
  private static final long SEGMENT_NUMBER = 7;

  private final Simulation simulation = new Simulation(1);
  private final long[] receivedOffsets = new long[3];
  private final long[] maxDurableOffsets = new long[3];
  private final List<String> failures = new ArrayList<>();
  private AppendStatus status = AppendStatus.ACCEPTED;
  private long acknowledgedSegment = SEGMENT_NUMBER;
  private SimulatedClient process;
  private LogWriter writer;
  private long committedOffset = -1;

  @BeforeEach
  void openWriter() {
    for (int id = 0; id < CONTROLLER_ID; id++) {
      simulation.addNode(id, NodeRole.INGEST, this::startReplica);
    }
    simulation.addNode(CONTROLLER_ID, NodeRole.CONTROLLER, QuorumWriterTest::startController);
    process = simulation.addClient();
    var controller =
        new ControllerClient(process.getLoop(), process.getNetwork(), List.of(CONTROLLER_ID));
    writer =
        new LogWriters(process.getLoop(), process.getNetwork(), controller).openWriter(LOG, this);
    simulation.runUntil(() -> committedOffset == 0, Duration.ofSeconds(5));
  }

  @Test
  void commitsWhatTheSecondFastestReplicaHasSynced() {
    maxDurableOffsets[0] = 5;
    appendEntries(5);
    assertThat(committedOffset).isZero();

    maxDurableOffsets[2] = 3;
    appendEntries(0);
    assertThat(committedOffset).isEqualTo(3);
  }

  @Test
  void ignoresAcknowledgementsOfAnotherSegment() {
    Arrays.fill(maxDurableOffsets, 5);
    acknowledgedSegment = SEGMENT_NUMBER - 1;
    appendEntries(5);

    assertThat(receivedOffsets).containsOnly(5);
    assertThat(committedOffset).isZero();
  }

  @Test
  void resendsLostEntries() {
    Arrays.fill(maxDurableOffsets, Long.MAX_VALUE);
    simulation.getNetwork().setFaults(0.3, 0.1, 0.1);
    for (int round = 0; round < 10; round++) {
      appendEntries(5);
    }
    simulation.runUntil(() -> committedOffset == 50, Duration.ofSeconds(30));

    assertThat(failures).isEmpty();
  }

  @Test
  void failsWithTheReasonOfAReplicaThatRejectsAnEntry() {
    status = AppendStatus.INVALID;
    appendEntries(1);

    assertThat(failures).singleElement().asString().contains("rejected an append: scripted");
    assertThat(committedOffset).isZero();
  }

  @Override
  public void onOpened(long endOffset) {
    committedOffset = endOffset;
  }

  @Override
  public void onCommitted(long endOffset) {
    committedOffset = endOffset;
  }

  @Override
  public void onFenced(String reason) {
    failures.add(reason);
  }

  private void appendEntries(int count) {
    for (int index = 0; index < count; index++) {
      process.getLoop().execute(() -> writer.append(new LogEntry.StepComplete(1)));
    }
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void startReplica(NodeContext context) {
    int id = context.node().id();
    context
        .network()
        .setHandler(
            Appends.class,
            (peer, message) -> {
              for (Append append : message.appends()) {
                if (append.firstOffset() <= receivedOffsets[id]) {
                  receivedOffsets[id] =
                      Math.max(receivedOffsets[id], append.firstOffset() + append.entries().size());
                }
              }
              long durableOffset = Math.min(receivedOffsets[id], maxDurableOffsets[id]);
              peer.send(
                  new Acknowledgements(
                      List.of(
                          new Acknowledgement(
                              LOG,
                              message.appends().get(0).writerId(),
                              acknowledgedSegment,
                              status,
                              durableOffset,
                              true,
                              false,
                              "scripted"))));
            });
  }

  private static void startController(NodeContext context) {
    List<Replica> replicas = List.of(new Replica(0, 1), new Replica(1, 1), new Replica(2, 1));
    Segment segment = new Segment(SEGMENT_NUMBER, 1, 0, Segment.NO_END, replicas);
    context
        .network()
        .setHandler(
            CallMessages.Call.class,
            (peer, call) -> {
              Object request = MessageCodec.decode(new WireReader(call.request()));
              byte[] reply;
              if (request instanceof LogRequests.DescribeLog) {
                reply =
                    RecordCodec.of(LogRequests.LogDescription.class)
                        .encodeWithLevel(
                            new LogRequests.LogDescription(LOG, 0, null, 0, null),
                            peer.getFeatureLevel());
              } else if (request instanceof LogRequests.ReleaseLog) {
                reply =
                    RecordCodec.of(Done.class).encodeWithLevel(new Done(), peer.getFeatureLevel());
              } else if (request instanceof LogRequests.CheckRoll) {
                reply =
                    RecordCodec.of(LogRequests.RollAdvice.class)
                        .encodeWithLevel(LogRequests.RollAdvice.NONE, peer.getFeatureLevel());
              } else {
                reply =
                    RecordCodec.of(LogRequests.OpenedSegment.class)
                        .encodeWithLevel(
                            new LogRequests.OpenedSegment(segment, ProducerState.INITIAL, 0),
                            peer.getFeatureLevel());
              }
              peer.send(new CallMessages.CallReply(call.callId(), reply));
            });
  }
}
