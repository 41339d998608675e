package io.sealflow.worker.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfirmationSenderTest {
  private static final int STANDBY_ID = 1;
  private static final int WRITER_ID = 2;

  private final Simulation simulation = new Simulation(0);
  private final List<Confirmation> messages = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1000, 2000", "1000, 100", "1500000, 2000000"})
  void messagesAreBoundedAndConfirmOnlyCopiesBeyondTheLog(int loggedCount, int maxHeapSize) {
    SimulatedNode standby = simulation.addNode(STANDBY_ID, NodeRole.WORKER, _ -> {});
    simulation.addNode(
        WRITER_ID,
        NodeRole.WORKER,
        node -> node.network().setHandler(Confirmation.class, (_, each) -> messages.add(each)));
    ShardContext context =
        new ShardContext(
            standby.getContext(),
            null,
            null,
            null,
            null,
            new ShardId(0, 0),
            ShardContext.Listener.NONE);
    UnmatchedLogRows loggedRows =
        new UnmatchedLogRows(standby.getContext().disk(), 0, maxHeapSize, () -> true);
    long[] logged = new Random(1).longs(loggedCount).toArray();
    LongStream.of(logged).forEach(hash -> loggedRows.addRows(hash, 2));
    OutputDifference difference = new OutputDifference(OutputPosition.START, loggedRows);
    ConfirmationSender sender =
        new ConfirmationSender(
            context,
            new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0),
            difference,
            new OutputGate(context, difference, false));
    long last = logged[loggedCount - 1];

    difference.addOutput(createRows(1, logged[0], last, last, last));
    sender.startStream(WRITER_ID);
    PendingOutput laterRows = createRows(logged[0], logged[1], 2);
    PendingOutput confirmableRows = sender.selectConfirmableRows(laterRows);
    difference.addOutput(laterRows);
    sender.confirmRows(WRITER_ID, confirmableRows);
    simulation.runFor(Duration.ofSeconds(10));

    ConfirmedRows confirmedRows = new ConfirmedRows(1 << 12, 0);
    messages.sort(Comparator.comparingLong(Confirmation::sequence));
    for (Confirmation message : messages) {
      assertThat(RecordCodec.of(Confirmation.class).encode(message).length).isLessThan(10 << 20);
      confirmedRows.addConfirmation(STANDBY_ID, message);
    }
    assertThat(
            LongStream.of(1, 1, 2, logged[0], logged[1], last, last).filter(confirmedRows::takeRow))
        .containsExactly(1L, 2L, last);
  }

  private static PendingOutput createRows(long... hashes) {
    return new PendingOutput(Batch.of(hashes.length), hashes, 0, hashes.length, 0, 0);
  }
}
