package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.CONTROLLER_IDS;
import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static io.sealflow.controller.log.LogCluster.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source whose sealed time is assigned by the writers of its logs. */
class AssignedTimeTest {
  private static final long SESSION_TIMEOUT_MILLIS = 10_000;
  private static final Schema SCHEMA =
      Schema.of(
          Field.of("id", FieldType.INT64),
          Field.of("time", FieldType.TIMESTAMP_MICROS),
          Field.of("key", FieldType.INT64));

  private final LogCluster cluster =
      new LogCluster(
          1,
          3,
          JournalSettings.SMALL,
          new Source(
                  SOURCE,
                  SCHEMA,
                  new SealSpec(List.of(2), 1, 1, 1),
                  List.of(),
                  SESSION_TIMEOUT_MILLIS,
                  Map.of(),
                  0)
              .withAssignedField("time"));

  /** A process whose clock is right. */
  private final SimulatedClient observer = cluster.simulation.addClient();

  @Test
  void timesFollowTheClockAndKeepTheOrderOfSending() {
    Producer producer = cluster.openProducer();
    assertThat(producer.getSchema().getNames()).containsExactly("id", "key");
    long startMillis = getClockMillis();
    long[] ids = LongStream.range(0, 20_000).toArray();
    Column column = Column.of(FieldType.INT64, ids);
    var result = cluster.await(producer.sendBatch(Batch.of(ids.length, column, column)));
    cluster.await(producer.send(List.of(20_000L, 7L)));

    assertThat(result.refusals()).isEmpty();
    assertThat(getSavedMicros())
        .hasSize(20_001)
        .isSorted()
        .doesNotHaveDuplicates()
        .allSatisfy(time -> assertThat(time / 1000).isBetween(startMillis, getClockMillis()));
  }

  @Test
  void closesWithoutAProducerWithAQuietOneAndAfterItsClose() {
    assertClosesWithTheClock(3000);
    Producer producer = cluster.openProducer();
    cluster.await(producer.send(List.of(1L, 7L)));
    assertClosesWithTheClock(3 * SESSION_TIMEOUT_MILLIS);
    cluster.await(producer.send(List.of(2L, 7L)));
    producer.abort();
    assertClosesWithTheClock(2000);
  }

  @Test
  void unopenedMemberDoesNotHoldTime() {
    cluster.await(cluster.createAdmin().addProducer(SOURCE, "absent"));
    assertClosesWithTheClock(3000);
  }

  @Test
  void vanishedWriterHoldsTimeUntilItIsFenced() {
    SimulatedClient process = cluster.simulation.addClient();
    ProducerOptions options = ProducerOptions.of(SOURCE, "first").withoutSessionTimeout();
    Producer producer = cluster.openProducer(process, options);
    cluster.await(producer.send(List.of(1L, 7L)));
    long pauseMillis = getClockMillis();
    process.pause();

    cluster.runFor(SESSION_TIMEOUT_MILLIS - 1000);
    assertThat(getClosedMillis()).isLessThanOrEqualTo(pauseMillis);
    assertClosesWithTheClock(4000);
    process.resume();
    assertThat(getFailure(producer.send(List.of(2L, 7L))))
        .isEqualTo(ProducerException.Code.PRODUCER_FENCED);

    long closedMillis = getClosedMillis();
    Producer successor = cluster.openProducer();
    assertThat(cluster.await(successor.send(List.of(2L, 7L)))).isEqualTo(1);
    assertThat(getSavedMicros()).hasSize(2).last().matches(time -> time / 1000 >= closedMillis);
  }

  @Test
  void writerOutlastsAnOutageOfItsReplicas() {
    Producer producer = cluster.openProducer();
    cluster.await(producer.send(List.of(1L, 7L)));
    cluster.ingestNodes.forEach(SimulatedNode::crash);
    var waiting = producer.send(List.of(2L, 7L));
    cluster.runFor(3 * SESSION_TIMEOUT_MILLIS);
    cluster.ingestNodes.forEach(SimulatedNode::restart);

    assertThat(cluster.await(waiting)).isEqualTo(1);
    assertClosesWithTheClock(5000);
    assertThat(cluster.getMetadata().getProducer(FIRST_LOG).state())
        .isEqualTo(ProducerRecord.State.MEMBER);
  }

  @Test
  void retryInALaterSessionIsComparedWithoutTheTime() {
    cluster.await(cluster.openProducer().send(0, List.of(1L, 7L)));
    List<Long> savedMicros = getSavedMicros();
    cluster.runFor(5000);
    Producer successor = cluster.openProducer();

    assertThat(cluster.await(successor.send(0, List.of(1L, 7L)))).isZero();
    assertThat(getFailure(successor.send(0, List.of(1L, 8L))))
        .isEqualTo(ProducerException.Code.SEQUENCE_CONFLICT);
    assertThat(getSavedMicros()).isEqualTo(savedMicros);
  }

  @ParameterizedTest
  @ValueSource(longs = {-400, 400})
  void wrongClockOfAWriterNeitherClosesNorHoldsTheSource(long skewDays) {
    SimulatedClient process = cluster.simulation.addClient();
    process.setClockSkew(Duration.ofDays(skewDays));
    Producer producer = cluster.openProducer(process);
    cluster.runFor(3000);
    long startMillis = getClockMillis();
    cluster.await(producer.send(List.of(1L, 7L)));
    assertThat(getClosedMillis()).isBetween(startMillis - 2000, startMillis + 1100);
    cluster.await(cluster.openProducer().send(List.of(2L, 7L)));

    assertThat(getSavedMicros())
        .hasSize(2)
        .isSorted()
        .allSatisfy(
            time -> assertThat(time / 1000).isBetween(startMillis - 1100, getClockMillis() + 1100));
  }

  @Test
  void wrongClockOfAnyOneControllerClosesNoFutureTime() {
    for (int id : CONTROLLER_IDS) {
      cluster.simulation.getNode(id).setClockSkew(Duration.ofDays(400));
      cluster.runFor(2000);
      Producer producer = cluster.openProducer();
      cluster.await(producer.send(List.of((long) id, 7L)));
      producer.abort();
      cluster.runFor(2000);
      assertThat(getClosedMillis()).isBetween(getClockMillis() - 1000, getClockMillis() + 1100);
      cluster.simulation.getNode(id).setClockSkew(Duration.ZERO);
    }
  }

  @Test
  void eventGetsTheSealedTimeOfItsKeyIfThatIsAhead() {
    Producer producer = cluster.openProducer();
    long sealedMillis = getClockMillis() + 60_000;
    cluster.await(producer.seal(sealedMillis));
    cluster.await(producer.seal(List.of(createRange(8)), sealedMillis + 5));
    cluster.await(producer.seal(List.of(createRange(9)), SealMap.CLOSED));
    cluster.await(producer.send(List.of(1L, 8L)));
    cluster.await(producer.send(List.of(2L, 7L)));

    assertThat(getFailure(producer.send(List.of(3L, 9L))))
        .isEqualTo(ProducerException.Code.WINDOW_SEALED);
    assertThat(getSavedMicros().getFirst()).isEqualTo((sealedMillis + 5) * 1000);
    assertThat(getSavedMicros().getLast()).isEqualTo(sealedMillis * 1000);
  }

  /** The seals are ahead of the clock, or the clock passes them between two events. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void timesOfEachKeyAscendUnderSealsAheadAndSuccessors(long seed) {
    Random random = new Random(seed);
    boolean sealsKeys = seed % 2 == 0;
    Producer producer = cluster.openProducer();
    List<Long> keys = new ArrayList<>();
    for (long id = 0; id < 60; id++) {
      long key = random.nextInt(3);
      long sealedMillis = getClockMillis() + random.nextInt(10_000);
      switch (random.nextInt(12)) {
        case 0 -> cluster.await(producer.seal(sealedMillis));
        case 1 -> cluster.runFor(random.nextInt(4000));
        case 2, 3 -> {
          if (sealsKeys) {
            cluster.await(producer.seal(List.of(createRange(key)), sealedMillis));
          } else {
            producer = cluster.openProducer();
          }
        }
        default -> {}
      }
      cluster.await(producer.send(List.of(id, key)));
      keys.add(sealsKeys ? key : 0);
    }

    List<Long> times = getSavedMicros();
    assertThat(times).hasSameSizeAs(keys);
    for (long key : Set.copyOf(keys)) {
      assertThat(
              IntStream.range(0, keys.size())
                  .filter(index -> keys.get(index) == key)
                  .mapToObj(times::get))
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void sealOfAllTimesEndsTheSource() {
    Producer producer = cluster.openProducer();
    cluster.await(producer.sealAll());
    producer.abort();
    cluster.runFor(2 * SESSION_TIMEOUT_MILLIS);
    assertThat(getClosedMillis()).isEqualTo(SealMap.CLOSED);
  }

  private void assertClosesWithTheClock(long delayMillis) {
    cluster.runFor(delayMillis);
    assertThat(getClosedMillis()).isBetween(getClockMillis() - 800, getClockMillis());
  }

  private static KeyRange createRange(long key) {
    SealKey value = SealKey.ofValues(List.of(key));
    return new KeyRange(value, value);
  }

  private ProducerException.Code getFailure(CompletableFuture<?> outcome) {
    return ((ProducerException) cluster.await(outcome.handle((_, error) -> error))).getCode();
  }

  private long getClockMillis() {
    return observer.getLoop().getWallClockMillis();
  }

  private long getClosedMillis() {
    return cluster.getMetadata().getClosure(0).region().getMinTime();
  }

  private List<Long> getSavedMicros() {
    cluster.runFor(200);
    List<Long> times = new ArrayList<>();
    for (LogEntry entry : cluster.getServedEntries(FIRST_LOG).values()) {
      if (entry instanceof LogEntry.Events events) {
        Batch batch = BatchCodec.decode(events.batch());
        for (int row = 0; row < batch.rowCount(); row++) {
          times.add(batch.getColumn(1).values()[row]);
        }
      }
    }
    return times;
  }
}
