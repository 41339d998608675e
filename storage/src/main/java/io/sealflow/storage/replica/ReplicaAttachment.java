package io.sealflow.storage.replica;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages.Checkpoint;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.storage.journal.Journal;
import java.nio.ByteBuffer;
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

  static byte[] encodeWatermark(long epoch, long comparedOffset) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(epoch).putLong(comparedOffset).array();
  }

  /** Returns those of the attachment, which the log's watermark continues for one epoch. */
  static Map<Long, Long> loadComparedOffsets(Journal journal, LogId log) {
    byte[] attachment = journal.getAttachment(log);
    Map<Long, Long> offsets = new TreeMap<>(decode(attachment).comparedOffsets);
    byte[] watermark = journal.getWatermark(log);
    if (watermark != null) {
      ByteBuffer fields = ByteBuffer.wrap(watermark);
      long epoch = fields.getLong();
      // An attachment that is not corrupt lacks only the epochs whose comparison has ended.
      if (attachment == null || offsets.containsKey(epoch)) {
        offsets.merge(epoch, fields.getLong(), Math::max);
      }
    }
    return offsets;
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
