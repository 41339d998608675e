package io.sealflow.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.EventTimeSnapshot;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetLabelTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"", "reset by ui", "host:9092", "a/b:c", "{\"v\":1}", "payments-consumer-0001"})
  void foreignMetadataIsNoLabel(String metadata) {
    OffsetAndMetadata committed = new OffsetAndMetadata(7, metadata);
    assertThat(OffsetLabel.parse(committed))
        .isEqualTo(new OffsetLabel("", "", -1, EventTimeSnapshot.NONE, PartitionShare.ALL));
    assertThat(OffsetLabel.lacksSequence(committed)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 1, 2, 1L << 50})
  void labelsOfAllReleasesAreRead(long sequence) {
    String topicId = new Uuid(-77, sequence).toString();
    OffsetLabel label =
        new OffsetLabel(
            topicId,
            "cards",
            sequence,
            sequence == 0 ? EventTimeSnapshot.NONE : EventTimeSnapshot.ofJump(sequence),
            sequence < 0 ? PartitionShare.ALL : new PartitionShare(2, 12));
    OffsetAndMetadata committed = label.attachTo(new OffsetAndMetadata(7));
    assertThat(OffsetLabel.parse(committed)).isEqualTo(label);
    assertThat(OffsetLabel.lacksSequence(committed)).isFalse();
    assertThat(OffsetLabel.parse(new OffsetAndMetadata(7, topicId)))
        .isEqualTo(new OffsetLabel(topicId, "", -1, EventTimeSnapshot.NONE, PartitionShare.ALL));
    assertThat(
            OffsetLabel.parse(new OffsetAndMetadata(7, topicId + "/cards:6@" + sequence + "#2/12")))
        .isEqualTo(
            new OffsetLabel(
                topicId,
                "cards",
                6,
                EventTimeSnapshot.ofJump(sequence),
                new PartitionShare(2, 12)));
  }
}
