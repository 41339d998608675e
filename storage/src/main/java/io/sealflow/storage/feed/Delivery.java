package io.sealflow.storage.feed;

import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.List;
import java.util.function.Consumer;

/** The distribution of a span to all streams that can take it. It can pause after each chunk. */
interface Delivery {
  /** Returns the streams whose next read may have changed once the delivery is complete. */
  List<Member> getMembers();

  /** Handles the next stream or view; returns false, and does nothing, if none was left. */
  boolean deliverNext(Consumer<Member> onSent);
}
