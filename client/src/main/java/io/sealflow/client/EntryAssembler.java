package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.log.EventRules;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RecentDigests;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides the outcome of each event and appends the entries. Deduplication comes before the
 * lateness check, and refusals are logged, so that a retry gets the original outcome.
 */
final class EntryAssembler {
  private static final int MAX_ENTRY_ROWS = 8192;
  private static final int MAX_ENTRY_BYTES = 4 << 20;

  private static final int MAX_UNCOMMITTED_ENTRY_COUNT =
      RecentDigests.MAX_UNCOMMITTED_COUNT / MAX_ENTRY_ROWS;

  private record UncommittedEntry(long offset, int rowCount) {}

  private final Source source;

  /** {@link #source} without its assigned field, which requests and digests lack. */
  private final Source sentSource;

  private final @Nullable TimeAssigner assigner;
  private final QuorumWriter writer;
  private final RetryResolver retries;
  private final ArrayDeque<UncommittedEntry> uncommittedEntries = new ArrayDeque<>();
  private int uncommittedRowCount;

  /** The encoded size of a row in the latest entry. */
  private long bytesPerRow = 1;

  /** The highest sequence number whose outcome the caller has got in this session. */
  private volatile long acknowledgedSequence = ProducerState.NO_SEQUENCE;

  /** The state after the last appended entry. */
  private ProducerState state;

  // The entry under construction.
  private final List<Batch> parts = new ArrayList<>();
  private final List<Long> refusedSequences = new ArrayList<>();
  private final List<Long> skippedRanges = new ArrayList<>();
  private DigestRecorder digests = new DigestRecorder();
  private long firstSequence;
  private long lastSequence;
  private int rowCount;
  private long byteCount;

  EntryAssembler(
      Source source,
      QuorumWriter writer,
      ProducerState state,
      RetryResolver retries,
      @Nullable TimeAssigner assigner) {
    this.assigner = assigner;
    sentSource = source.omitAssignedField();
    this.retries = retries;
    this.source = source;
    this.writer = writer;
    this.state = state;
    lastSequence = state.lastSequence();
  }

  /** Adds as many of the request's remaining rows as fit into one entry. */
  void addRows(EventsRequest request) {
    int remainingCount = request.batch.rowCount() - request.nextRow;
    if (request.getSequence(request.nextRow) <= lastSequence) {
      finishEntry();
      retries.addRetries(state, request);
      return;
    }
    retries.finishRetries();
    int sourceLimit = source.maxEntryRowCount();
    int rowLimit = sourceLimit == 0 ? getRowLimit() : Math.min(sourceLimit, getRowLimit());
    int count =
        Math.max(
            1, Math.min(remainingCount, Math.min(rowLimit, MAX_ENTRY_BYTES / request.maxRowBytes)));
    long addedBytes = (long) count * request.maxRowBytes;
    if (rowCount + count > rowLimit || byteCount + addedBytes > MAX_ENTRY_BYTES) {
      finishEntry();
    }
    int fromRow = request.nextRow;
    int toRow = fromRow + count;
    firstSequence = rowCount == 0 ? request.getSequence(fromRow) : firstSequence;
    if (request.hasSingleSends()) {
      for (int row = fromRow; row < toRow; row++) {
        digests.addRequestStart(request.getSequence(row));
      }
    } else if (!request.hasNewRows) {
      request.hasNewRows = true;
      digests.addRequestStart(request.getSequence(fromRow));
    }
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

  /**
   * Returns whether {@link #addRows} may add more. All uncommitted events must keep a digest each,
   * and later marks must not wait long behind them.
   */
  boolean canAddRows() {
    while (!uncommittedEntries.isEmpty()
        && uncommittedEntries.getFirst().offset < writer.getCommittedOffset()) {
      uncommittedRowCount -= uncommittedEntries.removeFirst().rowCount;
    }
    return uncommittedRowCount + rowCount <= (MAX_UNCOMMITTED_ENTRY_COUNT - 1) * getRowLimit();
  }

  /** Records that the caller has got the outcomes up to {@code sequence}. */
  void recordAcknowledgement(long sequence) {
    if (sequence > acknowledgedSequence) {
      acknowledgedSequence = sequence;
    }
  }

  /** May be called from any thread. */
  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  void appendAcknowledgement() {
    finishEntry();
    appendEntry(new LogEntry.Acknowledged(acknowledgedSequence));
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
    uncommittedEntries.add(new UncommittedEntry(writer.getNextOffset(), rowCount));
    uncommittedRowCount += rowCount;
    bytesPerRow = Math.max(1, batch.length / rowCount);
    appendEntry(
        new LogEntry.Events(
            firstSequence,
            lastSequence,
            toArray(refusedSequences),
            toArray(skippedRanges),
            batch,
            digests.buildDigests(sentSource, acknowledgedSequence, writer.getFeatureLevel())));
    digests = new DigestRecorder();
    parts.clear();
    refusedSequences.clear();
    skippedRanges.clear();
    rowCount = 0;
    byteCount = 0;
  }

  private int getRowLimit() {
    return (int) Math.max(1, Math.min(MAX_ENTRY_ROWS, writer.getEntryLimitBytes() / bytesPerRow));
  }

  private static long[] toArray(List<Long> sequences) {
    long[] array = new long[sequences.size()];
    Arrays.setAll(array, sequences::get);
    return array;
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
    long[] rowDigests = request.getDigests(sentSource.schema());
    Batch rows = request.batch.slice(fromRow, toRow);
    if (assigner != null) {
      rows = assigner.addTimes(rows, state.marks());
    }
    if (!EventShapes.mayExceedSizeLimit(sentSource.schema(), request.maxRowBytes)
        && isAcceptable(rows)) {
      digests.addEvents(request, rowDigests, fromRow, toRow);
      return rows;
    }
    int[] acceptedRows = new int[toRow - fromRow];
    int acceptedCount = 0;
    for (int row = fromRow; row < toRow; row++) {
      String violation = EventRules.findViolation(source.schema(), rows, row - fromRow);
      if (violation != null) {
        request.refuseRow(row, Code.INVALID_EVENT, violation);
        refusedSequences.add(request.getSequence(row));
      } else if (isSealed(rows, row - fromRow)) {
        request.refuseRow(row, Code.WINDOW_SEALED, describeSealedRow(rows, row - fromRow));
        refusedSequences.add(request.getSequence(row));
      } else {
        acceptedRows[acceptedCount++] = row - fromRow;
        digests.addEvents(request, rowDigests, row, row + 1);
      }
    }
    return rows.gather(acceptedRows, 0, acceptedCount);
  }

  private boolean isAcceptable(Batch batch) {
    int rowCount = batch.rowCount();
    Schema schema = source.schema();
    for (int index = 0; index < schema.size(); index++) {
      Column column = batch.getColumn(index);
      if (EventRules.findInvalidRow(schema.getField(index), column, 0, rowCount) < rowCount) {
        return false;
      }
    }
    return findSealedRow(batch, 0, rowCount) == rowCount;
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
