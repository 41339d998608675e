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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves streams in turn, first the current ones. Lagging streams get the idle time and a
 * guaranteed share. No stream waits for another's reader.
 */
final class ReadScheduler {
  /** One of this many turns is for lagging streams, if there are any. */
  private static final int TURNS_PER_LAGGING_TURN = 8;

  private final CommittedLogs logs;
  private final SpanCache cache;
  private final ChunkSender sender;
  private final Map<StreamGroup.Key, StreamGroup> groups = new LinkedHashMap<>();
  private final Map<LogGroup, SpanViews> viewsByOrigin = new HashMap<>();
  private final Map<ServedStream, Member> membersByStream = new HashMap<>();

  // The streams that may be ready, in the order of their turns.
  private final SequencedSet<Member> currentQueue = new LinkedHashSet<>();
  private final SequencedSet<Member> copyQueue = new LinkedHashSet<>();
  private final SequencedSet<Member> evaluationQueue = new LinkedHashSet<>();

  private @Nullable Delivery delivery;
  private long turnCount;

  /** The background spans that began before this period, and so no longer wait for copies. */
  private int dueSpanCount;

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
    List.of(currentQueue, copyQueue, evaluationQueue).forEach(Collection::clear);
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

  /** Makes the entries that have been committed until now due, in the groups of {@code kind}. */
  void beginPeriod(long nowMillis, PassKind kind) {
    for (StreamGroup group : groups.values()) {
      group.beginPeriod(logs, nowMillis, kind);
      group.getMembers().forEach(this::enqueue);
    }
    dueSpanCount = sender.getBackgroundSpanCount();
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
    return !currentQueue.isEmpty();
  }

  boolean isDelivering() {
    return delivery != null;
  }

  /** Sends or stores the next chunk of the delivery, or ends it. */
  void continueDelivery() {
    Delivery current = delivery;
    if (current != null && !current.deliverNext(this::onSent)) {
      delivery = null;
      for (Member member : current.getMembers()) {
        if (!(usesBackground(member) && evaluationQueue.contains(member))) {
          enqueue(member);
        }
      }
    }
  }

  /** Copies a chunk or begins a read; returns false if nothing can be done now. */
  boolean serveNextStream() {
    boolean prefersLagging = ++turnCount % TURNS_PER_LAGGING_TURN == 0;
    return prefersLagging
        ? serveLaggingStream() || serveFirst(currentQueue)
        : serveFirst(currentQueue) || serveLaggingStream();
  }

  private boolean serveLaggingStream() {
    if (sender.canEvaluateInBackground() && serveFirst(evaluationQueue)) {
      return true;
    }
    // Copies go before new spans, so that the first reader does not starve those behind it.
    return (dueSpanCount > 0 && beginBackgroundDelivery())
        || serveFirst(copyQueue)
        || beginBackgroundDelivery();
  }

  private boolean beginBackgroundDelivery() {
    delivery = sender.pollBackgroundSpan(this::findViews);
    dueSpanCount -= delivery == null ? 0 : 1;
    return delivery != null;
  }

  /** Returns false if {@code queue} has no ready stream. */
  @SuppressWarnings("ReferenceEquality")
  private boolean serveFirst(SequencedSet<Member> queue) {
    while (!queue.isEmpty()) {
      Member member = queue.removeFirst();
      Read read = member.cursor.isReady() ? member.planner.planRead() : null;
      if (read instanceof Read.Cached(CachedSpan cached) && sender.tryCopy(member, cached)) {
        enqueue(member);
        return true;
      }
      if (read != null) {
        if (!usesBackground(member) || queue == evaluationQueue) {
          delivery = sender.beginRead(member, read, this::findViews);
        }
        if (usesBackground(member)) {
          evaluationQueue.add(member);
        } else {
          enqueue(member);
        }
        return true;
      }
    }
    return false;
  }

  private static boolean usesBackground(Member member) {
    return member.getStream().isLagging() && member.group.isEvaluated();
  }

  /** Streams that share a span share its turn, so each offset gets an equal share of the reads. */
  private void onSent(Member member) {
    for (SequencedSet<Member> queue : List.of(currentQueue, copyQueue, evaluationQueue)) {
      if (queue.remove(member)) {
        queue.add(member);
      }
    }
  }

  /** Returns whether the stream is ready. */
  private boolean enqueue(Member member) {
    boolean isReady = member.cursor.isReady();
    if (isReady) {
      (member.getStream().isLagging() ? copyQueue : currentQueue).add(member);
    }
    return isReady;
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
