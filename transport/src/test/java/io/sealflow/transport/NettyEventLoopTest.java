package io.sealflow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyEventLoopTest {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", failure::complete);

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(loop.getNettyLoop().isTerminated()).isTrue();
  }

  @Test
  void wakesUpForEveryTaskOfAnotherThread() {
    int[] count = {0};
    IntStream.range(0, 5000)
        .parallel()
        .forEach(
            ignored ->
                CompletableFuture.runAsync(() -> count[0]++, loop)
                    .orTimeout(30, TimeUnit.SECONDS)
                    .join());
    assertThat(count[0]).isEqualTo(5000);
  }

  @Test
  void flushesAChainOfTasksBeforeADueTimer() throws Exception {
    List<String> calls = new ArrayList<>();
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.schedule(Duration.ZERO, () -> result.complete(List.copyOf(calls)));
          loop.scheduleFlush(() -> calls.add("flush"));
          loop.execute(() -> calls.add("task"));
        });
    assertThat(result.get()).containsExactly("task", "flush");
  }

  @Test
  void servesTimersAndNettyBesideAnEndlessChainOfTasks() throws Exception {
    loop.execute(this::requeueTask);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.getNettyLoop()
        .execute(() -> loop.schedule(Duration.ofMillis(1), () -> result.complete(true)));
    assertThat(result.get()).isTrue();
  }

  @Test
  void reportsAFailedTaskAndContinues() throws Exception {
    IllegalStateException expected = new IllegalStateException();
    loop.execute(
        () -> {
          throw expected;
        });
    assertThat(failure.get()).isSameAs(expected);
    assertThat(CompletableFuture.supplyAsync(() -> 1, loop).get()).isEqualTo(1);
  }

  private void requeueTask() {
    loop.execute(this::requeueTask);
  }
}
