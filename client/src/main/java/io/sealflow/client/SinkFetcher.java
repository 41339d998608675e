package io.sealflow.client;

import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.PipelineVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the entries of a sink into a bounded queue, one pipeline version after the other. It runs
 * on the event loop, apart from {@link #takeItem}, {@link #hasReachedOpeningEnd}, {@link
 * #isOpeningEndKnown} and {@link #close}.
 */
final class SinkFetcher {
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final Duration CHECK_PERIOD = Duration.ofMillis(80);

  /** For this long after the first chunk, the start waits for the first chunks of other logs. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(1);

  /** An element of the queue. */
  sealed interface Item {}

  /** The next entry of the log in {@code slot}. */
  record Entry(int slot, LogEntry content, HistoryPosition history) implements Item {}

  /** All entries of the previous version precede this item. */
  record NextVersion(SinkLogs logs, HistoryPosition history) implements Item {}

  /** A resharding has appended logs to those of the version. */
  record AddedLogs(SinkLogs logs, HistoryPosition history) implements Item {}

  /** The log in {@code slot}, of which nothing has been read, now starts at {@code offset}. */
  record MovedStart(int slot, long offset, @Nullable MissedRecords missed) implements Item {}

  /** The next {@code count} entries of the log in {@code slot} are deleted, and had no rows. */
  record DeletedMarkers(int slot, long count) implements Item {}

  /** The last item. */
  enum Failure implements Item {
    EXPIRED,
    LOST_HISTORY
  }

  private record PendingChunk(LogGroup group, FeedChunk chunk, long arrivalNanos) {}

  private final EventLoop loop;
  private final Feeds feeds;
  private final ClusterMetadata metadata;
  private final BooleanSupplier isHistoryLost;
  private final BlockingQueue<Item> queue = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final List<Feeds.Subscription> subscriptions = new ArrayList<>();
  private final EventLoop.Timer checkTimer;
  private final SinkEndQuery endQuery;
  private final Cursor start;
  private SinkLogs sinkLogs;

  /** By slot, the offset after the last queued entry. */
  private long[] offsets;

  private final Map<LogId, Integer> slots = new HashMap<>();

  /** The chunks that have arrived while the start can still move. A move discards them. */
  private final List<PendingChunk> pendingChunks = new ArrayList<>();

  /** Whether the caller has named no start, and no entry of any log has been queued. */
  private boolean startsAtOldest;

  private boolean isStopped;

  SinkFetcher(
      EventLoop loop,
      Feeds feeds,
      ClusterMetadata metadata,
      BooleanSupplier isHistoryLost,
      SinkLogs sinkLogs,
      Cursor start,
      boolean startsAtOldest) {
    this.loop = loop;
    this.feeds = feeds;
    this.metadata = metadata;
    this.isHistoryLost = isHistoryLost;
    this.sinkLogs = sinkLogs;
    this.start = start;
    this.startsAtOldest = startsAtOldest;
    endQuery = new SinkEndQuery(feeds, metadata, sinkLogs);
    checkTimer = loop.scheduleRepeating(CHECK_PERIOD, this::checkPosition);
    offsets =
        IntStream.range(0, sinkLogs.logs().size())
            .mapToLong(slot -> start.getLog(slot).offset())
            .toArray();
    indexSlots();
    advanceToRetainedEntries();
    subscribeToLogs();
    for (int millis = 2; millis < CHECK_PERIOD.toMillis(); millis *= 2) {
      loop.schedule(Duration.ofMillis(millis), this::checkPosition);
    }
  }

  /** Returns the next item, or null if none arrives within {@code timeoutNanos}. */
  @Nullable Item takeItem(long timeoutNanos) throws InterruptedException {
    Item item = queue.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    if (item instanceof Entry entry) {
      int sizeBytes = FeedChunk.getSizeBytes(entry.content);
      long remainingBytes = queuedBytes.addAndGet(-sizeBytes);
      if (remainingBytes < MAX_QUEUED_BYTES && remainingBytes + sizeBytes >= MAX_QUEUED_BYTES) {
        loop.execute(this::updatePause);
      }
    }
    return item;
  }

  /** Returns whether all records that the sink held at the opening precede {@code cursor}. */
  boolean hasReachedOpeningEnd(Cursor cursor) {
    Cursor end = endQuery.getEnd();
    return end != null && !cursor.isBehind(end);
  }

  boolean isOpeningEndKnown() {
    return endQuery.getEnd() != null;
  }

  void close() {
    loop.execute(this::stopReading);
  }

  private void subscribeToLogs() {
    List<LogId> logs = sinkLogs.logs();
    for (LogGroup group : logs.stream().map(LogId::group).distinct().toList()) {
      long[] startOffsets =
          logs.stream()
              .filter(log -> log.group().equals(group))
              .mapToLong(log -> offsets[getSlot(log)])
              .toArray();
      subscriptions.add(
          feeds.subscribe(
              group,
              Feeds.ALL_LOGS,
              new FeedView.Entries(),
              startOffsets,
              chunk -> receiveChunk(group, chunk)));
    }
    updatePause();
  }

  private void indexSlots() {
    slots.clear();
    sinkLogs.logs().forEach(log -> slots.put(log, slots.size()));
  }

  private int getSlot(LogId log) {
    return requireNonNull(slots.get(log));
  }

  /** Adds the logs of later reshardings, which the subscriptions begin to read by themselves. */
  private void addNewLogs() {
    SinkLogs current = sinkLogs.inVersion(metadata.getVersions(), sinkLogs.version().number());
    if (current.logs().size() > offsets.length) {
      sinkLogs = current;
      offsets = Arrays.copyOf(offsets, current.logs().size());
      indexSlots();
      queue.add(new AddedLogs(current, HistoryPosition.getLatest(metadata)));
    }
  }

  private void receiveChunk(LogGroup group, FeedChunk chunk) {
    if (isHistoryLost.getAsBoolean()) {
      return;
    }
    if (chunk.ranges().stream()
        .anyMatch(range -> !slots.containsKey(group.getLog(range.logIndex())))) {
      addNewLogs();
    }
    if (startsAtOldest) {
      pendingChunks.add(new PendingChunk(group, chunk, loop.getMonotonicNanos()));
      releasePendingChunks();
    } else {
      enqueueChunk(group, chunk);
      updatePause();
    }
  }

  /**
   * Fixes the start of all logs at once. It waits for their first chunks, within bounds, so that a
   * truncation that overlaps the opening does not fail the consumer.
   */
  private void releasePendingChunks() {
    if (pendingChunks.isEmpty()) {
      return;
    }
    long elapsedNanos = loop.getMonotonicNanos() - pendingChunks.get(0).arrivalNanos;
    long sizeBytes =
        pendingChunks.stream().mapToLong(pending -> pending.chunk.getSizeBytes()).sum();
    if (elapsedNanos >= START_TIMEOUT.toNanos()
        || sizeBytes >= MAX_QUEUED_BYTES
        || hasAllFirstChunks()) {
      startsAtOldest = false;
      List<PendingChunk> released = List.copyOf(pendingChunks);
      pendingChunks.clear();
      released.forEach(pending -> enqueueChunk(pending.group, pending.chunk));
      updatePause();
    }
  }

  /** Returns whether each log has a pending chunk, or had no retained entry at the opening. */
  private boolean hasAllFirstChunks() {
    BitSet receivedSlots = new BitSet();
    for (PendingChunk pending : pendingChunks) {
      pending
          .chunk
          .ranges()
          .forEach(range -> receivedSlots.set(getSlot(pending.group.getLog(range.logIndex()))));
    }
    return IntStream.range(0, offsets.length)
        .allMatch(slot -> receivedSlots.get(slot) || isAfterOpeningEnd(slot, offsets[slot] + 1));
  }

  private void enqueueChunk(LogGroup group, FeedChunk chunk) {
    HistoryPosition history = HistoryPosition.getLatest(metadata);
    int next = 0;
    for (FeedChunk.Range range : chunk.ranges()) {
      int slot = getSlot(group.getLog(range.logIndex()));
      for (; offsets[slot] < range.toOffset(); offsets[slot]++) {
        LogEntry content = chunk.entries().get(next++);
        queuedBytes.addAndGet(FeedChunk.getSizeBytes(content));
        queue.add(new Entry(slot, content, history));
      }
    }
  }

  private void updatePause() {
    boolean isFull = queuedBytes.get() >= MAX_QUEUED_BYTES;
    subscriptions.forEach(subscription -> subscription.setPaused(isFull));
  }

  private void checkPosition() {
    if (isStopped) {
      return;
    }
    endQuery.checkVersion();

    if (advanceToRetainedEntries()) {
      closeSubscriptions();
      subscribeToLogs();
    }
    if (isHistoryLost.getAsBoolean()) {
      stopReading();
      queue.add(Failure.LOST_HISTORY);
    } else if (subscriptions.stream().anyMatch(Feeds.Subscription::isExpired)) {
      stopReading();
      queue.add(Failure.EXPIRED);
    } else {
      releasePendingChunks();
    }
  }

  /**
   * Moves past deleted starts, and past each version whose logs are queued to their ends. Returns
   * whether it has moved.
   */
  private boolean advanceToRetainedEntries() {
    addNewLogs();
    boolean hasMoved = moveDeletedStarts();
    hasMoved |= skipDeletedMarkers();
    while (isVersionFinished()) {
      sinkLogs = sinkLogs.inVersion(metadata.getVersions(), sinkLogs.version().number() + 1);
      offsets = new long[sinkLogs.logs().size()];
      indexSlots();
      queue.add(new NextVersion(sinkLogs, HistoryPosition.getLatest(metadata)));
      moveDeletedStarts();
      skipDeletedMarkers();
      hasMoved = true;
    }
    return hasMoved;
  }

  /**
   * Follows a truncation that precedes the first queued entry, unless it deletes later output too.
   */
  private boolean moveDeletedStarts() {
    boolean hasMoved = false;
    for (int slot = 0; startsAtOldest && slot < offsets.length; slot++) {
      long startOffset = metadata.getTruncationOffset(sinkLogs.logs().get(slot));
      if (startOffset > offsets[slot] && !isAfterOpeningEnd(slot, startOffset)) {
        offsets[slot] = startOffset;
        queue.add(
            new MovedStart(
                slot,
                startOffset,
                MissedRecords.findDeleted(metadata, sinkLogs.name(), loop.getWallClockMillis())));
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  private boolean skipDeletedMarkers() {
    boolean hasMoved = false;
    boolean isStartVersion = sinkLogs.version().number() == start.getPipelineVersion();
    for (int slot = 0; slot < offsets.length; slot++) {
      LogCursor position =
          isStartVersion && start.getLog(slot).offset() == offsets[slot]
              ? start.getLog(slot)
              : LogCursor.atOffset(offsets[slot]);
      long count = position.countDeletedMarkers(metadata, sinkLogs.logs().get(slot));
      if (count > 0) {
        offsets[slot] += count;
        queue.add(new DeletedMarkers(slot, count));
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  private boolean isAfterOpeningEnd(int slot, long offset) {
    Cursor end = endQuery.getEnd();
    return end != null
        && end.isBehind(
            sinkLogs
                .createCursor(HistoryPosition.UNKNOWN, log -> 0)
                .withLog(slot, LogCursor.atOffset(offset)));
  }

  private boolean isVersionFinished() {
    PipelineVersion version = getCurrentVersion();
    Map<LogId, Long> ends = version.getEndOffsets();
    return !version.isActive()
        && IntStream.range(0, offsets.length)
            .allMatch(slot -> offsets[slot] >= requireNonNull(ends.get(sinkLogs.logs().get(slot))));
  }

  private PipelineVersion getCurrentVersion() {
    return metadata.getVersions().getVersion(sinkLogs.version().number());
  }

  private void stopReading() {
    isStopped = true;
    checkTimer.cancel();
    closeSubscriptions();
  }

  private void closeSubscriptions() {
    subscriptions.forEach(Feeds.Subscription::close);
    subscriptions.clear();
    pendingChunks.clear();
  }
}
