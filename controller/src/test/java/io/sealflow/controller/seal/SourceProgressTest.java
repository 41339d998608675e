package io.sealflow.controller.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The order in which pages of sealed keys close while a producer is expired. */
class SourceProgressTest {
  private static final int STEP_COUNT = 12;

  private final SealMap marks =
      SealMap.ofRanges(
          LongStream.range(0, 200_000)
              .mapToObj(index -> KeyRange.of(index << 45, index << 45))
              .toList(),
          SealMap.CLOSED);
  private final SourceProgress progress = createProgress(marks);
  private SealMap closed = SealMap.EMPTY;

  @Test
  void allKeysAdvanceWhenEachStepTakesOneSecond() {
    for (int step = 1; step <= STEP_COUNT; step++) {
      closeNextRegion(step * 1000L);
    }

    assertThat(closed.covers(marks.intersect(SealMap.ofAllKeys(6000)))).isTrue();
  }

  @Test
  void eachStepClosesMoreUntilAllKeysReachTheWallClock() {
    closeNextRegion(1000);
    SealMap expected = marks.intersect(SealMap.ofAllKeys(2000));
    for (int step = 0; step < STEP_COUNT && !closed.equals(expected); step++) {
      closeNextRegion(2000);
    }

    assertThat(closed).isEqualTo(expected);
  }

  private void closeNextRegion(long wallClockMillis) {
    SourceClosure closure = new SourceClosure(0, closed, new long[0], 0);
    SealMap closable = progress.getClosableRegion(wallClockMillis);
    SealMap region = progress.getNextRegion(closable, closure, 1, 0);
    assertThat(closed.covers(region)).isFalse();
    assertThat(marks.intersect(SealMap.ofAllKeys(wallClockMillis)).covers(region)).isTrue();
    closed = closed.union(region);
  }

  private static SourceProgress createProgress(SealMap marks) {
    Schema schema =
        Schema.of(Field.of("key", FieldType.INT64), Field.of("time", FieldType.TIMESTAMP));
    SealSpec seal = new SealSpec(List.of(0), 1, 1, 1);
    Source source = new Source("items", schema, seal, List.of("0", "1"), 10_000, Map.of(), 0);
    SourceProgress progress = new SourceProgress(0, source);
    progress.setRecord(createRecord(0, State.MEMBER), 0);
    progress.setRecord(createRecord(1, State.EXPIRED), 0);
    progress.addMarks(progress.requireProducer("0"), marks, 1, SealMap.EMPTY, 0);
    return progress;
  }

  private static ProducerRecord createRecord(int index, State state) {
    String name = Integer.toString(index);
    return new ProducerRecord(0, index, name, state, SealMap.EMPTY, 0, true, false, 0, false);
  }
}
