package io.sealflow.storage.feed;

import io.sealflow.protocol.engine.SpanTooLargeException;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.storage.feed.SpanEvaluator.SpanRows;
import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers an evaluated span. The rows of a view go to its streams that can take them now, and to
 * the cache if any other stream will need them.
 */
final class RowDelivery implements Delivery {
  private final EntrySpan entries;
  private final SpanRows rows;
  private final SpanViews views;
  private final Iterator<FeedView.Rows> remainingViews;
  private final @Nullable SpanCache cache;
  private @Nullable CachedSpan cached;
  private long batchBytes;

  /**
   * Creates the delivery of {@code selectedViews}.
   *
   * @param cache null if the span overlaps a cached one, and so cannot be stored
   * @param cached null if the span has not been added to the cache
   */
  RowDelivery(
      EntrySpan entries,
      SpanRows rows,
      SpanViews views,
      List<FeedView.Rows> selectedViews,
      @Nullable SpanCache cache,
      @Nullable CachedSpan cached) {
    this.entries = entries;
    this.rows = rows;
    this.views = views;
    this.cache = cache;
    this.cached = cached;
    remainingViews = selectedViews.iterator();
  }

  @Override
  public List<Member> getMembers() {
    return views.getMembers();
  }

  @Override
  public boolean deliverNext(Consumer<Member> onSent) {
    if (remainingViews.hasNext()) {
      try {
        deliverView(remainingViews.next(), onSent);
        return true;
      } catch (SpanTooLargeException _) {
        abandonSpan();
        return false;
      }
    }
    if (entries.getRowCount() > 0) {
      views.getEvaluator().getSpanLimit().recordSpan(entries.getRowCount(), batchBytes);
    }
    if (cache != null && cached != null) {
      cached.setPending(false);
      if (cached.getViews().isEmpty()) {
        cache.removeSpan(cached);
      }
    }
    return false;
  }

  /** The streams that have not got the span read its entries again, as after an eviction. */
  private void abandonSpan() {
    views.getEvaluator().getSpanLimit().recordOversizedSpan();
    if (cache != null && cached != null) {
      cached.setPending(false);
      cache.removeSpan(cached);
    }
  }

  private boolean storesAllViews() {
    return cached != null && cached.getCoverage() != CachedSpan.Coverage.NEEDED_VIEWS;
  }

  private void deliverView(FeedView.Rows view, Consumer<Member> onSent) {
    Span span = entries.getSpan();
    List<Member> recipients = new ArrayList<>(1);
    boolean isNeededLater = views.getMembers(view).isEmpty() || storesAllViews();
    for (Member member : views.getMembers(view)) {
      if (member.cursor.isReady() && member.cursor.canTake(span)) {
        recipients.add(member);
      } else {
        isNeededLater = isNeededLater || member.cursor.mayNeed(span);
      }
    }
    SpanCache target = cache != null && isNeededLater && cache.hasDiskBudget() ? cache : null;
    if (recipients.isEmpty() && target == null) {
      return;
    }
    boolean isOrdered = views.getEvaluator().isOrdered(view);
    ViewRows viewRows = rows.getRows(view, isOrdered || target != null);
    batchBytes += viewRows.batch().length;
    for (Member member : recipients) {
      member.cursor.sendChunk(viewRows.createChunk(span, isOrdered));
      onSent.accept(member);
    }
    if (target != null) {
      cached = cached != null ? cached : target.addSpan(span);
      target.writeRows(cached, view, viewRows);
    }
  }
}
