package io.sealflow.protocol.env;

/**
 * What one node, or all nodes of a file system, need of its free space. Only a checkpoint lets
 * input be truncated, so other writers leave that space.
 *
 * @param nodeCount the nodes with a journal, each of which may use the same free bytes at once
 * @param ingestNodeCount those of them that store events
 * @param checkpointBytes for a checkpoint of all that the shard replicas have in memory
 * @param maxStateFileBytes the largest state file of an existing checkpoint
 * @param growthBytes for the state that a backlog may add: what fits the workers' memory, and half
 *     of {@code shardBytes}
 * @param shardBytes what the shard replicas' files take already
 * @param waitingRowBytes the rows that wait for a seal, in memory or in those files
 * @param waits the sources that most of those rows wait for
 */
public record DiskClaim(
    int nodeCount,
    int ingestNodeCount,
    long checkpointBytes,
    long maxStateFileBytes,
    long growthBytes,
    long shardBytes,
    long waitingRowBytes,
    SourceWaits waits) {
  public static final DiskClaim NONE = new DiskClaim(0, 0, 0, 0, 0, 0);

  /** The claim of an ingest node that runs no shard replica. */
  public static final DiskClaim JOURNAL_ONLY = new DiskClaim(1, 1, 0, 0, 0, 0, 0, SourceWaits.NONE);

  public DiskClaim(
      int nodeCount,
      long checkpointBytes,
      long maxStateFileBytes,
      long growthBytes,
      long shardBytes,
      long waitingRowBytes) {
    this(
        nodeCount,
        0,
        checkpointBytes,
        maxStateFileBytes,
        growthBytes,
        shardBytes,
        waitingRowBytes,
        SourceWaits.NONE);
  }

  /** Returns a claim of no space. */
  public static DiskClaim ofWaits(SourceWaits waits) {
    return new DiskClaim(0, 0, 0, 0, 0, 0, 0, waits);
  }

  public DiskClaim addClaim(DiskClaim other) {
    return new DiskClaim(
        nodeCount + other.nodeCount,
        ingestNodeCount + other.ingestNodeCount,
        checkpointBytes + other.checkpointBytes,
        Math.max(maxStateFileBytes, other.maxStateFileBytes),
        growthBytes + other.growthBytes,
        shardBytes + other.shardBytes,
        waitingRowBytes + other.waitingRowBytes,
        waits.addWaits(other.waits));
  }
}
