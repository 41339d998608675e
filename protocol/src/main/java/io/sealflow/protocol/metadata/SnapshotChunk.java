package io.sealflow.protocol.metadata;

/**
 * A part of the snapshot that a restore replicates among the controllers. The command with the last
 * chunk replaces all metadata by that snapshot.
 */
public record SnapshotChunk(int index, int chunkCount, byte[] bytes) implements MetadataRecord {
  public boolean isLast() {
    return index == chunkCount - 1;
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.SNAPSHOT_CHUNK, 0, index);
  }
}
