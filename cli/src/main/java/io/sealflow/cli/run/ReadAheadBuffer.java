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
  private final CompletableFuture<? extends Consumer<ParsedRows>> target;
  private final int maxRecordCount;
  private final Queue<ParsedRows> batches = new ArrayDeque<>();
  private long recordCount;

  ReadAheadBuffer(CompletableFuture<? extends Consumer<ParsedRows>> target, int maxRecordCount) {
    this.target = target;
    this.maxRecordCount = maxRecordCount;
  }

  @Override
  public void accept(ParsedRows rows) {
    batches.add(rows);
    recordCount += rows.lines().length + rows.rejections().size();
    if (target.isDone() || recordCount >= maxRecordCount) {
      flush();
    }
  }

  /** Waits for the target, and passes all records to it. */
  void flush() {
    Consumer<ParsedRows> consumer = target.join();
    while (!batches.isEmpty()) {
      consumer.accept(batches.remove());
    }
  }
}
