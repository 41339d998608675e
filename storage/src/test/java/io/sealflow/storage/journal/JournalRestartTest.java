package io.sealflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class JournalRestartTest {
  private static final LogId LOG = new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0);

  private FileJournal journal;

  @Test
  void restartsDoNotUseUpTheBudget() {
    JournalSettings settings = JournalSettings.SMALL;
    Simulation simulation = new Simulation(1);
    SimulatedNode node =
        simulation.addNode(
            0,
            NodeRole.INGEST,
            context -> journal = FileJournal.open(context.loop(), context.disk(), settings));
    for (int offset = 0; offset < 40; offset++) {
      journal.setBudgetBytes(8L * settings.fileBytes());
      journal.append(LOG, offset, 0, new LogEntry.Rows(new byte[] {(byte) offset}));
      journal.sync(() -> {});
      simulation.runFor(Duration.ofSeconds(5));
      assertThat(journal.hasCredit()).as("the credit after %d restarts", offset).isTrue();
      node.restart();
    }

    for (int offset = 0; offset < 40; offset++) {
      assertThat(((LogEntry.Rows) journal.read(LOG, offset)).batch()).containsExactly(offset);
    }
  }
}
