package io.sealflow.gateway;

import io.sealflow.api.Schema;
import io.sealflow.client.ConsumerException;
import io.sealflow.client.Cursor;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.format.DecimalNotation;
import io.sealflow.gateway.format.JsonLinesWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The first {@code rowCount} records of {@code batch}, as JSON Lines in UTF-8. */
public record FormattedBatch(SinkBatch batch, int rowCount, byte[] text) {
  public static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final int MAX_BATCH_COUNT =
      2 * Math.min(16, Runtime.getRuntime().availableProcessors());
  private static final int ESTIMATED_BYTES_PER_FIELD = 32;

  /** No further batch is added to those of one call once their field names exceed this. */
  private static final long MAX_NAME_BYTES = 16 << 20;

  /** Returns a lower bound of a record's text, which repeats the names of all fields. */
  public static int computeMinRowBytes(Schema schema) {
    return schema.getNames().stream().mapToInt(name -> name.length() + "\"\":0,".length()).sum();
  }

  /**
   * Waits {@code timeout} for a batch, and formats it and those that follow without a wait, in
   * parallel.
   *
   * @param includesCursors whether each line holds a record and the cursor after it
   */
  public static List<FormattedBatch> pollBatches(
      SinkConsumer consumer,
      Duration timeout,
      long maxRowCount,
      boolean includesCursors,
      DecimalNotation decimals)
      throws InterruptedException {
    List<Supplier<FormattedBatch>> tasks = new ArrayList<>();
    long rowBytes = computeMinRowBytes(consumer.getSchema());
    for (long remaining = maxRowCount;
        remaining > 0
            && tasks.size() < MAX_BATCH_COUNT
            && (maxRowCount - remaining) * rowBytes < MAX_NAME_BYTES; ) {
      SinkBatch batch = tasks.isEmpty() ? consumer.poll(timeout) : pollAvailableBatch(consumer);
      if (batch == null) {
        break;
      }
      int rowCount = (int) Math.min(batch.getRowCount(), remaining);
      tasks.add(() -> formatBatch(batch, rowCount, includesCursors, decimals));
      remaining -= rowCount;
    }
    return tasks.parallelStream().map(Supplier::get).toList();
  }

  /** Returns the cursor after the formatted records. */
  public Cursor getCursor() {
    return batch.getCursorAfter(rowCount - 1);
  }

  /** Leaves a failure to the next poll, which repeats it, so that earlier records are delivered. */
  private static @Nullable SinkBatch pollAvailableBatch(SinkConsumer consumer)
      throws InterruptedException {
    try {
      return consumer.poll(Duration.ZERO);
    } catch (ConsumerException expired) {
      return null;
    }
  }

  private static FormattedBatch formatBatch(
      SinkBatch batch, int rowCount, boolean includesCursors, DecimalNotation decimals) {
    Schema schema = batch.getSchema();
    int rowBytes = Math.max(computeMinRowBytes(schema), schema.size() * ESTIMATED_BYTES_PER_FIELD);
    ByteArrayOutputStream text = new ByteArrayOutputStream(rowCount * rowBytes);
    try (JsonLinesWriter writer = new JsonLinesWriter(text, schema, decimals)) {
      for (int row = 0; row < rowCount; row++) {
        if (includesCursors) {
          writer.writeRowWithCursor(
              batch.getExactRows(), row, batch.getCursorAfter(row).toString());
        } else {
          writer.writeRow(batch.getExactRows(), row);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new FormattedBatch(batch, rowCount, text.toByteArray());
  }
}
