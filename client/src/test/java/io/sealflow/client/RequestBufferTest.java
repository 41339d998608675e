package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;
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
import org.junit.jupiter.api.Test;

class RequestBufferTest {
  private static final Schema SCHEMA = Schema.of(Field.of("text", FieldType.STRING));

  private final RequestBuffer buffer =
      new RequestBuffer(
          new Source("source", SCHEMA, null, List.of(), Source.NO_TIMEOUT, Map.of(), 0),
          ProducerOptions.of("source", "name").withMaxBufferedEvents(8),
          0,
          () -> false,
          () -> {});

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
      for (ProducerRequest request : buffer.takeRequests()) {
        for (int row = 0; row < request.getWeight(); row++) {
          assertThat(((EventsRequest) request).getSequence(row)).isEqualTo(nextSequence++);
        }
      }
      assertThat(nextSequence - firstSequence).isLessThanOrEqualTo(8);
      buffer.releaseWeight(nextSequence - firstSequence);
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

  private void assertRefused(Column column, String expectedMessage) {
    assertThatThrownBy(buffer.addBatch(0, null, Batch.of(1, column))::join)
        .hasMessageContainingAll("INVALID_EVENT", expectedMessage);
  }

  private void startThread(Runnable task) {
    new Thread(task).start();
  }
}
