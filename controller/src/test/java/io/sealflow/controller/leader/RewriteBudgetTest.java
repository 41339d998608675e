package io.sealflow.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RequestDigests;
import io.sealflow.protocol.log.WrittenLog;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RewriteBudgetTest {
  private static final RequestDigests DIGESTS =
      new RequestDigests(List.of(new RequestDigests.Page(0, 0, 0, new byte[16_000])), 1 << 20);
  private static final WrittenLog LOG =
      new WrittenLog(
          new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0),
          1,
          1,
          WrittenLog.Status.CLOSED,
          1,
          List.of(),
          0,
          ProducerState.INITIAL.withRequestDigests(DIGESTS));

  /** With 1,000 nodes, one record takes the budget of two periods. */
  @ParameterizedTest
  @CsvSource({"10, 500", "100, 50", "1000, 5"})
  void theRecordsOfTenPeriodsFallWithTheNodeCount(int nodeCount, int expectedCount) {
    RewriteBudget budget = new RewriteBudget(500 * LOG.baseState().estimateBytes());
    int recordCount = 0;

    for (int period = 0; period < 10; period++) {
      budget.beginPeriod(nodeCount);
      while (budget.tryAcquire(LOG)) {
        recordCount++;
      }
    }

    assertThat(recordCount).isBetween(expectedCount, expectedCount + 1);
  }
}
