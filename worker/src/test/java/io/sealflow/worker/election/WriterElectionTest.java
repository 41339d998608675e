package io.sealflow.worker.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.sequencer.SequencerMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One candidate whose writers open at once, and a peer that fences each of them. */
class WriterElectionTest {
  private static final LogId LOG = new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0);

  private final Simulation simulation = new Simulation(1);
  private final List<LogWriter.Listener> openedWriters = new ArrayList<>();
  private WriterElection election;
  private boolean isPeerWriting = true;

  @BeforeEach
  void joinElection() {
    simulation.addNode(1, NodeRole.WORKER, _ -> {});
    simulation.addNode(
        0,
        NodeRole.WORKER,
        context -> {
          WriterElections elections =
              new WriterElections(
                  context,
                  new ClusterMetadata(),
                  this::openWriter,
                  SequencerMessages.SequencerHeartbeat::new);
          election = elections.joinElection(LOG, () -> List.of(0, 1), new IdleListener());
          election.onHeartbeat(1);
          context
              .loop()
              .scheduleRepeating(
                  WriterElections.TICK,
                  () -> {
                    if (isPeerWriting) {
                      election.onHeartbeat(1);
                    }
                  });
        });
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void replacesALiveWriterAtOnceButThenEverMoreRarely() {
    election.takeOver();
    assertThat(openedWriters).hasSize(1);
    competeFor(Duration.ofSeconds(60));
    assertThat(openedWriters).hasSizeBetween(6, 8);

    openedWriters.getLast().onFenced("a successor has opened the log");
    simulation.runFor(Duration.ofSeconds(17));
    int count = openedWriters.size();
    election.takeOver();
    assertThat(openedWriters).hasSize(count + 1);
  }

  @Test
  void replacesASilentWriterWithoutAHoldOff() {
    election.takeOver();
    competeFor(Duration.ofSeconds(20));
    int count = openedWriters.size();
    isPeerWriting = false;
    simulation.runFor(Duration.ofMillis(500));
    assertThat(openedWriters).hasSize(count + 1);
  }

  @Test
  void replacesAWriterWhoseProcessHasEndedBeforeTheTimeout() {
    isPeerWriting = false;
    simulation.getNode(1).crash();
    simulation.runFor(WriterElections.TICK.multipliedBy(3));
    assertThat(openedWriters).hasSize(1);
  }

  @Test
  void waitsForTheTimeoutOfAWriterThatIsOnlySilent() {
    isPeerWriting = false;
    simulation.runFor(WriterElections.TICK.multipliedBy(4));
    assertThat(openedWriters).isEmpty();
  }

  private void competeFor(Duration duration) {
    int fencedCount = 0;
    for (long step = duration.toMillis() / 100; step > 0; step--) {
      election.takeOver();
      if (fencedCount < openedWriters.size()) {
        openedWriters.get(fencedCount++).onFenced("a successor has opened the log");
      }
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private LogWriter openWriter(LogId log, LogWriter.Listener listener) {
    openedWriters.add(listener);
    return new OpeningWriter();
  }

  private static final class OpeningWriter implements LogWriter {
    @Override
    public boolean hasCredit() {
      return false;
    }

    @Override
    public long append(LogEntry entry) {
      throw new AssertionError("append to a writer that is not open");
    }

    @Override
    public long getNextOffset() {
      return 0;
    }

    @Override
    public long getCommittedOffset() {
      return 0;
    }

    @Override
    public void close() {}
  }

  private static final class IdleListener implements WriterElection.Listener {
    @Override
    public void onElected(LogWriter writer) {}

    @Override
    public void onProgress() {}

    @Override
    public void onDeposed() {}
  }
}
