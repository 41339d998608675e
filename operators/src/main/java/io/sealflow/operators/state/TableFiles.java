package io.sealflow.operators.state;

import io.sealflow.store.HashRange;
import io.sealflow.store.StoreManifest;
import java.util.List;

/**
 * The partitions that a table has on disk at a snapshot. The snapshot's blocks override them.
 *
 * @param hashFields the key fields of the shard hash
 * @param wordCount the words in each value of {@link SlotCodec}
 * @param windows empty if the table coalesces its windows
 * @param partitionBytes the mean heap of a partition
 * @param maxFirstWord bounds the first word of the keys, without their window fields
 */
public record TableFiles(
    StoreManifest manifest,
    List<String> windowFields,
    List<String> hashFields,
    HashRange hashes,
    int wordCount,
    List<WindowSize> windows,
    long partitionBytes,
    long maxFirstWord) {
  /**
   * The number of stored partitions whose keys start with the encoded window {@code prefix}.
   *
   * @param countsByHash divides it among equal parts of all hashes; empty if that is unknown
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record WindowSize(byte[] prefix, long partitionCount, int[] countsByHash) {}
}
