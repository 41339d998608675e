package io.sealflow.protocol.archive;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.util.List;
import java.util.stream.Stream;

/**
 * The checkpoint of one replica of a shard.
 *
 * @param manifest the encoded manifest, whose records have {@code manifestRevision}
 * @param position where a replica resumes from it
 * @param decisionCount the number of the shard's poison decisions that it reflects
 */
public record ArchivedCheckpoint(
    int stage,
    int shard,
    int nodeId,
    byte[] manifest,
    int manifestRevision,
    List<File> files,
    ShardStatus.Checkpoint position,
    List<LogPosition> outputEnds,
    int decisionCount) {

  /** A file of the checkpoint, with its CRC-32C. */
  public record File(String name, int checksum, Blob contents) {}

  public Stream<String> streamKeys() {
    return files.stream().flatMap(file -> file.contents.streamKeys());
  }

  /** Returns the key of the shard's placement. */
  public RecordKey getShardKey() {
    return ShardPlacement.getKey(stage, shard);
  }
}
