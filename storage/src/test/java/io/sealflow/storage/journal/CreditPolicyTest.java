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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CreditPolicyTest {
  private static final LogGroup SOURCE = new LogGroup(LogGroup.Kind.SOURCE, 0);
  private static final LogGroup OUTPUT = new LogGroup(LogGroup.Kind.OUTPUT, 0);
  private static final long RESERVE_BYTES = JournalSettings.SMALL.reserveBytes();
  private static final long BUDGET_BYTES = 6L * JournalSettings.SMALL.fileBytes();
  private static final int ENTRY_BYTES = 1000;

  private final Simulation simulation = new Simulation(1);
  private FileJournal journal;
  private final SimulatedNode node =
      simulation.addNode(
          0,
          NodeRole.INGEST,
          context ->
              journal =
                  FileJournal.open(
                      context.loop(),
                      context.disk(),
                      JournalSettings.SMALL.withBudgetBytes(BUDGET_BYTES)));

  @Test
  void keepsOutputsWritingWhenEventsHaveUsedTheBudgetAndTheirReserve() {
    exceedBudget(SOURCE.getLog(0));

    assertThat(appendWhileCredited(OUTPUT.getLog(0)))
        .isBetween(RESERVE_BYTES / 4, RESERVE_BYTES / 2);
    assertThat(appendWhileCredited(OUTPUT.getLog(1))).isGreaterThan(RESERVE_BYTES / 8);
    assertThat(journal.hasCredit(SOURCE.getLog(0), Long.MAX_VALUE)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "OUTPUT"})
  void keepsEveryOtherLogWritingWhenOneHasUsedAllSpace(LogGroup.Kind kind) {
    exceedBudget(new LogGroup(kind, 1).getLog(0));

    for (int index = 0; index < 10; index++) {
      assertThat(appendWhileCredited(SOURCE.getLog(index))).isBetween(1L, RESERVE_BYTES / 8);
      assertThat(appendWhileCredited(OUTPUT.getLog(index))).isBetween(1L, RESERVE_BYTES / 2);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "OUTPUT"})
  void countsNeitherEntriesBeyondAGapNorTheAttachmentTowardAShare(LogGroup.Kind kind) {
    exceedBudget(new LogGroup(kind, 1).getLog(0));
    LogId log = new LogGroup(kind, 0).getLog(0);
    journal.append(log, 1, 0, new LogEntry.Rows(new byte[(int) RESERVE_BYTES]));
    journal.setAttachment(log, new byte[(int) RESERVE_BYTES]);
    measureSpace();

    assertThat(journal.hasCredit(log, 0)).isTrue();
    assertThat(journal.isFull(log, 0)).isFalse();
    assertThat(journal.hasCredit(log, 2)).isFalse();
    assertThat(journal.isFull(log, 2)).isTrue();
  }

  @Test
  void dividesTheSpaceThatATruncationFreesAmongTheProducers() {
    for (int index = 1; index <= 3; index++) {
      journal.append(SOURCE.getLog(index), 0, 0, new LogEntry.Rows(new byte[ENTRY_BYTES]));
    }
    exceedBudget(SOURCE.getLog(0));
    journal.dropPrefix(SOURCE.getLog(0), journal.getEndOffset(SOURCE.getLog(0)));
    simulation.runFor(Duration.ofSeconds(4));

    for (int index = 1; index <= 3; index++) {
      LogId log = SOURCE.getLog(index);
      for (long offset = 1; !journal.isFull(log, offset); offset++) {
        journal.append(log, offset, 0, new LogEntry.Rows(new byte[ENTRY_BYTES]));
      }
      assertThat(journal.getEndOffset(log) * ENTRY_BYTES)
          .isBetween(BUDGET_BYTES / 6, BUDGET_BYTES / 3);
    }
  }

  @Test
  void countsNoAttachmentTowardTheBudget() {
    for (int index = 0; index < 200; index++) {
      journal.setAttachment(SOURCE.getLog(index), new byte[(int) BUDGET_BYTES / 100]);
    }
    measureSpace();

    assertThat(journal.hasCredit()).isTrue();
    assertThat(appendWhileCredited(SOURCE.getLog(0))).isBetween(RESERVE_BYTES / 8, BUDGET_BYTES);
  }

  @Test
  void keepsItsCreditWhileTruncationsRewriteTheAttachments() {
    for (int offset = 0; offset < 4; offset++) {
      for (int index = 0; index < 100; index++) {
        journal.append(SOURCE.getLog(index), offset, 0, new LogEntry.Rows(new byte[100]));
        journal.setAttachment(SOURCE.getLog(index), new byte[3000]);
        simulation.runFor(Duration.ofMillis(10));

        assertThat(offset == 0 || journal.hasCredit()).as("offset %d", offset).isTrue();
      }
    }
  }

  @Test
  void leavesSpaceForTheLastStageWhenUpstreamLogsHaveFilledTheDisk() {
    node.getDisk().setCapacityBytes(RESERVE_BYTES + BUDGET_BYTES / 2);
    measureSpace();
    appendWhileCredited(SOURCE.getLog(0));

    for (int index = 0; index < 30; index++) {
      assertThat(appendWhileCredited(OUTPUT.getLog(index))).as("log %d", index).isPositive();
    }
    assertThat(node.isRunning()).isTrue();
  }

  private void exceedBudget(LogId log) {
    long entryCount = (BUDGET_BYTES + 2 * RESERVE_BYTES) / ENTRY_BYTES;
    for (long offset = 0; offset < entryCount; offset++) {
      journal.append(log, offset, 0, new LogEntry.Rows(new byte[ENTRY_BYTES]));
    }
    measureSpace();
    assertThat(journal.isFull(log, entryCount)).isTrue();
  }

  /** Returns the appended bytes. */
  private long appendWhileCredited(LogId log) {
    long offset = 0;
    for (; journal.hasCredit(log, offset); offset++) {
      assertThat(journal.isFull(log, offset)).isFalse();
      journal.append(log, offset, 0, new LogEntry.Rows(new byte[ENTRY_BYTES]));
      measureSpace();
    }
    return offset * ENTRY_BYTES;
  }

  private void measureSpace() {
    simulation.runFor(Duration.ofMillis(200));
  }
}
