package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.id.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Accumulates a sink's records. Each method returns all records so far. */
final class SinkRecords implements AutoCloseable {
  private final SinkConsumer consumer;
  private final Runnable exitCheck;
  private final List<List<Object>> records = new ArrayList<>();

  SinkRecords(SinkConsumer consumer) {
    this(consumer, () -> {});
  }

  /** {@code exitCheck} throws if a node has exited by itself. */
  SinkRecords(SinkConsumer consumer, Runnable exitCheck) {
    this.consumer = consumer;
    this.exitCheck = exitCheck;
  }

  List<List<Object>> readUpTo(List<LogPosition> ends) throws InterruptedException {
    return readUntil(() -> consumer.hasReached(ends));
  }

  List<List<Object>> readAtLeast(int recordCount) throws InterruptedException {
    return readUntil(() -> records.size() >= recordCount);
  }

  List<List<Object>> readFor(Duration duration) throws InterruptedException {
    long startNanos = System.nanoTime();
    return readUntil(() -> System.nanoTime() - startNanos > duration.toNanos());
  }

  @Override
  public void close() {
    consumer.close();
  }

  private List<List<Object>> readUntil(BooleanSupplier isDone) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!isDone.getAsBoolean()) {
      exitCheck.run();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the wait after %d records", records.size())
          .isLessThan(DeployedPipeline.TIMEOUT);
      SinkBatch batch = consumer.poll(Duration.ofMillis(20));
      for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
        records.add(batch.getRows().getRow(row));
      }
    }
    return records;
  }
}
