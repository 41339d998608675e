package io.sealflow.storage.feed;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.CommittedLogs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a server's next read. Groups take turns, first for their current streams and then for the
 * lagging ones, which thus get the idle time and a guaranteed share (journal/shared-scans.md).
 */
final class ReadScheduler {
  /** One of this many reads is for lagging streams, if there are any. */
  private static final int READS_PER_LAGGING_READ = 8;

  private record GroupKey(Class<?> viewType, LogGroup logGroup) {}

  private final CommittedLogs logs;

  // The groups that may have a read for such streams, in the order of their turns.
  private final SequencedSet<StreamGroup> currentGroups = new LinkedHashSet<>();
  private final SequencedSet<StreamGroup> laggingGroups = new LinkedHashSet<>();

  private List<StreamGroup> groups = List.of();
  private long readCount;
  private boolean hasCurrentReads;

  ReadScheduler(CommittedLogs logs) {
    this.logs = logs;
  }

  /** Replaces the streams; {@link #beginPeriod} must follow. */
  void setStreams(List<ServedStream> streams) {
    Map<GroupKey, List<ServedStream>> streamsByKey = new LinkedHashMap<>();
    for (ServedStream stream : streams) {
      GroupKey key = new GroupKey(stream.getView().getClass(), stream.getPositions().group());
      streamsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(stream);
    }
    groups =
        streamsByKey.entrySet().stream()
            .map(entry -> new StreamGroup(entry.getKey().logGroup(), entry.getValue()))
            .toList();
    currentGroups.clear();
    laggingGroups.clear();
  }

  /** Makes the entries that have been committed until now due, in the groups of {@code kind}. */
  void beginPeriod(long nowMillis, PassKind kind) {
    groups.forEach(group -> group.beginPeriod(logs, nowMillis, kind));
    hasCurrentReads = true;
    onDemandChanged();
  }

  /** Returns whether a stream has a backlog, which the new demand may allow to be read. */
  boolean onDemandChanged() {
    groups.stream().filter(StreamGroup::hasBacklog).forEach(this::addGroup);
    return !currentGroups.isEmpty() || !laggingGroups.isEmpty();
  }

  /** Returns false once the current streams have been served in this period. */
  boolean hasCurrentReads() {
    return hasCurrentReads;
  }

  /** Returns null if nothing can be read now. {@link #completeRead} must follow otherwise. */
  @Nullable SharedRead selectRead() {
    boolean prefersLagging = ++readCount % READS_PER_LAGGING_READ == 0;
    SharedRead read = selectRead(prefersLagging);
    return read != null ? read : selectRead(!prefersLagging);
  }

  /** Records that the streams of {@code read} have been sent {@code span} in {@code nanos}. */
  void completeRead(SharedRead read, EntrySpan span, long nanos) {
    read.group().advance(read, span, nanos);
    if (read.group().hasBacklog()) {
      addGroup(read.group());
    }
  }

  private void addGroup(StreamGroup group) {
    currentGroups.add(group);
    laggingGroups.add(group);
  }

  private @Nullable SharedRead selectRead(boolean isLagging) {
    SequencedSet<StreamGroup> candidates = isLagging ? laggingGroups : currentGroups;
    SharedRead read = null;
    while (read == null && !candidates.isEmpty()) {
      read = candidates.removeFirst().planRead(isLagging);
    }
    hasCurrentReads &= isLagging || read != null;
    return read;
  }
}
