package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.control.AdminRequests.SealSource;
import io.sealflow.protocol.control.StallRequests.Stall;
import io.sealflow.protocol.metadata.ProducerRecord.StallCause;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.ProducerGroup;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The alarms of windows and stages that make no progress. Workers here never apply a step. */
class StallAlarmTest {
  private static final long FUTURE_TIME = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @Test
  void aSourceWithoutEventsOrWithProducersThatSealRarelyHasNoAlarm() {
    cluster.deploy(2, Source.NO_TIMEOUT);
    cluster.runForSeconds(60);
    assertThat(getStalls()).isEmpty();

    cluster.openProducer("0").send(List.of(1L, 1L));
    cluster.openProducer("1");
    cluster.runForSeconds(60);
    assertThat(getStalls()).isEmpty();
  }

  @Test
  void silentProducersAreNamedUntilTheyReturn() {
    cluster.deploy(3, 10_000);
    List<SimulatedClient> processes =
        List.of(cluster.simulation.addClient(), cluster.simulation.addClient());
    cluster.waitFor(cluster.openProducer("0").send(List.of(1L, 1L)));
    cluster.openProducer(processes.get(0), "1");
    cluster.openProducer(processes.get(1), "2");
    processes.forEach(SimulatedClient::pause);
    cluster.runForSeconds(25);
    assertThat(getStalls()).isEmpty();

    cluster.runForSeconds(10);
    assertThat(getStalls())
        .singleElement()
        .asString()
        .contains(
            "2 of its 3 producers are silent: '1', '2'", "'sealflow producers remove events 1 2'");

    processes.forEach(SimulatedClient::resume);
    cluster.runForSeconds(5);
    assertThat(getStalls()).isEmpty();
  }

  @Test
  void aLiveProducerThatHasStoppedSealingIsNamed() {
    cluster.deploy(2, 10_000);
    cluster.openProducer("0").seal(100);
    cluster.openProducer("1");
    cluster.runForSeconds(35);

    assertThat(getStalls())
        .singleElement()
        .asString()
        .contains("have not sealed what the others have: '1'");
  }

  @Test
  void aSourceThatHasEventsButNoProducerNeedsAnOperator() {
    cluster.deploy(1, 10_000);
    cluster.waitFor(cluster.openProducer("0").send(List.of(1L, 1L)));
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));
    cluster.runForSeconds(35);

    assertThat(getStalls()).singleElement().asString().contains("sealflow seal events");
  }

  @Test
  void openEventBeforeTheLastMarkOfARemovedProducerNeedsAnOperator() {
    cluster.deploy(1, 10_000);
    Producer producer = cluster.openProducer("0");
    cluster.waitFor(producer.send(List.of(1L, 200L)));
    cluster.waitFor(producer.seal(100));
    cluster.runForSeconds(2);
    cluster.waitFor(producer.seal(150));
    cluster.runForSeconds(2);
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));

    cluster.runForSeconds(35);
    assertThat(getStalls().toString()).contains("sealflow seal events");

    cluster.call(Principal.Role.ADMIN, new SealSource(SOURCE, SealMap.ofAllKeys(201)));
    cluster.runForSeconds(35);
    assertThat(getStalls()).noneMatch(stall -> stall.subject().equals(SOURCE));
  }

  @Test
  void aStageThatAppliesNoStepIsNamed() {
    cluster.deploy(1, 10_000);
    Producer producer = cluster.openProducer("0");
    cluster.waitFor(producer.seal(100));
    cluster.runForSeconds(25);
    assertThat(getStalls()).isEmpty();

    cluster.runForSeconds(10);
    assertThat(getStalls())
        .singleElement()
        .asString()
        .contains("Shard 0 of stage 'stage' has had work but no progress");
  }

  @Test
  void aShardWithoutAQuorumOfWorkersIsNamed() {
    cluster.deploy(1, 10_000);
    cluster.simulation.getNode(6).crash();
    cluster.simulation.getNode(7).crash();
    cluster.runForSeconds(5);

    assertThat(getStalls()).singleElement().asString().contains("1 of its workers are live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingMemberIsNamedBesideAFinishedOneOrWithASealedKey(boolean isOtherFinished) {
    cluster.deploy(2, 10_000);
    Producer other = cluster.openProducer("0");
    Producer lagging = cluster.openProducer("1");
    if (isOtherFinished) {
      cluster.waitFor(other.sealAll());
    } else {
      cluster.waitFor(other.seal(100));
      cluster.waitFor(lagging.seal(List.of(KeyRange.of(5, 5)), SealMap.CLOSED));
    }
    cluster.runForSeconds(35);

    assertThat(getStalls().toString()).contains("have not sealed what the others have: '1'");
  }

  @Test
  void staggeredProducersAreNamedOnlyAfterAMissedMark() {
    deployWithSealPeriods(45, 45, 45);
    List<Producer> producers = Stream.of("0", "1", "2").map(cluster::openProducer).toList();
    for (int second = 0; second < 135; second++) {
      if (second % 45 < 6 && second % 45 % 2 == 0) {
        producers.get(second % 45 / 2).seal(1000L * (second + 1));
      }
      cluster.runForSeconds(1);
      assertThat(getStalls())
          .as("at %d s", second)
          .noneMatch(stall -> stall.subject().equals(SOURCE));
    }

    producers.get(0).seal(136_000);
    producers.get(2).seal(136_000);
    cluster.runForSeconds(35);
    assertThat(getStalls().toString())
        .contains("1 of its 3 producers have not sealed what the others have: '1'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderNamesAProducerOnlyAfterAMissedMark(boolean isOtherFinished) {
    deployWithSealPeriods(100, 100);
    Producer foremost = cluster.openProducer("0");
    Producer other = cluster.openProducer("1");
    cluster.waitFor(foremost.seal(1000));
    cluster.runForSeconds(50);
    cluster.waitFor(isOtherFinished ? other.sealAll() : other.seal(51_000));
    cluster.runForSeconds(50);
    cluster.waitFor(foremost.seal(101_000));

    for (int second = 101; second < 450; second++) {
      cluster.runForSeconds(1);
      if (second == 210) {
        cluster.consensus.deposeLeader();
      } else if (second % 100 == 0) {
        foremost.seal(1000L * (second + 1));
      } else if (second % 100 == 50 && !isOtherFinished) {
        other.seal(1000L * (second + 1));
      }
      assertThat(getStalls())
          .as("at %d s", second)
          .noneMatch(stall -> stall.subject().equals(SOURCE));
    }

    cluster.consensus.deposeLeader();
    cluster.runForSeconds(145);
    assertThat(getStalls().toString()).contains("have not sealed what the others have");
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 95", "0, 3600000, 40", "5, 1000, 95"})
  void onlyProducerIsNamedWhileItSendsWithoutSealing(
      int sealCount, long millisPerEvent, int eventCount) {
    cluster.deploy(1, 10_000);
    Producer producer = cluster.openProducer("0");
    for (int time = 1; time <= sealCount; time++) {
      producer.seal(time);
      cluster.runForSeconds(1);
    }
    for (int second = 1; second <= eventCount; second++) {
      producer.send(List.of(1L, second * millisPerEvent));
      cluster.runForSeconds(1);
    }
    assertThat(getStalls().toString()).contains("1 of its 1 producers do not seal");

    producer.seal(eventCount * millisPerEvent);
    cluster.runForSeconds(3);
    assertThat(getStalls()).noneMatch(stall -> stall.subject().equals(SOURCE));
  }

  @ParameterizedTest
  @CsvSource({"45, 45", "1, 200"})
  void onlyProducerIsNotNamedWhileItSealsRarely(int firstSealSecond, int periodSeconds) {
    deployWithSealPeriods(periodSeconds);
    Producer producer = cluster.openProducer("0");
    for (int second = 1; second < 4 * periodSeconds; second++) {
      producer.send(List.of(1L, second * 1000L));
      if (second % periodSeconds == firstSealSecond % periodSeconds) {
        producer.seal(second * 1000L);
      }
      cluster.runForSeconds(1);
      assertThat(getStalls())
          .as("at %d s", second)
          .noneMatch(stall -> stall.subject().equals(SOURCE));
    }
  }

  /**
   * The first seals follow each other quickly, as after a start just before a seal or a backfill.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void onlyProducerIsNotNamedWhileItSealsEachWindowLate(int quickSealCount) {
    long windowMillis = 300_000;
    long latenessMillis = 150_000;
    deployWithSealPeriods(300);
    Producer producer = cluster.openProducer("0");
    for (int window = 1; window <= quickSealCount; window++) {
      producer.seal(window * windowMillis);
      cluster.runForSeconds(2);
    }
    long startTime = quickSealCount * windowMillis + latenessMillis;
    for (long time = startTime + 1000; time < startTime + 2 * windowMillis; time += 1000) {
      producer.send(List.of(1L, time));
      if (time % windowMillis == latenessMillis) {
        producer.seal(time - latenessMillis);
      }
      cluster.runForSeconds(1);
      assertThat(getStalls())
          .as("at %d ms", time)
          .noneMatch(stall -> stall.subject().equals(SOURCE));
    }
  }

  @Test
  void sourceWhoseSealsNoStageNeedsIsNotNamed() {
    Topology topology =
        SimulatedControlPlane.createTopology(SimulatedControlPlane.TIMED_SEAL, 1, 10_000, 1, 0);
    Stage stage =
        new Stage("stage", Stage.Mode.ARRIVAL, 1, List.of(), List.of(0), List.of(0), List.of());
    cluster.deploy(
        new Topology(
            topology.name(),
            topology.sources(),
            List.of(stage),
            topology.feeds(),
            topology.outputs(),
            topology.sinks()));

    sendAndLeave(200, 150);

    assertThat(getStalls()).noneMatch(stall -> stall.subject().equals(SOURCE));
  }

  @Test
  void eventThatNoFiniteSealMayPassNeedsNoOperator() {
    cluster.deploy(1, 10_000);

    sendAndLeave(FUTURE_TIME, 150);

    assertThat(getStalls()).noneMatch(stall -> stall.subject().equals(SOURCE));
  }

  @Test
  void futureEventOfOneProducerDoesNotHideThatNoneSeals() {
    cluster.deploy(2, 10_000);
    cluster.waitFor(cluster.openProducer("0").send(List.of(1L, FUTURE_TIME)));
    Producer producer = cluster.openProducer("1");

    for (long second = 1; second <= 95; second++) {
      producer.send(List.of(1L, second * 1000));
      cluster.runForSeconds(1);
    }

    assertThat(getStalls().toString()).contains("producers do not seal");
  }

  @ParameterizedTest
  @CsvSource({"0, 5", "60, 60"})
  void onlyTheProducerThatStopsSealingIsNamed(int declaredSeconds, int periodSeconds) {
    deployWithSealPeriods(0, declaredSeconds, 0);
    List<Producer> producers = Stream.of("0", "1", "2").map(cluster::openProducer).toList();
    for (int second = 1; second < 300; second++) {
      producers.get(0).seal(second * 1000L);
      if (second % periodSeconds == 0) {
        producers.get(1).seal(second * 1000L);
      }
      if (second <= 150) {
        producers.get(2).seal(second * 1000L);
      }
      cluster.runForSeconds(1);
      if (second < 175) {
        assertThat(getSourceStalls()).as("at %d s", second).isEmpty();
      } else if (second >= 185) {
        assertThat(getSourceStalls().toString())
            .as("at %d s", second)
            .contains("what the others have: '2'.", "one that still sends joins again");
      }
    }
  }

  @Test
  void producerIsNamedWhileItsLagGrows() {
    cluster.deploy(2, 10_000);
    Producer punctual = cluster.openProducer("0");
    Producer slow = cluster.openProducer("1");
    for (int second = 0; second < 600; second++) {
      punctual.seal(second * 1000L);
      slow.seal(second / 20 * 1000L);
      cluster.runForSeconds(1);
      if (second >= 75) {
        assertThat(getSourceStalls().toString()).as("at %d s", second).contains("have: '1'.");
      }
    }

    slow.seal(600_000);
    cluster.runForSeconds(3);
    assertThat(getSourceStalls()).isEmpty();
  }

  /** The second case is a replay at a tenth of the original speed. */
  @ParameterizedTest
  @CsvSource({"1000, 120", "100, 5"})
  void constantLagIsNoStall(long millisPerSeal, int lagSealCount) {
    cluster.deploy(2, 10_000);
    Producer foremost = cluster.openProducer("0");
    Producer other = cluster.openProducer("1");
    for (int second = 0; second < 200; second++) {
      foremost.seal((second + lagSealCount) * millisPerSeal);
      other.seal(second * millisPerSeal);
      cluster.runForSeconds(1);
      assertThat(getSourceStalls()).as("at %d s", second).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void alarmOutlastsTheLeaderAndEndsWithItsCause(StallCause cause) {
    cluster.deploy(2, Source.NO_TIMEOUT);
    Producer first = cluster.openProducer("0");
    Producer second = cluster.openProducer("1");
    cluster.waitFor(second.seal(1));
    if (cause == StallCause.SILENT) {
      second.abort();
    }
    for (long time = 1000; time <= 45_000; time += 1000) {
      first.send(List.of(1L, time));
      first.seal(cause == StallCause.NOT_SEALING ? 1 : time);
      cluster.runForSeconds(1);
    }
    List<Stall> expected = getSourceStalls();
    assertThat(expected).hasSize(1);

    cluster.consensus.deposeLeader();
    for (int sample = 0; sample < 40; sample++) {
      assertThat(getSourceStalls()).as("after %d s", sample).isEqualTo(expected);
      cluster.runForSeconds(1);
    }

    first.seal(46_000);
    cluster.openProducer("1").seal(46_000);
    cluster.runForSeconds(3);
    assertThat(getSourceStalls()).isEmpty();
    cluster.consensus.deposeLeader();
    assertThat(getSourceStalls()).isEmpty();
  }

  /** Declares producer n in a group of its own, with the n-th period; 0 declares none. */
  private void deployWithSealPeriods(int... periodSeconds) {
    cluster.deployGroups(
        IntStream.range(0, periodSeconds.length)
            .mapToObj(
                index ->
                    new ProducerGroup(
                        "group" + index,
                        List.of("" + index),
                        ProducerGroup.INHERITED,
                        periodSeconds[index] * 1000L))
            .toList());
  }

  private List<Stall> getSourceStalls() {
    return getStalls().stream().filter(stall -> stall.subject().equals(SOURCE)).toList();
  }

  private void sendAndLeave(long eventTime, long sealTime) {
    Producer producer = cluster.openProducer("0");
    cluster.waitFor(producer.send(List.of(1L, eventTime)));
    for (long time : List.of(sealTime - 1, sealTime)) {
      cluster.waitFor(producer.seal(time));
      cluster.runForSeconds(2);
    }
    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));
    cluster.runForSeconds(35);
  }

  private List<Stall> getStalls() {
    return cluster.waitFor(cluster.admin.getStalls());
  }
}
