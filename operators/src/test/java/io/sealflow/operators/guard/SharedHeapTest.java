package io.sealflow.operators.guard;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Callbacks of several workers in one process allocate without bound at the same time. */
class SharedHeapTest {
  private static final int THREAD_COUNT = 5;
  private static final int ROUND_COUNT = 4;

  /** Prints the number of callbacks that have failed as poison records. */
  static final class Workers {
    private static final CallbackPolicy POLICY =
        new CallbackPolicy(Duration.ofMinutes(10), List.of(), null, _ -> {});
    private static final Phaser ROUNDS = new Phaser(THREAD_COUNT);
    private static final AtomicInteger POISON_COUNT = new AtomicInteger();

    public static void main(String[] arguments) throws InterruptedException {
      Thread.setDefaultUncaughtExceptionHandler((_, _) -> Runtime.getRuntime().halt(1));
      // Loads the classes of a failure while the heap has space.
      runCallback(
          () -> {
            throw new OutOfMemoryError();
          });
      POISON_COUNT.set(0);
      List<Thread> threads =
          Stream.generate(() -> Thread.ofPlatform().start(Workers::runRounds))
              .limit(THREAD_COUNT)
              .toList();
      for (Thread thread : threads) {
        thread.join();
      }
      System.out.print(POISON_COUNT);
    }

    private static void runRounds() {
      CallbackMonitor.getCurrent();
      for (int round = 0; round < ROUND_COUNT; round++) {
        ROUNDS.arriveAndAwaitAdvance();
        runCallback(Workers::allocateForever);
      }
    }

    private static void runCallback(Runnable callback) {
      try {
        CallbackMonitor.runGuarded(POLICY, null, "subject", "a record", callback);
      } catch (PoisonRecordException _) {
        POISON_COUNT.incrementAndGet();
      }
    }

    private static void allocateForever() {
      List<long[]> arrays = new ArrayList<>();
      while (arrays.add(new long[1000])) {
        AbortPoints.poll();
      }
    }
  }

  @Test
  void everyCallbackFailsAndTheProcessContinues() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-Xmn128m",
                "-XX:+UseSerialGC",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                Workers.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo(String.valueOf(THREAD_COUNT * ROUND_COUNT));
    assertThat(process.waitFor()).isZero();
  }
}
