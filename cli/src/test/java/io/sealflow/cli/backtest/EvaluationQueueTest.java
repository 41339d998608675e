package io.sealflow.cli.backtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.engine.parallel.Delivery;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EvaluationQueueTest {
  private static final long MAX_BYTES = 16 << 20;
  private static final int OBJECT_COUNT = 8;
  private static final int BATCH_ROW_COUNT = 10;
  private static final byte[] EVALUATED_BATCH = new byte[1 << 20];
  private static final List<byte[]> BATCHES =
      Collections.nCopies(
          100,
          BatchCodec.encode(
              Batch.of(BATCH_ROW_COUNT, Column.of(FieldType.INT64, new long[BATCH_ROW_COUNT]))));

  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong maxHeldBytes = new AtomicLong();

  @Test
  void widenedRowsStayWithinTheLimitAndInOrder() {
    List<Integer> objects = new ArrayList<>();
    try (var queue = new EvaluationQueue(4, MAX_BYTES)) {
      addObjects(queue);
      for (int index = 0; index < OBJECT_COUNT; index++) {
        long eventCount =
            queue.removeObject(
                span -> {
                  heldBytes.addAndGet((long) -span.size() * EVALUATED_BATCH.length);
                  span.forEach(rows -> objects.add(rows.feed()));
                });
        assertThat(eventCount).isEqualTo((long) BATCHES.size() * BATCH_ROW_COUNT);
      }
    }

    assertThat(objects).hasSize(OBJECT_COUNT * BATCHES.size()).isSorted();
    assertThat(maxHeldBytes.get()).isLessThan(2 * MAX_BYTES);
  }

  @Test
  void failureReachesTheReaderAndEndsTheWaitingThreads() {
    try (var queue = new EvaluationQueue(4, MAX_BYTES)) {
      queue.addObject(
          () -> BATCHES,
          _ -> {
            throw new IllegalStateException("corrupt object");
          });
      addObjects(queue);

      assertThatThrownBy(() -> queue.removeObject(_ -> {})).hasRootCauseMessage("corrupt object");
    }
  }

  private void addObjects(EvaluationQueue queue) {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      Delivery.Rows rows = new Delivery.Rows(0, 0, index, EVALUATED_BATCH);
      queue.addObject(
          () -> BATCHES,
          batches -> {
            long byteCount = heldBytes.addAndGet((long) batches.size() * EVALUATED_BATCH.length);
            maxHeldBytes.accumulateAndGet(byteCount, Math::max);
            return Collections.nCopies(batches.size(), rows);
          });
    }
  }
}
