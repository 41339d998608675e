package io.sealflow.cli.run;

import io.sealflow.gateway.format.ParsedRows;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Holds parsed records until their target exists. Parsing during the start of a cluster also lets
 * the JIT compiler finish with the parser.
 */
final class ReadAheadBuffer implements Consumer<ParsedRows> {
  /** A rejection with the longest reason. */
  private static final long REJECTION_BYTES = 1024;

  private final CompletableFuture<? extends Consumer<ParsedRows>> target;
  private final long maxBytes;
  private final Queue<ParsedRows> batches = new ArrayDeque<>();
  private long byteCount;

  ReadAheadBuffer(CompletableFuture<? extends Consumer<ParsedRows>> target, long maxBytes) {
    this.target = target;
    this.maxBytes = maxBytes;
  }

  @Override
  public void accept(ParsedRows rows) {
    batches.add(rows);
    byteCount += estimateBytes(rows);
    if (target.isDone() || byteCount >= maxBytes) {
      flush();
    }
  }

  private static long estimateBytes(ParsedRows rows) {
    return rows.getRetainedBytes()
        + (long) Long.BYTES * rows.lines().length
        + REJECTION_BYTES * (rows.rejections().size() + rows.surplusRows().size());
  }

  /** Waits for the target, and passes all records to it. */
  void flush() {
    Consumer<ParsedRows> consumer = target.join();
    while (!batches.isEmpty()) {
      consumer.accept(batches.remove());
    }
  }
}
