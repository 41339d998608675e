package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedView;
import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The streams of an origin by their {@linkplain SpanEvaluator#normalizeView view}. */
final class SpanViews {
  private final SpanEvaluator evaluator;
  private final List<Member> members;
  private final Map<FeedView.Rows, List<Member>> membersByView = new LinkedHashMap<>();

  SpanViews(SpanEvaluator evaluator, List<Member> members) {
    this.evaluator = evaluator;
    this.members = members;
    for (Member member : members) {
      FeedView.Rows view = evaluator.normalizeView((FeedView.Rows) member.getStream().getView());
      membersByView.computeIfAbsent(view, _ -> new ArrayList<>(1)).add(member);
    }
  }

  SpanEvaluator getEvaluator() {
    return evaluator;
  }

  List<Member> getMembers() {
    return members;
  }

  List<Member> getMembers(FeedView.Rows view) {
    return membersByView.getOrDefault(view, List.of());
  }

  boolean hasMember(FeedView.Rows view) {
    return membersByView.containsKey(view);
  }

  boolean isNeeded(Span span) {
    return isNeededBy(members, span);
  }

  /**
   * Returns the views with a stream that may need an entry of {@code span}.
   *
   * @param includesUnopened whether to add the views without a stream, whose shards may be starting
   */
  List<FeedView.Rows> selectViews(Span span, boolean includesUnopened) {
    List<FeedView.Rows> selected = new ArrayList<>();
    membersByView.forEach(
        (view, readers) -> {
          if (isNeededBy(readers, span)) {
            selected.add(view);
          }
        });
    if (includesUnopened) {
      evaluator.getViews().stream().filter(view -> !hasMember(view)).forEach(selected::add);
    }
    return selected;
  }

  /** Returns the views of all shards, whether or not a stream needs them now. */
  List<FeedView.Rows> listAllViews() {
    return Stream.concat(membersByView.keySet().stream(), evaluator.getViews().stream())
        .distinct()
        .toList();
  }

  private static boolean isNeededBy(List<Member> readers, Span span) {
    for (Member member : readers) {
      if (member.cursor.mayNeed(span)) {
        return true;
      }
    }
    return false;
  }
}
