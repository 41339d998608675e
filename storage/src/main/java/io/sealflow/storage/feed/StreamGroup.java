package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The streams that read one group of logs with one type of view. */
final class StreamGroup {
  /** A chunk has a fixed cost at both ends, and each span yields one for every stream. */
  private static final int MAX_CHUNKS_PER_SECOND = 1_500;

  /** About the time in which a mark becomes a step, so the rows of a step do not delay it. */
  private static final long MAX_PERIOD_MILLIS = 80;

  /** Identifies a group. */
  record Key(Class<? extends FeedView> viewType, LogGroup logGroup) {
    static Key ofRows(LogGroup logGroup) {
      return new Key(FeedView.Rows.class, logGroup);
    }
  }

  /** A stream of the group. Members are equal only if they are identical. */
  static final class Member {
    final StreamGroup group;
    final StreamCursor cursor;
    final ReadPlanner planner;

    /** The stream's finish time in the fair queuing of {@link StreamQueues}. */
    double virtualTime;

    /** By the stream's slot, the index of the log among those of the group. */
    private final int[] groupSlots;

    private Member(StreamGroup group, StreamCursor cursor, ReadPlanner planner, int[] groupSlots) {
      this.group = group;
      this.cursor = cursor;
      this.planner = planner;
      this.groupSlots = groupSlots;
    }

    ServedStream getStream() {
      return cursor.getStream();
    }
  }

  private final List<LogId> logIds;
  private final List<Member> members = new ArrayList<>();
  private final boolean isEvaluated;
  private final PassKind passKind;
  private long nextPeriodMillis;
  private boolean hasFullSpans;

  StreamGroup(Key key, List<ServedStream> streams, SpanCache cache) {
    isEvaluated = key.viewType == FeedView.Rows.class;
    if (streams.stream().allMatch(ServedStream::isDeferred)) {
      passKind = PassKind.PERIODIC;
    } else {
      passKind = isEvaluated ? PassKind.PROMPT : PassKind.TICK;
    }
    int[] logIndexes =
        streams.stream().flatMapToInt(StreamGroup::getLogs).distinct().sorted().toArray();
    logIds = Arrays.stream(logIndexes).mapToObj(key.logGroup::getLog).toList();
    List<int[]> slotsByStream =
        streams.stream()
            .map(
                stream ->
                    getLogs(stream).map(log -> Arrays.binarySearch(logIndexes, log)).toArray())
            .toList();
    long[] readerSets = new long[logIndexes.length];
    for (int index = 0; index < streams.size(); index++) {
      for (int slot : slotsByStream.get(index)) {
        readerSets[slot] = 1_000_003 * readerSets[slot] + index + 1;
      }
    }
    for (int index = 0; index < streams.size(); index++) {
      int[] slots = slotsByStream.get(index);
      StreamCursor cursor = streams.get(index).getCursor();
      ReadPlanner planner =
          new ReadPlanner(
              cursor,
              isEvaluated
                  ? Arrays.stream(slots).mapToObj(logIds::get).map(cache::getExtents).toList()
                  : List.of(),
              Arrays.stream(slots).mapToLong(slot -> readerSets[slot]).toArray());
      members.add(new Member(this, cursor, planner, slots));
    }
  }

  List<Member> getMembers() {
    return members;
  }

  List<LogId> getLogIds() {
    return logIds;
  }

  boolean isEvaluated() {
    return isEvaluated;
  }

  /** Returns whether a read for a current stream has reached the size limit of a span. */
  boolean hasFullSpans() {
    return hasFullSpans;
  }

  void recordFullSpan() {
    hasFullSpans = true;
  }

  /** Returns the highest shard that a stream reads, plus 1. */
  int getShardCount() {
    int maxShard = 0;
    for (Member member : members) {
      if (member.getStream().getView() instanceof FeedView.Rows view) {
        maxShard = Math.max(maxShard, view.shard());
      }
    }
    return maxShard + 1;
  }

  /**
   * Adds the newly committed entries to the backlog of every stream. A group with many streams
   * skips some calls, so that it gets fewer and larger chunks.
   */
  void beginPeriod(CommittedLogs logs, long nowMillis, PassKind kind) {
    if (!kind.includes(passKind) || (kind != PassKind.EARLY && nowMillis < nextPeriodMillis)) {
      return;
    }
    long[] endOffsets = logIds.stream().mapToLong(logs::getCommittedOffset).toArray();
    boolean hasReadyStream = false;
    for (Member member : members) {
      member.cursor.beginPeriod(slot -> endOffsets[member.groupSlots[slot]], nowMillis);
      hasReadyStream = hasReadyStream || member.cursor.isReady();
    }
    if (hasReadyStream) {
      nextPeriodMillis =
          nowMillis + Math.min(MAX_PERIOD_MILLIS, 1_000L * members.size() / MAX_CHUNKS_PER_SECOND);
    }
  }

  private static IntStream getLogs(ServedStream stream) {
    return Arrays.stream(stream.getPositions().logIndexes());
  }
}
