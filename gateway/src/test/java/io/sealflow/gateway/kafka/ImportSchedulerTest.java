package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.ConfirmedEventTime;
import io.sealflow.client.Producer;
import io.sealflow.client.SendResult;
import io.sealflow.gateway.registry.ValueFormat;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImportSchedulerTest {
  private static final Source SOURCE =
      new Source(
          "ids",
          Schema.of(Field.of("time", FieldType.TIMESTAMP)),
          new SealSpec(List.of(), 0, 1, 1),
          List.of(),
          Source.NO_TIMEOUT,
          Map.of(),
          0);
  private static final TopicPartition BLOCKED = new TopicPartition("ids", 0);
  private static final TopicPartition LAGGING = new TopicPartition("ids", 1);
  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final String VALID = formatEvent(0);

  /** As Kafka's consumer, it returns records again after a seek. */
  private static final class SeekableConsumer extends MockConsumer<byte[], byte[]> {
    private final List<ConsumerRecord<byte[], byte[]>> storedRecords = new ArrayList<>();

    SeekableConsumer() {
      super("none");
    }

    @Override
    public synchronized void addRecord(ConsumerRecord<byte[], byte[]> record) {
      storedRecords.add(record);
      super.addRecord(record);
    }

    @Override
    public void seek(TopicPartition partition, OffsetAndMetadata position) {
      super.seek(partition, position);
      storedRecords.stream()
          .filter(record -> record.partition() == partition.partition())
          .forEach(super::addRecord);
    }
  }

  private final MockConsumer<byte[], byte[]> reader = new SeekableConsumer();
  private final List<ProducerRecord<byte[], byte[]>> deadLetters = new ArrayList<>();
  private final CompletableFuture<Void> done = CompletableFuture.allOf();
  private final List<Long> sentSequences = new ArrayList<>();
  private long lastSavedSequence = -1;
  private final List<Long> sealedSeconds = new CopyOnWriteArrayList<>();
  private volatile long clockSeconds = 10_000;
  private OffsetAndMetadata start = new OffsetAndMetadata(0);
  private long nextOffset;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 8})
  void outlierAdvancesNoSealPastItsSuccessors(int outlierIndex) throws Exception {
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, createImport(done, done)));
    for (int index = 0; index < 12; index++) {
      long seconds = index;
      assertThat(sealedSeconds).allMatch(time -> time <= seconds - 5);
      importEvent(scheduler, index == outlierIndex ? 300 : index);
    }
    assertThat(sealedSeconds).endsWith(6L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 50})
  void adjacentOutliersAdvanceNoSealPastTheirSuccessors(int outlierCount) throws Exception {
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, createImport(done, done)));
    importEvent(scheduler, 0);
    importEvent(scheduler, 1);
    for (int index = 0; index < outlierCount; index++) {
      // These times are current, as if a source had replaced missing ones with its clock.
      importEvent(scheduler, clockSeconds - 1);
    }
    for (long seconds = 2; seconds < 12; seconds++) {
      importEvent(scheduler, seconds);
    }
    clockSeconds += 1000;
    reader.updateEndOffsets(Map.of(LAGGING, nextOffset));
    completeRound(scheduler);
    assertThat(sealedSeconds).endsWith(6L);
  }

  @Test
  void timeAfterItsRecordWasWrittenDoesNotCountAfterAPause() throws Exception {
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, createImport(done, done)));
    for (long seconds : new long[] {0, 1, 300}) {
      reader.addRecord(
          new ConsumerRecord<>(
              LAGGING.topic(),
              LAGGING.partition(),
              nextOffset,
              START_MILLIS + 1000 * nextOffset++,
              TimestampType.CREATE_TIME,
              -1,
              -1,
              null,
              formatEvent(seconds).getBytes(UTF_8),
              new RecordHeaders(),
              Optional.empty()));
      completeRound(scheduler);
    }
    clockSeconds += 1000;
    reader.updateEndOffsets(Map.of(LAGGING, nextOffset));
    completeRound(scheduler);
    assertThat(sealedSeconds).containsExactly(-4L);
  }

  @Test
  void jumpCountsWithItsSuccessorOrAfterTheIdleTimeout() throws Exception {
    PartitionImport target = createImport(done, done);
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, target));
    importEvent(scheduler, 100);
    importEvent(scheduler, 200);
    clockSeconds += ConfirmedEventTime.VOTE_TIMEOUT.toSeconds();
    reader.updateEndOffsets(Map.of(LAGGING, 3L));
    completeRound(scheduler);
    assertThat(sealedSeconds).containsExactly(95L);

    reader.updateEndOffsets(Map.of(LAGGING, 2L));
    completeRound(scheduler);
    assertThat(sealedSeconds).containsExactly(95L, 195L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void jumpCountsAfterTheTimeoutIfEachPollHasRecordsAndNoneWaits(int waitingCount)
      throws Exception {
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, createImport(done, done)));
    long timeoutSeconds = ConfirmedEventTime.VOTE_TIMEOUT.toSeconds();
    for (int index = 0; index <= 100 + timeoutSeconds; index++) {
      assertThat(sealedSeconds).allMatch(time -> time < 100);
      clockSeconds++;
      reader.updateEndOffsets(Map.of(LAGGING, nextOffset + 1 + waitingCount));
      importEvent(scheduler, index < 100 ? index : 5_000 + index);
    }

    assertThat(sealedSeconds).endsWith(waitingCount == 0 ? 5_095 + timeoutSeconds : 94);
  }

  @Test
  void unconfirmedJumpOutlivesARestart() throws Exception {
    PartitionImport first = createImport(done, done);
    importEvent(createScheduler(Map.of(LAGGING, first)), 200);
    start =
        new OffsetLabel(
                new Uuid(1, 1).toString(), "events", 0, first.getEventTime(), PartitionShare.ALL)
            .attachTo(first.getPosition());
    ImportScheduler restarted =
        new ImportScheduler(reader, reader, Map.of(LAGGING, createImport(done, done)));
    reader.updateEndOffsets(Map.of(LAGGING, 1L));
    completeRound(restarted);
    assertThat(sealedSeconds).isEmpty();

    clockSeconds += ConfirmedEventTime.VOTE_TIMEOUT.toSeconds();
    completeRound(restarted);

    assertThat(sealedSeconds).containsExactly(195L);
  }

  @Test
  void sparseCurrentEventsNeedNoSuccessor() throws Exception {
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, createImport(done, done)));
    for (clockSeconds = 100; clockSeconds <= 300; clockSeconds += 100) {
      importEvent(scheduler, clockSeconds - 1);
    }
    assertThat(sealedSeconds).containsExactly(194L, 294L);
  }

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
  void blockedPartitionsHoldOnlyTheirSlicesAndContinueAfterThem() throws Exception {
    CompletableFuture<Void> credit = new CompletableFuture<>();
    PartitionImport blocked = createImport(credit, done);
    PartitionImport lagging = createImport(done, done);
    var imports = Map.of(BLOCKED, blocked, LAGGING, lagging);
    createScheduler(imports);
    ImportScheduler scheduler = new ImportScheduler(reader, reader, imports, 20_000);
    String value = VALID + " ".repeat(1000);
    LongStream.range(0, 100).forEach(offset -> addRecord(BLOCKED, offset, value));

    runRound(scheduler);

    int sliceRecordCount = sentSequences.size();
    assertThat(sliceRecordCount).isBetween(1, 10);
    assertThat(reader.position(BLOCKED)).isEqualTo(sliceRecordCount);
    assertThat(blocked.getPosition().offset()).isZero();

    addRecord(LAGGING, 0, value);
    completeRound(scheduler);
    assertThat(lagging.getPosition().offset()).isEqualTo(1);
    sentSequences.removeLast();

    credit.complete(null);
    while (blocked.getPosition().offset() < 100) {
      runRound(scheduler);
    }
    assertThat(sentSequences).isEqualTo(LongStream.range(0, 100).boxed().toList());
  }

  @Test
  void idlePartitionReportsTheEndOfItsSession() throws Exception {
    CompletableFuture<Void> flush = new CompletableFuture<>();
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, createImport(flush, done)));
    scheduler.checkIdleSessions();

    flush.completeExceptionally(new IllegalStateException("the cluster has been restored"));

    assertThatThrownBy(scheduler::checkIdleSessions).hasMessageContaining("has been restored");
  }

  @Test
  void positionWaitsForTheSealOfItsRecords() throws Exception {
    CompletableFuture<Void> sealed = new CompletableFuture<>();
    PartitionImport target = createImport(done, sealed);
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, target));
    addRecord(LAGGING, 0, VALID);
    addRecord(LAGGING, 1, VALID);

    runRound(scheduler);
    assertThat(target.getPosition().offset()).isZero();

    sealed.complete(null);
    completeRound(scheduler);
    assertThat(target.getPosition().offset()).isEqualTo(2);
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

  @Test
  void recordsPolledDuringALargeRoundAreSentOnceAndNotYetCommitted() throws Exception {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    PartitionImport target = createImport(saved, done);
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, target));
    LongStream.range(0, 3000).forEach(offset -> addRecord(LAGGING, offset, VALID));
    assertThat(scheduler.pollRecords()).isTrue();
    reader.schedulePollTask(
        () -> {
          LongStream.range(3000, 3010).forEach(offset -> addRecord(LAGGING, offset, VALID));
          saved.complete(null);
        });

    scheduler.sendSlices();

    assertThat(reader.position(LAGGING)).isEqualTo(3010);
    assertThat(target.getPosition().offset()).isEqualTo(3000);
    completeRound(scheduler);
    assertThat(target.getPosition().offset()).isEqualTo(3010);
    assertThat(sentSequences).isEqualTo(LongStream.range(0, 3010).boxed().toList());
  }

  /** The gaps are malformed records, or offsets without a record, such as transaction markers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producerRemembersEveryGapAfterTheCommittedOffset(boolean hasMalformedRecords)
      throws Exception {
    PartitionImport target = createImport(done, done);
    ImportScheduler scheduler = createScheduler(Map.of(LAGGING, target));
    Random random = new Random(1);
    int offsetCount = 20_000;
    for (int offset = 0; offset < offsetCount; offset++) {
      // The first slices have too few gaps for a commit.
      if (offset == offsetCount - 1 || random.nextInt(offset < 10_000 ? 20 : 3) > 0) {
        addRecord(LAGGING, offset, VALID);
      } else if (hasMalformedRecords) {
        addRecord(LAGGING, offset, "malformed");
      }
    }

    int committedCount = 0;
    while (target.getPosition().offset() < offsetCount) {
      if (!deadLetters.isEmpty() || target.needsCommit()) {
        deadLetters.clear();
        target.markCommitted();
        committedCount = sentSequences.size();
      }
      runRound(scheduler);
      assertThat(
              IntStream.range(Math.max(1, committedCount), sentSequences.size())
                  .filter(index -> sentSequences.get(index) > sentSequences.get(index - 1) + 1))
          .hasSizeLessThan(ProducerState.MAX_SKIPPED_RANGES);
    }
  }

  private static String formatEvent(long seconds) {
    return "{\"time\": " + (START_MILLIS + 1000 * seconds) + "}";
  }

  private void importEvent(ImportScheduler scheduler, long seconds) throws Exception {
    addRecord(LAGGING, nextOffset++, formatEvent(seconds));
    completeRound(scheduler);
  }

  private static void completeRound(ImportScheduler scheduler) throws Exception {
    do {
      runRound(scheduler);
    } while (!scheduler.imports().get(LAGGING).needsRecords());
  }

  private static void runRound(ImportScheduler scheduler) throws Exception {
    scheduler.pollRecords();
    scheduler.sendSlices();
  }

  private ImportScheduler createScheduler(Map<TopicPartition, PartitionImport> imports) {
    reader.assign(imports.keySet());
    imports.keySet().forEach(partition -> reader.seek(partition, 0));
    return new ImportScheduler(reader, reader, imports);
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
                      case "getSealedRegion" ->
                          SealMap.ofAllKeys(
                              sealedSeconds.isEmpty()
                                  ? SealMap.OPEN
                                  : START_MILLIS + 1000 * sealedSeconds.getLast());
                      case "seal" -> {
                        sealedSeconds.add(((long) arguments[0] - START_MILLIS) / 1000);
                        yield sealed;
                      }
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    var sealer =
        new PartitionSealer(
            producer,
            Duration.ofSeconds(5),
            () -> Instant.ofEpochMilli(START_MILLIS).plusSeconds(clockSeconds));
    return new PartitionImport(
        producer, sealer, start, RepeatedOffsets.NONE, ValueFormat.JSON, "dead", deadLetters::add);
  }
}
