package io.sealflow.worker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardSchedulerTest {
  private final ManualLoop loop = new ManualLoop();
  private final ShardScheduler scheduler = new ShardScheduler(loop);
  private final List<ShardScheduler.Task> steppingTasks = new ArrayList<>();
  private final int[] remainingQuanta = new int[2];

  @Test
  void busyShardsGetEqualTimeWhateverTheLengthOfTheirQuanta() {
    long[] quantumNanos = {10_000, 3_000_000, 20_000_000};
    long[] usedNanos = new long[quantumNanos.length];
    for (int index = 0; index < quantumNanos.length; index++) {
      int shard = index;
      scheduler
          .createTask(
              () -> {
                loop.nowNanos += quantumNanos[shard];
                usedNanos[shard] += quantumNanos[shard];
                return true;
              })
          .schedule();
    }

    while (loop.nowNanos < 3_000_000_000L) {
      long startNanos = loop.nowNanos;
      loop.tasks.remove().run();
      assertThat(loop.nowNanos - startNanos).as("one slice").isLessThanOrEqualTo(24_000_000);
    }

    assertThat(Arrays.stream(usedNanos)).allMatch(nanos -> Math.abs(nanos - 1e9) < 3e7);
  }

  @Test
  void backgroundTasksTogetherGetAnEighthOfASaturatedNode() {
    ShardScheduler.Task needed = startBusyTask();
    List<ShardScheduler.Task> lagging = Stream.generate(this::startBusyTask).limit(20).toList();
    lagging.forEach(task -> task.setBackground(true));
    runUntil(8_000_000_000L);
    assertThat(needed.getBusyNanos()).isBetween(6_950_000_000L, 7_050_000_000L);
    assertThat(lagging).allMatch(task -> Math.abs(task.getBusyNanos() - 50_000_000) <= 2_000_000);
  }

  @Test
  void backgroundTaskGetsAllIdleTimeAndNoCreditForIt() {
    ShardScheduler.Task lagging = startBusyTask();
    lagging.setBackground(true);
    runUntil(1_000_000_000L);
    assertThat(lagging.getBusyNanos()).isEqualTo(loop.nowNanos);
    ShardScheduler.Task needed = startBusyTask();
    lagging.setBackground(false);
    runUntil(3_000_000_000L);
    assertThat(needed.getBusyNanos()).isBetween(990_000_000L, 1_010_000_000L);
  }

  @Test
  void shorterWorkForTheSameStepEndsFirstAndOtherTasksKeepTheirShare() {
    long[] endNanos = new long[2];
    for (int step = 1; step <= 3; step++) {
      long startNanos = loop.nowNanos;
      startStep(0, step, 200, endNanos);
      startStep(1, step, 50, endNanos);
      ShardScheduler.Task other = step == 3 ? startBusyTask() : null;
      while (Math.min(endNanos[0], endNanos[1]) <= startNanos) {
        loop.tasks.remove().run();
      }
      if (other != null) {
        assertThat(endNanos[1] - startNanos).isBetween(70_000_000L, 80_000_000L);
        assertThat(other.getBusyNanos()).isBetween(220_000_000L, 235_000_000L);
      }
    }
  }

  @Test
  void slicesAreShortForASecondAfterAPromptStageHasAppliedAStep() {
    startBusyTask();
    ShardScheduler.Task prompt = scheduler.createTask(() -> false);
    prompt.setWeight(ShardScheduler.PROMPT_WEIGHT);
    prompt.schedule();
    assertThat(runSlice()).isEqualTo(5_000_000);

    prompt.setRunningStep(1);
    prompt.schedule();
    assertThat(runSlice()).isEqualTo(2_000_000);
    runUntil(900_000_000);
    assertThat(runSlice()).isEqualTo(2_000_000);
    runUntil(1_100_000_000);
    assertThat(runSlice()).isEqualTo(5_000_000);
  }

  @Test
  void waitingTasksGetTwoThirdsOfALoopWhoseOtherWorkIsSlow() {
    ShardScheduler.Task task = startBusyTask();
    while (loop.nowNanos < 3_000_000_000L) {
      runSlice();
      loop.nowNanos += 20_000_000;
    }
    assertThat(task.getBusyNanos()).isBetween(1_950_000_000L, 2_100_000_000L);

    loop.nowNanos += 10_000_000_000L;
    assertThat(runSlice()).as("the slice after a pause").isEqualTo(65_000_000);
    assertThat(runSlice()).isEqualTo(5_000_000);
  }

  /** Returns the duration of the slice, whose last quantum ends after its limit. */
  private long runSlice() {
    long startNanos = loop.nowNanos;
    loop.tasks.remove().run();
    return loop.nowNanos - startNanos;
  }

  private void startStep(int shard, long step, int quantumCount, long[] endNanos) {
    remainingQuanta[shard] = quantumCount;
    if (steppingTasks.size() == shard) {
      steppingTasks.add(
          scheduler.createTask(
              () -> {
                loop.nowNanos += 1_000_000;
                if (--remainingQuanta[shard] == 0) {
                  steppingTasks.get(shard).setRunningStep(ShardScheduler.NO_STEP);
                  endNanos[shard] = loop.nowNanos;
                }
                return remainingQuanta[shard] > 0;
              }));
    }
    steppingTasks.get(shard).setRunningStep(step);
    steppingTasks.get(shard).schedule();
  }

  private ShardScheduler.Task startBusyTask() {
    ShardScheduler.Task task =
        scheduler.createTask(
            () -> {
              loop.nowNanos += 1_000_000;
              return true;
            });
    task.schedule();
    return task;
  }

  private void runUntil(long endNanos) {
    while (loop.nowNanos < endNanos) {
      loop.tasks.remove().run();
    }
  }

  /** A loop whose clock advances only when a task says so. */
  private static final class ManualLoop implements EventLoop {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    long nowNanos;

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public Timer scheduleRepeating(Duration period, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }
  }
}
