package io.sealflow.storage.replica;

import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.bytes.WireWriter;
import io.sealflow.protocol.log.LogMessages.Checkpoint;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a replica stores with its log in the journal: a checkpoint, followed by any number of pairs
 * of an epoch and its compared offset.
 */
record ReplicaAttachment(Checkpoint checkpoint, Map<Long, Long> comparedOffsets) {
  static final Checkpoint NO_CHECKPOINT = new Checkpoint(0, 0, ProducerState.INITIAL);

  private static final int CHECKPOINT_REVISION = 3;
  private static final RecordCodec<Checkpoint> CHECKPOINT_CODEC = RecordCodec.of(Checkpoint.class);

  /** An attachment has no version. Each revision is a prefix of the next one. */
  static ReplicaAttachment decode(byte @Nullable [] bytes) {
    if (bytes == null) {
      return new ReplicaAttachment(NO_CHECKPOINT, Map.of());
    }
    for (int revision = SinceRevision.FIRST; revision < CHECKPOINT_REVISION; revision++) {
      WireReader reader = new WireReader(bytes);
      Checkpoint prefix = CHECKPOINT_CODEC.decode(reader, revision);
      if (!reader.hasRemaining()) {
        return new ReplicaAttachment(prefix, Map.of());
      }
    }
    WireReader reader = new WireReader(bytes);
    Checkpoint checkpoint = CHECKPOINT_CODEC.decode(reader);
    Map<Long, Long> comparedOffsets = new TreeMap<>();
    while (reader.hasRemaining()) {
      comparedOffsets.put(reader.readUnsigned(), reader.readUnsigned());
    }
    return new ReplicaAttachment(checkpoint, comparedOffsets);
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    CHECKPOINT_CODEC.encode(checkpoint, writer);
    comparedOffsets.forEach(
        (epoch, offset) -> {
          writer.writeUnsigned(epoch);
          writer.writeUnsigned(offset);
        });
    return writer.toByteArray();
  }
}
