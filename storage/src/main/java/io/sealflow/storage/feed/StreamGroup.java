package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The streams that read one group of logs with one type of view. */
final class StreamGroup {
  /** A chunk has a fixed cost at both ends, and each span yields one for every stream. */
  private static final int MAX_CHUNKS_PER_SECOND = 1_500;

  /** About the time in which a mark becomes a step, so the rows of a step do not delay it. */
  private static final long MAX_PERIOD_MILLIS = 80;

  /** The entries of each log by which even a stream without lag lets others catch up. */
  private static final int MERGE_LAG = 32;

  /** Checkpoints that are up to 30 s apart lie within this factor after any restart. */
  private static final int WAITING_LAG_FACTOR = 4;

  private final LogGroup logGroup;
  private final int[] logIndexes;
  private final List<LogId> logIds;
  private final List<StreamCursor> cursors;
  private final boolean isEvaluated;
  private final boolean isDeferred;
  private final long[] endOffsets;
  private long periodStartMillis;
  private long nextPeriodMillis;

  StreamGroup(LogGroup logGroup, List<ServedStream> streams) {
    this.logGroup = logGroup;
    logIndexes =
        streams.stream()
            .flatMapToInt(stream -> Arrays.stream(stream.getPositions().logIndexes()))
            .distinct()
            .sorted()
            .toArray();
    logIds = Arrays.stream(logIndexes).mapToObj(logGroup::getLog).toList();
    cursors = streams.stream().map(stream -> new StreamCursor(stream, logIndexes)).toList();
    isEvaluated = streams.getFirst().getView() instanceof FeedView.Rows;
    isDeferred = streams.stream().allMatch(ServedStream::isDeferred);
    endOffsets = new long[logIndexes.length];
  }

  List<StreamCursor> getCursors() {
    return cursors;
  }

  boolean hasBacklog() {
    return cursors.stream().anyMatch(cursor -> cursor.getLag() > 0);
  }

  boolean isEvaluated() {
    return isEvaluated;
  }

  int getLogCount() {
    return logIndexes.length;
  }

  /** Returns the committed offset of a log at the start of the period. */
  long getEndOffset(int slot) {
    return endOffsets[slot];
  }

  /** Returns the positions of the logs {@code slots}; {@code offsets} is indexed by slot. */
  Positions createPositions(int[] slots, long[] offsets) {
    return new Positions(
        logGroup,
        Arrays.stream(slots).map(slot -> logIndexes[slot]).toArray(),
        Arrays.stream(slots).mapToLong(slot -> offsets[slot]).toArray());
  }

  /**
   * Adds the newly committed entries to the backlog of every stream. A group with many streams
   * skips some calls, so that it gets fewer and larger chunks.
   */
  void beginPeriod(CommittedLogs logs, long nowMillis, PassKind kind) {
    if ((kind == PassKind.PROMPT && isDeferred)
        || (kind != PassKind.EARLY && nowMillis < nextPeriodMillis)) {
      return;
    }
    Arrays.setAll(endOffsets, slot -> logs.getCommittedOffset(logIds.get(slot)));
    cursors.forEach(cursor -> cursor.beginPeriod(endOffsets, nowMillis - periodStartMillis));
    periodStartMillis = nowMillis;
    if (cursors.stream().anyMatch(StreamCursor::isReady)) {
      nextPeriodMillis =
          nowMillis + Math.min(MAX_PERIOD_MILLIS, 1_000L * cursors.size() / MAX_CHUNKS_PER_SECOND);
    }
  }

  /**
   * Plans a read for the ready stream with the smallest lag, among the lagging or the other ones.
   * Streams with up to a multiple of its lag share a scan with it, so the lags that are evaluated
   * separately form a geometric series.
   *
   * @return null if nothing can be read for such a stream now
   */
  @Nullable SharedRead planRead(boolean isLagging) {
    List<StreamCursor> readyCursors = select(cursors, StreamCursor::isReady);
    readyCursors.sort(Comparator.comparingDouble(StreamCursor::getLag));
    double maxLag = 0;
    for (StreamCursor first : readyCursors) {
      if (first.getProgress().isLagging() == isLagging && first.getLag() > maxLag) {
        boolean mayWait = isEvaluated && first.getProgress().mayWait();
        maxLag = (mayWait ? WAITING_LAG_FACTOR : 2) * first.getLag() + MERGE_LAG;
        SharedRead read = planScan(readyCursors, maxLag, mayWait);
        if (read != null) {
          return read;
        }
      }
    }
    return null;
  }

  /**
   * Plans a read for the streams with at most {@code maxLag}. If they may wait, they do so for
   * every advancing stream while their own reader is busy or has other chunks to work on, and
   * otherwise only for the streams that are catching up.
   */
  private @Nullable SharedRead planScan(
      List<StreamCursor> readyCursors, double maxLag, boolean mayWait) {
    List<StreamCursor> served = select(readyCursors, cursor -> cursor.getLag() <= maxLag);
    List<StreamCursor> advancing =
        mayWait
            ? select(cursors, cursor -> cursor.getLag() <= maxLag && cursor.isAwaitable())
            : List.of();
    SharedRead read = new SharedScan(this, readyCursors, served, advancing).planRead();
    if (read != null) {
      return read;
    }
    Set<ReaderSession> busyReaders = new HashSet<>();
    select(advancing, StreamCursor::isWaitingForReader)
        .forEach(cursor -> busyReaders.add(cursor.getStream().getSession()));
    return new SharedScan(
            this,
            readyCursors,
            select(
                served,
                cursor ->
                    !cursor.getStream().getSession().isBusy()
                        && !busyReaders.contains(cursor.getStream().getSession())),
            select(advancing, cursor -> cursor.getProgress().isCatchingUp()))
        .planRead();
  }

  private static List<StreamCursor> select(
      List<StreamCursor> cursors, Predicate<StreamCursor> condition) {
    List<StreamCursor> selected = new ArrayList<>();
    for (StreamCursor cursor : cursors) {
      if (condition.test(cursor)) {
        selected.add(cursor);
      }
    }
    return selected;
  }

  /** Moves the cursors of {@code read} to the end of {@code span}, which took {@code nanos}. */
  void advance(SharedRead read, EntrySpan span, long nanos) {
    Positions end = span.getEnd();
    int slot = 0;
    for (int index = 0; index < end.offsets().length; index++) {
      while (logIndexes[slot] != end.logIndexes()[index]) {
        slot++;
      }
      long offset = end.offsets()[index];
      boolean isMissing = !span.isFull() && offset < read.limits()[index];
      if (isMissing || offset > read.start().offsets()[index]) {
        for (StreamCursor cursor : read.cursors()) {
          cursor.advance(slot, offset, isMissing);
        }
      }
    }
    read.cursors().forEach(cursor -> cursor.getProgress().recordSpan(span.getEntryCount(), nanos));
  }
}
