package io.sealflow.logclient.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.LogMessages.WindowProbe;
import io.sealflow.protocol.log.LogMessages.WindowProbeReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections that always have data share one link with an unbounded FIFO queue. */
class SendWindowTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final long LINK_BYTES_PER_MILLISECOND = 5_000;
  private static final int APPEND_BYTES = 8 << 10;
  private static final int TICK_MILLIS = 50;

  private record Connection(SendWindow window, int writerCount, int clockOffsetMillis) {}

  private record Reply(Connection connection, WindowProbe probe, long arrivalNanos) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Connection> connections = new ArrayList<>();
  private final ArrayDeque<Reply> replies = new ArrayDeque<>();
  private long nowNanos;
  private long linkIdleNanos;
  private long latencyMillis = 2;
  private long maxQueueMillis;
  private long confirmedBytes;

  @ParameterizedTest
  @CsvSource({"1, 50, 1000", "6, 50, 1000", "6, 1000, 1000", "40, 50, 2000", "40, 1000, 2000"})
  void queueStaysShortUnderLastingOverload(
      int connectionCount, int maxClockOffsetMillis, int queueLimitMillis) {
    addConnections(connectionCount, maxClockOffsetMillis);
    runLink(30);

    runLink(600);

    assertThat(maxQueueMillis).isLessThan(queueLimitMillis);
    assertThat(confirmedBytes).isGreaterThan(600_000 * LINK_BYTES_PER_MILLISECOND * 95 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1200, 4000})
  void linkIsFilledAfterItsLatencyHasRisen(int raisedMillis) {
    addConnections(6, TICK_MILLIS);
    runLink(15);
    latencyMillis = raisedMillis;
    runLink(120);

    runLink(60);

    assertThat(maxQueueMillis).isLessThan(1000 + raisedMillis);
    assertThat(confirmedBytes).isGreaterThan(60_000 * LINK_BYTES_PER_MILLISECOND * 75 / 100);
  }

  @Test
  void queueIsShortAfterTheLatencyHasFallenAgain() {
    addConnections(6, TICK_MILLIS);
    runLink(15);
    latencyMillis = 2000;
    runLink(60);
    latencyMillis = 2;
    runLink(60);

    runLink(60);

    assertThat(maxQueueMillis).isLessThan(1000);
  }

  private void addConnections(int connectionCount, int maxClockOffsetMillis) {
    for (int index = 0; index < connectionCount; index++) {
      connections.add(
          new Connection(
              new SendWindow(256 << 10, 0),
              random.nextInt(1, 40),
              random.nextInt(maxClockOffsetMillis)));
    }
  }

  private void runLink(int secondCount) {
    maxQueueMillis = 0;
    confirmedBytes = -sumConfirmedBytes();
    for (int step = 0; step < secondCount * 1000; step++) {
      nowNanos += MILLISECOND_NANOS;
      while (!replies.isEmpty() && replies.getFirst().arrivalNanos <= nowNanos) {
        Reply reply = replies.removeFirst();
        Connection connection = reply.connection;
        connection.window.handleReply(
            new WindowProbeReply(reply.probe, 0, 0), connection.writerCount, 0, nowNanos);
      }
      connections.forEach(this::runConnection);
      maxQueueMillis = Math.max(maxQueueMillis, (linkIdleNanos - nowNanos) / MILLISECOND_NANOS);
    }
    confirmedBytes += sumConfirmedBytes();
  }

  private void runConnection(Connection connection) {
    long wallClockMillis = nowNanos / MILLISECOND_NANOS + connection.clockOffsetMillis;
    if (wallClockMillis % TICK_MILLIS == 0) {
      connection.window.handleTick(true, wallClockMillis, nowNanos);
      sendBytes(connection, 0);
    }
    while (connection.window.hasCapacity()) {
      sendBytes(connection, APPEND_BYTES);
    }
  }

  /** Sends {@code byteCount} bytes and a probe. */
  private void sendBytes(Connection connection, int byteCount) {
    connection.window.addSentBytes(byteCount);
    linkIdleNanos =
        Math.max(linkIdleNanos, nowNanos)
            + byteCount * MILLISECOND_NANOS / LINK_BYTES_PER_MILLISECOND;
    var probe = new WindowProbe(connection.window.getSentBytes(), nowNanos);
    replies.addLast(
        new Reply(connection, probe, linkIdleNanos + latencyMillis * MILLISECOND_NANOS));
  }

  private long sumConfirmedBytes() {
    return connections.stream()
        .mapToLong(connection -> connection.window.getConfirmedBytes())
        .sum();
  }
}
