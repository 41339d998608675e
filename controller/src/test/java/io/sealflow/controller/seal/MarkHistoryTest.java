package io.sealflow.controller.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkHistoryTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final MarkHistory history = new MarkHistory();

  @Test
  void dividesTheTimeBeforeTheFirstReportOfATerm() {
    history.addMark(new MarkPosition(600_000, 60_000, 0), 0);
    history.estimateEarlierMarks(0, 0, 1_000);

    List<Long> stepEnds = listStepEnds(600_000);

    assertThat(stepEnds).hasSizeGreaterThan(400).allMatch(time -> time % 1_000 == 0);
    assertThat(history.findCoveringOffset(stepEnds.getFirst(), -1)).isEqualTo(60_000);
  }

  @Test
  void closesAShortGapInOneStep() {
    history.addMark(new MarkPosition(600_000, 60_200, 0), 0);
    history.estimateEarlierMarks(0, 60_000, 1_000);

    assertThat(history.findStepEnd(0, 0)).isEqualTo(SealMap.CLOSED);
  }

  @Test
  void keepsMarksFromAllOfALongBacklog() {
    for (long second = 1; second <= 3_000; second++) {
      history.addMark(new MarkPosition(second * 1_000, second, 0), second * SECOND_NANOS);
    }

    for (long second = 1; second <= 3_000; second++) {
      assertThat(history.findCoveringOffset(second * 1_000, -1)).isBetween(second, second + 12);
    }
  }

  private List<Long> listStepEnds(long endTime) {
    List<Long> stepEnds = new ArrayList<>();
    for (long time = history.findStepEnd(0, 0);
        time < endTime;
        time = history.findStepEnd(time, 0)) {
      stepEnds.add(time);
    }
    return stepEnds;
  }
}
