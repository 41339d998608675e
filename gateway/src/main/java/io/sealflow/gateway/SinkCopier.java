package io.sealflow.gateway;

import io.sealflow.client.Cursor;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.format.DecimalNotation;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;

/** Copies a limited number of a sink's records to JSON Lines, and tracks the cursor after them. */
public final class SinkCopier {

  private final SinkConsumer consumer;
  private final OutputStream output;
  private final long maxRecordCount;
  private final boolean includesCursors;
  private final DecimalNotation decimals;
  private long recordCount;
  private Cursor cursor;

  /** With {@code includesCursors}, each line holds a record and the cursor after it. */
  public SinkCopier(
      SinkConsumer consumer,
      OutputStream output,
      long maxRecordCount,
      boolean includesCursors,
      DecimalNotation decimals) {
    this.decimals = decimals;
    this.consumer = consumer;
    this.output = output;
    this.maxRecordCount = maxRecordCount;
    this.includesCursors = includesCursors;
    cursor = consumer.getCursor();
  }

  /** Waits briefly for records, and writes and flushes them. Not after {@link #isAtLimit}. */
  public void copyBatches() throws IOException, InterruptedException {
    copyBatches(FormattedBatch.POLL_TIMEOUT);
  }

  /** As {@link #copyBatches()}, but waits {@code timeout} for the first record. */
  public void copyBatches(Duration timeout) throws IOException, InterruptedException {
    List<FormattedBatch> batches =
        FormattedBatch.pollBatches(
            consumer, timeout, maxRecordCount - recordCount, includesCursors, decimals);
    for (FormattedBatch batch : batches) {
      output.write(batch.text());
      recordCount += batch.rowCount();
    }
    output.flush();
    cursor = isAtLimit() ? batches.getLast().getCursor() : consumer.getCursor();
  }

  public boolean isAtLimit() {
    return recordCount >= maxRecordCount;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public Cursor getCursor() {
    return cursor;
  }
}
