package io.sealflow.logclient.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages.Fragment;
import io.sealflow.protocol.wire.RecordCodec;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of one chunk. */
final class ChunkAssembler {
  private final long chunkId;
  private final ByteBuffer encoded;

  /** Creates an empty assembler for the chunk that {@code fragment} belongs to. */
  ChunkAssembler(Fragment fragment) {
    chunkId = fragment.chunkId();
    encoded = ByteBuffer.allocate(fragment.getChunkBytes());
  }

  /** Returns false if {@code fragment} is not the next one, as after a restart of its stream. */
  boolean tryAddFragment(Fragment fragment) {
    if (fragment.chunkId() != chunkId || fragment.position() != encoded.position()) {
      return false;
    }
    encoded.put(fragment.bytes());
    return true;
  }

  /** Returns null while a fragment is missing. */
  @Nullable FeedChunk decodeChunk() {
    return encoded.hasRemaining()
        ? null
        : RecordCodec.of(FeedChunk.class).decodeWithLevel(encoded.array());
  }
}
