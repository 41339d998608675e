package io.sealflow.gateway;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.EarlierDefinition;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.SendResult;
import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.ParsedRows;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends parsed records through a producer, several batches at a time. The record on line n has the
 * sequence number {@code firstSequence + n - 1}, so sending an input again is a retry.
 */
public final class RecordSender implements Consumer<ParsedRows> {
  /** Receives, on the sending thread, each record that is not saved. */
  public interface RejectionListener {
    /** {@code values} is null for a malformed record. */
    void onRejected(Rejection rejection, @Nullable List<@Nullable Object> values);
  }

  /** Sends rows with one ascending sequence number each, as {@link Producer#sendBatch} does. */
  public interface BatchSender {
    CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch);
  }

  private record PendingBatch(ParsedRows rows, CompletableFuture<SendResult> result) {}

  private final Producer producer;
  private final BatchSender sender;
  private final long firstSequence;
  private final long previousLastSequence;
  private final RejectionListener listener;
  private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
  private long legacySequenceCount;
  private long endSequence = Long.MAX_VALUE;
  private long skippedLineCount;
  private long incompleteLine = Long.MAX_VALUE;
  private long lastLine;
  private long lastInvalidLine = -1;
  private long savedCount;
  private long duplicateCount;
  private boolean hasConflict;
  private boolean hasUnknownOutcome;
  private boolean requiresValidHeader;
  private boolean isInputImmutable;

  public RecordSender(Producer producer, long firstSequence, RejectionListener listener) {
    this(producer, producer::sendParsedBatch, firstSequence, listener);
  }

  /** Sends through {@code sender}, which passes the rows on to {@code producer}. */
  public RecordSender(
      Producer producer, BatchSender sender, long firstSequence, RejectionListener listener) {
    this.producer = producer;
    this.sender = sender;
    this.firstSequence = firstSequence;
    this.listener = listener;
    previousLastSequence = producer.getLastSavedSequence();
  }

  /**
   * Accepts CSV rows with empty surplus cells, which earlier releases saved, under the sequence
   * numbers below {@code sequenceCount}.
   */
  public void allowEmptySurplusCells(long sequenceCount) {
    legacySequenceCount = sequenceCount;
  }

  /** Rejects the lines from {@code sequence} on, whose numbers other events have taken. */
  public void setEndSequence(long sequence) {
    endSequence = sequence;
  }

  /**
   * Makes an invalid CSV header throw {@link InputFormatException} at an unused sequence number.
   */
  public void setRequiresValidHeader(boolean isRequired) {
    requiresValidHeader = isRequired;
  }

  /** Declares that each retry has the text that was first sent under its sequence number. */
  public void setInputImmutable(boolean isImmutable) {
    isInputImmutable = isImmutable;
  }

  /** Ignores the first {@code lineCount} lines. The next one then counts as line 1. */
  public void setSkippedLineCount(long lineCount) {
    skippedLineCount = lineCount;
  }

  /**
   * Rejects a record from {@code line} on, counted after the skipped ones, unless it is a retry.
   */
  public void setIncompleteLine(long line) {
    incompleteLine = Math.max(line, previousLastSequence - firstSequence + 2);
  }

  @Override
  public void accept(ParsedRows input) {
    ParsedRows parsed = input.skipLines(skippedLineCount);
    if (requiresValidHeader
        && parsed.headerViolation() != null
        && parsed.rejections().stream()
            .anyMatch(row -> getSequence(row.line()) > previousLastSequence)) {
      throw new InputFormatException(parsed.headerViolation());
    }
    ParsedRows rows =
        parsed
            .rejectSurplusRowsAfter(legacySequenceCount - firstSequence)
            .rejectRowsAfter(
                endSequence - firstSequence,
                "the line was malformed when this input was first sent; send it in a file of its own")
            .rejectRowsAfter(
                incompleteLine - 1,
                "the line was incomplete; it is sent with the file's next lines");
    rows = isInputImmutable ? rejectFormerMisspellings(rows) : rows;
    rows.rejections().forEach(this::handleMalformedRecord);
    if (rows.batch().rowCount() > 0) {
      long[] sequences = Arrays.stream(rows.lines()).map(this::getSequence).toArray();
      lastLine = Math.max(lastLine, rows.lines()[sequences.length - 1]);
      CompletableFuture<SendResult> result = sender.sendBatch(sequences, rows.batch());
      pendingBatches.add(new PendingBatch(rows, result));
      if (result.isCompletedExceptionally()) {
        // Throws, because a later batch would turn this one's sequence numbers into a gap.
        awaitOutcomes();
      }
    }
    collectOutcomes();
  }

  /** Reports the outcomes that have arrived, and returns whether none is outstanding. */
  public boolean collectOutcomes() {
    while (!pendingBatches.isEmpty() && pendingBatches.element().result.isDone()) {
      completeBatch(pendingBatches.remove());
    }
    return pendingBatches.isEmpty();
  }

  /** Waits until every record so far is saved or reported. */
  public void awaitOutcomes() {
    if (!pendingBatches.isEmpty()) {
      // Retries no longer wait for later ones. A failure also fails the batches.
      var _ = producer.flush();
    }
    while (!pendingBatches.isEmpty()) {
      completeBatch(pendingBatches.remove());
    }
  }

  /** Returns the sequence number after that of the last record. */
  public long getNextSequence() {
    return getSequence(lastLine + 1);
  }

  /** Returns whether the last record was rejected as invalid. */
  public boolean isLastRecordInvalid() {
    return lastInvalidLine == lastLine;
  }

  /** Returns the count of records that this sender has saved. */
  public long getSavedCount() {
    return savedCount;
  }

  /** Returns the count of records whose sequence number had been used before. */
  public long getDuplicateCount() {
    return duplicateCount;
  }

  /** Returns whether a record so far is saved, or may be so because its outcome is unknown. */
  public boolean mayHaveSavedRecord() {
    return savedCount + duplicateCount > 0 || hasUnknownOutcome;
  }

  /** Returns whether a rejection so far, or a record near it, differs from the saved event. */
  public boolean hasConflict() {
    return hasConflict;
  }

  private long getSequence(long line) {
    return Math.addExact(firstSequence, line - 1);
  }

  /** Immutable input counts as saved unless its values show a forgotten gap, but keys do not. */
  private ParsedRows rejectFormerMisspellings(ParsedRows rows) {
    String reason =
        "a key of this record was a misspelling by the source's definition when it was first sent, and that outcome is no longer remembered";
    return rows.rejectRows(
        rows.formerMisspellings().stream()
            .filter(this::mayBeForgottenGap)
            .map(
                row ->
                    new Rejection(
                        row.line(), ProducerException.Code.OUTCOME_UNKNOWN.name(), reason))
            .distinct()
            .toList());
  }

  private boolean mayBeForgottenGap(ParsedRows.FormerMisspelling row) {
    long sequence = getSequence(row.line());
    EarlierDefinition earlier =
        sequence <= previousLastSequence ? producer.findEarlierDefinition(sequence) : null;
    return earlier != null
        && earlier.outcome() == EarlierDefinition.Outcome.UNKNOWN
        && row.absentField() < earlier.schema().size()
        && row.addedField() >= earlier.schema().size();
  }

  private void completeBatch(PendingBatch pending) {
    long[] lines = pending.rows.lines();
    List<SendResult.Refusal> refusals = pending.result.join().refusals();
    int retryCount = 0;
    while (retryCount < lines.length && getSequence(lines[retryCount]) <= previousLastSequence) {
      retryCount++;
    }
    duplicateCount += retryCount;
    savedCount += lines.length - retryCount;
    for (SendResult.Refusal refusal : refusals) {
      if (refusal.row() < retryCount) {
        duplicateCount--;
      } else {
        savedCount--;
      }
      hasConflict |= refusal.isConflict();
      reportRejection(
          new Rejection(lines[refusal.row()], refusal.code().name(), refusal.message()),
          pending.rows.batch().getRow(refusal.row()));
    }
  }

  /** A retry that is malformed by the present definition may have been saved by an earlier one. */
  private void handleMalformedRecord(Rejection rejection) {
    long sequence = getSequence(rejection.line());
    EarlierDefinition earlier =
        sequence <= previousLastSequence && sequence < endSequence
            ? producer.findEarlierDefinition(sequence)
            : null;
    // An earlier release may have accepted the text, too.
    boolean isSaved =
        sequence <= previousLastSequence
            && sequence < endSequence
            && producer.isRangeSaved(sequence, sequence);
    boolean isDefinitionIrrelevant =
        earlier == null
            || rejection.code().equals(ProducerException.Code.OUTCOME_UNKNOWN.name())
            || earlier.outcome() == EarlierDefinition.Outcome.NOT_SAVED
            || (!earlier.hasOtherFormats()
                && earlier.schema().size() == producer.getSchema().size());
    if (isDefinitionIrrelevant && !isSaved) {
      reportRejection(rejection, null);
    } else if (isDefinitionIrrelevant && !isInputImmutable) {
      String reason =
          "an event is already saved under sequence number %d, and cannot be compared with this record, which is malformed: %s"
              .formatted(sequence, rejection.reason());
      reportRejection(
          new Rejection(rejection.line(), ProducerException.Code.OUTCOME_UNKNOWN.name(), reason),
          null);
    } else if (isDefinitionIrrelevant
        || requireNonNull(earlier).outcome() == EarlierDefinition.Outcome.SAVED) {
      lastLine = Math.max(lastLine, rejection.line());
      duplicateCount++;
    } else {
      String reason =
          "sequence number %d was used under an earlier definition of the source, and repeating cannot tell whether this record was saved. Now it is malformed: %s"
              .formatted(sequence, rejection.reason());
      reportRejection(
          new Rejection(rejection.line(), ProducerException.Code.OUTCOME_UNKNOWN.name(), reason),
          null);
    }
  }

  private void reportRejection(Rejection rejection, @Nullable List<@Nullable Object> values) {
    lastLine = Math.max(lastLine, rejection.line());
    if (rejection.code().equals(ProducerException.Code.INVALID_EVENT.name())) {
      lastInvalidLine = Math.max(lastInvalidLine, rejection.line());
    }
    hasUnknownOutcome |= rejection.code().equals(ProducerException.Code.OUTCOME_UNKNOWN.name());
    listener.onRejected(rejection, values);
  }
}
