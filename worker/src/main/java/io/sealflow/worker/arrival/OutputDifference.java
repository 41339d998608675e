package io.sealflow.worker.arrival;

import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.shard.OutputPosition;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
  public record State(int pendingCount, long[] loggedHashes, long[] counts, long step) {
    void addRowsTo(UnmatchedLogRows rows) {
      for (int index = 0; index < counts.length; index++) {
        rows.addRows(loggedHashes[index], counts[index]);
      }
    }
  }

  /** An entry and the position after it; {@code output} is null for an input frontier. */
  private record AppendedEntry(@Nullable PendingOutput output, OutputPosition end) {}

  private final Deque<PendingOutput> unwritten = new ArrayDeque<>();

  /** The entries that this replica has appended from {@link #position} on. */
  private final Deque<AppendedEntry> uncommitted = new ArrayDeque<>();

  /** The rows of the log that have not been matched with own output. */
  private final UnmatchedLogRows loggedRows;

  private OutputPosition position;

  /** The last frontier that this replica has appended as the present writer. */
  private @Nullable InputPoint appendedFrontier;

  private long loggedStep;
  private long producedCount;
  private long settledCount;
  private long uncommittedCount;
  private long pendingBytes;
  private long headVersion;

  public OutputDifference(OutputPosition start, UnmatchedLogRows loggedRows) {
    this.loggedRows = loggedRows;
    position =
        new OutputPosition(start.offset(), 0, start.getRecordEndOrDefault(), start.frontier());
  }

  OutputPosition getPosition() {
    return position;
  }

  long getOffset() {
    return position.offset();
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
    long offset = position.offset();
    position = position.addEntry(entry);
    // A mark stands for an entry whose loss an operator has accepted.
    if (entry instanceof LogEntry.Mark || entry instanceof LogEntry.InputFrontier) {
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
    removeLoggedHead();
  }

  /**
   * Takes the next entry to append: the head's marker, or its leading rows that are confirmed and
   * not in the log. Returns no entry if there is none.
   *
   * @param frontier if not null, the input behind the head. It precedes the first such entry
   */
  @SuppressWarnings("ReferenceEquality") // Each unit of output has its own instance.
  List<LogEntry> takeEntries(ConfirmedRows confirmedRows, @Nullable InputPoint frontier) {
    PendingOutput head = unwritten.peek();
    if (head == null) {
      return List.of();
    }
    int end = head.from();
    while (end < head.to()
        && loggedRows.getCount(head.hashes()[end]) == 0
        && confirmedRows.takeRow(head.hashes()[end])) {
      end++;
    }
    if (end == head.from() && !head.isMarker()) {
      return List.of();
    }
    List<LogEntry> entries = new ArrayList<>(2);
    // The first frontier of a log must also cover the rows that an earlier release has written.
    if (frontier != null
        && frontier != appendedFrontier
        && (getAppendedEnd().frontier() != null || loggedRows.getSize() == 0)) {
      appendedFrontier = frontier;
      entries.add(new LogEntry.InputFrontier(frontier.feedOffsets(), frontier.step()));
      uncommitted.add(new AppendedEntry(null, getAppendedEnd().addEntry(entries.getLast())));
    }
    PendingOutput output = removeHeadRows(head, end);
    entries.add(output.toEntry());
    confirmedRows.addAppendedEntry(getAppendedEnd().offset(), output);
    uncommitted.add(new AppendedEntry(output, getAppendedEnd().addEntry(entries.getLast())));
    uncommittedCount += output.getCount();
    removeLoggedHead();
    return entries;
  }

  private OutputPosition getAppendedEnd() {
    return uncommitted.isEmpty() ? position : uncommitted.getLast().end;
  }

  /** Records that the taken entries below {@code endOffset} are committed. */
  void commitEntries(long endOffset) {
    while (position.offset() < endOffset) {
      AppendedEntry entry = uncommitted.remove();
      position = entry.end;
      if (entry.output != null) {
        uncommittedCount -= entry.output.getCount();
        loggedStep = Math.max(loggedStep, entry.output.step());
        settleOutput(entry.output);
      }
    }
  }

  /** Takes back the entries whose outcome is unknown; the log will show which were committed. */
  void restoreUncommitted() {
    appendedFrontier = null;
    uncommittedCount = 0;
    getUncommittedOutput().toList().reversed().forEach(unwritten::addFirst);
    uncommitted.clear();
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
    List<PendingOutput> pending = getPending();
    flushHashes(pending.size(), hashes, counts, output);
    for (PendingOutput rows : pending) {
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
    visitState(input, _ -> {}, _ -> {});
  }

  /** Reads the checkpointed form: the parts of the log's unmatched rows, then the own output. */
  static void visitState(DataInput input, Consumer<State> onPart, Consumer<LogEntry> onPending)
      throws IOException {
    State state;
    do {
      state = readRecord(State.class, input);
      onPart.accept(state);
    } while (state.pendingCount() == CONTINUED);
    for (int index = 0; index < state.pendingCount(); index++) {
      onPending.accept(readRecord(LogEntry.class, input));
    }
  }

  void readState(DataInput input) throws IOException {
    visitState(
        input,
        state -> {
          state.addRowsTo(loggedRows);
          // If this checkpoint exceeds the limit, the next one of its replica would too.
          loggedRows.liftLimit();
          loggedStep = state.step();
        },
        entry -> addOutput(PendingOutput.ofEntry(entry)));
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
    return Stream.concat(getUncommittedOutput(), unwritten.stream()).toList();
  }

  private Stream<PendingOutput> getUncommittedOutput() {
    return uncommitted.stream().flatMap(entry -> Stream.ofNullable(entry.output));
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
