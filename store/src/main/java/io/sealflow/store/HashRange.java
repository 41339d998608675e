package io.sealflow.store;

import io.sealflow.protocol.engine.ShardRange;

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
