package io.sealflow.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionOffsetsTest {
  private static final int MAX_OFFSET_BYTES = 2048;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  @ParameterizedTest
  @ValueSource(ints = {1, 512, 513, 3_500})
  void eachOffsetIsSentOnceInARequestThatFitsABatch(int partitionCount) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (int index = 0; index < partitionCount; index++) {
      offsets.put(new TopicPartition("cards", index), new OffsetAndMetadata(index, "label"));
    }
    Map<TopicPartition, OffsetAndMetadata> sent = new HashMap<>();
    var writer =
        new MockProducer<byte[], byte[]>() {
          @Override
          public void sendOffsetsToTransaction(
              Map<TopicPartition, OffsetAndMetadata> request, ConsumerGroupMetadata group) {
            assertThat(request.size() * MAX_OFFSET_BYTES).isLessThanOrEqualTo(MAX_BATCH_BYTES);
            request.forEach(
                (partition, offset) -> assertThat(sent.put(partition, offset)).isNull());
          }
        };

    TransactionOffsets.sendOffsets(writer, offsets, new MockConsumer<>("none").groupMetadata());

    assertThat(sent).isEqualTo(offsets);
  }
}
