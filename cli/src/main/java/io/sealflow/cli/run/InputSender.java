package io.sealflow.cli.run;

import io.sealflow.client.Producer;
import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.protocol.topology.Source;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Sends CSV or JSON Lines inputs, records their rejections and prints progress. Thread-safe. */
public final class InputSender {
  /** The unacknowledged events of a producer that has the process to itself. */
  public static final int MAX_BUFFERED_EVENTS = 1 << 20;

  private static final int MAX_BUFFERED_BYTES =
      (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final long PROGRESS_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  private final RejectionFile rejections;
  private final PrintWriter progress;
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final AtomicLong lastProgressNanos = new AtomicLong();
  private volatile boolean hasConflict;

  public InputSender(RejectionFile rejections, PrintWriter progress) {
    this.rejections = rejections;
    this.progress = progress;
  }

  /** Sends all records, waits for their outcomes, and returns the next sequence number. */
  public long sendInput(
      String name,
      InputStream input,
      Producer producer,
      RecordSender.BatchSender batchSender,
      long firstSequence)
      throws IOException {
    RecordSender sender = createSender(name, producer, batchSender, firstSequence);
    sendRecords(
        name,
        new IdlePollingStream(input, sender::collectOutcomes),
        producer.getSource(),
        CompletableFuture.completedFuture(sender),
        0);
    if (sender.hasConflict()) {
      hasConflict = true;
    }
    return sender.getNextSequence();
  }

  /**
   * Sends all records of a new producer, reading up to {@code readAheadCount} before it is open.
   */
  void sendFile(Path file, Source source, CompletableFuture<Producer> producer, int readAheadCount)
      throws IOException {
    String name = file.toString();
    sendRecords(
        name,
        new FileInputStream(file.toFile()),
        source,
        producer.thenApply(opened -> createSender(name, opened, opened::sendParsedBatch, 0)),
        readAheadCount);
  }

  private RecordSender createSender(
      String name, Producer producer, RecordSender.BatchSender batchSender, long firstSequence) {
    return new RecordSender(
        producer,
        new ByteLimitedSender(batchSender, MAX_BUFFERED_BYTES),
        firstSequence,
        (rejection, _) -> rejections.addRejection(name, rejection));
  }

  private void sendRecords(
      String name,
      InputStream input,
      Source source,
      CompletableFuture<RecordSender> sender,
      int readAheadCount)
      throws IOException {
    ReadAheadBuffer buffer =
        new ReadAheadBuffer(
            sender.thenApply(
                target -> target.andThen(rows -> addProgress(rows.batch().rowCount()))),
            readAheadCount);
    InputFormatException failure = null;
    try {
      RecordInput.readRecords(input, RecordInput.getInputSchema(source), buffer);
    } catch (InputFormatException exception) {
      failure = new InputFormatException(name + ": " + exception.getMessage(), exception);
    }
    buffer.flush();
    sender.join().awaitOutcomes();
    if (failure != null) {
      throw failure;
    }
    savedCount.addAndGet(sender.join().getSavedCount());
    duplicateCount.addAndGet(sender.join().getDuplicateCount());
  }

  /** As {@link RecordSender#hasConflict}, for all calls of {@link #sendInput}. */
  public boolean hasConflict() {
    return hasConflict;
  }

  public long getSavedCount() {
    return savedCount.get();
  }

  public long getDuplicateCount() {
    return duplicateCount.get();
  }

  private void addProgress(int rowCount) {
    long totalCount = readCount.addAndGet(rowCount);
    long lastNanos = lastProgressNanos.get();
    long nowNanos = System.nanoTime();
    if (totalCount == rowCount) {
      lastProgressNanos.set(nowNanos);
    } else if (lastNanos != 0
        && nowNanos - lastNanos > PROGRESS_PERIOD_NANOS
        && lastProgressNanos.compareAndSet(lastNanos, nowNanos)) {
      progress.printf("%,d records read%n", totalCount);
    }
  }
}
