package io.sealflow.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class OperationPoolTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

  private final AtomicLong clockNanos = new AtomicLong();
  private final OperationPool pool =
      new OperationPool(Thread.ofVirtual().factory(), IDLE_TIMEOUT, clockNanos::get);

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void writeThatPeerDoesNotReadFailsAndFreesItsThread() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
      Semaphore events = new Semaphore(0);
      CompletableFuture<Boolean> result =
          pool.submitTask(
              () -> {
                events.release();
                try (OutputStream output = socket.getOutputStream()) {
                  while (true) {
                    output.write(new byte[1 << 20]);
                  }
                } finally {
                  events.release();
                }
              });
      events.acquireUninterruptibly();

      advanceClock(IDLE_TIMEOUT.plusNanos(1));

      assertThatThrownBy(result::join).hasCauseInstanceOf(TimeoutException.class);
      events.acquireUninterruptibly();
    }
  }

  @Test
  void queuedOperationFailsIfAllThreadsIgnoreInterrupts() {
    Semaphore started = new Semaphore(0);
    Semaphore resumed = new Semaphore(0);
    List<CompletableFuture<Boolean>> results =
        Stream.generate(
                () ->
                    pool.submitTask(
                        () -> {
                          started.release();
                          resumed.acquireUninterruptibly();
                          return true;
                        }))
            .limit(OperationPool.THREAD_COUNT + 1)
            .toList();
    started.acquireUninterruptibly(OperationPool.THREAD_COUNT);

    advanceClock(IDLE_TIMEOUT.plusNanos(1));

    assertThat(results)
        .allSatisfy(
            result -> assertThatThrownBy(result::join).hasCauseInstanceOf(TimeoutException.class));
    resumed.release(OperationPool.THREAD_COUNT);
  }

  @Test
  void operationThatProgressesOutlastsTimeout() {
    CompletableFuture<Boolean> result =
        pool.submitTask(
            () -> {
              for (int index = 0; index < 10; index++) {
                advanceClock(IDLE_TIMEOUT);
                pool.recordProgress();
              }
              return true;
            });

    assertThat(result.join()).isTrue();
  }

  private void advanceClock(Duration duration) {
    clockNanos.addAndGet(duration.toNanos());
    pool.cancelIdleOperations();
  }
}
