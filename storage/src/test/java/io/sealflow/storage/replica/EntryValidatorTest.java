package io.sealflow.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a replica refuses from a faulty producer. */
class EntryValidatorTest {
  private static final Schema SCHEMA =
      Schema.of(Field.of("key", FieldType.INT64), Field.of("time", FieldType.TIMESTAMP));
  private static final Source TIMED = createSource(1);
  private static final SealMap KEY_SEVEN = SealMap.ofRanges(List.of(KeyRange.of(7, 7)), 100);

  @Test
  void refusesAnEventInTheProducersMarksOrInTheClosedRegion() {
    ProducerState sealed = ProducerState.INITIAL.addMarks(KEY_SEVEN);

    assertThat(findViolation(TIMED, sealed, SealMap.EMPTY, createEvent(0, 7, 99)))
        .startsWith("WINDOW_SEALED");
    assertThat(findViolation(TIMED, ProducerState.INITIAL, KEY_SEVEN, createEvent(0, 7, 99)))
        .startsWith("WINDOW_SEALED");
    assertThat(findViolation(TIMED, sealed, KEY_SEVEN, createEvent(0, 7, 100))).isNull();
    assertThat(findViolation(TIMED, sealed, KEY_SEVEN, createEvent(0, 8, 99))).isNull();
  }

  @Test
  void refusesASequenceNumberThatDoesNotAscend() {
    ProducerState state = ProducerState.INITIAL.apply(createEvent(0, 1, 1));

    assertThat(findViolation(TIMED, state, SealMap.EMPTY, createEvent(0, 2, 1)))
        .contains("do not ascend");
    assertThat(findViolation(TIMED, state, SealMap.EMPTY, createEvent(1, 2, 1))).isNull();
  }

  @Test
  void refusesATimeInAMarkOfAnUntimedSeal() {
    Source untimed = createSource(SealSpec.UNTIMED);
    SealMap closedKey = SealMap.ofRanges(List.of(KeyRange.of(9, 9)), SealMap.CLOSED);

    assertThat(findMarkViolation(untimed, closedKey.union(KEY_SEVEN))).contains("no time field");
    assertThat(findMarkViolation(untimed, closedKey)).isNull();
  }

  private static String findMarkViolation(Source source, SealMap region) {
    return findViolation(source, ProducerState.INITIAL, SealMap.EMPTY, new LogEntry.Mark(region));
  }

  private static Source createSource(int timeField) {
    return new Source(
        "events",
        SCHEMA,
        new SealSpec(List.of(0), timeField, 1, 1),
        List.of(),
        Source.NO_TIMEOUT,
        Map.of(),
        0);
  }

  private static LogEntry createEvent(long sequence, long key, long time) {
    byte[] batch = BatchCodec.encode(new BatchBuilder(SCHEMA).addRow(List.of(key, time)).build());
    return new LogEntry.Events(sequence, sequence, new long[0], new long[0], batch);
  }

  private static @Nullable String findViolation(
      Source source, ProducerState state, SealMap closed, LogEntry entry) {
    return EntryValidator.validateEntry(source, state, closed, SealMap.EMPTY, entry).violation();
  }
}
