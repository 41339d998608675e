package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static io.sealflow.simulator.Simulation.START_WALL_CLOCK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.control.MetadataMessages.SnapshotChunk;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.SimulatedClient;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seals of very many single keys, and seals far in the future. */
class SealLimitTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 4, 3);

  @Test
  void producersJoinRollAndRestartAfterMoreKeysThanOneMetadataChangeHolds() {
    cluster.deploy(2, Source.NO_TIMEOUT);
    int[] maxChangeBytes = {0};
    cluster
        .agents
        .get(9)
        .getMetadata()
        .addListener(
            change -> {
              int bytes =
                  change.delta() == null
                      ? 0
                      : RecordCodec.of(MetadataDelta.class).encode(change.delta()).length;
              maxChangeBytes[0] = Math.max(maxChangeBytes[0], bytes);
            });
    List<Producer> producers = List.of(cluster.openProducer("0"), cluster.openProducer("1"));
    int keyCount = 600_000;
    for (int first = 0; first < keyCount; first += 20_000) {
      List<KeyRange> keys = createKeys(first, 20_000);
      producers.stream()
          .map(producer -> producer.seal(keys, SealMap.CLOSED))
          .toList()
          .forEach(cluster::waitFor);
    }
    cluster.waitUntil(() -> cluster.getClosedRegion().getIntervalCount() == 2 * keyCount + 1);
    assertThat(cluster.getClosedRegion().getEncodedBytes())
        .isGreaterThan(SealLimits.MAX_UNCLOSED_BYTES);

    WrittenLog log = cluster.getMetadata().getWrittenLogs().getFirst();
    cluster.simulation.getNode(log.getOpenSegment().getNodeIds().getFirst()).crash();
    cluster.simulation.getNode(cluster.consensus.getLeaderId()).crash();
    cluster.waitUntil(() -> cluster.getMetadata().getWrittenLog(log.id()).baseOffset() > 0);
    List<Producer> current =
        List.of(producers.getFirst(), cluster.openProducer("1"), cluster.openProducer("new"));

    for (Producer producer : current) {
      assertThat(producer.getSealedRegion()).isEqualTo(cluster.getClosedRegion());
      assertThatThrownBy(() -> cluster.waitFor(producer.send(List.of(getKey(17), 1L))))
          .hasMessageContaining("WINDOW_SEALED");
      cluster.waitFor(producer.send(List.of(getKey(keyCount), 1L)));
      cluster.waitFor(producer.seal(100));
    }
    cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 100);
    current.forEach(Producer::sealAll);
    cluster.waitUntil(() -> cluster.getClosedRegion().equals(SealMap.FULL));
    assertThat(maxChangeBytes[0]).isPositive().isLessThan(2 << 20);
  }

  @Test
  void aProducerFarAheadOfAnotherIsRefusedUntilThatOneFollows() {
    cluster.deploy(2, Source.NO_TIMEOUT);
    Producer ahead = cluster.openProducer("0");
    List<KeyRange> keys = createKeys(0, 900_000);

    assertThatThrownBy(() -> cluster.waitFor(ahead.seal(keys, SealMap.CLOSED)))
        .hasMessageContainingAll("SEAL_REFUSED", "Another producer has not sealed those keys");
    cluster.waitFor(ahead.send(List.of(-1L, 1L)));

    Producer restarted = cluster.openProducer("0");
    cluster.waitFor(cluster.openProducer("1").sealAll());
    cluster.waitFor(restarted.seal(keys, SealMap.CLOSED));
    cluster.waitUntil(
        () -> cluster.getClosedRegion().equals(SealMap.ofRanges(keys, 1, SealMap.CLOSED)));
  }

  @Test
  void keysBeyondTheLimitAreRefusedAndARangeMakesRoom() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    Producer producer = cluster.openProducer("0");
    int maxKeyCount = SealLimits.MAX_INTERVAL_COUNT / 2;
    cluster.waitFor(
        producer.seal(
            LongStream.range(0, maxKeyCount)
                .mapToObj(key -> KeyRange.of(2 * key, 2 * key))
                .toList(),
            100));
    List<KeyRange> oneMore = List.of(KeyRange.of(-5, -5));

    assertThatThrownBy(() -> cluster.waitFor(producer.seal(oneMore, 100)))
        .hasMessageContainingAll("SEAL_REFUSED", "limit of 1250000 separately sealed keys");
    cluster.waitFor(producer.seal(List.of(KeyRange.of(0, 1000)), 100));
    cluster.waitFor(producer.seal(oneMore, 100));
  }

  @Test
  void aFiniteSealFarAheadOfTheClusterIsRefusedAndTheSessionContinues() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    Producer producer = cluster.openProducer("0");
    long tooLate = START_WALL_CLOCK_MILLIS + 32 * DAY_MILLIS;
    List<CompletableFuture<Void>> refused =
        List.of(
            producer.seal(tooLate),
            producer.seal(1000 * START_WALL_CLOCK_MILLIS),
            producer.seal(List.of(KeyRange.of(1, 1)), tooLate));
    CompletableFuture<Void> allowed =
        producer.seal(List.of(KeyRange.of(2, 2)), tooLate - 2 * DAY_MILLIS);

    refused.forEach(
        seal ->
            assertThatThrownBy(() -> cluster.waitFor(seal))
                .hasMessageContainingAll("SEAL_REFUSED", "max_seal_lead"));
    cluster.waitFor(allowed);
    cluster.waitFor(producer.send(List.of(1L, START_WALL_CLOCK_MILLIS)));
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));
    assertThatThrownBy(
            () -> cluster.waitFor(cluster.admin.sealSource(SOURCE, SealMap.ofAllKeys(tooLate))))
        .hasMessageContaining("max_seal_lead");
    cluster.waitFor(cluster.admin.sealSource(SOURCE, SealMap.FULL));
  }

  @Test
  void aProducerWhoseClockIsYearsAheadClosesNothing() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    SimulatedClient process = cluster.simulation.addClient();
    process.setClockSkew(Duration.ofDays(1500));
    Producer producer =
        cluster.waitFor(
            cluster
                .connect(process)
                .openProducer(
                    ProducerOptions.of(SOURCE, "0")
                        .withAutoSeal(ProducerOptions.AutoSeal.WALL_CLOCK, Duration.ZERO)));
    cluster.runForSeconds(2);

    assertThat(cluster.getClosedRegion().isEmpty()).isTrue();
    assertThatThrownBy(() -> cluster.waitFor(producer.flushAutoSeal()))
        .hasMessageContainingAll("SEAL_REFUSED", "max_seal_lead");
    assertThat(cluster.waitFor(producer.send(List.of(1L, 1L)))).isZero();
    assertThat(producer.getSealedRegion().isEmpty()).isTrue();

    process.setClockSkew(Duration.ZERO);

    cluster.waitUntil(() -> !cluster.getClosedRegion().isEmpty());
  }

  @Test
  void aTimeSealedAcrossManyClosedKeysStaysSmall() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    Producer producer = cluster.openProducer("0");
    cluster.waitFor(producer.seal(createKeys(0, 100_000), SealMap.CLOSED));
    cluster.waitUntil(() -> cluster.getClosedRegion().getIntervalCount() == 200_001);
    cluster.waitFor(cluster.admin.addProducer(SOURCE, "idle"));
    cluster.waitFor(
        producer.seal(List.of(KeyRange.of(Long.MIN_VALUE + 1, Long.MAX_VALUE - 1)), 100));

    Producer successor = cluster.openProducer("0");

    assertThat(successor.getSealedRegion()).isEqualTo(producer.getSealedRegion());
    assertThat(
            cluster
                .getMetadata()
                .getWrittenLogs()
                .getFirst()
                .baseState()
                .marks()
                .getIntervalCount())
        .isEqualTo(3);
  }

  @Test
  void membershipChangesStoreABoundedNumberOfCopiesOfTheClosedKeys() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    cluster.waitFor(cluster.openProducer("0").seal(createKeys(0, 5000), SealMap.CLOSED));
    cluster.waitUntil(() -> !cluster.getClosedRegion().isEmpty());

    for (int index = 0; index < 60; index++) {
      cluster.openProducer("job-" + index).abort();
      cluster.waitFor(cluster.admin.removeProducer(SOURCE, "job-" + index));
    }

    assertThat(
            RecordCodec.of(MetadataSnapshot.class)
                .encode(cluster.getMetadata().createSnapshot(MetadataScope.NODE))
                .length)
        .isLessThan(3 << 20);
    assertThat(
            cluster
                .getMetadata()
                .getRecords(RecordKey.Kind.MEMBERSHIP_CHANGE, 0, MembershipChange.class))
        .hasSize(120);
    assertThatThrownBy(
            () -> cluster.waitFor(cluster.openProducer("job-0").send(List.of(getKey(17), 1L))))
        .hasMessageContaining("WINDOW_SEALED");
  }

  @Test
  void aRestartedNodeGetsTheClosedKeysInPartsThatDecodeAlone() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    Producer producer = cluster.openProducer("0");
    for (int first = 0; first < 100_000; first += 10_000) {
      cluster.waitFor(producer.seal(createKeys(first, 10_000), SealMap.CLOSED));
      cluster.runForSeconds(1);
    }
    List<SnapshotChunk> chunks = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof SnapshotChunk chunk && chunk.bytes().length > 0) {
                chunks.add(chunk);
              }
              return true;
            });

    cluster.simulation.getNode(9).restart();
    cluster.runForSeconds(5);

    assertThat(cluster.agents.get(9).getMetadata().getClosure(0).region())
        .isEqualTo(producer.getSealedRegion());
    List<MetadataSnapshot> parts = new ArrayList<>();
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    for (SnapshotChunk chunk : chunks) {
      part.writeBytes(chunk.bytes());
      assertThat(part.size()).isLessThanOrEqualTo(256 << 10);
      if (chunk.endsPart()) {
        parts.add(
            RecordCodec.of(MetadataSnapshot.class)
                .decode(part.toByteArray(), chunk.featureLevel()));
        part.reset();
      }
    }
    assertThat(part.size()).isZero();
    assertThat(parts).hasSizeGreaterThan(3);
  }

  private static List<KeyRange> createKeys(long first, int count) {
    return LongStream.range(first, first + count)
        .map(SealLimitTest::getKey)
        .mapToObj(key -> KeyRange.of(key, key))
        .toList();
  }

  /** Returns distinct keys that are spread over the whole range. */
  private static long getKey(long index) {
    return (index + 1) * 0x9e3779b97f4a7c15L;
  }
}
