package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.memory.MemoryPool;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Passes the chunks of a {@link FeedReader} to a listener as they arrive. */
final class ListenerSubscription implements Feeds.Subscription {
  interface ReaderFactory {
    FeedReader openReader(long[] startOffsets, ChunkBuffer buffer, Runnable onArrival);
  }

  /** A chunk that the listener gets at once needs no entry, and its credit holds no memory. */
  private final class PauseBuffer implements ChunkBuffer {
    @Override
    public MemoryPool getSparePool() {
      return UNLIMITED.getSparePool();
    }

    @Override
    public Entry<FeedChunk> addChunk(FeedChunk chunk) {
      return (isPaused ? buffer : UNLIMITED).addChunk(chunk);
    }
  }

  private final EventLoop loop;
  private final ChunkBuffer buffer;
  private final ReaderFactory readerFactory;
  private final Consumer<FeedChunk> listener;

  /** By log index, the end of the chunks that the listener has got. */
  private long[] offsets;

  private FeedReader reader;
  private boolean isPaused;

  ListenerSubscription(
      EventLoop loop,
      long[] startOffsets,
      ChunkBuffer buffer,
      ReaderFactory readerFactory,
      Consumer<FeedChunk> listener) {
    this.loop = loop;
    this.buffer = buffer;
    this.readerFactory = readerFactory;
    this.listener = listener;
    offsets = startOffsets.clone();
    reader = openReader();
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

  private FeedReader openReader() {
    return readerFactory.openReader(offsets.clone(), new PauseBuffer(), this::deliverChunks);
  }

  private void deliverChunks() {
    for (FeedChunk chunk; !isPaused && (chunk = pollChunk()) != null; ) {
      for (FeedChunk.Range range : chunk.ranges()) {
        if (range.logIndex() >= offsets.length) {
          offsets = Arrays.copyOf(offsets, range.logIndex() + 1);
        }
        offsets[range.logIndex()] = range.toOffset();
      }
      listener.accept(chunk);
    }
  }

  private @Nullable FeedChunk pollChunk() {
    try {
      return reader.pollChunk();
    } catch (ChunkBuffer.LostInputException exception) {
      reader.close();
      reader = openReader();
      return null;
    }
  }
}
