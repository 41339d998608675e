package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.Producer;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.topology.Source;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImportSchedulerTest {
  private static final Source SOURCE =
      new Source(
          "ids",
          Schema.of(Field.of("id", FieldType.INT64)),
          null,
          List.of(),
          Source.NO_TIMEOUT,
          Map.of(),
          0);
  private static final TopicPartition BLOCKED = new TopicPartition("ids", 0);
  private static final TopicPartition LAGGING = new TopicPartition("ids", 1);
  private static final String VALID = "{\"id\": 1}";

  private final MockConsumer<byte[], byte[]> reader = new MockConsumer<>("none");
  private final List<ProducerRecord<byte[], byte[]>> deadLetters = new ArrayList<>();
  private final CompletableFuture<Void> done = CompletableFuture.allOf();
  private final List<Long> sentSequences = new ArrayList<>();
  private long lastSavedSequence = -1;

  @Test
  void partitionWithoutCreditBlocksNoOtherAndCommitsNothing() throws Exception {
    CompletableFuture<Void> credit = new CompletableFuture<>();
    PartitionImport blocked = createImport(credit, credit);
    PartitionImport lagging = createImport(done, done);
    ImportScheduler scheduler = createScheduler(Map.of(BLOCKED, blocked, LAGGING, lagging));
    addRecord(BLOCKED, 0, "malformed");

    for (int round = 0; round < 3; round++) {
      addRecord(BLOCKED, round + 1, VALID);
      addRecord(LAGGING, round, VALID);
      runRound(scheduler);
    }

    assertThat(lagging.getPosition().offset()).isEqualTo(3);
    assertThat(blocked.getPosition().offset()).isZero();
    assertThat(deadLetters).isEmpty();

    credit.complete(null);
    runRound(scheduler);
    assertThat(blocked.getPosition().offset()).isEqualTo(2);
    assertThat(deadLetters).hasSize(1);
    runRound(scheduler);
    assertThat(blocked.getPosition().offset()).isEqualTo(4);
  }

  @Test
  void positionWaitsForTheSealOfItsRecords() throws Exception {
    CompletableFuture<Void> sealed = new CompletableFuture<>();
    PartitionImport target = createImport(done, sealed);
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, target));
    addRecord(LAGGING, 0, VALID);

    runRound(scheduler);
    assertThat(target.getPosition().offset()).isZero();

    sealed.complete(null);
    runRound(scheduler);
    assertThat(target.getPosition().offset()).isOne();
  }

  @Test
  void newRecordsWaitForTheOutcomesOfRetries() throws Exception {
    lastSavedSequence = 1;
    CompletableFuture<Void> compared = new CompletableFuture<>();
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, createImport(compared, compared)));
    for (long offset = 0; offset < 4; offset++) {
      addRecord(LAGGING, offset, VALID);
    }

    runRound(scheduler);
    runRound(scheduler);
    assertThat(sentSequences).containsExactly(0L, 1L);

    compared.complete(null);
    runRound(scheduler);
    runRound(scheduler);
    assertThat(sentSequences).containsExactly(0L, 1L, 2L, 3L);
  }

  private static void runRound(ImportScheduler scheduler) throws Exception {
    scheduler.pollRecords();
    scheduler.sendSlices();
  }

  private ImportScheduler createScheduler(Map<TopicPartition, PartitionImport> imports) {
    reader.assign(imports.keySet());
    imports.keySet().forEach(partition -> reader.seek(partition, 0));
    return new ImportScheduler(reader, imports);
  }

  private void addRecord(TopicPartition partition, long offset, String value) {
    reader.addRecord(
        new ConsumerRecord<>(
            partition.topic(), partition.partition(), offset, null, value.getBytes(UTF_8)));
  }

  private PartitionImport createImport(
      CompletableFuture<Void> saved, CompletableFuture<Void> sealed) {
    Producer producer =
        (Producer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Producer.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getSource" -> SOURCE;
                      case "getLastSavedSequence" -> lastSavedSequence;
                      case "sendParsedBatch" -> {
                        Arrays.stream((long[]) arguments[0]).forEach(sentSequences::add);
                        yield saved.thenApply(_ -> new SendResult(0, 0, List.of()));
                      }
                      case "flush" -> saved;
                      case "flushAutoSeal" -> sealed;
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    return new PartitionImport(producer, new OffsetAndMetadata(0), "dead", deadLetters::add);
  }
}
