package io.sealflow.worker.arrival;

import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.shard.OutputPosition;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The multiset difference between a replica's output and the committed log below {@link
 * #getOffset}. Own output is kept in the order of its production and leaves only from the head, so
 * a marker leaves after all output that precedes it. Rows are identified by their 64-bit hash.
 */
public final class OutputDifference {
  /** The {@code pendingCount} of a {@link State} that another one follows. */
  private static final int CONTINUED = -1;

  private static final int MAX_STATE_HASH_COUNT = 1 << 16;

  /** The start of the checkpointed form; {@code pendingCount} log entries follow the last one. */
  public record State(int pendingCount, long[] loggedHashes, long[] counts, long step) {}

  private final Deque<PendingOutput> unwritten = new ArrayDeque<>();

  /** One element for each entry that this replica has appended from {@link #offset} on. */
  private final Deque<PendingOutput> uncommitted = new ArrayDeque<>();

  /** The rows of the log that have not been matched with own output. */
  private final UnmatchedLogRows loggedRows;

  /** For each element of {@link #uncommitted}, the value of {@link #recordEnd} after it. */
  private final Deque<RecordEnd> uncommittedRecordEnds = new ArrayDeque<>();

  private RecordEnd recordEnd;
  private long offset;
  private long loggedStep;
  private long producedCount;
  private long settledCount;
  private long uncommittedCount;
  private long pendingBytes;
  private long headVersion;

  public OutputDifference(OutputPosition start, UnmatchedLogRows loggedRows) {
    this.loggedRows = loggedRows;
    offset = start.offset();
    recordEnd = start.getRecordEndOrDefault();
  }

  OutputPosition getPosition() {
    return new OutputPosition(offset, 0, recordEnd);
  }

  long getOffset() {
    return offset;
  }

  /** Returns the number of rows and markers that have been added. */
  long getProducedCount() {
    return producedCount;
  }

  /** Returns how many of the added rows and markers are known to be in the log. */
  long getSettledCount() {
    return settledCount;
  }

  /** Returns a test of whether everything that has been added up to now is in the log. */
  BooleanSupplier createSettleBarrier() {
    long requiredCount = producedCount;
    return () -> settledCount >= requiredCount;
  }

  /** Returns the memory of the added rows that are not known to be in the log. */
  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns a number that changes whenever output leaves the head. */
  long getHeadVersion() {
    return headVersion;
  }

  long getUnmatchedLogRowCount() {
    return loggedRows.getSize();
  }

  UnmatchedLogRows getUnmatchedLogRows() {
    return loggedRows;
  }

  /** Returns whether own output is pending beside {@code rowLimit} unmatched rows of the log. */
  boolean isAtLogRowLimit(long rowLimit) {
    return getHead() != null && loggedRows.getSize() >= rowLimit && !loggedRows.isLimitLifted();
  }

  /** Returns the oldest output that is neither in the log nor appended to it. */
  @Nullable PendingOutput getHead() {
    return unwritten.peek();
  }

  /** Returns the number of rows and markers that were added before {@link #getHead}. */
  long getHeadIndex() {
    return settledCount + uncommittedCount;
  }

  /** Returns false if the log is known to have as many copies of a row as the own output. */
  boolean mayHaveSurplus(long hash) {
    long count = -loggedRows.getCount(hash);
    for (PendingOutput output : getPending()) {
      for (int row = output.from(); row < output.to(); row++) {
        count += output.hashes()[row] == hash ? 1 : 0;
      }
    }
    return count > 0 || loggedRows.isCorrupt();
  }

  /** Returns the sum of the hashes of the own rows, less that of the log's. */
  long getHashSum() {
    return getPending().stream().mapToLong(PendingOutput::getHashSum).sum()
        - loggedRows.getHashSum();
  }

  void addOutput(PendingOutput output) {
    unwritten.add(output);
    producedCount += output.getCount();
    pendingBytes += output.getBytes();
    removeLoggedHead();
  }

  /** Subtracts the entry at {@link #getOffset}, which another writer has appended. */
  void addLogEntry(LogEntry entry, ConfirmedRows confirmedRows) {
    recordEnd = recordEnd.addEntry(offset, entry);
    if (entry instanceof LogEntry.Mark) {
      // It stands for an entry whose loss an operator has accepted.
      offset++;
      return;
    }
    PendingOutput logged = PendingOutput.ofEntry(entry);
    confirmedRows.addReadEntry(offset, logged);
    loggedStep = Math.max(loggedStep, logged.step());
    PendingOutput head = unwritten.peek();
    // Replicas often produce long runs in the same order; those need no hash table.
    int row = 0;
    while (head != null
        && row < logged.to()
        && head.from() + row < head.to()
        && head.hashes()[head.from() + row] == logged.hashes()[row]) {
      row++;
    }
    if (head != null && row > 0) {
      settleOutput(removeHeadRows(head, head.from() + row));
    }
    for (; row < logged.to(); row++) {
      loggedRows.addRows(logged.hashes()[row], 1);
    }
    offset++;
    removeLoggedHead();
  }

  /**
   * Takes the next entry to append: the head's marker, or its leading rows that are confirmed and
   * not in the log. Returns null if there is none.
   */
  @Nullable LogEntry takeEntry(ConfirmedRows confirmedRows) {
    PendingOutput head = unwritten.peek();
    if (head == null) {
      return null;
    }
    int end = head.from();
    while (end < head.to()
        && loggedRows.getCount(head.hashes()[end]) == 0
        && confirmedRows.takeRow(head.hashes()[end])) {
      end++;
    }
    if (end == head.from() && !head.isMarker()) {
      return null;
    }
    uncommitted.add(removeHeadRows(head, end));
    uncommittedCount += uncommitted.getLast().getCount();
    confirmedRows.addAppendedEntry(offset + uncommitted.size() - 1, uncommitted.getLast());
    removeLoggedHead();
    LogEntry entry = uncommitted.getLast().toEntry();
    RecordEnd previous =
        uncommittedRecordEnds.isEmpty() ? recordEnd : uncommittedRecordEnds.getLast();
    uncommittedRecordEnds.add(previous.addEntry(offset + uncommitted.size() - 1, entry));
    return entry;
  }

  /** Records that the taken entries below {@code endOffset} are committed. */
  void commitEntries(long endOffset) {
    for (; offset < endOffset; offset++) {
      PendingOutput output = uncommitted.remove();
      uncommittedCount -= output.getCount();
      recordEnd = uncommittedRecordEnds.remove();
      loggedStep = Math.max(loggedStep, output.step());
      settleOutput(output);
    }
  }

  /** Takes back the entries whose outcome is unknown; the log will show which were committed. */
  void restoreUncommitted() {
    uncommittedRecordEnds.clear();
    uncommittedCount = 0;
    while (!uncommitted.isEmpty()) {
      unwritten.addFirst(uncommitted.removeLast());
    }
    headVersion++;
    removeLoggedHead();
  }

  /** Encodes the hashes and pending entries in parts, so that no copy of all is in memory. */
  void writeState(DataOutput output) throws IOException {
    LongArrayList hashes = new LongArrayList();
    LongArrayList counts = new LongArrayList();
    loggedRows.visitCounts(
        (hash, count) -> {
          if (hashes.size() == MAX_STATE_HASH_COUNT) {
            flushHashes(CONTINUED, hashes, counts, output);
          }
          hashes.addLong(hash);
          counts.addLong(count);
        });
    flushHashes(uncommitted.size() + unwritten.size(), hashes, counts, output);
    for (PendingOutput rows : getPending()) {
      writeRecord(LogEntry.class, rows.toEntry(), output);
    }
  }

  private void flushHashes(
      int pendingCount, LongArrayList hashes, LongArrayList counts, DataOutput output)
      throws IOException {
    writeRecord(
        State.class,
        new State(pendingCount, hashes.toLongArray(), counts.toLongArray(), loggedStep),
        output);
    hashes.clear();
    counts.clear();
  }

  /** Reads past the checkpointed form of a difference. */
  public static void skipState(DataInput input) throws IOException {
    State state;
    do {
      state = readRecord(State.class, input);
    } while (state.pendingCount() == CONTINUED);
    for (int index = 0; index < state.pendingCount(); index++) {
      readRecord(LogEntry.class, input);
    }
  }

  void readState(DataInput input) throws IOException {
    State state;
    do {
      state = readRecord(State.class, input);
      for (int index = 0; index < state.counts().length; index++) {
        loggedRows.addRows(state.loggedHashes()[index], state.counts()[index]);
      }
    } while (state.pendingCount() == CONTINUED);
    // If this checkpoint exceeds the limit, the next one of its replica would too.
    loggedRows.liftLimit();
    loggedStep = state.step();
    for (int index = 0; index < state.pendingCount(); index++) {
      addOutput(PendingOutput.ofEntry(readRecord(LogEntry.class, input)));
    }
  }

  private static <T> void writeRecord(Class<T> type, T value, DataOutput output)
      throws IOException {
    byte[] bytes = RecordCodec.of(type).encode(value);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static <T> T readRecord(Class<T> type, DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return RecordCodec.of(type).decode(bytes);
  }

  private void settleOutput(PendingOutput output) {
    settledCount += output.getCount();
    pendingBytes -= output.getBytes();
  }

  List<PendingOutput> getPending() {
    return Stream.concat(uncommitted.stream(), unwritten.stream()).toList();
  }

  private void removeLoggedHead() {
    for (PendingOutput head = unwritten.peek(); head != null; head = unwritten.peek()) {
      int end = head.from();
      while (end < head.to() && loggedRows.removeRow(head.hashes()[end])) {
        end++;
      }
      if (head.isMarker() ? head.step() > loggedStep : end == head.from()) {
        return;
      }
      settleOutput(removeHeadRows(head, end));
    }
  }

  /** Removes and returns the head's marker, or its rows below {@code end}. */
  private PendingOutput removeHeadRows(PendingOutput head, int end) {
    headVersion++;
    unwritten.remove();
    if (end < head.to()) {
      unwritten.addFirst(head.getRange(end, head.to()));
    }
    return head.getRange(head.from(), end);
  }
}
