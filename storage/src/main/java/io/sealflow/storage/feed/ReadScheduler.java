package io.sealflow.storage.feed;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves streams round-robin, first the current ones. Lagging streams get the idle time and a
 * guaranteed share. No stream waits for another's reader.
 *
 * <p>A backlog is evaluated on background threads. So are the large reads of current streams while
 * the event loop is saturated, which would otherwise leave it no time for the backlog, and in a
 * pipeline with prompt stages, whose steps wait for each pass (journal/prompt-steps.md).
 */
final class ReadScheduler {
  /** One of this many reads is for lagging streams, if there are any. */
  private static final int READS_PER_LAGGING_READ = 8;

  /** For this long after the server's start, its lagging streams are replays from checkpoints. */
  private static final long STARTUP_MILLIS = 60_000;

  private final CommittedLogs logs;
  private final SpanCache cache;
  private final ChunkSender sender;
  private final Map<StreamGroup.Key, StreamGroup> groups = new LinkedHashMap<>();
  private final Map<LogGroup, SpanViews> viewsByOrigin = new HashMap<>();
  private final Map<ServedStream, Member> membersByStream = new HashMap<>();

  private final StreamQueues currentStreams = new StreamQueues();
  private final StreamQueues laggingStreams = new StreamQueues();
  private @Nullable Delivery delivery;
  private long readCount;
  private boolean isUrgent;

  // Numbers of background spans, counted from the server's start.
  private long deliveredSpanCount;

  /** The spans that began before this period, and so no longer wait for copies. */
  private long dueSpanCount;

  /** The spans up to the last one that a current stream waits for. */
  private long awaitedSpanCount;

  ReadScheduler(CommittedLogs logs, SpanCache cache, ChunkSender sender) {
    this.logs = logs;
    this.cache = cache;
    this.sender = sender;
  }

  /** Replaces the streams, between two deliveries; {@link #beginPeriod} must follow. */
  void setStreams(List<ServedStream> streams) {
    Map<StreamGroup.Key, List<ServedStream>> streamsByKey = new LinkedHashMap<>();
    for (ServedStream stream : streams) {
      var key = new StreamGroup.Key(stream.getView().getClass(), stream.getPositions().group());
      streamsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(stream);
    }
    currentStreams.clear();
    laggingStreams.clear();
    groups.clear();
    viewsByOrigin.clear();
    membersByStream.clear();
    Set<LogId> readLogs = new HashSet<>();
    streamsByKey.forEach((key, members) -> groups.put(key, new StreamGroup(key, members, cache)));
    for (StreamGroup group : groups.values()) {
      group.getMembers().forEach(member -> membersByStream.put(member.getStream(), member));
      readLogs.addAll(group.getLogIds());
    }
    cache.forgetLogsExcept(readLogs::contains);
  }

  /**
   * Makes the entries that have been committed until now due, in the groups of {@code kind}.
   *
   * @param nowMillis the time since the server's start
   * @param isUrgent whether the large reads of current streams go to background threads
   */
  void beginPeriod(long nowMillis, PassKind kind, boolean isUrgent) {
    this.isUrgent = isUrgent;
    laggingStreams.setPrefersShortLag(nowMillis >= STARTUP_MILLIS);
    for (StreamGroup group : groups.values()) {
      group.beginPeriod(logs, nowMillis, kind);
      group.getMembers().forEach(this::enqueue);
    }
    dueSpanCount = countBegunSpans();
    cache.expireSpans(nowMillis, this::isNeeded, this::hasUnopenedView);
  }

  /** Returns whether the new demand allows one of {@code streams} to be read. */
  boolean onDemandChanged(Collection<ServedStream> streams) {
    boolean hasReadyStream = false;
    for (ServedStream stream : streams) {
      Member member = membersByStream.get(stream);
      hasReadyStream |= member != null && enqueue(member);
    }
    return hasReadyStream;
  }

  /** Returns false once the current streams have been served. */
  boolean hasCurrentReads() {
    return isPending(awaitedSpanCount) || !currentStreams.isEmpty();
  }

  boolean isDelivering() {
    return delivery != null;
  }

  /** Sends or stores the next chunk of the delivery, or ends it. */
  void continueDelivery() {
    Delivery current = delivery;
    if (current != null && !current.deliverNext(member -> getQueues(member).recordSpan(member))) {
      delivery = null;
      for (Member member : current.getMembers()) {
        if (!(usesBackground(member) && getQueues(member).isAwaitingBackground(member))) {
          enqueue(member);
        }
      }
    }
  }

  /** Copies a chunk or begins a read; returns false if nothing can be done now. */
  boolean serveNextStream() {
    boolean prefersLagging = ++readCount % READS_PER_LAGGING_READ == 0;
    return prefersLagging
        ? serveLaggingStream() || serveCurrentStream()
        : serveCurrentStream() || serveLaggingStream();
  }

  private boolean serveCurrentStream() {
    return serveFirst(currentStreams, true)
        || (isPending(Math.max(dueSpanCount, awaitedSpanCount)) && beginBackgroundDelivery())
        || serveFirst(currentStreams, false);
  }

  /** Copies go before new spans, so that the first reader does not starve those behind it. */
  private boolean serveLaggingStream() {
    return serveFirst(laggingStreams, true)
        || serveFirst(laggingStreams, false)
        || beginBackgroundDelivery();
  }

  private boolean beginBackgroundDelivery() {
    delivery = sender.pollBackgroundSpan(this::findViews);
    deliveredSpanCount += delivery == null ? 0 : 1;
    return delivery != null;
  }

  /** Returns false if the queue has no stream that can be served now. */
  private boolean serveFirst(StreamQueues queues, boolean awaitsBackground) {
    if (awaitsBackground && !sender.canEvaluateInBackground()) {
      return false;
    }
    for (Member member;
        (member = awaitsBackground ? queues.pollAwaitingBackground() : queues.pollUnplanned())
            != null; ) {
      if (member.cursor.isReady() && serveStream(member, awaitsBackground)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if the stream waits for a background span, whose delivery enqueues it again. */
  private boolean serveStream(Member member, boolean mayUseBackground) {
    Read read = member.planner.planRead(usesBackground(member), cache.keepsSpans());
    if (read == null) {
      awaitBackgroundSpans(member);
      return false;
    }
    if (read instanceof Read.Cached(CachedSpan cached) && sender.tryCopy(member, cached)) {
      enqueue(member);
      return true;
    }
    if (mayUseBackground || !usesBackground(member)) {
      beginRead(member, read);
    }
    if (usesBackground(member)) {
      getQueues(member).addAwaitingBackground(member);
    } else {
      enqueue(member);
    }
    return true;
  }

  private void beginRead(Member member, Read read) {
    boolean usesBackground = usesBackground(member);
    delivery = sender.beginRead(member, read, usesBackground, this::findViews);
    if (usesBackground) {
      awaitBackgroundSpans(member);
    }
  }

  private void awaitBackgroundSpans(Member member) {
    if (member.getStream().hasPriority()) {
      awaitedSpanCount = countBegunSpans();
    }
  }

  private long countBegunSpans() {
    return deliveredSpanCount + sender.getBackgroundSpanCount();
  }

  /** Returns whether one of the first {@code spanCount} spans is still to be delivered. */
  private boolean isPending(long spanCount) {
    return deliveredSpanCount < Math.min(spanCount, countBegunSpans());
  }

  private boolean usesBackground(Member member) {
    return member.group.isEvaluated()
        && (member.getStream().isLagging() || (isUrgent && member.group.hasFullSpans()));
  }

  /** Returns whether the stream is ready. */
  private boolean enqueue(Member member) {
    boolean isReady = member.cursor.isReady();
    if (isReady) {
      getQueues(member).addUnplanned(member);
    }
    return isReady;
  }

  private StreamQueues getQueues(Member member) {
    return member.getStream().hasPriority() ? currentStreams : laggingStreams;
  }

  private SpanViews findViews(LogGroup origin) {
    return viewsByOrigin.computeIfAbsent(
        origin,
        _ -> {
          StreamGroup group = groups.get(StreamGroup.Key.ofRows(origin));
          return new SpanViews(
              sender.getEvaluator(origin), group == null ? List.of() : group.getMembers());
        });
  }

  private boolean isNeeded(CachedSpan cached) {
    return findViews(cached.getSpan().getGroup()).isNeeded(cached.getSpan());
  }

  private boolean hasUnopenedView(CachedSpan cached) {
    return !cached.getViews().stream().allMatch(findViews(cached.getSpan().getGroup())::hasMember);
  }
}
