package io.sealflow.protocol.archive;

import io.sealflow.protocol.control.ShardStatus;
import java.util.List;
import java.util.stream.Stream;

/**
 * The checkpoint of one replica of a shard.
 *
 * @param manifest the contents of its manifest file
 * @param position where a replica resumes from it
 * @param decisionCount the number of the shard's poison decisions that it reflects
 */
public record ArchivedCheckpoint(
    int stage,
    int shard,
    int nodeId,
    byte[] manifest,
    List<File> files,
    ShardStatus.Checkpoint position,
    int decisionCount) {

  /** A file of the checkpoint, with its CRC-32C. */
  public record File(String name, int checksum, Blob contents) {}

  public Stream<String> streamKeys() {
    return files.stream().flatMap(file -> file.contents.streamKeys());
  }
}
