package io.sealflow.protocol.id;

/** The replication of every log and every shard. */
public final class Replication {
  public static final int REPLICA_COUNT = 3;

  /** The replicas that must hold an entry, or a checkpoint, before it counts. */
  public static final int QUORUM = 2;

  private Replication() {}
}
