package io.sealflow.client;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.EventRules;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides the outcome of each event and appends the entries. Deduplication comes before the
 * lateness check, and refusals are logged, so that a retry gets the original outcome.
 */
final class EntryAssembler {
  private static final int MAX_ENTRY_ROWS = 8192;
  private static final int MAX_ENTRY_BYTES = 4 << 20;

  private final Source source;
  private final LogWriter writer;
  private final boolean isInputImmutable;
  private final DigestRecorder digests;
  private final RetryComparison comparison = new RetryComparison();

  /** The state after the last appended entry. */
  private ProducerState state;

  // The entry under construction.
  private final List<Batch> parts = new ArrayList<>();
  private final List<Long> refusedSequences = new ArrayList<>();
  private final List<Long> skippedRanges = new ArrayList<>();
  private long firstSequence;
  private long lastSequence;
  private int rowCount;
  private long byteCount;

  EntryAssembler(Source source, LogWriter writer, ProducerState state, boolean isInputImmutable) {
    this.isInputImmutable = isInputImmutable;
    this.source = source;
    this.writer = writer;
    this.state = state;
    digests = new DigestRecorder(state);
    lastSequence = state.lastSequence();
  }

  /** Adds as many of the request's remaining rows as fit into one entry. */
  void addRows(EventsRequest request) {
    int remainingCount = request.batch.rowCount() - request.nextRow;
    if (request.getSequence(request.nextRow) <= lastSequence) {
      resolveRetries(request);
      return;
    }
    int count =
        Math.max(
            1,
            Math.min(
                remainingCount, Math.min(MAX_ENTRY_ROWS, MAX_ENTRY_BYTES / request.maxRowBytes)));
    long addedBytes = (long) count * request.maxRowBytes;
    if (rowCount + count > MAX_ENTRY_ROWS || byteCount + addedBytes > MAX_ENTRY_BYTES) {
      finishEntry();
    }
    int fromRow = request.nextRow;
    int toRow = fromRow + count;
    firstSequence = rowCount == 0 ? request.getSequence(fromRow) : firstSequence;
    recordGaps(request, fromRow, toRow);
    parts.add(selectAcceptedRows(request, fromRow, toRow));
    rowCount += count;
    byteCount += addedBytes;
    request.nextRow = toRow;
  }

  /** Appends a mark for the part of {@code region} that is not sealed yet. */
  void addMark(SealMap region) {
    if (!state.marks().covers(region)) {
      finishEntry();
      appendEntry(new LogEntry.Mark(region.omitKnown(state.marks())));
    }
  }

  /** Returns what the appended entries have sealed. */
  SealMap getMarks() {
    return state.marks();
  }

  /** Appends the digests of the events so far, so that later sessions can compare retries. */
  void addDigests() {
    appendDigests(Integer.MAX_VALUE);
  }

  /** Appends those of the producer's first events, in case that it crashes without a flush. */
  void addLeadingDigests() {
    if (state.digests().size() == 0 && digests.size() >= EventDigests.LEADING_COUNT) {
      appendDigests(EventDigests.LEADING_COUNT);
    }
  }

  /** Returns the offset after the entries that decide everything added so far. */
  long getEndOffset() {
    return writer.getNextOffset() + (rowCount > 0 ? 1 : 0);
  }

  void finishEntry() {
    if (rowCount == 0) {
      return;
    }
    byte[] batch = BatchCodec.encode(BatchBuilder.concatenate(parts));
    appendEntry(
        new LogEntry.Events(
            firstSequence, lastSequence, toArray(refusedSequences), toArray(skippedRanges), batch));
    parts.clear();
    refusedSequences.clear();
    skippedRanges.clear();
    rowCount = 0;
    byteCount = 0;
  }

  private static long[] toArray(List<Long> sequences) {
    long[] array = new long[sequences.size()];
    Arrays.setAll(array, sequences::get);
    return array;
  }

  private void appendDigests(int maxCount) {
    finishEntry();
    if (digests.size() > 0) {
      appendEntry(new LogEntry.Digests(digests.takePoints(maxCount)));
    }
  }

  private void appendEntry(LogEntry entry) {
    state = state.apply(entry);
    writer.append(entry);
  }

  private void recordGaps(EventsRequest request, int fromRow, int toRow) {
    long endSequence = request.getSequence(toRow - 1);
    for (int row = fromRow; row < toRow && endSequence - lastSequence != toRow - row; row++) {
      long sequence = request.getSequence(row);
      if (sequence - 1 > lastSequence) {
        skippedRanges.add(lastSequence + 1);
        skippedRanges.add(sequence - 1);
      }
      lastSequence = sequence;
    }
    lastSequence = endSequence;
  }

  private Batch selectAcceptedRows(EventsRequest request, int fromRow, int toRow) {
    long[] rowDigests = request.getDigests(source.schema());
    if (isAcceptable(request.batch, fromRow, toRow)) {
      digests.addEvents(request, rowDigests, fromRow, toRow);
      return request.batch.slice(fromRow, toRow);
    }
    int[] acceptedRows = new int[toRow - fromRow];
    int acceptedCount = 0;
    for (int row = fromRow; row < toRow; row++) {
      if (refuseIfInvalid(request, row)) {
        refusedSequences.add(request.getSequence(row));
      } else if (isSealed(request.batch, row)) {
        request.refuseRow(row, Code.WINDOW_SEALED, describeSealedRow(request.batch, row));
        refusedSequences.add(request.getSequence(row));
      } else {
        acceptedRows[acceptedCount++] = row;
        digests.addEvents(request, rowDigests, row, row + 1);
      }
    }
    return request.batch.gather(acceptedRows, 0, acceptedCount);
  }

  private boolean isAcceptable(Batch batch, int fromRow, int toRow) {
    Schema schema = source.schema();
    for (int index = 0; index < schema.size(); index++) {
      Column column = batch.getColumn(index);
      if (EventRules.findInvalidRow(schema.getField(index), column, fromRow, toRow) < toRow) {
        return false;
      }
    }
    return findSealedRow(batch, fromRow, toRow) == toRow;
  }

  /** Resolves the rows whose sequence numbers have been used, which precede all others. */
  private void resolveRetries(EventsRequest request) {
    addDigests();
    IntStream.Builder savedRows = IntStream.builder();
    while (request.nextRow < request.batch.rowCount()
        && request.getSequence(request.nextRow) <= lastSequence) {
      int row = request.nextRow++;
      int refusalCount = request.refusals.size();
      resolveRetry(request, row);
      if (request.refusals.size() == refusalCount) {
        savedRows.add(row);
      }
    }
    comparison.refuseConflicts(
        state.digests(), request, request.getDigests(source.schema()), savedRows.build().toArray());
    request.refusals.sort(Comparator.comparingInt(SendResult.Refusal::row));
  }

  private void resolveRetry(EventsRequest request, int row) {
    if (refuseIfInvalid(request, row)) {
      return;
    }
    long sequence = request.getSequence(row);
    boolean sealed = isSealed(request.batch, row);
    if (state.skipped().contains(sequence)) {
      request.refuseRow(
          row,
          Code.INVALID_EVENT,
          "sequence number %d was skipped, and %d has been sent since"
              .formatted(sequence, lastSequence));
    } else if (state.refused().contains(sequence) && sealed) {
      request.refuseRow(row, Code.WINDOW_SEALED, describeSealedRow(request.batch, row));
    } else if (state.refused().contains(sequence)) {
      request.refuseRow(
          row,
          Code.INVALID_EVENT,
          "sequence number %d was refused; send a corrected event with a new number"
              .formatted(sequence));
    } else if ((sealed || !isInputImmutable) && state.refused().isForgotten(sequence)) {
      request.refuseRow(
          row,
          Code.OUTCOME_UNKNOWN,
          "it is no longer known whether sequence number %d was saved or refused"
              .formatted(sequence));
    } else if (!isInputImmutable && state.skipped().isForgotten(sequence)) {
      request.refuseRow(
          row,
          Code.OUTCOME_UNKNOWN,
          "it is no longer known whether sequence number %d was saved or skipped"
              .formatted(sequence));
    }
  }

  private boolean refuseIfInvalid(EventsRequest request, int row) {
    for (int index = 0; index < source.schema().size(); index++) {
      Field field = source.schema().getField(index);
      Column column = request.batch.getColumn(index);
      if (EventRules.findInvalidRow(field, column, row, row + 1) == row) {
        request.refuseRow(
            row, Code.INVALID_EVENT, EventRules.describeInvalidRow(field, column, row));
        return true;
      }
    }
    return false;
  }

  private boolean isSealed(Batch batch, int row) {
    return findSealedRow(batch, row, row + 1) == row;
  }

  private int findSealedRow(Batch batch, int fromRow, int toRow) {
    SealSpec seal = source.seal();
    return seal == null
        ? toRow
        : EventRules.findSealedRow(seal, state.marks(), batch::getColumn, fromRow, toRow);
  }

  private String describeSealedRow(Batch batch, int row) {
    return EventRules.describeSealedRow(source, state.marks(), batch::getColumn, row);
  }
}
