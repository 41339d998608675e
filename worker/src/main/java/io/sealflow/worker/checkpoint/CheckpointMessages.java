package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import io.sealflow.worker.shard.ShardId;

/** The messages by which a replica copies a peer's checkpoint. */
public final class CheckpointMessages implements MessageCatalog {
  public static final int CHUNK_BYTES = 1 << 18;

  @MessageType(id = 420)
  public record ManifestRequest(ShardId shard) implements Message {}

  @MessageType(id = 421)
  public record ManifestReply(ShardId shard, Manifest manifest) implements Message {}

  /** Reports that a download of the checkpoint with {@code stateFile} had wrong contents. */
  @MessageType(id = 424)
  public record CorruptionReport(ShardId shard, StoredFile stateFile) implements Message {}

  /** Asks for {@link #CHUNK_BYTES} of a file. The peer keeps its checkpoint while these arrive. */
  @MessageType(id = 422)
  public record ChunkRequest(ShardId shard, StoredFile file, long position) implements Message {
    boolean belongsTo(Manifest manifest) {
      return manifest.files().contains(file);
    }
  }

  @MessageType(id = 423)
  public record ChunkReply(ShardId shard, StoredFile file, long position, byte[] bytes)
      implements Message {}
}
