package io.sealflow.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** Counts the checkpoints of 200 s at an interval of 5 s. */
class CheckpointScheduleTest {
  private static final int TICKS_PER_SECOND = 10;

  @Test
  void largeFileWaitsForTheSecondIntervalUnlessItsInputIsLarger() {
    assertThat(countCheckpoints(20 << 20, _ -> 200 << 10)).isBetween(18, 22);
    assertThat(countCheckpoints(1 << 20, _ -> 1 << 20)).isBetween(36, 44);
  }

  @Test
  void smallInputIsNotWorthTheSyncsOfEachInterval() {
    assertThat(countCheckpoints(1000, _ -> 1 << 10)).isBetween(18, 22);
  }

  @Test
  void inputThatArrivesOnceASecondHasNotStopped() {
    assertThat(countCheckpoints(1000, tick -> tick % TICKS_PER_SECOND == 0 ? 200 << 10 : 0))
        .isBetween(36, 44);
  }

  @Test
  void eachLongerPauseCausesACheckpointOfALargeFile() {
    assertThat(countCheckpoints(20 << 20, tick -> tick % (2 * TICKS_PER_SECOND) == 0 ? 1 << 20 : 0))
        .isGreaterThanOrEqualTo(99);
  }

  @Test
  void slowSyncPostponesTheNextCheckpointUpToTheLongestInterval() {
    assertThat(countYieldedSeconds(Duration.ofMillis(10))).isEqualTo(1);
    assertThat(countYieldedSeconds(Duration.ofSeconds(2))).isEqualTo(14);
    assertThat(countYieldedSeconds(Duration.ofSeconds(20))).isEqualTo(10);
  }

  private static int countYieldedSeconds(Duration syncDuration) {
    Simulation simulation = new Simulation(1);
    CheckpointSchedule schedule =
        new CheckpointSchedule(simulation.addClient().getLoop(), Duration.ofSeconds(5));
    simulation.runFor(syncDuration);
    schedule.recordSync();
    int secondCount = 0;
    for (; schedule.isYieldingDisk(); secondCount++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    return secondCount;
  }

  private static int countCheckpoints(long fileBytes, IntToLongFunction inputBytesByTick) {
    Simulation simulation = new Simulation(1);
    CheckpointSchedule schedule =
        new CheckpointSchedule(simulation.addClient().getLoop(), Duration.ofSeconds(5));
    long receivedBytes = 0;
    int checkpointCount = 0;
    for (int tick = 0; tick < 200 * TICKS_PER_SECOND; tick++) {
      simulation.runFor(Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND));
      receivedBytes += inputBytesByTick.applyAsLong(tick);
      schedule.recordInput(receivedBytes);
      if (schedule.isDue(0, receivedBytes, schedule.hasInputStopped())) {
        schedule.recordCheckpoint(0, fileBytes, receivedBytes);
        checkpointCount++;
      }
    }
    return checkpointCount;
  }
}
