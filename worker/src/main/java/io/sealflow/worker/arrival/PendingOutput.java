package io.sealflow.worker.arrival;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.engine.Hashes;
import io.sealflow.protocol.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Output that is not known to be committed: the rows {@code from} to {@code to - 1} of a batch, or
 * the marker of {@code step} if that is not 0.
 *
 * @param rowBytes the memory that the batch retains, divided by its row count
 */
record PendingOutput(Batch batch, long[] hashes, int from, int to, long step, long rowBytes) {
  static PendingOutput ofRows(Batch rows) {
    Batch trimmed = BatchSizes.trimDictionaries(rows);
    long rowBytes =
        Math.ceilDiv(BatchSizes.getRetainedBytes(trimmed), Math.max(1, rows.rowCount()));
    return new PendingOutput(trimmed, Hashes.hashRows(trimmed), 0, rows.rowCount(), 0, rowBytes);
  }

  static PendingOutput ofMarker(long step) {
    return new PendingOutput(Batch.of(0), new long[0], 0, 0, step, 0);
  }

  static PendingOutput ofEntry(LogEntry entry) {
    return entry instanceof LogEntry.StepComplete marker
        ? ofMarker(marker.step())
        : ofRows(BatchCodec.decode(((LogEntry.Rows) entry).batch()));
  }

  boolean isMarker() {
    return step != 0;
  }

  /** Returns the number of rows, or 1 for a marker. */
  int getCount() {
    return isMarker() ? 1 : to - from;
  }

  long getBytes() {
    return rowBytes * (to - from);
  }

  long getHashSum() {
    return Arrays.stream(hashes, from, to).sum();
  }

  PendingOutput getRange(int newFrom, int newTo) {
    return new PendingOutput(batch, hashes, newFrom, newTo, step, rowBytes);
  }

  LogEntry toEntry() {
    return isMarker()
        ? new LogEntry.StepComplete(step)
        : new LogEntry.Rows(BatchCodec.encode(batch.slice(from, to)));
  }

  byte[] encodeHashes() {
    ByteBuffer bytes = ByteBuffer.allocate((to - from) * Long.BYTES);
    bytes.asLongBuffer().put(hashes, from, to - from);
    return bytes.array();
  }
}
