package io.sealflow.store;

import io.sealflow.protocol.engine.ShardRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The values from {@code start} to {@code end - 1} of the leading 32 bits of the shard hash. */
public record HashRange(long start, long end) {
  public static final HashRange ALL = new HashRange(0, 1L << Integer.SIZE);

  public static HashRange of(ShardRange shard) {
    int next = shard.shard() + 1;
    return new HashRange(
        shard.getFirstHash() >>> Integer.SIZE,
        next == shard.shardCount()
            ? ALL.end
            : new ShardRange(next, shard.shardCount()).getFirstHash() >>> Integer.SIZE);
  }

  public boolean isEmpty() {
    return start >= end;
  }

  public HashRange intersectRange(HashRange other) {
    return new HashRange(Math.max(start, other.start), Math.min(end, other.end));
  }

  /** Returns the least key that has {@code prefix} and then one of these hashes. */
  public byte[] getFirstKey(byte[] prefix) {
    return ByteBuffer.allocate(prefix.length + Integer.BYTES)
        .put(prefix)
        .putInt((int) start)
        .array();
  }

  /** Returns the least key after all such keys, or null if there is none. */
  public byte @Nullable [] getEndKey(byte[] prefix) {
    return end == ALL.end ? Keys.getPrefixEnd(prefix) : new HashRange(end, end).getFirstKey(prefix);
  }

  /** Tests the four bytes at {@code hashOffset} in {@code key}. */
  public boolean containsKey(byte[] key, int hashOffset) {
    return containsKey(Entry.ofKey(key), hashOffset);
  }

  boolean containsKey(Entry entry, int hashOffset) {
    long hash =
        Keys.readWord(entry.bytes, entry.keyStart + hashOffset, entry.keyEnd) >>> Integer.SIZE;
    return start <= hash && hash < end;
  }
}
