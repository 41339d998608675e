package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfirmedEventTimeTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long LATENESS_MILLIS = 5_000;
  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final Schema SCHEMA = Schema.of(Field.of("time", FieldType.TIMESTAMP));

  private ConfirmedEventTime eventTime = createEventTime(LATENESS_MILLIS, SealMap.OPEN);
  private long nowMillis = START_MILLIS + 200 * HOUR_MILLIS;
  private long sealedTime = SealMap.OPEN;

  static IntStream listSeeds() {
    return IntStream.range(0, 200);
  }

  /** Draws the lateness, the batches, and the positions and sizes of bursts and of pauses. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void fewOutliersMakeNoSuccessorLate(int seed) {
    Random random = new Random(seed);
    eventTime = createEventTime(List.of(0L, 5_000L, 600_000L).get(seed % 3), SealMap.OPEN);
    int batchSize = List.of(1, 50, 8_000).get(random.nextInt(3));
    int burstIndex = 30 + random.nextInt(200);
    for (int index = 0; index < 1_000; index++) {
      long time = START_MILLIS + 1_000L * index;
      assertThat(sealedTime).as("the seal before event %d", index).isLessThanOrEqualTo(time);
      addEvent(time);
      if (index == burstIndex) {
        long outlier = random.nextBoolean() ? nowMillis : time + HOUR_MILLIS;
        IntStream.range(0, 1 + random.nextInt(10)).forEach(unused -> addEvent(outlier));
        if (random.nextBoolean()) {
          pauseFor(random.nextInt(600_000));
        }
        burstIndex += 30 + random.nextInt(500);
      }
      if (index % batchSize == batchSize - 1) {
        pauseFor(20);
      }
    }
    pauseFor(60_000);

    assertThat(sealedTime).isGreaterThanOrEqualTo(START_MILLIS + 999_000 - 600_000);
  }

  /** Draws the size, the times and the pace of the burst, and the pause after it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void burstOfOutliersBeforeAPauseMakesNoSuccessorLate(int seed) {
    Random random = new Random(seed);
    eventTime = createEventTime(LATENESS_MILLIS, seed % 2 == 0 ? SealMap.OPEN : START_MILLIS - 1);
    long lastTime = addOrderedEvents(3_000, 10);
    int outlierCount = 64 + random.nextInt(OutlierFilter.MAX_VOTE_COUNT / 2 - 64);
    int arrivalIntervalMillis = random.nextInt(10);
    for (int index = 0; index < outlierCount; index++) {
      // A stuck clock, a clock with an offset, or arbitrary times.
      long spreadMillis =
          List.of(0L, 10L * index, random.nextLong(100 * HOUR_MILLIS)).get(seed % 3);
      addEvent(lastTime + 24 * HOUR_MILLIS + spreadMillis);
      pauseFor(arrivalIntervalMillis);
    }
    pauseFor(random.nextInt(600_000));

    for (int index = 1; index <= 3_000; index++) {
      assertThat(sealedTime).isLessThanOrEqualTo(lastTime + 10L * index);
      addEvent(lastTime + 10L * index);
      pauseFor(20);
    }
    assertThat(sealedTime).isEqualTo(lastTime + 30_000 - LATENESS_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 100, 3_000})
  void sparseBacklogOfALaterSessionCountsWhole(int eventCount) {
    eventTime = createEventTime(LATENESS_MILLIS, START_MILLIS - 60_000);
    IntStream.range(0, eventCount).forEach(index -> addEvent(START_MILLIS + 60_000L * index));

    pauseFor(ConfirmedEventTime.VOTE_TIMEOUT.toMillis());

    assertThat(sealedTime).isEqualTo(START_MILLIS + 60_000L * (eventCount - 1) - LATENESS_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveFeedSealsWithinSecondsAfterAnOutage(boolean isNewSession) {
    long lagMillis = isNewSession ? 0 : 60_000;
    for (int round = 0; round < 2; round++) {
      pauseFor(HOUR_MILLIS);
      if (isNewSession) {
        eventTime = createEventTime(LATENESS_MILLIS, sealedTime);
      }
      long firstTime = nowMillis - lagMillis;
      for (int index = 0; index < (round == 0 ? 1_000 : 200); index++) {
        addEvent(nowMillis - lagMillis);
        pauseFor(10);
      }

      assertThat(sealedTime).isGreaterThanOrEqualTo(firstTime - LATENESS_MILLIS);
    }
  }

  /** The session starts beyond the lateness of its seal, so all of its events are jumps. */
  @ParameterizedTest
  @ValueSource(ints = {5, 20, 200})
  void burstyBacklogOfALaterSessionCountsWhole(int burstSize) {
    eventTime = createEventTime(LATENESS_MILLIS, START_MILLIS - 20_000);
    long time = 0;
    for (int index = 0; index < 4_000; index++) {
      time = START_MILLIS + 4_000L * (index / burstSize) + index % burstSize;
      addEvent(time);
    }

    pauseFor(1_000);

    assertThat(sealedTime).isEqualTo(time - LATENESS_MILLIS);
  }

  @Test
  void lastJumpOfADenseFeedCountsOnceTheClockHasAdvancedAsFar() {
    long lastTime = addOrderedEvents(100, 1_000);
    addEvent(lastTime + HOUR_MILLIS);

    pauseFor(HOUR_MILLIS - 60_000);
    assertThat(sealedTime).isEqualTo(lastTime - LATENESS_MILLIS);

    pauseFor(60_000);
    assertThat(sealedTime).isEqualTo(lastTime + HOUR_MILLIS - LATENESS_MILLIS);
  }

  @Test
  void lastEventOfASparseFeedCountsAfterTheTimeout() {
    long lastTime = addOrderedEvents(100, HOUR_MILLIS);

    pauseFor(ConfirmedEventTime.VOTE_TIMEOUT.toMillis());

    assertThat(sealedTime).isEqualTo(lastTime - LATENESS_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 70, 71, 5_000})
  void sparseBacklogInOneBatchCountsWhole(int eventCount) {
    IntStream.range(0, eventCount).forEach(index -> addEvent(START_MILLIS + 60_000L * index));

    pauseFor(ConfirmedEventTime.VOTE_TIMEOUT.toMillis());

    assertThat(sealedTime).isEqualTo(START_MILLIS + 60_000L * (eventCount - 1) - LATENESS_MILLIS);
  }

  @Test
  void jumpCountsIfASlowFeedContinuesAfterIt() {
    long jumpTime = addOrderedEvents(100, 1_000) + 100 * HOUR_MILLIS;
    addEvent(jumpTime);
    pauseFor(60_000);
    addEvent(jumpTime + 60_000);
    pauseFor(1_000);

    assertThat(sealedTime).isGreaterThanOrEqualTo(jumpTime - LATENESS_MILLIS);
  }

  @Test
  void outlierThatOutlivesARestartDoesNotCountAfterAPause() {
    eventTime = createEventTime(LATENESS_MILLIS, START_MILLIS);
    eventTime.restoreSnapshot(EventTimeSnapshot.ofJump(nowMillis), nowMillis);

    pauseFor(600_000);

    assertThat(sealedTime).isEqualTo(START_MILLIS);
  }

  /** Draws the gaps of the feed, its length, and restarts, of which the last is near its end. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void backlogCountsWholeAcrossRestarts(int seed) {
    Random random = new Random(seed);
    nowMillis += 10_000 * HOUR_MILLIS;
    long gapMillis = List.of(1_000L, 4_000L, 6_000L, HOUR_MILLIS).get(seed % 4);
    int burstSize = seed % 4 < 2 ? 1 + random.nextInt(20) : 1;
    int eventCount = 200 + random.nextInt(8_000);
    int lastRestartIndex = eventCount - 1 - random.nextInt(random.nextBoolean() ? 2 : 64);
    long time = 0;
    for (int index = 0; index < eventCount; index++) {
      time = START_MILLIS + gapMillis * (index / burstSize) + index % burstSize;
      addEvent(time);
      if (index == lastRestartIndex || random.nextInt(2_000) == 0) {
        restartProducer(LATENESS_MILLIS);
      }
    }

    pauseFor(ConfirmedEventTime.VOTE_TIMEOUT.toMillis());

    assertThat(sealedTime).isEqualTo(time - LATENESS_MILLIS);
  }

  /** Draws the size and the times of the burst, and restarts and pauses within and after it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void outliersMakeNoSuccessorLateAcrossRestarts(int seed) {
    Random random = new Random(seed);
    int burstIndex = 2_500 + random.nextInt(500);
    int outlierCount =
        1 + random.nextInt(seed % 2 == 0 ? 10 : OutlierFilter.MAX_VOTE_COUNT / 2 - 1);
    long time = START_MILLIS;
    for (int index = 0; index < 8_000; index++) {
      if (index >= burstIndex && index < burstIndex + outlierCount) {
        addEvent(time + 24 * HOUR_MILLIS + (seed % 3 == 0 ? random.nextLong(HOUR_MILLIS) : 0));
      } else {
        time += 10;
        assertThat(sealedTime).as("the seal before event %d", index).isLessThanOrEqualTo(time);
        addEvent(time);
      }
      if (index == burstIndex + outlierCount - 1 || random.nextInt(500) == 0) {
        restartProducer(LATENESS_MILLIS);
        pauseFor(random.nextInt(10_000));
      }
    }
    pauseFor(0);

    assertThat(sealedTime).isEqualTo(time - LATENESS_MILLIS);
  }

  @Test
  void restartsWithOtherLatenessesMoveNoSeal() {
    long lastTime = addOrderedEvents(100, 1_000);

    for (long latenessMillis : new long[] {HOUR_MILLIS, 0, LATENESS_MILLIS}) {
      restartProducer(latenessMillis);
      pauseFor(60_000);
      assertThat(sealedTime).isEqualTo(lastTime - LATENESS_MILLIS);
    }
  }

  /** Draws valid jumps that start the vote, and the size and the times of the burst after them. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void outliersAfterValidJumpsDoNotCountInAPause(int seed) {
    Random random = new Random(seed);
    nowMillis += 100_000 * HOUR_MILLIS;
    long time = addOrderedEvents(2_000, 60_000);
    pauseFor(60_000);
    int outlierCount = 40 + random.nextInt(random.nextBoolean() ? 100 : 900);
    for (int jumpCount = random.nextInt(outlierCount); jumpCount > 0; jumpCount--) {
      time += 60_000;
      addEvent(time);
    }
    for (int index = 0; index < outlierCount; index++) {
      long spreadMillis = List.of(0L, 100L * index, random.nextLong(HOUR_MILLIS)).get(seed % 3);
      addEvent(time + 50_000 * HOUR_MILLIS + spreadMillis);
    }
    if (seed % 2 == 0) {
      restartProducer(LATENESS_MILLIS);
    }

    pauseFor(60_000);

    assertThat(sealedTime).isLessThan(time);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoredVoteOfArbitraryTimesShowsNoGap(int seed) {
    Random random = new Random(seed);
    long lastTime = addOrderedEvents(2_000, 10);
    for (int outlierCount = 200 + random.nextInt(200); outlierCount > 0; outlierCount--) {
      addEvent(lastTime + HOUR_MILLIS + random.nextLong(100 * HOUR_MILLIS));
    }
    restartProducer(LATENESS_MILLIS);

    pauseFor(60_000);

    assertThat(sealedTime).isEqualTo(lastTime - LATENESS_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void raisedLatenessAcceptsNoOutlierBeyondIt(int restartCount) {
    long lastTime = addOrderedEvents(100, 1_000);
    IntStream.range(0, restartCount).forEach(unused -> restartProducer(HOUR_MILLIS));

    addEvent(lastTime + 3 * HOUR_MILLIS / 2);
    pauseFor(60_000);

    assertThat(sealedTime).isEqualTo(lastTime - LATENESS_MILLIS);
  }

  @Test
  void loweredLatenessContinuesAtTheSeal() {
    long lastTime = addOrderedEvents(10_000, 100);
    restartProducer(24 * HOUR_MILLIS);
    restartProducer(LATENESS_MILLIS);

    IntStream.rangeClosed(1, 300).forEach(index -> addEvent(lastTime + 1_000L * index));
    pauseFor(1_000);

    assertThat(sealedTime).isEqualTo(lastTime + 300_000 - LATENESS_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapOnOneSideOfARestartExplainsOnlyItsOwnEvents(boolean isSparsePartFirst) {
    long lastTime = addOrderedEvents(10_000, 100);
    for (boolean isSparse : List.of(isSparsePartFirst, !isSparsePartFirst)) {
      restartProducer(LATENESS_MILLIS);
      for (int index = 0; index < (isSparse ? 70 : 900); index++) {
        addEvent(lastTime + 24 * HOUR_MILLIS + (isSparse ? 30_000L * index : 0));
      }
    }

    pauseFor(60_000);

    assertThat(sealedTime).isEqualTo(lastTime - LATENESS_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10, 500})
  void outliersDoNotInheritTheWaitOfValidJumps(int jumpCount) {
    long jumpTime = addOrderedEvents(10_000, 100) + HOUR_MILLIS;
    IntStream.range(0, jumpCount).forEach(unused -> addEvent(jumpTime));
    pauseFor(35_000);
    IntStream.rangeClosed(0, jumpCount).forEach(unused -> addEvent(jumpTime + 100 * HOUR_MILLIS));

    pauseFor(60_000);

    assertThat(sealedTime).isEqualTo(jumpTime - LATENESS_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void currentTimesAfterARestartCountEarlyOnlyIfTheFeedWasLive(boolean isLive) {
    if (isLive) {
      nowMillis = START_MILLIS + 1_000;
    }
    long lastTime = addOrderedEvents(10_000, 20);
    pauseFor(HOUR_MILLIS);
    restartProducer(LATENESS_MILLIS);
    long firstTime = nowMillis;

    for (int index = 0; index < 40; index++) {
      addEvent(nowMillis);
      pauseFor(250);
    }

    assertThat(sealedTime).isEqualTo((isLive ? firstTime + 39 * 250 : lastTime) - LATENESS_MILLIS);
  }

  @Test
  void writeTimesStillBoundJumpsAfterARestart() {
    IntStream.range(0, 100).forEach(index -> addEvent(START_MILLIS + index, START_MILLIS + 100));
    restartProducer(LATENESS_MILLIS);
    for (int index = 0; index < OutlierFilter.MAX_VOTE_COUNT; index++) {
      addEvent(START_MILLIS + HOUR_MILLIS, START_MILLIS + 200);
    }

    pauseFor(60_000);

    assertThat(sealedTime).isEqualTo(START_MILLIS + 99 - LATENESS_MILLIS);
  }

  @Test
  void knownBugOutliersThatAdvanceCountAsASparseFeed() {
    nowMillis += 100_000 * HOUR_MILLIS;
    long lastTime = addOrderedEvents(3_000, 60_000);
    pauseFor(60_000);
    for (int index = 0; index < 90; index++) {
      addEvent(lastTime + 60_000 + index / 30 * 10_000 * HOUR_MILLIS);
    }

    pauseFor(60_000);

    assertThatThrownBy(() -> assertThat(sealedTime).isLessThan(lastTime + 60_000))
        .as("The bug is fixed: require this, and remove its known issue from the README")
        .isInstanceOf(AssertionError.class);
  }

  /** The cluster keeps the seal rounded down to a window, and the snapshot is stored as text. */
  private void restartProducer(long latenessMillis) {
    sealedTime = Math.max(sealedTime, eventTime.computeSealTime(nowMillis));
    EventTimeSnapshot snapshot = eventTime.createSnapshot();
    String text = snapshot.formatText();
    assertThat(text).hasSizeLessThan(300);
    assertThat(EventTimeSnapshot.parseText(text)).isEqualTo(snapshot);
    long windowStart = sealedTime == SealMap.OPEN ? sealedTime : sealedTime / 60_000 * 60_000;
    eventTime = createEventTime(latenessMillis, windowStart);
    eventTime.restoreSnapshot(EventTimeSnapshot.parseText(text), nowMillis);
  }

  private static ConfirmedEventTime createEventTime(long latenessMillis, long sealedTime) {
    return new ConfirmedEventTime(Duration.ofMillis(latenessMillis), sealedTime, 1);
  }

  /** Returns the last time. */
  private long addOrderedEvents(int count, long intervalMillis) {
    for (int index = 0; index < count; index++) {
      addEvent(START_MILLIS + index * intervalMillis);
      pauseFor(20);
    }
    return START_MILLIS + (count - 1) * intervalMillis;
  }

  private void addEvent(long time) {
    addEvent(time, ConfirmedEventTime.NO_WRITE_TIME);
  }

  private void addEvent(long time, long writeTime) {
    BatchBuilder builder = new BatchBuilder(SCHEMA);
    builder.addRow(List.of(time));
    eventTime.addSavedTimes(
        builder.build().getColumn(0), 1, List.of(), row -> writeTime, nowMillis);
  }

  /** Seals as the timer of a producer does. */
  private void pauseFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    do {
      nowMillis = Math.min(endMillis, nowMillis + 1_000);
      eventTime.endExpiredVotes(nowMillis, () -> true);
      sealedTime = Math.max(sealedTime, eventTime.computeSealTime(nowMillis));
    } while (nowMillis < endMillis);
  }
}
