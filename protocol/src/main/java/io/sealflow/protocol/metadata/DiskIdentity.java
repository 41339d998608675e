package io.sealflow.protocol.metadata;

/**
 * The cluster and the committed metadata from which the data on a node's disk derives.
 *
 * @param clusterId 0 if the disk has never been registered
 */
public record DiskIdentity(long clusterId, HistoryPosition position) {
  /** The identity of an empty disk, which every cluster accepts. */
  public static final DiskIdentity EMPTY = new DiskIdentity(0, HistoryPosition.UNKNOWN);

  /** Returns whether the disk has been registered, but does not tell in which history. */
  public boolean lacksPosition() {
    return clusterId != 0 && position.equals(HistoryPosition.UNKNOWN);
  }
}
