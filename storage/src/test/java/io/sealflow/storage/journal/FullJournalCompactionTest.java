package io.sealflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A journal fills its disk with entries that each take most of a file. */
class FullJournalCompactionTest {
  private static final JournalSettings SETTINGS = JournalSettings.SMALL;
  private static final LogGroup GROUP = new LogGroup(LogGroup.Kind.OUTPUT, 0);
  private static final LogId RETAINED_LOG = GROUP.getLog(0);
  private static final LogId TRUNCATED_LOG = GROUP.getLog(1);

  private final Simulation simulation = new Simulation(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private FileJournal journal;
  private final SimulatedNode node =
      simulation.addNode(
          0,
          NodeRole.INGEST,
          context -> journal = FileJournal.open(context.loop(), context.disk(), SETTINGS));

  @Test
  void journalWithoutGarbageIsNotCompacted() {
    fillDisk();
    double writtenBytes = getWrittenBytes();

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(getWrittenBytes()).isEqualTo(writtenBytes);
  }

  @Test
  void compactionLeavesTheReserve() {
    fillDisk();
    double writtenBytes = getWrittenBytes();

    for (long offset = 0; offset < 40; offset++) {
      journal.append(TRUNCATED_LOG, offset, 0, createEntry());
      journal.dropPrefix(TRUNCATED_LOG, offset + 1);
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(node.getDisk().getFreeBytes()).isGreaterThan(SETTINGS.reserveBytes() / 4);
    }

    assertThat(getWrittenBytes()).isGreaterThan(3 * writtenBytes);
    for (long offset = 0; offset < journal.getEndOffset(RETAINED_LOG); offset++) {
      assertThat(journal.read(RETAINED_LOG, offset)).isNotNull();
    }
  }

  private void fillDisk() {
    node.getDisk().setCapacityBytes(12 * SETTINGS.reserveBytes());
    simulation.runFor(Duration.ofSeconds(1));
    for (long offset = 0; journal.hasCredit(); offset++) {
      journal.append(RETAINED_LOG, offset, 0, createEntry());
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  private LogEntry createEntry() {
    int fileBytes = SETTINGS.fileBytes();
    return new LogEntry.Rows(new byte[random.nextInt(fileBytes / 2, fileBytes * 5 / 6)]);
  }

  private double getWrittenBytes() {
    double[] byteCount = {0};
    journal.collectMetrics(
        (name, _, value) ->
            byteCount[0] += name.equals("sealflow_journal_written_bytes_total") ? value : 0);
    return byteCount[0];
  }
}
