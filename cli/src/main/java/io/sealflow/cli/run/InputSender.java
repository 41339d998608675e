package io.sealflow.cli.run;

import io.sealflow.client.Producer;
import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.topology.Source;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends CSV or JSON Lines inputs, records their rejections and prints progress. Thread-safe. */
public final class InputSender {
  /** The unacknowledged events of a producer that has the process to itself. */
  public static final int MAX_BUFFERED_EVENTS = 1 << 20;

  private static final int MAX_BUFFERED_BYTES =
      (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final long PROGRESS_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  /** The outcome of the last record of a file. */
  public enum LastRecord {
    /** The file has no record, or nothing of it is saved and its last line may be incomplete. */
    ABSENT,
    VALID,
    INVALID
  }

  private final RejectionFile rejections;
  private final PrintWriter progress;
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final AtomicLong lastProgressNanos = new AtomicLong();
  private volatile int currentPartIndex;
  private volatile boolean hasConflict;
  private volatile boolean requiresValidHeader;
  private volatile boolean isInputImmutable;
  private volatile long legacySequenceCount;
  private volatile long endSequence = Long.MAX_VALUE;

  public InputSender(RejectionFile rejections, PrintWriter progress) {
    this.rejections = rejections;
    this.progress = progress;
  }

  /** As {@link RecordSender#allowEmptySurplusCells}, for all inputs. */
  public void allowEmptySurplusCells(long sequenceCount) {
    legacySequenceCount = sequenceCount;
  }

  /** As {@link RecordSender#setEndSequence}, for all inputs. */
  public void setEndSequence(long sequence) {
    endSequence = sequence;
  }

  /** As {@link RecordSender#setRequiresValidHeader}, for all inputs. */
  public void setRequiresValidHeader(boolean isRequired) {
    requiresValidHeader = isRequired;
  }

  /** As {@link RecordSender#setInputImmutable}, for all inputs. */
  public void setInputImmutable(boolean isImmutable) {
    isInputImmutable = isImmutable;
  }

  /** Sends all records, waits for their outcomes, and returns the next sequence number. */
  public long sendInput(
      String name,
      InputStream input,
      Producer producer,
      RecordSender.BatchSender batchSender,
      long firstSequence)
      throws IOException {
    RecordSender sender = createSender(name, 0, producer, limitBytes(batchSender), firstSequence);
    sendRecords(
        name,
        new IdlePollingStream(input, sender::collectOutcomes),
        getInputSchema(producer, firstSequence),
        CompletableFuture.completedFuture(sender),
        0);
    finishSender(sender);
    return sender.getNextSequence();
  }

  /**
   * As {@link #sendInput}, for consecutive files. It does not wait between files whose lines are
   * retries, because lines that share a checksum are compared only together.
   *
   * @return one outcome for each part of {@code selection}
   */
  public List<LastRecord> sendFiles(
      InputSelection selection,
      Producer producer,
      RecordSender.BatchSender batchSender,
      long firstSequence)
      throws IOException {
    List<InputSelection.Part> files = selection.parts();
    List<Supplier<LastRecord>> lastRecords = new ArrayList<>();
    RecordSender.BatchSender limited = limitBytes(batchSender);
    long lastUsedSequence = producer.getLastSavedSequence();
    Queue<RecordSender> unfinished = new ArrayDeque<>();
    long sequence = firstSequence;
    try {
      for (int index = 0; index < files.size(); index++) {
        InputSelection.Part part = files.get(index);
        String name = part.path().toString();
        RecordSender sender =
            createSender(name, part.skippedLineCount(), producer, limited, sequence);
        currentPartIndex = index;
        boolean isLastLineIncomplete =
            part.summary() != null && FilePrefixes.endsWithinLine(part.summary());
        InputSchema schema = getInputSchema(producer, sequence);
        if (isLastLineIncomplete) {
          sender.setIncompleteLine(
              LastRecordFinder.countEarlierLines(part.getFile(), schema)
                  + 1
                  - part.skippedLineCount());
        }
        boolean isLast = index == files.size() - 1;
        BooleanSupplier precedesRetry =
            () -> !isLast && sender.getNextSequence() <= lastUsedSequence;
        sendRecords(
            name,
            new IdlePollingStream(
                part.openStream(isLastLineIncomplete),
                () -> sender.collectOutcomes() || precedesRetry.getAsBoolean()),
            schema,
            CompletableFuture.completedFuture(sender),
            0);
        boolean hasRecords = sender.getNextSequence() > sequence;
        lastRecords.add(() -> hasRecords ? getLastRecord(part, sender) : LastRecord.ABSENT);
        sequence = sender.getNextSequence();
        unfinished.add(sender);
        while (!unfinished.isEmpty()
            && (!precedesRetry.getAsBoolean() || unfinished.element().collectOutcomes())) {
          finishSender(unfinished.remove());
        }
      }
    } catch (IOException | InputFormatException failure) {
      unfinished.forEach(this::finishSender);
      throw failure;
    }
    return lastRecords.stream().map(Supplier::get).toList();
  }

  /** Returns the index of the part that {@link #sendFiles} has started last. */
  public int getCurrentPartIndex() {
    return currentPartIndex;
  }

  private static LastRecord getLastRecord(InputSelection.Part part, RecordSender sender) {
    if (part.summary() != null
        && part.skippedLineCount() == 0
        && !sender.mayHaveSavedRecord()
        && !part.summary().getContents().endsWithLineBreak()) {
      return LastRecord.ABSENT;
    }
    return sender.isLastRecordInvalid() ? LastRecord.INVALID : LastRecord.VALID;
  }

  /**
   * Sends all records of a new producer, reading ahead before it is open. {@code fileCount} such
   * calls share the memory for that.
   */
  void sendFile(Path file, Source source, CompletableFuture<Producer> producer, int fileCount)
      throws IOException {
    String name = file.toString();
    CompletableFuture<RecordSender> sender =
        producer.thenApply(
            opened -> createSender(name, 0, opened, limitBytes(opened::sendParsedBatch), 0));
    sendRecords(
        name,
        InputFiles.openFile(file),
        RecordInput.getInputSchema(source),
        sender,
        MAX_BUFFERED_BYTES / fileCount);
    finishSender(sender.join());
  }

  private InputSchema getInputSchema(Producer producer, long firstSequence) {
    return RecordInput.getInputSchema(
        producer.getSource(),
        legacySequenceCount > 0,
        producer.findEarlierDefinition(firstSequence) != null);
  }

  private static RecordSender.BatchSender limitBytes(RecordSender.BatchSender batchSender) {
    return new ByteLimitedSender(batchSender, MAX_BUFFERED_BYTES);
  }

  private RecordSender createSender(
      String name,
      long skippedLineCount,
      Producer producer,
      RecordSender.BatchSender batchSender,
      long firstSequence) {
    RecordSender sender =
        new RecordSender(
            producer,
            batchSender,
            firstSequence,
            (rejection, _) ->
                rejections.addRejection(
                    name,
                    new Rejection(
                        skippedLineCount + rejection.line(),
                        rejection.code(),
                        rejection.reason())));
    sender.setSkippedLineCount(skippedLineCount);
    sender.allowEmptySurplusCells(legacySequenceCount);
    sender.setEndSequence(endSequence);
    sender.setRequiresValidHeader(requiresValidHeader);
    sender.setInputImmutable(isInputImmutable);
    return sender;
  }

  private void sendRecords(
      String name,
      InputStream input,
      InputSchema schema,
      CompletableFuture<RecordSender> sender,
      long readAheadBytes)
      throws IOException {
    ReadAheadBuffer buffer =
        new ReadAheadBuffer(
            sender.thenApply(
                target -> target.andThen(rows -> addProgress(rows.batch().rowCount()))),
            readAheadBytes);
    InputFormatException failure = null;
    try {
      RecordInput.readRecords(input, schema, buffer);
    } catch (InputFormatException exception) {
      failure = new InputFormatException(name + ": " + exception.getMessage(), exception);
    }
    buffer.flush();
    if (failure != null) {
      finishSender(sender.join());
      throw failure;
    }
  }

  private void finishSender(RecordSender sender) {
    sender.awaitOutcomes();
    savedCount.addAndGet(sender.getSavedCount());
    duplicateCount.addAndGet(sender.getDuplicateCount());
    if (sender.hasConflict()) {
      hasConflict = true;
    }
  }

  /** As {@link RecordSender#hasConflict}, for all calls of {@link #sendInput}. */
  public boolean hasConflict() {
    return hasConflict;
  }

  public long getSavedCount() {
    return savedCount.get();
  }

  public long getDuplicateCount() {
    return Math.max(0, duplicateCount.get());
  }

  /** Declares that all lines so far are sent again, and must not count a second time. */
  public void resetDuplicateCount() {
    duplicateCount.set(-savedCount.get());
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
