package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.client.SendResult.Refusal;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.batch.ValueRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** At least one row, with strictly ascending sequence numbers: a batch, or single sends. */
final class EventsRequest extends ProducerRequest {
  /** A request without its rows, with the future of a batch and a caller's callback. */
  private static final int FIXED_BYTES = 512;

  /** The future of a single send, with a caller's callback. */
  private static final int ROW_FUTURE_BYTES = 128;

  /** The sequence number, the hash and the digest of a row. */
  private static final int ROW_BYTES = 3 * Long.BYTES;

  private static final int STRING_OVERHEAD_BYTES = 48;

  /** What the request holds of the client's {@link BufferMemory}. */
  long bufferedBytes;

  /** Has no columns after {@link #releaseRows}. */
  Batch batch;

  /** The event times that automatic seals follow, if they do. */
  @Nullable Column eventTimes;

  /** Add to {@link #refusals} just before the completion, so that pending requests stay small. */
  final List<Runnable> deferredOutcomes = new ArrayList<>(0);

  /** What the request holds of the client's {@link ReplayMemory} in place of its weight, or 0. */
  long reservedBytes;

  /** An upper bound of the encoded size of any row. */
  final int maxRowBytes;

  /** In row order once the request completes. */
  final List<Refusal> refusals = new ArrayList<>(0);

  /** The first row that is not yet in the log. */
  int nextRow;

  /** The runs of retries whose comparison waits for later requests. */
  int pendingRunCount;

  /** Whether an entry holds some of the rows. */
  boolean hasNewRows;

  /** The result of {@link RowDigests#hashRows}, if the caller's thread has computed it. */
  long @Nullable [] rowHashes;

  /** See {@link Producer#sendParsedBatch(long[], Batch, BitSet)}. */
  @Nullable BitSet predictedLateRows;

  private final long firstSequence;
  private final long @Nullable [] sequences;
  private final @Nullable CompletableFuture<SendResult> batchFuture;
  private final List<CompletableFuture<Long>> rowFutures;
  private @Nullable Long minTime;
  private long @Nullable [] digests;

  /**
   * Creates a request with either {@code batchFuture} or one future for each row.
   *
   * @param sequences null if they are consecutive from {@code firstSequence}
   */
  EventsRequest(
      Batch batch,
      int maxRowBytes,
      long firstSequence,
      long @Nullable [] sequences,
      @Nullable CompletableFuture<SendResult> batchFuture,
      List<CompletableFuture<Long>> rowFutures) {
    this.batch = batch;
    this.maxRowBytes = maxRowBytes;
    this.firstSequence = firstSequence;
    this.sequences = sequences;
    this.batchFuture = batchFuture;
    this.rowFutures = rowFutures;
  }

  /** Returns about how much memory the request for {@code batch} retains. */
  static long estimateBatchBytes(Batch batch) {
    long byteCount = FIXED_BYTES + (long) ROW_BYTES * batch.rowCount();
    for (Column column : batch.columns()) {
      byteCount += (Long.BYTES + 1L) * batch.rowCount();
      for (String text : column.dictionary()) {
        byteCount += estimateStringBytes(text);
      }
    }
    return byteCount;
  }

  /** Returns about how much memory the single send of {@code values} retains. */
  static long estimateRowBytes(List<? extends @Nullable Object> values) {
    long byteCount = ROW_FUTURE_BYTES + ROW_BYTES + (Long.BYTES + 1L) * values.size();
    for (Object value : values) {
      byteCount += value instanceof String text ? estimateStringBytes(text) : 0;
    }
    return byteCount;
  }

  private static long estimateStringBytes(String text) {
    return STRING_OVERHEAD_BYTES + (long) Character.BYTES * text.length();
  }

  long getSequence(int row) {
    return sequences == null ? firstSequence + row : sequences[row];
  }

  long getMinTime(int timeField) {
    if (minTime == null) {
      Column times = batch.getColumn(timeField);
      minTime =
          Timestamps.toMillis(times.type(), ValueRange.of(times.values(), batch.rowCount()).min());
    }
    return minTime;
  }

  long[] getDigests(Schema schema) {
    if (digests == null) {
      long[] hashes = rowHashes != null ? rowHashes : RowDigests.hashRows(schema, batch);
      digests = RowDigests.convertToDigests(hashes, this);
    }
    return digests;
  }

  boolean hasSingleSends() {
    return batchFuture == null;
  }

  /** Returns about how much memory the request retains after {@link #releaseRows}. */
  long estimateReleasedBytes() {
    long rowBytes =
        (hasSingleSends() ? ROW_FUTURE_BYTES : 0L)
            + (sequences == null ? 0 : Long.BYTES)
            + (eventTimes == null ? 0 : Long.BYTES);
    return FIXED_BYTES * ((long) pendingRunCount + refusals.size()) + rowBytes * batch.rowCount();
  }

  /** Drops the values of a request whose rows have all been compared or appended. */
  void releaseRows() {
    batch = Batch.of(batch.rowCount());
    rowHashes = null;
    digests = null;
  }

  void refuseRow(int row, ProducerException.Code code, String message) {
    refusals.add(new Refusal(row, getSequence(row), code, message));
  }

  @Override
  int getWeight() {
    return reservedBytes > 0 ? 0 : batch.rowCount();
  }

  @Override
  boolean isDecided() {
    return pendingRunCount == 0;
  }

  @Override
  void complete() {
    refusals.sort(Comparator.comparingInt(Refusal::row));
    if (batchFuture != null) {
      batchFuture.complete(
          new SendResult(firstSequence, getSequence(batch.rowCount() - 1), refusals));
    }
    int refusalIndex = 0;
    for (int row = 0; row < rowFutures.size(); row++) {
      if (refusalIndex < refusals.size() && refusals.get(refusalIndex).row() == row) {
        Refusal refusal = refusals.get(refusalIndex++);
        rowFutures
            .get(row)
            .completeExceptionally(new ProducerException(refusal.code(), refusal.message()));
      } else {
        rowFutures.get(row).complete(getSequence(row));
      }
    }
  }

  @Override
  void fail(ProducerException error) {
    if (batchFuture != null) {
      batchFuture.completeExceptionally(error);
    }
    rowFutures.forEach(future -> future.completeExceptionally(error));
  }
}
