package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeAssignerTest {
  private static final int EVENT_COUNT = 200;

  @Test
  void burstGetsDistinctMicroseconds() {
    assertThat(assignTimes(FieldType.TIMESTAMP_MICROS)).isSorted().doesNotHaveDuplicates();
  }

  /** An expected failure; see journal/bug-assigned-times-lose-order.md. */
  @Test
  void knownBugBurstSharesAMillisecond() {
    long[] times = assignTimes(FieldType.TIMESTAMP);

    assertThat(times[EVENT_COUNT - 1]).isEqualTo(times[EVENT_COUNT - 2]);
  }

  private static long[] assignTimes(FieldType type) {
    Schema schema = new Schema(List.of(new Field("time", type, false, null, null)));
    Source source =
        new Source("events", schema, null, List.of("0"), 0, Map.of(), 0).withAssignedField("time");
    return new TimeAssigner(source, () -> 1000, Long.MIN_VALUE, SealMap.EMPTY)
        .addTimes(Batch.of(EVENT_COUNT), SealMap.EMPTY)
        .getColumn(0)
        .values();
  }
}
