package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bounded hand-over from callers' threads to the event loop. It numbers the events, and
 * collects single events in columns.
 */
final class RequestBuffer {
  /** Selects the number after the highest one so far. */
  static final long NEXT_SEQUENCE = Long.MIN_VALUE;

  private static final int MAX_COLLECTED_ROWS = 4096;
  private static final long MAX_COLLECTED_BYTES = 4 << 20;

  private final Source source;
  private final Schema schema;
  private final ProducerOptions options;
  private final Runnable onRequestsAvailable;
  private final BooleanSupplier isCallbackThread;
  private final Thread loopThread = Thread.currentThread();
  private List<ProducerRequest> requests = new ArrayList<>();
  private final BatchBuilder rows;
  private List<CompletableFuture<Long>> rowFutures = new ArrayList<>();
  private long[] rowSequences = new long[16];
  private int maxRowBytes;
  private long nextSequence;
  private long bufferedWeight;
  private int callCount;
  private int flushCount;
  private @Nullable ProducerException failure;

  /** Must be called on the event loop, whose thread this buffer never blocks. */
  RequestBuffer(
      Source source,
      ProducerOptions options,
      long nextSequence,
      BooleanSupplier isCallbackThread,
      Runnable onRequestsAvailable) {
    this.isCallbackThread = isCallbackThread;
    this.source = source;
    schema = source.schema();
    this.options = options;
    this.nextSequence = nextSequence;
    this.onRequestsAvailable = onRequestsAvailable;
    rows = new BatchBuilder(schema);
  }

  synchronized CompletableFuture<Long> addRow(
      long requestedSequence, List<? extends @Nullable Object> values) {
    long sequence;
    int rowBytes;
    List<? extends @Nullable Object> row;
    try {
      waitForCapacity(1);
      sequence = assignSequences(requestedSequence, 1);
      rowBytes = EventShapes.checkValues(schema, values);
      row = EventShapes.convertTimestamps(source, values);
    } catch (ProducerException error) {
      return CompletableFuture.failedFuture(error);
    }
    int rowCount = rows.getRowCount();
    if (rowCount > 0
        && (sequence <= rowSequences[rowCount - 1]
            || rowCount >= MAX_COLLECTED_ROWS
            || (long) rowCount * Math.max(maxRowBytes, rowBytes) > MAX_COLLECTED_BYTES)) {
      finishRows();
    }
    if (rows.getRowCount() == rowSequences.length) {
      rowSequences = Arrays.copyOf(rowSequences, 2 * rowSequences.length);
    }
    rowSequences[rows.getRowCount()] = sequence;
    rows.addRow(row);
    maxRowBytes = Math.max(maxRowBytes, rowBytes);
    CompletableFuture<Long> future = new CompletableFuture<>();
    rowFutures.add(future);
    signal(1);
    return future;
  }

  CompletableFuture<SendResult> addBatch(
      long requestedSequence, long @Nullable [] sequences, Batch batch) {
    return addBatch(requestedSequence, sequences, batch, null);
  }

  /** Adds a batch; {@code sequences}, if present, starts with {@code requestedSequence}. */
  CompletableFuture<SendResult> addBatch(
      long requestedSequence,
      long @Nullable [] sequences,
      Batch batch,
      @Nullable BitSet predictedLateRows) {
    if (batch.rowCount() == 0) {
      return addEmptyBatch();
    }
    CompletableFuture<SendResult> future = new CompletableFuture<>();
    try {
      int rowBytes = checkBatch(requestedSequence, sequences, batch);
      Batch normalized = EventShapes.normalizeColumns(schema, batch);
      // Outside the lock and the event loop, which bounds the rate of all producers of a client.
      long[] rowHashes = RowDigests.hashRows(schema, normalized);
      synchronized (this) {
        long firstSequence = admitBatch(requestedSequence, sequences, batch.rowCount());
        EventsRequest request =
            new EventsRequest(normalized, rowBytes, firstSequence, sequences, future, List.of());
        request.rowHashes = rowHashes;
        request.predictedLateRows = predictedLateRows;
        addRequest(request);
      }
    } catch (ProducerException error) {
      future.completeExceptionally(error);
    }
    return future;
  }

  CompletableFuture<Void> addSeal(SealMap region) {
    return addSealRequest(new SealRequest(region, false));
  }

  CompletableFuture<Void> addFlush() {
    return addSealRequest(new SealRequest(SealMap.EMPTY, true));
  }

  /** Seals have room of their own, so that events never block the marks that would free them. */
  private synchronized CompletableFuture<Void> addSealRequest(SealRequest request) {
    try {
      waitForCapacity(-Math.max(options.maxBufferedEvents(), MAX_COLLECTED_ROWS));
      addRequest(request);
      flushCount += request.isFlush ? 1 : 0;
    } catch (ProducerException error) {
      request.fail(error);
    }
    return request.future;
  }

  /** Removes and returns the waiting requests, in call order. */
  synchronized List<ProducerRequest> takeRequests() {
    if (callCount == 0) {
      return List.of();
    }
    finishRows();
    List<ProducerRequest> taken = requests;
    requests = new ArrayList<>();
    callCount = 0;
    flushCount = 0;
    return taken;
  }

  /** Returns the number of calls since the last {@link #takeRequests}, without flushes. */
  synchronized int getCallCount() {
    return callCount - flushCount;
  }

  /** Returns whether the first waiting call has sent a batch. */
  synchronized boolean hasBatch() {
    return !requests.isEmpty()
        && requests.get(0) instanceof EventsRequest events
        && !events.hasSingleSends();
  }

  synchronized void releaseWeight(long weight) {
    bufferedWeight -= weight;
    notifyAll();
  }

  /** Makes all later calls fail with the first such {@code error}. */
  synchronized void close(ProducerException error) {
    failure = failure == null ? error : failure;
    notifyAll();
  }

  synchronized boolean isClosed() {
    return failure != null;
  }

  /** Returns false on the threads that acknowledge events and complete their futures. */
  boolean mayBlock() {
    return !isLoopThread() && !isCallbackThread.getAsBoolean();
  }

  boolean isLoopThread() {
    return loopThread.equals(Thread.currentThread());
  }

  private synchronized CompletableFuture<SendResult> addEmptyBatch() {
    SendResult result = new SendResult(nextSequence, nextSequence - 1, List.of());
    return addFlush().thenApply(unused -> result);
  }

  /** As {@link EventShapes#checkBatch}. A batch that fails the check uses its sequence numbers. */
  private int checkBatch(long requestedSequence, long @Nullable [] sequences, Batch batch) {
    try {
      return EventShapes.checkBatch(schema, batch);
    } catch (ProducerException error) {
      var unused = admitBatch(requestedSequence, sequences, batch.rowCount());
      throw error;
    }
  }

  /** Waits for capacity, and returns the first sequence number of the batch. */
  private synchronized long admitBatch(
      long requestedSequence, long @Nullable [] sequences, int rowCount) {
    waitForCapacity(rowCount);
    return assignSequences(
        requestedSequence,
        sequences == null ? rowCount : sequences[rowCount - 1] - sequences[0] + 1);
  }

  private long assignSequences(long requestedSequence, long count) {
    long firstSequence = requestedSequence == NEXT_SEQUENCE ? nextSequence : requestedSequence;
    if (firstSequence + count <= firstSequence) {
      throw new IllegalArgumentException("sequence numbers from " + firstSequence + " overflow");
    }
    nextSequence = Math.max(nextSequence, firstSequence + count);
    return firstSequence;
  }

  /** A request that exceeds the whole buffer is admitted when the buffer is empty. */
  private void waitForCapacity(long weight) {
    long remainingNanos = mayBlock() ? options.timeout().toNanos() : 0;
    while (failure == null
        && bufferedWeight > 0
        && bufferedWeight + weight > options.maxBufferedEvents()) {
      if (remainingNanos <= 0) {
        throw new ProducerException(
            ProducerException.Code.BUFFER_FULL,
            "%d events are unacknowledged, and maxBufferedEvents is %d"
                .formatted(bufferedWeight, options.maxBufferedEvents()));
      }
      long startNanos = System.nanoTime();
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        remainingNanos -= System.nanoTime() - startNanos;
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        remainingNanos = 0;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void addRequest(ProducerRequest request) {
    finishRows();
    requests.add(request);
    signal(request.getWeight());
  }

  private void finishRows() {
    int rowCount = rows.getRowCount();
    if (rowCount > 0) {
      long[] sequences = Arrays.copyOf(rowSequences, rowCount);
      requests.add(
          new EventsRequest(rows.build(), maxRowBytes, sequences[0], sequences, null, rowFutures));
      rowFutures = new ArrayList<>(rowCount);
      maxRowBytes = 0;
    }
  }

  private void signal(int weight) {
    bufferedWeight += weight;
    if (callCount++ == 0) {
      onRequestsAvailable.run();
    }
  }
}
