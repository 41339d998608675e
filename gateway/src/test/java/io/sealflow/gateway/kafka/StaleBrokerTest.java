package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** A former leader or coordinator answers the first reads of a connector from its old state. */
class StaleBrokerTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final TopicPartition NONCE_PARTITION = new TopicPartition("dead-letter", 0);
  private static final Map<TopicPartition, OffsetAndMetadata> OFFSETS =
      Map.of(PARTITION, new OffsetAndMetadata(200));

  @Test
  void importIgnoresTheOffsetsOfAFormerCoordinator() {
    var reader =
        new MockConsumer<byte[], byte[]>("none") {
          private int staleReplyCount = 2;
          private OffsetAndMetadata nonce = new OffsetAndMetadata(0);

          @Override
          public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
              Set<TopicPartition> partitions) {
            if (staleReplyCount-- > 0) {
              return Map.of(
                  PARTITION, new OffsetAndMetadata(100),
                  NONCE_PARTITION, new OffsetAndMetadata(0, "earlier nonce"));
            }
            return Map.of(PARTITION, new OffsetAndMetadata(200), NONCE_PARTITION, nonce);
          }

          @Override
          public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
            nonce = offsets.getOrDefault(NONCE_PARTITION, nonce);
          }
        };
    reader.assign(Set.of(PARTITION));

    assertThat(new GroupOffsets(reader, NONCE_PARTITION).readOffsets()).isEqualTo(OFFSETS);
  }

  @Test
  void importRefusesOffsetsThatItCannotConfirm() {
    var reader =
        new MockConsumer<byte[], byte[]>("none") {
          @Override
          public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
            if (offsets.containsKey(NONCE_PARTITION)) {
              throw new TopicAuthorizationException(Set.of(NONCE_PARTITION.topic()));
            }
            super.commitSync(offsets);
          }
        };
    reader.assign(Set.of(PARTITION));
    reader.commitSync(OFFSETS);

    assertThatThrownBy(new GroupOffsets(reader, NONCE_PARTITION)::readOffsets)
        .hasMessageContainingAll("permission Read", NONCE_PARTITION.topic());
  }

  @Test
  void exportReadsBeyondTheEndOfAFormerLeader() throws Exception {
    var writer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    var reader = new MockConsumer<byte[], byte[]>("none");
    reader.updateBeginningOffsets(Map.of(PARTITION, 0L));
    reader.updateEndOffsets(Map.of(PARTITION, 1L));
    for (String text : List.of("stale", "latest")) {
      byte[] bytes = text.getBytes(UTF_8);
      long offset = writer.send(new ProducerRecord<>("topic", 0, bytes, bytes)).get().offset();
      reader.schedulePollTask(
          () -> reader.addRecord(new ConsumerRecord<>("topic", 0, offset, bytes, bytes)));
    }
    writer.initTransactions();
    var positions = new ExportPositions(new KafkaClients(Map.of()), "topic", "export");
    List<String> keys = new ArrayList<>();

    positions.readRecords(reader, positions.confirmEndOffset(writer), (key, _) -> keys.add(key));

    assertThat(keys).containsExactly("stale", "latest");
    assertThat(writer.transactionAborted()).isTrue();
  }
}
