package io.sealflow.controller.store;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.SnapshotParts;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Applies committed commands to a controller's copy of the metadata. */
public final class MetadataStateMachine {
  /** The first byte of every command and snapshot is its feature level plus this. */
  private static final int VERSION_OFFSET = 2;

  /** The version of the highest feature level. */
  public static final int FORMAT_VERSION = SoftwareRelease.CURRENT.maxLevel() + VERSION_OFFSET;

  private static final int MIN_FORMAT_VERSION = SinceRevision.FIRST + VERSION_OFFSET;

  /** The result of the command {@code commandId}. */
  public record Outcome(long commandId, boolean applied) {}

  private final ClusterMetadata metadata = new ClusterMetadata();

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public static byte[] encodeCommand(Transaction transaction, long commandId) {
    WireWriter writer = new WireWriter().setRevision(transaction.getFeatureLevel());
    writer.writeByte(writer.getRevision() + VERSION_OFFSET);
    RecordCodec.of(Command.class).encode(transaction.toCommand(commandId), writer);
    return writer.toByteArray();
  }

  public Outcome applyCommand(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    Command command = RecordCodec.of(Command.class).decode(reader, readRevision(reader));
    boolean isApplicable = command.isApplicable(metadata);
    if (isApplicable) {
      metadata.applyDelta(metadata.getVersion() + 1, command.delta());
      RestoreChunks.installIfComplete(metadata, command.delta());
    }
    return new Outcome(command.commandId(), isApplicable);
  }

  public byte[] createSnapshot() {
    SnapshotParts parts = new SnapshotParts(metadata.createSnapshot(MetadataScope.NODE));
    List<SnapshotParts.Part> encoded = new ArrayList<>(List.of(parts.encodePart(0)));
    while (!encoded.getLast().isLast()) {
      encoded.add(parts.encodePart(encoded.getLast().getEndOffset()));
    }

    ByteBuffer buffer =
        ByteBuffer.allocate(1 + encoded.getLast().getEndOffset())
            .put((byte) (parts.getFeatureLevel() + VERSION_OFFSET));
    encoded.forEach(part -> buffer.put(part.bytes()));
    return buffer.array();
  }

  public void restoreSnapshot(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int revision = readRevision(reader);
    List<MetadataSnapshot> parts = new ArrayList<>();
    do {
      parts.add(RecordCodec.of(MetadataSnapshot.class).decode(reader, revision));
    } while (reader.hasRemaining());
    metadata.installSnapshot(SnapshotParts.joinParts(parts));
  }

  private static int readRevision(WireReader reader) {
    int version = reader.readByte();
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new WireFormatException(
          "the controller data has format version %d, but this release reads only versions %d to %d"
              .formatted(version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    return version - VERSION_OFFSET;
  }
}
