package io.sealflow.cli.backtest;

import io.sealflow.engine.parallel.Delivery;
import io.sealflow.engine.parallel.ParallelPipeline;
import io.sealflow.protocol.batch.EncodedBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates archived objects in parallel, and returns their rows in order. The rows can have any
 * multiple of the archived size, so an object is evaluated in spans, while the limit allows.
 */
final class EvaluationQueue implements AutoCloseable {
  /** Each thread keeps an evaluator with the arrays of a span. */
  private static final long MIN_BYTES_PER_THREAD = 4 << 20;

  /** The rows of a span should take at most one part in this many of the limit. */
  private static final int SPAN_DIVISOR = 8;

  private static final class Evaluation {
    final Queue<List<Delivery.Rows>> spans = new ArrayDeque<>();
    final CompletableFuture<Long> eventCount = new CompletableFuture<>();
  }

  private final long maxBytes;
  private final ExecutorService threads;
  private final Queue<Evaluation> evaluations = new ArrayDeque<>();

  /** The size of the queued spans, and the estimate for those that are being evaluated. */
  private long usedBytes;

  /** The most bytes that any span has had for each event; negative before the first span. */
  private long maxEventBytes = -1;

  EvaluationQueue(int maxThreadCount, long maxBytes) {
    this.maxBytes = maxBytes;
    threads =
        Executors.newFixedThreadPool(
            Math.clamp(maxBytes / MIN_BYTES_PER_THREAD, 1, maxThreadCount));
  }

  /** Objects start in the order of these calls, so the first one always has a thread. */
  synchronized void addObject(
      Supplier<List<byte[]>> batches, Function<List<byte[]>, List<Delivery.Rows>> evaluator) {
    Evaluation evaluation = new Evaluation();
    evaluations.add(evaluation);
    var unused =
        CompletableFuture.supplyAsync(
                () -> evaluateSpans(evaluation, batches.get(), evaluator), threads)
            .whenComplete((count, failure) -> completeEvaluation(evaluation, count, failure));
  }

  /** Passes all rows of the first object to {@code target}, and returns its event count. */
  long removeObject(Consumer<List<Delivery.Rows>> target) {
    for (List<Delivery.Rows> span; (span = takeSpan()) != null; ) {
      target.accept(span);
    }
    synchronized (this) {
      notifyAll();
      return evaluations.remove().eventCount.join();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  /** The spans depend only on the object, because their bounds affect the order of rows. */
  private long evaluateSpans(
      Evaluation evaluation,
      List<byte[]> batches,
      Function<List<byte[]>, List<Delivery.Rows>> evaluator) {
    long eventCount = 0;
    long targetRowCount = 1;
    for (int start = 0, end = 0; start < batches.size(); start = end) {
      long rowCount = 0;
      while (end < batches.size() && rowCount < targetRowCount) {
        rowCount += EncodedBatch.readRowCount(batches.get(end++));
      }
      long reservedBytes = reserveBytes(evaluation, rowCount);
      List<Delivery.Rows> span = evaluator.apply(batches.subList(start, end));
      long eventBytes = Math.ceilDiv(sumBytes(span), Math.max(1, rowCount));
      addSpan(evaluation, span, reservedBytes, eventBytes);
      eventCount += rowCount;
      targetRowCount =
          Math.clamp(
              maxBytes / SPAN_DIVISOR / Math.max(1, eventBytes),
              1,
              ParallelPipeline.SPAN_ROW_COUNT);
    }
    return eventCount;
  }

  /** The span that the reader needs next exceeds the limit if necessary. */
  private synchronized long reserveBytes(Evaluation evaluation, long rowCount) {
    waitUntil(
        () ->
            usedBytes + estimateBytes(rowCount) <= maxBytes
                || (evaluation.equals(evaluations.peek()) && evaluation.spans.isEmpty()));
    long byteCount = estimateBytes(rowCount);
    usedBytes += byteCount;
    return byteCount;
  }

  private long estimateBytes(long rowCount) {
    return maxEventBytes < 0 ? maxBytes : rowCount * maxEventBytes;
  }

  private synchronized void addSpan(
      Evaluation evaluation, List<Delivery.Rows> span, long reservedBytes, long eventBytes) {
    evaluation.spans.add(span);
    usedBytes += sumBytes(span) - reservedBytes;
    maxEventBytes = Math.max(maxEventBytes, eventBytes);
    notifyAll();
  }

  private synchronized void completeEvaluation(
      Evaluation evaluation, @Nullable Long eventCount, @Nullable Throwable failure) {
    if (failure == null) {
      evaluation.eventCount.complete(eventCount);
    } else {
      evaluation.eventCount.completeExceptionally(failure);
    }
    notifyAll();
  }

  /** Returns null at the end of the first object. */
  private synchronized @Nullable List<Delivery.Rows> takeSpan() {
    Evaluation first = evaluations.element();
    waitUntil(() -> !first.spans.isEmpty() || first.eventCount.isDone());
    List<Delivery.Rows> span = first.spans.poll();
    usedBytes -= span == null ? 0 : sumBytes(span);
    notifyAll();
    return span;
  }

  private synchronized void waitUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the backtest was interrupted");
    }
  }

  private static long sumBytes(List<Delivery.Rows> span) {
    return span.stream().mapToLong(rows -> rows.batch().length).sum();
  }
}
