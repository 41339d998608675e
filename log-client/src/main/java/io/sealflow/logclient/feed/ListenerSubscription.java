package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Passes the chunks of a {@link FeedReader} to a listener as they arrive. */
final class ListenerSubscription implements Feeds.Subscription {
  private final EventLoop loop;
  private final Consumer<FeedChunk> listener;
  private final FeedReader reader;
  private boolean isPaused;

  /** Creates a subscription; {@code readerFactory} takes the callback for arrivals. */
  ListenerSubscription(
      EventLoop loop, Function<Runnable, FeedReader> readerFactory, Consumer<FeedChunk> listener) {
    this.loop = loop;
    this.listener = listener;
    reader = readerFactory.apply(this::deliverChunks);
  }

  @Override
  public void setPaused(boolean paused) {
    if (isPaused && !paused && reader.hasChunk()) {
      loop.execute(this::deliverChunks);
    }
    isPaused = paused;
  }

  @Override
  public boolean isExpired() {
    return reader.isExpired();
  }

  @Override
  public boolean hasUnreachableLog(IntPredicate isLive) {
    return reader.hasUnreachableLog(isLive);
  }

  @Override
  public void close() {
    reader.close();
  }

  private void deliverChunks() {
    for (FeedChunk chunk; !isPaused && (chunk = reader.pollChunk()) != null; ) {
      listener.accept(chunk);
    }
  }
}
