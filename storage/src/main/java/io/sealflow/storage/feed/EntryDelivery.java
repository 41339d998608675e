package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.List;
import java.util.function.Consumer;

/** Delivers a span to streams of entries or offsets, which need no evaluation and no cache. */
final class EntryDelivery implements Delivery {
  private final EntrySpan entries;
  private final List<Member> members;
  private int nextIndex;

  EntryDelivery(EntrySpan entries, List<Member> members) {
    this.entries = entries;
    this.members = members;
  }

  @Override
  public List<Member> getMembers() {
    return members;
  }

  @Override
  public boolean deliverNext(Consumer<Member> onSent) {
    Span span = entries.getSpan();
    while (nextIndex < members.size()) {
      Member member = members.get(nextIndex++);
      if (member.cursor.isReady() && member.cursor.canTake(span)) {
        List<LogEntry> content =
            member.getStream().getView() instanceof FeedView.Entries
                ? entries.getEntries()
                : List.of();
        member.cursor.sendChunk(
            new FeedChunk(span.getLogRanges(), ViewRows.EMPTY.batch(), content));
        onSent.accept(member);
        return true;
      }
    }
    return false;
  }
}
