package io.sealflow.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.EventTimeSnapshot;
import java.util.Arrays;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class RepeatedOffsetsTest {
  private static final byte[] VALUE = {1, 2};
  private static final OffsetLabel LABEL =
      new OffsetLabel(
          new Uuid(1, 1).toString(), "cards", 2, EventTimeSnapshot.NONE, PartitionShare.ALL);

  @Test
  void endOfAnEarlierReleasesRecordsOutlivesRestartsUntilItIsPassed() {
    OffsetAndMetadata first = commitOffset(LABEL.attachTo(new OffsetAndMetadata(3)), 9, 5);
    OffsetAndMetadata second = commitOffset(first, 20, 9);

    assertThat(second.metadata()).startsWith("v2,legacy=10 ");
    assertThat(OffsetLabel.parse(second)).isEqualTo(LABEL);
    assertThat(commitOffset(second, 20, 10).metadata()).startsWith("v2 ");
  }

  @Test
  void lateRecordsAreOmittedAfterARestartInAReplay() {
    OffsetAndMetadata committed = commitOffset(new OffsetAndMetadata(3), 2, 7);
    RepeatedOffsets restarted = findOffsets(committed, 6);

    assertThat(restarted.isDeadLetter(createRecord(7, VALUE))).isTrue();
    assertThat(restarted.isDeadLetter(createRecord(7, new byte[1]))).isFalse();
    assertThat(restarted.isDeadLetter(createRecord(8, VALUE))).isFalse();
    assertThat(commitOffset(committed, 6, 8).metadata()).startsWith("v2 ");
  }

  @Test
  void endOfAReplayOutlivesRestartsUntilItIsPassed() {
    OffsetAndMetadata committed =
        RepeatedOffsets.findOffsets(new OffsetAndMetadata(3), 2, 10, Map::of)
            .attachTo(LABEL.attachTo(new OffsetAndMetadata(5)));

    assertThat(findOffsets(commitOffset(committed, 4, 9), 8).getReplayEndOffset()).isEqualTo(10);
    assertThat(OffsetLabel.parse(committed)).isEqualTo(LABEL);
    assertThat(commitOffset(committed, 4, 10).metadata()).startsWith("v2 ");
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, byte[] value) {
    return new ConsumerRecord<>("cards", 0, offset, null, value);
  }

  private static RepeatedOffsets findOffsets(OffsetAndMetadata committed, long lastSequence) {
    return RepeatedOffsets.findOffsets(
        committed, lastSequence, 0, () -> Map.of(7L, Arrays.hashCode(VALUE)));
  }

  /** Returns what an import that has started at {@code start} commits at {@code offset}. */
  private static OffsetAndMetadata commitOffset(
      OffsetAndMetadata start, long lastSequence, long offset) {
    return findOffsets(start, lastSequence).attachTo(LABEL.attachTo(new OffsetAndMetadata(offset)));
  }
}
