package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static io.sealflow.simulator.Simulation.START_WALL_CLOCK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of the producer set and of seal steps, with production producers and ingest nodes. */
class ProducerSetTest {
  private static final long SESSION_TIMEOUT_MILLIS = 10_000;

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private final List<SimulatedClient> processes = new ArrayList<>();
  private final List<Producer> producers = new ArrayList<>();

  @Test
  void aStepWaitsForEveryMemberAndClosesOnlyTheCommonRegion() {
    start(3, Source.NO_TIMEOUT);
    cluster.waitFor(producers.get(0).seal(500));
    cluster.waitFor(producers.get(1).seal(300));
    cluster.runForSeconds(30);
    assertThat(cluster.getMetadata().getLastStep()).isZero();

    cluster.waitFor(producers.get(2).seal(List.of(KeyRange.of(10, 19)), 400));
    Duration delay =
        cluster.waitUntil(() -> cluster.agents.get(8).getMetadata().getLastStep() == 1);
    assertThat(delay).isLessThan(Duration.ofMillis(120));
    assertThat(cluster.getClosedRegion())
        .isEqualTo(SealMap.ofRanges(List.of(KeyRange.of(10, 19)), 300));
  }

  @Test
  void aStepNamesTheFirstCoveringMarkOfAProducerThatIsAhead() {
    start(2, Source.NO_TIMEOUT);
    int markCount = 20;
    List<Long> markOffsets = new ArrayList<>();
    for (long mark = 1; mark <= markCount; mark++) {
      cluster.waitFor(producers.get(0).send(List.of(1L, 100 * mark - 1)));
      cluster.waitFor(producers.get(0).seal(100 * mark));
      cluster.simulation.runFor(Duration.ofMillis(200));
      markOffsets.add(cluster.ingestRoles.get(3).getProducerProgress().getFirst().marksOffset());
    }
    // An event and a mark for each time.
    assertThat(markOffsets)
        .isSorted()
        .doesNotHaveDuplicates()
        .startsWith(2L)
        .endsWith(2L * markCount);
    for (long time = 50; time <= 100 * markCount; time += 150) {
      long closedTime = time;
      producers.get(1).seal(time);
      cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == closedTime);
      assertThat(cluster.getMetadata().getClosure(0).getOffset(0))
          .isEqualTo(markOffsets.get((int) Math.ceilDiv(time, 100) - 1));
    }
  }

  @Test
  void stepsAreLimitedToAboutTenASecond() {
    start(1, Source.NO_TIMEOUT);
    for (int time = 1; time <= 1000; time++) {
      producers.getFirst().seal(time);
      cluster.simulation.runFor(Duration.ofMillis(5));
    }
    assertThat(cluster.getMetadata().getLastStep()).isBetween(45L, 54L);
  }

  @Test
  void onlyAStepThatReleasesOutputIsUrgent() {
    SealSpec seal = new SealSpec(List.of(0), 1, 1, 1000);
    cluster.deploy(SimulatedControlPlane.createTopology(seal, 1, Source.NO_TIMEOUT, 1, 0));
    openProducers(1);
    for (int time = 1; time < 1000; time++) {
      producers.getFirst().seal(time);
      cluster.simulation.runFor(Duration.ofMillis(5));
    }
    assertThat(cluster.getMetadata().getLastStep()).isBetween(11L, 14L);
    assertThat(cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 999))
        .isLessThan(Duration.ofMillis(700));

    producers.getFirst().seal(List.of(KeyRange.of(10, 19)), 1000);
    assertThat(cluster.waitUntil(() -> cluster.getClosedRegion().getMaxTime() == 1000))
        .isLessThan(Duration.ofMillis(150));
    producers.getFirst().seal(1000);
    assertThat(cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 1000))
        .isLessThan(Duration.ofMillis(150));
  }

  @Test
  void aDeadProducerIsRemovedAtTheEndOfItsSavedEvents() {
    start(3, SESSION_TIMEOUT_MILLIS);
    cluster.waitFor(producers.get(2).send(List.of(1L, 50L)));
    processes.get(2).crash();
    producers.get(0).seal(100);
    producers.get(1).seal(100);

    Duration delay = cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 100);
    assertThat(delay).isBetween(Duration.ofMillis(9_700), Duration.ofSeconds(11));
    assertThat(getState(2)).isEqualTo(State.EXPIRED);
    assertThat(cluster.getMetadata().getClosure(0).getOffset(2)).isEqualTo(1);
  }

  @Test
  void theBacklogOfADeadProducerClosesOldestFirstWithinTwoSeconds() {
    start(3, SESSION_TIMEOUT_MILLIS);
    processes.get(2).crash();
    long firstStepMillis = 0;
    for (long millis = 100; millis <= SESSION_TIMEOUT_MILLIS + 2000; millis += 100) {
      producers.get(0).seal(millis);
      producers.get(1).seal(millis);
      cluster.simulation.runFor(Duration.ofMillis(100));
      firstStepMillis = cluster.getMetadata().getLastStep() == 0 ? millis : firstStepMillis;
    }
    long closedTime = 0;
    for (long step = 1; step <= cluster.getMetadata().getLastStep(); step++) {
      long endTime =
          cluster.getMetadata().getStep(step).advances().getFirst().region().getMaxTime();
      assertThat(endTime - closedTime).isLessThan(1000);
      closedTime = endTime;
    }
    assertThat(firstStepMillis).isLessThan(SESSION_TIMEOUT_MILLIS + 500);
    assertThat(cluster.getClosedRegion().getMinTime()).isGreaterThan(SESSION_TIMEOUT_MILLIS + 1700);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void theBacklogOfAProducerThatDoesNotSealClosesInShortSteps(int backlogSeconds) {
    start(2, SESSION_TIMEOUT_MILLIS);
    long endMillis = backlogSeconds * 1000L;
    for (long millis = 100; millis <= endMillis; millis += 100) {
      producers.get(0).seal(millis);
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
    producers.get(1).seal(endMillis);

    cluster.simulation.runUntil(
        () -> cluster.getClosedRegion().getMinTime() == endMillis,
        Duration.ofMillis(endMillis / 20));

    assertThat(cluster.getMetadata().getLastStep())
        .isBetween(backlogSeconds / 2L, backlogSeconds * 3L);
  }

  @Test
  void aProducerThatNeverConnectsIsRemoved() {
    cluster.deploy(3, SESSION_TIMEOUT_MILLIS);
    cluster.runForSeconds(60);
    assertThat(cluster.getMetadata().getProducers(0)).allMatch(ProducerRecord::isMember);
    cluster.openProducer("0").seal(100);
    cluster.openProducer("1").seal(100);
    assertThat(cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 100))
        .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(12));
  }

  @Test
  void expiryNeverClosesTimeBeyondTheWallClock() {
    start(2, SESSION_TIMEOUT_MILLIS);
    cluster.waitFor(producers.get(0).sealAll());
    processes.get(1).crash();
    cluster.runForSeconds(15);
    processes.get(0).crash();
    cluster.runForSeconds(30);
    long wallClockMillis =
        START_WALL_CLOCK_MILLIS + cluster.simulation.getElapsedNanos() / 1_000_000;
    assertThat(getState(0)).isEqualTo(State.MEMBER);
    assertThat(cluster.getClosedRegion().getMaxTime())
        .isBetween(wallClockMillis - 2000, wallClockMillis);

    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "1"));
    cluster.waitUntil(() -> cluster.getClosedRegion().equals(SealMap.FULL));
  }

  @Test
  void expiryClosesNoTimeByTheWrongClockOfTheLeader() {
    start(2, SESSION_TIMEOUT_MILLIS);
    cluster.waitFor(producers.get(0).sealAll());
    processes.get(1).crash();
    cluster.runForSeconds(15);

    int leaderId = cluster.waitFor(cluster.admin.getStatus()).leaderId();
    cluster.simulation.getNode(leaderId).setClockSkew(Duration.ofDays(1));
    cluster.runForSeconds(10);

    long wallClockMillis =
        START_WALL_CLOCK_MILLIS + cluster.simulation.getElapsedNanos() / 1_000_000;
    assertThat(cluster.getClosedRegion().getMaxTime())
        .isBetween(wallClockMillis - 2000, wallClockMillis + 1000);
  }

  @Test
  void nothingClosesWhenAFinishedMemberAndTheLastActiveOneCrashTogether() {
    start(2, SESSION_TIMEOUT_MILLIS);
    cluster.waitFor(producers.get(0).sealAll());
    processes.forEach(SimulatedClient::crash);
    cluster.runForSeconds(30);
    assertThat(cluster.getMetadata().getProducers(0)).allMatch(ProducerRecord::isMember);
    assertThat(cluster.getClosedRegion().isEmpty()).isTrue();

    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "1"));
    cluster.waitUntil(() -> cluster.getClosedRegion().equals(SealMap.FULL));
  }

  @Test
  void noTimeoutRunsWhileMostMembersAreUnreachable() {
    start(3, SESSION_TIMEOUT_MILLIS);
    processes.get(1).pause();
    processes.get(2).pause();
    cluster.runForSeconds(60);
    processes.get(1).resume();
    cluster.runForSeconds(8);
    assertThat(cluster.getMetadata().getProducers(0)).allMatch(ProducerRecord::isMember);
    cluster.runForSeconds(5);
    assertThat(getState(2)).isEqualTo(State.EXPIRED);
  }

  @Test
  void producersOfAnUntimedSealNeverExpire() {
    SealSpec seal = new SealSpec(List.of(0), SealSpec.UNTIMED, 1, 1);
    cluster.deploy(
        SimulatedControlPlane.createTopology(
            seal, 3, SESSION_TIMEOUT_MILLIS, 1, Sink.UNTIL_CONSUMED));
    cluster.openProducer("0");
    cluster.openProducer("1");
    cluster.runForSeconds(60);
    assertThat(getState(2)).isEqualTo(State.MEMBER);
  }

  @Test
  void aProducerWithoutASessionTimeoutNeverExpires() {
    start(2, SESSION_TIMEOUT_MILLIS);
    SimulatedClient process = cluster.simulation.addClient();
    cluster.waitFor(
        cluster
            .connect(process)
            .openProducer(ProducerOptions.of(SOURCE, "kafka").withoutSessionTimeout()));
    process.crash();
    cluster.runForSeconds(60);
    assertThat(getState(2)).isEqualTo(State.MEMBER);
  }

  @Test
  void aSuccessorWithinTheTimeoutKeepsTheMembership() {
    start(3, SESSION_TIMEOUT_MILLIS);
    processes.get(2).crash();
    cluster.runForSeconds(9);
    cluster.openProducer("2");
    cluster.runForSeconds(30);
    assertThat(cluster.getMetadata().getProducerSet(0).membershipVersion()).isEqualTo(1);
  }

  @Test
  void aJoinNeverReopensAPartitionAndExplainNamesTheAgreedSet() {
    start(2, Source.NO_TIMEOUT);
    producers.forEach(producer -> producer.seal(100));
    cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 100);
    Producer joined = cluster.openProducer("new");
    assertThatThrownBy(() -> cluster.waitFor(joined.send(List.of(1L, 99L))))
        .hasMessageContaining("WINDOW_SEALED");

    producers.forEach(producer -> producer.seal(300));
    joined.seal(200);
    cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 200);
    assertThat(explain(300).closed()).isFalse();
    assertThat(explain(300).producers())
        .extracting(SealExplanation.ProducerStatus::sealedBefore)
        .containsExactly(300L, 300L, 200L);

    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "new"));
    cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 300);
    assertThat(explain(100).agreement().producers()).containsExactly("0", "1");
    assertThat(explain(200).agreement().producers()).containsExactly("0", "1", "new");
    assertThat(explain(300).agreement())
        .isEqualTo(new SealExplanation.Agreement(3, List.of("0", "1")));
  }

  @Test
  void aStepThatRacesWithAJoinClosesNothingAboveItsFloor() {
    start(1, Source.NO_TIMEOUT);
    for (int time = 1; time <= 200; time++) {
      producers.getFirst().seal(time);
      cluster.simulation.runFor(Duration.ofMillis(cluster.simulation.getRandom().nextInt(60)));
      cluster.waitFor(cluster.admin.addProducer(SOURCE, "joining"));
      cluster.simulation.runFor(Duration.ofMillis(200));
      assertThat(cluster.getClosedRegion())
          .isEqualTo(cluster.getMetadata().getProducers(0).get(1).floor());
      cluster.waitFor(cluster.admin.removeProducer(SOURCE, "joining"));
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void onlyAnOperatorClosesASourceWithoutMembers() {
    start(1, SESSION_TIMEOUT_MILLIS);
    cluster.waitFor(producers.getFirst().send(List.of(1L, 50L)));
    assertThatThrownBy(
            () -> cluster.waitFor(cluster.admin.sealSource(SOURCE, SealMap.ofAllKeys(100))))
        .hasMessageContaining("has 1 producers");

    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));
    assertThatThrownBy(() -> cluster.waitFor(producers.getFirst().send(List.of(1L, 60L))))
        .hasCauseInstanceOf(ProducerException.class);
    cluster.runForSeconds(30);
    assertThat(cluster.getClosedRegion().isEmpty()).isTrue();

    cluster.waitFor(cluster.admin.sealSource(SOURCE, SealMap.ofAllKeys(100)));
    assertThat(cluster.getClosedRegion()).isEqualTo(SealMap.ofAllKeys(100));
    assertThat(cluster.getMetadata().getClosure(0).getOffset(0)).isEqualTo(1);
    assertThat(explain(100).agreement().producers()).isEmpty();
  }

  @Test
  void aNewLeaderRebuildsFragmentedMarks() {
    start(2, Source.NO_TIMEOUT);
    List<KeyRange> evenKeys =
        LongStream.range(0, 500).mapToObj(key -> KeyRange.of(2 * key, 2 * key)).toList();
    cluster.waitFor(producers.get(0).seal(evenKeys, 100));
    cluster.runForSeconds(1);
    cluster.simulation.getNode(cluster.consensus.getLeaderId()).crash();
    producers.get(1).seal(100);
    Duration delay = cluster.waitUntil(() -> cluster.agents.get(8).getMetadata().getLastStep() > 0);
    assertThat(delay).isLessThan(Duration.ofMillis(1500));
    assertThat(cluster.getClosedRegion()).isEqualTo(SealMap.ofRanges(evenKeys, 100));
  }

  private void start(int producerCount, long sessionTimeoutMillis) {
    cluster.deploy(producerCount, sessionTimeoutMillis);
    openProducers(producerCount);
  }

  private void openProducers(int producerCount) {
    for (int index = 0; index < producerCount; index++) {
      processes.add(cluster.simulation.addClient());
      producers.add(cluster.openProducer(processes.getLast(), Integer.toString(index)));
    }
  }

  private State getState(int producerIndex) {
    return cluster.getMetadata().getProducers(0).get(producerIndex).state();
  }

  private SealExplanation explain(long before) {
    return cluster.waitFor(cluster.admin.explainSeal(SOURCE, null, before));
  }
}
