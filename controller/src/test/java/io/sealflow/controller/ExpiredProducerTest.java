package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An expired producer delays neither the present nor any sealed key. */
class ExpiredProducerTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private final Producer producer = openBesideExpiredProducer();

  @ParameterizedTest
  @ValueSource(ints = {-50, 1, 100})
  void sealOfThePresentClosesWithoutDelay(int leadMillis) {
    List<Duration> latencies = new ArrayList<>();
    for (int round = 0; round < 21; round++) {
      cluster.simulation.runFor(
          Duration.ofMillis(cluster.simulation.getRandom().nextInt(100, 400)));
      long time = getWallClockMillis() + leadMillis;
      producer.seal(time);
      latencies.add(cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() >= time));
    }

    assertThat(latencies.stream().sorted().toList().get(10)).isLessThan(Duration.ofMillis(200));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sealedKeysCloseFullyAndThenNeedNoStep(boolean isFinite) {
    long time = isFinite ? getWallClockMillis() + Duration.ofDays(1).toMillis() : SealMap.CLOSED;
    List<KeyRange> keys =
        LongStream.range(0, 200_000)
            .mapToObj(index -> KeyRange.of(index << 45, index << 45))
            .toList();
    for (int start = 0; start < keys.size(); start += 10_000) {
      cluster.waitFor(producer.seal(keys.subList(start, start + 10_000), time));
    }
    cluster.runForSeconds(5);
    long lastStep = cluster.getMetadata().getClosure(0).lastStep();
    cluster.runForSeconds(5);

    assertThat(cluster.getClosedRegion().covers(SealMap.ofRanges(keys, time))).isTrue();
    assertThat(cluster.getMetadata().getClosure(0).lastStep()).isEqualTo(lastStep);
  }

  @Test
  void expiredProducerReturnsWithCurrentEventsAfterTheOthersHaveFinished() {
    cluster.waitFor(producer.sealAll());
    cluster.runForSeconds(5);
    assertThat(cluster.getClosedRegion().getMinTime()).isGreaterThan(getWallClockMillis() - 2000);

    Producer returned = cluster.openProducer("1");

    assertThat(cluster.waitFor(returned.send(List.of(1L, getWallClockMillis())))).isZero();
  }

  private Producer openBesideExpiredProducer() {
    cluster.deploy(2, 10_000);
    Producer live = cluster.openProducer("0");
    cluster.waitUntil(() -> cluster.getMetadata().getProducers(0).get(1).state() == State.EXPIRED);
    return live;
  }

  private long getWallClockMillis() {
    return cluster.leader.getLoop().getWallClockMillis();
  }
}
