package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestBufferTest {
  private static final Schema SCHEMA = Schema.of(Field.of("text", FieldType.STRING));

  private static final int MEMORY_BYTES = 1 << 20;
  private static final String TEXT = "x".repeat(10_000);

  private final BufferMemory memory = new BufferMemory(MEMORY_BYTES);
  private final RequestBuffer buffer = createBuffer(8);

  @Test
  void numbersTheEventsOfBlockedThreadsWithoutGapsAndWithinTheLimit() {
    for (int thread = 0; thread < 4; thread++) {
      startThread(
          () -> {
            for (int event = 0; event < 500; event++) {
              buffer.addRow(RequestBuffer.NEXT_SEQUENCE, List.of("event"));
            }
          });
    }
    long nextSequence = 0;
    while (nextSequence < 2000) {
      long firstSequence = nextSequence;
      List<ProducerRequest> requests = buffer.takeRequests();
      for (ProducerRequest request : requests) {
        for (int row = 0; row < request.getWeight(); row++) {
          assertThat(((EventsRequest) request).getSequence(row)).isEqualTo(nextSequence++);
        }
      }
      assertThat(nextSequence - firstSequence).isLessThanOrEqualTo(8);
      requests.forEach(buffer::releaseRequest);
      Thread.yield();
    }
  }

  @Test
  void admitsSealsWhenFullAndFailsBlockedSendsWhenClosed() {
    buffer.addBatch(0, null, Batch.of(9, Column.ofStrings(new long[9], new String[] {"a"})));
    assertThat(buffer.addSeal(SealMap.FULL)).isNotDone();
    CompletableFuture<Long> blocked =
        CompletableFuture.supplyAsync(() -> buffer.addRow(9, List.of("b")), this::startThread)
            .thenCompose(future -> future);
    buffer.close(new ProducerException(ProducerException.Code.PRODUCER_FENCED, "replaced"));
    assertThatThrownBy(blocked::join).hasMessageContaining("PRODUCER_FENCED");
  }

  @Test
  void refusesMalformedColumnsBeforeTheyReachTheEventLoop() {
    assertRefused(Column.ofStrings(new long[] {1}, new String[] {"a"}), "outside 0 to 0");
    assertRefused(Column.ofStrings(new long[0], new String[] {"a"}), "fewer than 1 rows");
    assertRefused(Column.ofStrings(new long[1], new String[1]), "holds null");
    assertRefused(Column.of(FieldType.INT64, new long[1]), "its column is int64");
    assertThat(buffer.takeRequests()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producersOfAClientShareItsMemory(boolean sendsBatches) {
    List<RequestBuffer> buffers = Stream.generate(() -> createBuffer(1000)).limit(200).toList();
    int[] eventCounts = buffers.stream().mapToInt(each -> fillBuffer(each, sendsBatches)).toArray();

    assertThat(IntStream.of(eventCounts).sum() * Character.BYTES * TEXT.length())
        .isBetween(MEMORY_BYTES / 2, MEMORY_BYTES + 2 * TEXT.length());
    assertThat(eventCounts[1]).as("events beside a stalled producer").isOne();
    assertThat(buffers.get(199).addSeal(SealMap.FULL)).isNotDone();

    ProducerException error =
        new ProducerException(ProducerException.Code.OUTCOME_UNKNOWN, "closed");
    buffers.stream().skip(1).forEach(each -> each.close(error));
    buffers.get(0).takeRequests().forEach(buffers.get(0)::releaseRequest);
    assertThat(fillBuffer(buffers.get(0), sendsBatches)).isEqualTo(eventCounts[0]);
  }

  @Test
  void producerWithoutMemoryLimitIsLimitedOnlyByItsEventCount() {
    ProducerOptions options = ProducerOptions.of("source", "name").withMaxBufferedEvents(1000);

    assertThat(fillBuffer(createBuffer(options.withoutMemoryLimit()), true)).isEqualTo(1000);
    assertThat(fillBuffer(createBuffer(options), true)).isBetween(2, MEMORY_BYTES / TEXT.length());
  }

  @Test
  void blockedSendContinuesWhenAnotherProducerReleasesMemory() {
    buffer.addRow(0, List.of("x".repeat(MEMORY_BYTES)));
    RequestBuffer other = createBuffer(8);
    Thread sender = new Thread(() -> other.addRow(0, List.of(TEXT)));
    sender.start();
    while (sender.getState() != Thread.State.TIMED_WAITING) {
      assertThat(sender.isAlive()).isTrue();
      Thread.yield();
    }

    buffer.takeRequests().forEach(buffer::releaseRequest);

    assertThatCode(sender::join).doesNotThrowAnyException();
    assertThat(other.takeRequests()).hasSize(1);
  }

  /**
   * Returns the count of events that {@code target} accepts on its event loop, which never waits.
   */
  private static int fillBuffer(RequestBuffer target, boolean sendsBatches) {
    Batch batch = Batch.of(1, Column.ofStrings(new long[1], new String[] {TEXT}));
    for (int count = 0; ; count++) {
      CompletableFuture<?> result =
          sendsBatches
              ? target.addBatch(RequestBuffer.NEXT_SEQUENCE, null, batch)
              : target.addRow(RequestBuffer.NEXT_SEQUENCE, List.of(TEXT));
      if (result.isDone()) {
        assertThatThrownBy(result::join).hasMessageContaining("BUFFER_FULL");
        return count;
      }
    }
  }

  private RequestBuffer createBuffer(int maxEventCount) {
    return createBuffer(ProducerOptions.of("source", "name").withMaxBufferedEvents(maxEventCount));
  }

  private RequestBuffer createBuffer(ProducerOptions options) {
    return new RequestBuffer(
        new Source("source", SCHEMA, null, List.of(), Source.NO_TIMEOUT, Map.of(), 0),
        options,
        0,
        memory,
        () -> false,
        () -> {});
  }

  private void assertRefused(Column column, String expectedMessage) {
    assertThatThrownBy(buffer.addBatch(0, null, Batch.of(1, column))::join)
        .hasMessageContainingAll("INVALID_EVENT", expectedMessage);
  }

  private void startThread(Runnable task) {
    new Thread(task).start();
  }
}
