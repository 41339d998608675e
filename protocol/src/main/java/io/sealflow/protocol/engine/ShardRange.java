package io.sealflow.protocol.engine;

/** The keys of one shard: an equal part of the range of the leading 32 bits of a key's hash. */
public record ShardRange(int shard, int shardCount) {
  /** Returns the shard that owns the key with {@code hash}. */
  public static int getShard(long hash, int shardCount) {
    return (int) (((hash >>> Integer.SIZE) * shardCount) >>> Integer.SIZE);
  }

  public boolean contains(long hash) {
    return getShard(hash, shardCount) == shard;
  }

  /** Returns the least hash of the range, as an unsigned number. */
  public long getFirstHash() {
    return ((((long) shard << Integer.SIZE) + shardCount - 1) / shardCount) << Integer.SIZE;
  }

  /** Returns whether some hash is in both ranges. */
  public boolean overlaps(ShardRange other) {
    return contains(other.getFirstHash()) || other.contains(getFirstHash());
  }
}
