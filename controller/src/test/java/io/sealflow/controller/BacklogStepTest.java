package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two producers resend 20 marks each, which reach the leader in one report. */
class BacklogStepTest {
  private static final int MARK_COUNT = 20;
  private static final long ENTRIES_PER_MARK = 3;

  @ParameterizedTest
  @CsvSource({"1000, 1", "2000000, 20"})
  void stepsAreBoundedByRowsAndNameTheOffsetsOfTheirOwnMarks(
      long rowsPerMark, int expectedStepCount) {
    List<ProducerProgress> progress = new ArrayList<>();
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3, _ -> progress);
    cluster.deploy(2, Source.NO_TIMEOUT);
    Deque<MarkPosition> marks = new ArrayDeque<>();
    for (long mark = 1; mark <= MARK_COUNT; mark++) {
      marks.add(new MarkPosition(mark * 1000, mark * ENTRIES_PER_MARK, rowsPerMark));
    }
    long endOffset = marks.getLast().offset();
    for (int producer = 0; producer < 2; producer++) {
      progress.add(
          new ProducerProgress(
              SOURCE_GROUP.getLog(producer),
              SealMap.ofAllKeys(marks.getLast().time()),
              endOffset,
              marks,
              endOffset,
              endOffset,
              1,
              ProducerProgress.NEVER_HEARD,
              EventTimeBound.EMPTY,
              ProducerProgress.NO_SEGMENT,
              -1));
    }

    cluster.runForSeconds(1);

    ClusterMetadata metadata = cluster.getMetadata();
    assertThat(metadata.getClosure(0).region().getMinTime()).isEqualTo(marks.getLast().time());
    assertThat(metadata.getLastStep()).isEqualTo(expectedStepCount);
    for (long number = 1; number <= expectedStepCount; number++) {
      SealStep step = metadata.getStep(number);
      long markNumber = step.advances().getFirst().region().getMaxTime() / 1000;
      assertThat(step.getOffsets(0)).containsOnly(markNumber * ENTRIES_PER_MARK);
    }
  }
}
