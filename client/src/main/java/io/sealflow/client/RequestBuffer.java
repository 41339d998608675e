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

  /** Single sends reserve this much at a time, so that they rarely take the client's lock. */
  private static final long MIN_RESERVATION_BYTES = 8 << 10;

  /** Other producers release memory without notifying this buffer. */
  private static final long MEMORY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final BufferMemory memory;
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

  /** The bytes of the unacknowledged events, and those of them that {@link #rows} collects. */
  private long usedBytes;

  private long collectedBytes;

  /** What this holds of {@link #memory}; at least {@link #usedBytes}. */
  private long reservedBytes;

  private int callCount;
  private int flushCount;
  private @Nullable ProducerException failure;

  /** Must be called on the event loop, whose thread this buffer never blocks. */
  RequestBuffer(
      Source source,
      ProducerOptions options,
      long nextSequence,
      BufferMemory memory,
      BooleanSupplier isCallbackThread,
      Runnable onRequestsAvailable) {
    this.isCallbackThread = isCallbackThread;
    this.memory = options.hasMemoryLimit() ? memory : new BufferMemory(Long.MAX_VALUE);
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
    long byteCount = EventsRequest.estimateRowBytes(values);
    try {
      waitForCapacity(1, byteCount);
      sequence = assignSequences(requestedSequence, 1);
      rowBytes = EventShapes.checkValues(schema, values);
      row = EventShapes.convertTimestamps(source, values);
    } catch (ProducerException error) {
      releaseUnusedBytes();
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
    usedBytes += byteCount;
    collectedBytes += byteCount;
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
      long byteCount = EventsRequest.estimateBatchBytes(normalized);
      synchronized (this) {
        long firstSequence = admitBatch(requestedSequence, sequences, batch.rowCount(), byteCount);
        EventsRequest request =
            new EventsRequest(normalized, rowBytes, firstSequence, sequences, future, List.of());
        request.bufferedBytes = byteCount;
        usedBytes += byteCount;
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
      waitForCapacity(-Math.max(options.maxBufferedEvents(), MAX_COLLECTED_ROWS), 0);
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

  /** Frees the capacity of {@code request}, if it still holds any. */
  synchronized void releaseRequest(ProducerRequest request) {
    bufferedWeight -= request.getWeight();
    if (request instanceof EventsRequest events) {
      usedBytes -= events.bufferedBytes;
      events.bufferedBytes = 0;
      releaseUnusedBytes();
    }
    notifyAll();
  }

  /** Makes all later calls fail with the first such {@code error}. */
  synchronized void close(ProducerException error) {
    failure = failure == null ? error : failure;
    releaseUnusedBytes();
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
      var unused = admitBatch(requestedSequence, sequences, batch.rowCount(), 0);
      throw error;
    }
  }

  /** Waits for capacity, and returns the first sequence number of the batch. */
  private synchronized long admitBatch(
      long requestedSequence, long @Nullable [] sequences, int rowCount, long byteCount) {
    waitForCapacity(rowCount, byteCount);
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
  private void waitForCapacity(long weight, long byteCount) {
    long remainingNanos = mayBlock() ? options.timeout().toNanos() : 0;
    while (failure == null) {
      boolean isFull = bufferedWeight > 0 && bufferedWeight + weight > options.maxBufferedEvents();
      if (!isFull && reserveBytes(byteCount)) {
        return;
      }
      if (remainingNanos <= 0) {
        throw new ProducerException(
            ProducerException.Code.BUFFER_FULL,
            isFull
                ? "%d events are unacknowledged, and maxBufferedEvents is %d"
                    .formatted(bufferedWeight, options.maxBufferedEvents())
                : "the unacknowledged events of this client's producers fill their share of the heap");
      }
      long startNanos = System.nanoTime();
      try {
        TimeUnit.NANOSECONDS.timedWait(
            this, isFull ? remainingNanos : Math.min(remainingNanos, MEMORY_POLL_NANOS));
        remainingNanos -= System.nanoTime() - startNanos;
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        remainingNanos = 0;
      }
    }
    throw failure;
  }

  /** Returns whether the reservation covers {@code byteCount} further bytes. */
  private boolean reserveBytes(long byteCount) {
    long missingBytes = usedBytes + byteCount - reservedBytes;
    if (missingBytes <= 0) {
      return true;
    }
    long addedBytes = Math.max(missingBytes, MIN_RESERVATION_BYTES);
    boolean isReserved = memory.reserveBytes(addedBytes, usedBytes == 0);
    reservedBytes += isReserved ? addedBytes : 0;
    return isReserved;
  }

  /** A closed buffer needs none, because its session drops all requests. */
  private void releaseUnusedBytes() {
    long keptBytes = failure == null ? usedBytes : 0;
    memory.releaseBytes(reservedBytes - keptBytes);
    reservedBytes = keptBytes;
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
      EventsRequest request =
          new EventsRequest(rows.build(), maxRowBytes, sequences[0], sequences, null, rowFutures);
      request.bufferedBytes = collectedBytes;
      collectedBytes = 0;
      requests.add(request);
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
